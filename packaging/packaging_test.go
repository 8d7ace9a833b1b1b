// Package packaging builds the tarball and the .deb. Its test tries them as an operator would.
package packaging

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

func run(t *testing.T, dir string, args ...string) string {
	t.Helper()
	cmd := exec.CommandContext(t.Context(), args[0], args[1:]...)
	cmd.Dir = dir
	out, err := cmd.CombinedOutput()
	if err != nil {
		t.Fatalf("%s: %v\n%s", args, err, out)
	}
	return string(out)
}

func TestPackages(t *testing.T) {
	if testing.Short() {
		t.Skip("-short leaves out the builds of the packages")
	}
	for _, tool := range []string{"dpkg-deb", "curl", "haproxy", "ip", "nbdinfo", "perl", "qemu-io", "unshare"} {
		if _, err := exec.LookPath(tool); err != nil {
			t.Skipf("needs %s (Debian: dpkg curl haproxy iproute2 libnbd-bin perl-base qemu-utils util-linux)", tool)
		}
	}
	if out, err := exec.Command("unshare", "--user", "--map-root-user", "--net", "true").CombinedOutput(); err != nil {
		t.Skipf("needs user namespaces: %s", out)
	}
	out := t.TempDir()
	t.Setenv("VERSION", "v9.8.7")
	built := strings.Split(strings.TrimSpace(run(t, ".", "./build", out)), "\n")
	tarball, deb := built[len(built)-2], built[len(built)-1]

	t.Run("the tarball runs a lab outside the checkout", func(t *testing.T) {
		run(t, out, "tar", "--strip-components=1", "-xzf", tarball)
		causeway := filepath.Join(out, "bin", "causeway")
		if got := run(t, out, causeway, "version"); !strings.HasPrefix(got, "causeway 9.8.7 ") {
			t.Errorf("version says %q", got)
		}
		run(t, out, "test", "-s", "share/doc/causeway/packaging/alerts.yml")
		run(t, out, "test", "-s", "share/doc/causeway/packaging/dashboard.json")
		// The inner namespace may have no others, as on a machine that forbids them.
		got := run(t, out, "unshare", "--user", "--map-root-user", "sh", "-ec", `
			echo 0 >/proc/sys/user/max_user_namespaces
			echo 0 >/proc/sys/user/max_net_namespaces
			export CAUSEWAY_DIR=lab
			trap '"$0" down' EXIT
			"$0" up --detach
			"$0" volume create a --size 1g
			! "$0" lab cut s1 g1`, causeway)
		if !strings.Contains(got, "causeway: this machine forbids") {
			t.Errorf("without namespaces, a cut must say what to change:\n%s", got)
		}
	})
	t.Run("needrestart leaves the units alone", func(t *testing.T) {
		root := t.TempDir()
		run(t, root, "dpkg-deb", "--extract", deb, ".")
		run(t, root, "perl", "-e", `do "./etc/needrestart/conf.d/causeway.conf";
			exit !grep { "causeway-server.service" =~ $_ && !$nrconf{override_rc}{$_} } keys %{$nrconf{override_rc}}`)
	})
	t.Run("the deployment guide works with the deb", func(t *testing.T) {
		run(t, ".", "./check-guide", deb)
	})
}
