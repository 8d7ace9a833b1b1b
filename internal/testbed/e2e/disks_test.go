package e2e

import (
	"fmt"
	"net"
	"net/http"
	"os"
	"path/filepath"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/cluster/config"
	"causeway/internal/testbed/lab"
)

func TestNodeWithoutItsDiskIsRefused(t *testing.T) {
	// The disks here are tmpfs, which a server takes only as scratch.
	scratch := filepath.Join(t.TempDir(), "s1")
	r := newRigWith(t, lab.Options{Env: []string{config.ScratchVariable + "=" + os.TempDir() + ":" + scratch}})
	r.must(os.Symlink(r.node("s1").Dir, scratch))
	for _, name := range []string{"s1", "m2"} {
		n := r.node(name)
		mount := func() error { return unix.Mount("disk", n.Dir, "tmpfs", 0, "") }
		runAndUnmount := func() {
			r.must(r.Lab.Start(name))
			r.until(name+" has used its disk", func() bool {
				files, _ := os.ReadDir(n.Dir)
				return len(files) > 0
			})
			r.must(r.Lab.Kill(name))
			r.must(unix.Unmount(n.Dir, unix.MNT_DETACH))
		}
		r.must(r.Lab.Wipe(name))
		if err := mount(); err != nil {
			t.Skipf("cannot mount a file system (%v): run as root", err)
		}
		t.Cleanup(func() { _ = unix.Unmount(n.Dir, unix.MNT_DETACH) })
		runAndUnmount()

		r.refused(fmt.Sprintf("%s --check --settings %s", n.Role, n.Settings), "no disk is mounted at")
		r.refused("lab start "+name, "no disk is mounted at")
		if left, err := os.ReadDir(n.Dir); err != nil || len(left) > 0 {
			t.Fatalf("the bare mount point holds %v (%v)", left, err)
		}

		r.must(mount()) // a new, empty disk
		runAndUnmount()
		r.must(r.Lab.Wipe(name))
		r.must(r.Lab.Start(name))
		r.calm()
	}
}

func TestIdleConnectionsLeaveANodeItsDescriptors(t *testing.T) {
	const limit = 256
	r := newRig(t)
	for _, name := range []string{"s1", "m1", "g1"} {
		n := r.node(name)
		r.must(unix.Prlimit(n.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{Cur: limit, Max: limit}, nil))
		for _, address := range []string{n.Health, n.Admin, n.NBD, n.Link} {
			for i := 0; i < limit && address != ""; i++ {
				c, err := net.Dial("tcp", address)
				r.must(err)
				defer func() { _ = c.Close() }()
			}
		}
		response, err := (&http.Client{Timeout: 5 * time.Second}).Get("http://" + n.Health + "/livez")
		r.must(err)
		r.must(response.Body.Close())
		if open, err := os.ReadDir(fmt.Sprintf("/proc/%d/fd", n.PID)); err != nil || len(open) > limit*3/4 {
			t.Errorf("%s has %d of its %d descriptors open (%v)", name, len(open), limit, err)
		}
	}
	r.calm()
}
