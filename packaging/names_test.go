package packaging

import (
	"os/exec"
	"strings"
	"testing"
)

// A container knows a device by a file of its own. A loop device stands in for the NBD device.
func TestAVolumeIsInUseUnderAnyName(t *testing.T) {
	const mapped = `python3 -c 'import ctypes, os, sys
file = os.open("xvda", os.O_RDONLY)
ctypes.CDLL(None).mmap(None, 4096, 1, 1, file, 0)
os.close(file)
sys.exit(os.system(sys.argv[1]) != 0)' `
	const threaded = `python3 -c 'import ctypes, os, sys, threading, time
def work():
	while "zombie" not in open("/proc/self/status").read(): time.sleep(0.01)
	os._exit(os.system(sys.argv[1]) != 0)
os.open("xvda", os.O_RDONLY)
threading.Thread(target=work).start()
ctypes.CDLL(None).pthread_exit(None)' `
	const ask = "./nbd-device unused v 2>/dev/null 3<&-"
	for name, c := range map[string]struct{ script, status string }{
		"nothing":   {ask, "0\n"},
		"a program": {"exec 3<xvda; " + ask, "1\n"},
		"a mapping": {mapped + "'" + ask + "'", "1\n"},

		"a program whose first thread has ended": {threaded + "'" + ask + "'", "1\n"},
		"a loop device": {`loop=$(losetup --find --show xvda); trap 'losetup -d $loop' EXIT; rm xvda
			ln -s /sys/block/${loop##*/} sys/block/; ` + ask, "1\n"},
	} {
		t.Run(name, func(t *testing.T) {
			root := fakeMachine(t, nil)
			run(t, root, "truncate", "-s", "1M", "disk")
			out, err := exec.Command("losetup", "--find", "--show", root+"/disk").CombinedOutput()
			if err != nil {
				t.Skipf("needs root and loop devices: %s", out)
			}
			device := strings.TrimSpace(string(out))
			defer run(t, root, "losetup", "-d", device)
			run(t, root, "sh", "-ec", `cp -a "$0" xvda; ln -s "$0" run/causeway/dev/v; mv sys/block/nbd0 sys/block/${0##*/}
				mkdir run/causeway/connections; echo 7 gateway >run/causeway/connections/v`, device)
			if got := run(t, root, "sh", "-c", c.script+"; echo $?"); got != c.status {
				t.Errorf("`unused` gives %q, want %q", got, c.status)
			}
		})
	}
}

func TestAFullRunLeavesNoDeviceConnected(t *testing.T) {
	if out, err := exec.Command("unshare", "--user", "--map-root-user", "--mount", "true").CombinedOutput(); err != nil {
		t.Skipf("needs user namespaces: %s", out)
	}
	for name, fill := range map[string]string{
		"no room":   `cat /dev/zero >"$ROOT/run/filler"`,
		"no inodes": `for n in $(seq 20); do touch "$ROOT/run/$n"; done`,
	} {
		for when, c := range map[string]struct{ before, during, calls string }{
			"at the start":   {fill, ":", ""},
			"as it connects": {":", fill, "connect\n/dev/nbd0\n"},
		} {
			t.Run(name+"/"+when, func(t *testing.T) {
				client := notesDisconnects + `echo connect >>"$ROOT/calls"; { ` + c.during + "; } 2>/dev/null; echo Connected /dev/nbd0; true"
				root := fakeMachine(t, map[string]string{"nbd-client": client})
				said := run(t, root, "unshare", "--user", "--map-root-user", "--mount", "sh", "-c",
					"mount -t tmpfs -o size=64k,nr_inodes=16 run run || exit; "+c.before+`
					! ./nbd-device connect v gateway && test ! -L run/causeway/dev/v`)
				if !strings.Contains(said, "make room there") {
					t.Errorf("it must name the remedy: %s", said)
				}
				if got := run(t, root, "cat", "calls"); got != c.calls {
					t.Errorf("it did %q, want %q", got, c.calls)
				}
			})
		}
	}
}
