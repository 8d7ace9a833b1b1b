package e2e

import (
	"errors"
	"os"
	"syscall"
	"testing"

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
			for _, size := range []int{4096, 1} {
				for full := error(nil); full == nil; {
					_, full = syscall.Write(pipe, make([]byte, size))
				}
			}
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
