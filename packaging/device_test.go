package packaging

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"
)

// fakeMachine returns a directory with a copy of nbd-device, which takes that directory for the root and runs the given
// scripts in place of programs. They find the directory in $ROOT. Its /dev/nbd0 is connected.
func fakeMachine(t *testing.T, programs map[string]string) (root string) {
	t.Helper()
	root = t.TempDir()
	t.Setenv("ROOT", root)
	t.Setenv("PATH", root+":"+os.Getenv("PATH"))
	run(t, ".", "sh", "-ec", `sed 's,/run/causeway\|/sys/block,$ROOT&,' nbd-device >"$ROOT/nbd-device"
		cd "$ROOT"; chmod +x nbd-device; mkdir -p run/causeway/dev sys/block/nbd0/queue; echo 7 >sys/block/nbd0/pid; : >calls`)
	for name, script := range programs {
		if err := os.WriteFile(filepath.Join(root, name), []byte("#!/bin/sh\n"+script), 0o700); err != nil {
			t.Fatal(err)
		}
	}
	return root
}

const notesDisconnects = `if [ "$1" = -d ]; then echo "$2" >>"$ROOT/calls"; exit; fi` + "\n"

func TestAUnitThatIsStillConnectingCanBeStopped(t *testing.T) {
	const ready = `touch "$ROOT/ready"; `
	for name, c := range map[string]struct{ client, disconnected string }{
		"refused":        {"echo Socket failed; " + ready + "exit 1", ""},
		"unanswered":     {ready + "exec sleep 100", ""},
		"just connected": {"echo Connected /dev/nbd0; " + ready + "exec sleep 100", "/dev/nbd0\n"},
	} {
		for _, signal := range []syscall.Signal{syscall.SIGCONT, syscall.SIGTERM} { // those of the two units
			t.Run(name+"/"+signal.String(), func(t *testing.T) {
				root := fakeMachine(t, map[string]string{"nbd-client": notesDisconnects + c.client})
				ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
				defer cancel()
				connect := exec.CommandContext(ctx, filepath.Join(root, "nbd-device"), "connect", "v", "gateway")
				connect.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
				if err := connect.Start(); err != nil {
					t.Fatal(err)
				}
				run(t, root, "timeout", "30", "sh", "-c", "until [ -e ready ]; do sleep 0.01; done")
				if err := syscall.Kill(-connect.Process.Pid, signal); err != nil {
					t.Fatal(err)
				}
				if err := connect.Wait(); err == nil || ctx.Err() != nil {
					t.Errorf("it must fail at once: %v, %v", err, ctx.Err())
				}
				if got := run(t, root, "cat", "calls"); got != c.disconnected {
					t.Errorf("it disconnected %q, want %q", got, c.disconnected)
				}
				run(t, root, "test", "!", "-L", "run/causeway/dev/v")
			})
		}
	}
}

// asUnit returns a command that runs a unit's ExecStart for volume v, with the unit's environment.
func asUnit(t *testing.T, unit string) string {
	t.Helper()
	lines := run(t, ".", "sed", "-n", "s/%n/"+unit+"v.service/; s/%i/v/; s/^Environment=/export /p; s,^ExecStart=.*/nbd-device,exec ./nbd-device,p", "systemd/"+unit+".service")
	return "export GATEWAY=gateway\n" + lines
}

// systemd runs no ExecStop for a unit that is stopped before its start has ended, so the script must hear of every such stop.
func TestAStopIsObeyedAtEitherEndOfAStart(t *testing.T) {
	for _, unit := range []string{"causeway-device@", "causeway-nbd@"} {
		for name, c := range map[string]struct{ systemctl, disconnected string }{
			"before the trap":  {"case $* in *ActiveState\\ " + unit + "v.service) echo deactivating ;; esac", ""},
			"at the last step": {"[ $1 != start ] || kill -CONT $PPID", "/dev/nbd0\n"},
		} {
			t.Run(unit+"/"+name, func(t *testing.T) {
				root := fakeMachine(t, map[string]string{"nbd-client": notesDisconnects + "echo Connected /dev/nbd0", "systemctl": c.systemctl})
				if status := run(t, root, "sh", "-c", "("+asUnit(t, unit)+") 2>/dev/null; echo $?"); status != "1\n" {
					t.Errorf("it must fail, but its status is %s", status)
				}
				if got := run(t, root, "cat", "calls"); got != c.disconnected {
					t.Errorf("it disconnected %q, want %q", got, c.disconnected)
				}
				run(t, root, "test", "!", "-L", "run/causeway/dev/v")
			})
		}
		if text := run(t, "systemd", "cat", unit+".service"); strings.Contains(text, "\nExecStartPost=") {
			t.Errorf("%s has a step after the script, in which a stop leaves the device connected", unit)
		}
	}
}

