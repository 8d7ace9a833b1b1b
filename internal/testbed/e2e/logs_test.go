package e2e

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// logToPipes restarts every node with a pipe for its log, and returns descriptors that can read and write them.
func (r *rig) logToPipes() (pipes []int) {
	r.do("lab stop all")
	nodes, err := r.Lab.Nodes()
	r.must(err)
	for _, n := range nodes {
		r.must(errors.Join(os.Remove(n.Log), syscall.Mkfifo(n.Log, 0o600)))
		pipe, err := syscall.Open(n.Log, syscall.O_RDWR|syscall.O_NONBLOCK|syscall.O_CLOEXEC, 0)
		r.must(err)
		pipes = append(pipes, pipe)
	}
	r.restart("all")
	return pipes
}

func TestNodesServeWhateverBecomesOfTheirLogs(t *testing.T) {
	for name, befall := range map[string]func(t *testing.T, pipe int){
		"closed": func(_ *testing.T, pipe int) { _ = syscall.Close(pipe) },
		"stalled": func(t *testing.T, pipe int) {
			t.Cleanup(func() { _ = syscall.Close(pipe) })
			fill(pipe)
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.needCuts()
			pipes := r.logToPipes()
			tr := r.startTraffic("v", 12)
			for _, pipe := range pipes {
				befall(t, pipe)
			}
			r.do("lab cut g1 s1")
			r.do("lab kill s2")
			r.await("a failover", func(s admin.Status) bool { return s.Units.Degraded > 0 && s.Units.Unavailable == 0 })
			tr.flowing()
			tr.Stop()
			tr.faultless()
			nodes, err := r.Lab.Nodes()
			r.must(err)
			for _, n := range nodes {
				if n.PID == 0 && n.Name != "s2" {
					t.Errorf("%s has ended", n.Name)
				}
			}
		})
	}
}

func TestAttachServesThoughItsOutputHasStalled(t *testing.T) {
	r := newRig(t)
	r.do("volume create v --size 1MiB")
	var pipe [2]int
	r.must(syscall.Pipe2(pipe[:], syscall.O_CLOEXEC|syscall.O_NONBLOCK))
	reader, output := os.NewFile(uintptr(pipe[0]), "reader"), os.NewFile(uintptr(pipe[1]), "output")
	defer func() { _ = errors.Join(reader.Close(), output.Close()) }()
	fill(pipe[1])

	socket := filepath.Join(t.TempDir(), "s")
	attach := exec.Command(binary, "attach", "v", "--listen", "unix:"+socket, "--dir", r.Lab.Dir())
	attach.Stdout, attach.Stderr = output, output
	r.must(attach.Start())
	defer func() { _ = errors.Join(attach.Process.Kill(), attach.Wait()) }()
	r.until("a greeting", func() bool {
		conn, err := net.Dial("unix", socket)
		if err != nil {
			return false
		}
		defer func() { _ = conn.Close() }()
		r.must(conn.SetDeadline(time.Now().Add(time.Second)))
		_, err = conn.Read(make([]byte, 1))
		return err == nil
	})
}

// fill writes to a pipe until it takes no more.
func fill(pipe int) {
	for _, size := range []int{4096, 1} {
		for full := error(nil); full == nil; {
			_, full = syscall.Write(pipe, make([]byte, size))
		}
	}
}
