package nbd_test

import (
	"bytes"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdtest"
)

// serve runs a server until the test ends.
func serve(t testing.TB, s *nbd.Server, l net.Listener) {
	done := make(chan error)
	go func() { done <- s.Serve(t.Context(), l) }()
	t.Cleanup(func() {
		if err := <-done; err != nil {
			t.Error(err)
		}
	})
}

func serveTCP(t testing.TB, s *nbd.Server) (addr string) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	serve(t, s, l)
	return l.Addr().String()
}

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func command(t *testing.T, name string, args ...string) *exec.Cmd {
	if _, err := exec.LookPath(name); err != nil {
		t.Skipf("%s is missing; on Debian, install qemu-utils, fio and libnbd-bin", name)
	}
	cmd := exec.CommandContext(t.Context(), name, args...)
	cmd.Dir = t.TempDir()
	return cmd
}

// tool runs a program and returns its output with the spacing evened out.
func tool(t *testing.T, name string, args ...string) string {
	t.Helper()
	out, err := command(t, name, args...).CombinedOutput()
	if err != nil {
		t.Fatalf("%s %q: %v\n%s", name, args, err, out)
	}
	return strings.Join(strings.Fields(string(out)), " ")
}

func contains(t *testing.T, out string, wants ...string) {
	t.Helper()
	for _, want := range wants {
		if !strings.Contains(out, want) {
			t.Errorf("missing %q in:\n%s", want, out)
		}
	}
}

func randomBytes(seed byte, n int) []byte {
	p := make([]byte, n)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(p)
	return p
}

func serveDisk(t *testing.T, size int64) (uri string, disk *nbdtest.Disk) {
	disk = &nbdtest.Disk{Size: size}
	return "nbd://" + serveTCP(t, &nbd.Server{Backend: nbdtest.Backend{"a": disk}}) + "/a", disk
}

func TestQemuIO(t *testing.T) {
	uri, _ := serveDisk(t, 64<<20)
	args := []string{"-f", "raw", "-d", "unmap", uri}
	for _, c := range []string{
		"write -P 1 0 32M", "read -P 1 0 32M",
		"write -f -P 2 4095 3", "read -P 2 4095 3", "read -P 1 4098 1",
		"write -z 8193 3M", "read -P 0 8193 3M", "read -P 1 8192 1",
		"write -z -u 4M 1M", "discard 5M 1M", "flush", "read -P 0 4M 2M",
	} {
		args = append(args, "-c", c)
	}
	if out := tool(t, "qemu-io", args...); strings.Contains(out, "failed") {
		t.Fatal(out)
	}
	// Only the zeroing that allowed holes made any.
	contains(t, tool(t, "nbdinfo", "--map", uri),
		"0 4194304 0 data 4194304 2097152 3 hole,zero 6291456 27262976 0 data 33554432 33554432 3 hole,zero")
}

func TestCopyImages(t *testing.T) {
	image := make([]byte, 24<<20)
	copy(image[1<<20:], randomBytes(1, 9<<20+123))
	source := filepath.Join(t.TempDir(), "source")
	must(t, os.WriteFile(source, image, 0o600))

	for name, args := range map[string][]string{
		"qemu-img": {"convert", "-n", "-f", "raw", "-O", "raw", source},
		"nbdcopy":  {"--flush", source},
	} {
		t.Run(name, func(t *testing.T) {
			uri, disk := serveDisk(t, int64(len(image)))
			disk.Write(randomBytes(2, len(image)), 0)
			tool(t, name, append(args, uri)...)
			contains(t, tool(t, "qemu-img", "compare", "-f", "raw", "-F", "raw", source, uri), "identical")
			back, err := command(t, "nbdcopy", uri, "-").Output()
			must(t, err)
			if !bytes.Equal(back, image) {
				t.Error("the image came back changed")
			}
		})
	}
}

func TestNbdinfoListsExports(t *testing.T) {
	addr := serveTCP(t, &nbd.Server{Backend: nbdtest.Backend{"a": {Size: 2 << 40}, "b": {Size: 1000, ReadOnly: true}}})
	contains(t, tool(t, "nbdinfo", "--list", "--no-content", "nbd://"+addr),
		"newstyle-fixed", `export="a"`, "export-size: 2199023255552", `export="b"`, "is_read_only: true", "base:allocation",
		"can_multi_conn: true", "can_fua: true", "can_trim: true", "can_fast_zero: true", "block_size_maximum: 33554432")
	out, err := command(t, "qemu-img", "info", "nbd://"+addr+"/c").CombinedOutput()
	if err == nil {
		t.Error("an unknown export opened")
	}
	contains(t, string(out), `no such export: "c"`)
}

func TestFioVerify(t *testing.T) {
	uri, _ := serveDisk(t, 32<<20)
	contains(t, tool(t, "fio", "--name=verify", "--ioengine=nbd", "--uri="+uri, "--rw=randwrite", "--size=32m",
		"--bsrange=512-256k", "--iodepth=32", "--verify=crc32c", "--verify_fatal=1"), "err= 0", "READ:")
}