// While one unit waits for the cluster, the other connects the volume on /dev/nbd0. The first then gets /dev/nbd1.
func TestAUnitThatConnectsSecondLeavesTheFirstAlone(t *testing.T) {
	root := fakeMachine(t, map[string]string{"nbd-client": notesDisconnects + `case $1 in
		first) echo Connected /dev/nbd0 ;;
		*) ./nbd-device connect v first; echo Connected /dev/nbd1 ;;
		esac`})
	run(t, root, "sh", "-ec", `mkdir -p sys/block/nbd1/queue; echo 8 >sys/block/nbd1/pid
		if ./nbd-device connect v second 2>said; then exit 1; fi; grep -q "already connected" said`)
	if got := run(t, root, "cat", "calls"); got != "/dev/nbd1\n" {
		t.Errorf("it disconnected %q, and not its own device", got)
	}
	if got := run(t, root, "sh", "-ec", ": >calls; ./nbd-device abort v first; cat calls"); got != "/dev/nbd0\n" {
		t.Errorf("the first unit's connection is no longer known: abort disconnected %q", got)
	}
}

// A connection that an older package made has no record. The end of an attach must abort it only if it went through that attach.
func TestTheEndOfAttachAbortsAnOlderPackagesConnection(t *testing.T) {
	stop := run(t, ".", "sed", "-n", "s/%i/v/; s,^ExecStopPost=.*/nbd-device,./nbd-device,p", "systemd/causeway-attach@.service")
	for state, want := range map[string]string{"active": "/dev/nbd0\n", "deactivating": "/dev/nbd0\n", "inactive": "", "activating": ""} {
		t.Run(state, func(t *testing.T) {
			root := fakeMachine(t, map[string]string{
				"nbd-client": notesDisconnects,
				"systemctl":  "case $* in *ActiveState\\ causeway-device@v.service) echo " + state + " ;; esac",
			})
			run(t, root, "ln", "-s", "/dev/nbd0", "run/causeway/dev/v")
			run(t, root, strings.Fields(stop)...)
			if got := run(t, root, "cat", "calls"); got != want {
				t.Errorf("it disconnected %q, want %q", got, want)
			}
		})
	}
}

func TestADeviceIsConnectedWithNoScheduler(t *testing.T) {
	root := fakeMachine(t, map[string]string{"nbd-client": `cat "$ROOT/sys/block/nbd1/queue/scheduler" >"$ROOT/calls"; echo Connected /dev/nbd0`})
	run(t, root, "mkdir", "-p", "sys/block/nbd1/queue")
	run(t, root, "./nbd-device", "connect", "v", "gateway")
	if got := run(t, root, "cat", "calls"); got != "none\n" {
		t.Errorf("before it connected, a free device's scheduler was %q", got)
	}
	if got := run(t, root, "cat", "sys/block/nbd0/queue/scheduler"); got != "none\n" {
		t.Errorf("a new device's scheduler is %q", got)
	}
}

// A pipe stands for the kernel's file, which takes no change while a read waits for the cluster.
func TestADeviceCanBeAbortedWhileItsSchedulerIsTurnedOff(t *testing.T) {
	root := fakeMachine(t, map[string]string{"nbd-client": notesDisconnects + "echo Connected /dev/nbd0", "grep": `[ "$1" != -qF ] && exec /bin/grep "$@"`})
	run(t, root, "timeout", "30", "sh", "-ec", `mkfifo sys/block/nbd0/queue/scheduler
		./nbd-device connect v gateway >/dev/null 2>&1 &
		until [ -s calls ]; do ./nbd-device abort v; sleep 0.01; done
		cat sys/block/nbd0/queue/scheduler; wait $!`)
	if got := run(t, root, "cat", "calls"); got != "/dev/nbd0\n" {
		t.Errorf("it disconnected %q", got)
	}
}
