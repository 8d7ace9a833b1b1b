//go:build guest

package guest

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"
)

func TestMain(m *testing.M) {
	if err := os.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin"); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

// image is a machine's disk and what boots it.
type image struct{ kernel, initrd, disk, format string }

// needTools skips the test on a machine that cannot build or run a guest.
func needTools(t *testing.T) {
	if release, _ := os.ReadFile("/etc/os-release"); !strings.Contains(string(release), "\nID=debian\n") || runtime.GOARCH != "amd64" {
		t.Skip("needs Debian on amd64, whose apt sources supply the guest")
	}
	for _, tool := range []string{"fakeroot", "mke2fs", "mmdebstrap", "qemu-img", "qemu-system-x86_64", "socat"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s (Debian: e2fsprogs fakeroot mmdebstrap qemu-system-x86 qemu-utils socat uidmap)", tool)
		}
	}
}

// building makes the tests wait for one build of the image.
var building sync.Mutex

// debian returns a bare machine. It is built once for each version of its recipe, and must not be written to.
func debian(t *testing.T) image {
	building.Lock()
	defer building.Unlock()
	recipe, err := os.ReadFile("testdata/build-image")
	must(t, err)
	cache, err := os.UserCacheDir()
	must(t, err)
	dir := filepath.Join(cache, "causeway", fmt.Sprintf("guest-%.6x", sha256.Sum256(recipe)))
	if _, err := os.Stat(dir); err != nil {
		t.Logf("building %s, which takes a few minutes", dir)
		must(t, os.MkdirAll(filepath.Dir(dir), 0o755))
		partial, err := os.MkdirTemp(filepath.Dir(dir), "partial-")
		must(t, err)
		defer func() { _ = os.RemoveAll(partial) }()
		run(t, "testdata/build-image", partial)
		if err := os.Rename(partial, dir); !os.IsExist(err) { // another run may have been quicker
			must(t, err)
		}
	}
	return image{filepath.Join(dir, "vmlinuz"), filepath.Join(dir, "initrd.img"), filepath.Join(dir, "disk"), "raw"}
}

// overlay returns a copy of the image that keeps its changes in dir.
func (i image) overlay(t *testing.T, dir string) image {
	disk := filepath.Join(dir, "disk.qcow2")
	run(t, "qemu-img", "create", "-f", "qcow2", "-b", i.disk, "-F", i.format, disk)
	return image{i.kernel, i.initrd, disk, "qcow2"}
}

// buildPackage builds the Debian package. It returns its path, and the program from it.
func buildPackage(t *testing.T) (deb, program string) {
	// The test cache knows only the files that this process looks at, and must notice any change to the package.
	for _, source := range []string{"../../../go.mod", "../../../cmd", "../../../internal", "../../../packaging"} {
		must(t, filepath.WalkDir(source, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	dir := t.TempDir()
	deb = filepath.Join(dir, "causeway_0_amd64.deb")
	run(t, "env", "VERSION=0", "../../../packaging/build", dir)
	run(t, "dpkg-deb", "--extract", deb, dir)
	return deb, filepath.Join(dir, "usr/bin/causeway")
}

// install returns a machine that has the package installed, and the program from it.
func install(t *testing.T) (installed image, program string) {
	m := newMachine(t, "template", debian(t), "")
	m.switchOn()
	deb, program := buildPackage(t)
	run(t, "cp", deb, m.shared)
	m.awaitBoot()
	m.sh("dpkg --force-unsafe-io --install /job/causeway_0_amd64.deb")
	m.poweroff()
	return m.image, program
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// run runs a program on the host.
func run(t *testing.T, args ...string) string {
	t.Helper()
	out, err := exec.CommandContext(t.Context(), args[0], args[1:]...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", args, err, out)
	}
	return string(out)
}
