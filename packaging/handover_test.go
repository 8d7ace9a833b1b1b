package packaging

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// handOver runs the manual's recipe for a directory, and returns what it asked of systemd.
func handOver(t *testing.T, root, directory string) (calls string, err error) {
	t.Helper()
	recipe := run(t, ".", "sed", "-n", "/^```sh disconnect$/,/^```$/{/^```/!p}", "../docs/deployment.md")
	recipe = strings.NewReplacer("/mnt/masters", directory, "/usr/lib/causeway", root).Replace(recipe)
	run(t, root, "truncate", "-s0", "calls")
	out, err := exec.CommandContext(t.Context(), "sh", "-c", recipe).CombinedOutput()
	t.Logf("on %s it gives %v: %s", directory, err, out)
	return run(t, root, "cat", "calls"), err
}

func handOverMachine(t *testing.T) (root string) {
	return fakeMachine(t, map[string]string{"sudo": `"$@"`, "sync": "", "systemctl": `echo "$*" >>"$ROOT/calls"`})
}

// On a directory that is not mounted, sync would vouch for the workstation's own disk.
func TestTheHandOverRefusesAVolumeThatIsNotMounted(t *testing.T) {
	root := handOverMachine(t)
	for directory, mounted := range map[string]bool{"/": true, root: false} {
		if _, err := handOver(t, root, directory); (err == nil) != mounted {
			t.Errorf("on %s it gives %v", directory, err)
		}
	}
}

// A service that requires the mount would otherwise take the volume back. Before the unmount, it would lose its endless wait.
func TestTheHandOverEndsByMakingSystemdForgetTheMount(t *testing.T) {
	if calls, err := handOver(t, handOverMachine(t), "/"); err != nil || !strings.HasSuffix(calls, "stop causeway-device@masters causeway-attach@masters\ndaemon-reload\n") {
		t.Errorf("it gives %v after %q", err, calls)
	}
}

// An exclusive open is the kernel's claim for a mounted file system too, and no list of mounts shows it.
func TestTheHandOverRefusesADeviceThatIsStillClaimed(t *testing.T) {
	root := handOverMachine(t)
	run(t, root, "truncate", "-s1M", "image")
	out, err := exec.CommandContext(t.Context(), "losetup", "--find", "--show", filepath.Join(root, "image")).CombinedOutput()
	if err != nil {
		t.Skipf("cannot make a loop device (%v: %s): run as root", err, out)
	}
	device := strings.TrimSpace(string(out))
	t.Cleanup(func() { _ = exec.Command("losetup", "--detach", device).Run() })
	run(t, root, "sh", "-ec", `ln -s "$0" run/causeway/dev/masters; mv sys/block/nbd0 "sys/block/${0##*/}"`, device)

	claim, err := os.OpenFile(device, os.O_RDONLY|os.O_EXCL, 0)
	if err != nil {
		t.Fatal(err)
	}
	if calls, err := handOver(t, root, "/"); err == nil || strings.Contains(calls, "stop causeway-device") {
		t.Errorf("with the device in use it gives %v after %q", err, calls)
	}
	_ = claim.Close()
	if _, err := handOver(t, root, "/"); err != nil {
		t.Errorf("with the device free it gives %v", err)
	}
}

// An attach with no client still counts as a user of its volume.
func TestTheHandOverStopsAttach(t *testing.T) {
	calls, err := handOver(t, handOverMachine(t), "/")
	if err != nil || !strings.Contains(calls, " causeway-attach@masters\n") {
		t.Errorf("it gives %v after %q", err, calls)
	}
}
