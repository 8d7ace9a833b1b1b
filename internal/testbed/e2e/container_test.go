package e2e

import (
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"golang.org/x/sys/unix"

	"causeway/internal/base/unixsock"
	"causeway/internal/testbed/nbdclient"
)

// attachAt serves "v" on a socket, if apart is set from a PID namespace in which none of its clients is seen. It returns a way to kill it.
func (r *rig) attachAt(socket string, apart bool) (kill func()) {
	r.Helper()
	cmd := exec.CommandContext(r.Context(), binary, "attach", "v", "--listen", "unix:"+socket, "--dir", r.Lab.Dir())
	if apart {
		cmd.SysProcAttr = &syscall.SysProcAttr{
			Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWPID,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
		}
	}
	r.must(cmd.Start())
	kill = func() { _, _ = cmd.Process.Kill(), cmd.Wait() } // it may have ended already
	r.Cleanup(kill)
	r.until("attach to listen", func() bool {
		conn, err := unixsock.Dial(socket)
		return err == nil && conn.Close() == nil
	})
	return kill
}

func (r *rig) connectTo(socket string) *nbdclient.Client {
	r.Helper()
	conn, err := unixsock.Dial(socket)
	r.must(err)
	c, err := nbdclient.Connect(r.Context(), conn, "v", nbdclient.Options{})
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

func TestAnAttachInAContainerKeepsAnOutdatedProcessOut(t *testing.T) {
	for name, startsApart := range map[string]bool{"from the start": true, "after a restart": false} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, "qemu-io")
			r.needCuts() // which need namespaces too
			r.do("volume create v --size 1MiB")
			socket := filepath.Join(r.Lab.Dir(), "v.sock")
			kill := r.attachAt(socket, startsApart)
			own := r.connectTo(socket)
			wrote := own.Write(stamp("cached", 0), 0) == nil
			kill()
			r.attachAt(socket, true)
			if namesHiddenProcesses() {
				if !wrote {
					r.Fatal("the first process could not write")
				}
				r.do("volume release v --no-bar --yes") // since the first process still runs
				r.run("qemu-io", "-f", "raw", "-c", "write 0 4k", "nbd+unix:///v?socket=v.sock")
			}
			r.expectReadOnly(r.connectTo(socket), "a process that may be outdated")
		})
	}
}

// namesHiddenProcesses reports whether each pidfd has an inode of its own, as since Linux 6.9.
func namesHiddenProcesses() bool {
	pidfd, err := unix.PidfdOpen(os.Getpid(), 0)
	if err != nil {
		return false
	}
	defer func() { _ = unix.Close(pidfd) }()
	var fs unix.Statfs_t
	return unix.Fstatfs(pidfd, &fs) == nil && fs.Type == unix.PID_FS_MAGIC
}
