package packaging

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// stoppingMachine has volume v on the file $ROOT/nbd0. A device is mounted while the directory `mounted` has a file of its name.
// What is done to devices is noted in `calls`.
func stoppingMachine(t *testing.T, others map[string]string) (root string) {
	t.Helper()
	programs := map[string]string{
		"nbd-client": `echo "disconnect ${2##*/}" >>"$ROOT/calls"`,
		"blockdev":   `echo "flush ${2##*/}" >>"$ROOT/calls"`,
		"umount":     `echo "unmount ${2##*/}" >>"$ROOT/calls"; rm -rf "$ROOT/mounted/${2##*/}" "$ROOT/sys/block/${2##*/}/loop"`,
		"findmnt":    `test -e "$ROOT/mounted/${2##*/}"`,
		"lsblk":      `echo "$6"`,
		"sleep":      "",
	}
	for name, script := range others {
		programs[name] = script
	}
	root = fakeMachine(t, programs)
	run(t, root, "sh", "-ec", `mkdir mounted run/causeway/connections; touch nbd0
		ln -s "$(pwd -P)/nbd0" run/causeway/dev/v; echo 7 gateway >run/causeway/connections/v`)
	return root
}

const mountsALoop = `mkdir -p sys/block/loop7/loop; readlink run/causeway/dev/v >sys/block/loop7/loop/backing_file; touch mounted/loop7`

func TestAStopUnmountsALoopDeviceOnTheVolume(t *testing.T) {
	root := stoppingMachine(t, nil)
	got := run(t, root, "sh", "-ec", mountsALoop+"; ./nbd-device disconnect v; cat calls")
	if want := "unmount loop7\nflush nbd0\ndisconnect nbd0\n"; got != want {
		t.Errorf("it did %q, want %q", got, want)
	}
}

func TestAStopFlushesABusyLoopDeviceBeforeTheVolume(t *testing.T) {
	root := stoppingMachine(t, map[string]string{"umount": "exit 1"})
	got := run(t, root, "sh", "-ec", mountsALoop+"; if ./nbd-device disconnect v; then exit 1; fi; cat calls")
	if want := "flush loop7\nflush nbd0\ndisconnect nbd0\n"; !strings.HasSuffix(got, want) {
		t.Errorf("it did %q, which must end with %q", got, want)
	}
}

func TestAVolumeIsInUseWhileAnythingHasItOpen(t *testing.T) {
	for name, c := range map[string]struct{ before, status string }{
		"nothing":        {":", "0\n"},
		"another device": {"exec 3>nbd01", "0\n"},
		"a program":      {"exec 3<nbd0", "1\n"},
		"a partition":    {"exec 3>nbd0p1", "1\n"},
		"a loop device":  {mountsALoop, "1\n"},
		"no perl":        {"echo exit 127 >perl; chmod +x perl", "1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			if got := run(t, stoppingMachine(t, nil), "sh", "-c", c.before+"; ./nbd-device unused v 2>/dev/null 3<&-; echo $?"); got != c.status {
				t.Errorf("`unused` gives %q, want %q", got, c.status)
			}
		})
	}
}

// While the stop waits for a busy mount, the connection is aborted, the mount ends, and another volume is mounted from the device.
func TestAStopLeavesAVolumeThatTookItsDeviceAlone(t *testing.T) {
	root := stoppingMachine(t, map[string]string{
		"umount": `echo unmount >>"$ROOT/calls"; exit 1`,
		"sleep":  `cd "$ROOT"; grep -q 8 sys/block/nbd0/pid || { echo 8 >sys/block/nbd0/pid; rm run/causeway/dev/v; : >calls; }`,
	})
	if got := run(t, root, "sh", "-c", "touch mounted/nbd0; ./nbd-device disconnect v 2>&1; cat calls"); got != "" {
		t.Errorf("to the other volume it did %q", got)
	}
}

// With requests under way the socket may be full, and nbd-client would wait for it under a lock that all volumes need.
func TestAStopWaitsForAFullSocketOutsideTheKernelsLock(t *testing.T) {
	for inflight, want := range map[string]string{"0 0": "flush nbd0\ndisconnect nbd0\n", "0 80": "flush nbd0\ngoodbye\ndisconnect nbd0\n"} {
		t.Run(inflight, func(t *testing.T) {
			root := stoppingMachine(t, map[string]string{"perl": `case $* in *ioctl*0xab08*) echo goodbye >>"$ROOT/calls" ;; esac`})
			if got := run(t, root, "sh", "-ec", "echo "+inflight+" >sys/block/nbd0/inflight; ./nbd-device disconnect v; cat calls"); got != want {
				t.Errorf("it did %q, want %q", got, want)
			}
		})
	}
}

func TestAVolumeConnectsWithoutATemporaryFolder(t *testing.T) {
	root := fakeMachine(t, map[string]string{"nbd-client": "echo Connected /dev/nbd0"})
	run(t, root, "env", "TMPDIR="+filepath.Join(root, "missing"), "./nbd-device", "connect", "v", "gateway")
}

// find fails like this if a link is removed as it looks.
func TestAVolumeConnectsAsAnotherOnesLinkIsRemoved(t *testing.T) {
	root := fakeMachine(t, map[string]string{"nbd-client": "echo Connected /dev/nbd0", "find": "exit 1"})
	run(t, root, "./nbd-device", "connect", "v", "gateway")
	if device, err := os.Readlink(filepath.Join(root, "run/causeway/dev/v")); device != "/dev/nbd0" {
		t.Errorf("its link is %q: %v", device, err)
	}
}
