package consensus

import "fmt"

// A manager whose disk has hung still answers heartbeats, so Raft keeps its leader while nothing can be decided.
// What is noted here is only for health checks and `status`.

// probeFile is written only to see that the disk answers. Nothing reads it.
const probeFile = "probe"

// watchProgress runs at each tick.
func (n *Node) watchProgress() {
	t, committed := &n.timers, n.raft.BasicStatus().GetCommit()
	t.undecided++
	if n.leadership == nil || committed >= n.last.Index || committed != t.committed {
		t.undecided, t.committed = 0, committed
	}
	t.idle++
	if t.idle > hungTicks && n.storing.backlog() == 0 {
		t.idle = 0
		n.onDisk(n.store.probe, func() {})
	}
}

// stalled says what is wrong with the disk, if anything.
func (n *Node) stalled() string {
	if shortage := n.Shortage(); shortage != nil {
		return fmt.Sprintf("cannot write its log (%v): free some space, file descriptors or memory, and it carries on", shortage)
	}
	if n.timers.stalled > hungTicks {
		return "has a disk that finishes nothing: check it, its cable and its controller"
	}
	return ""
}

// probe gives an idle disk work, so that a hang is found before a decision meets it.
// An error is an answer too, and is left for the log's own writes to meet and judge.
func (s *store) probe() error {
	if f, err := s.fs.Create(probeFile); err == nil {
		_, _ = f.WriteAt([]byte{0}, 0)
		_ = f.Sync()
		_ = f.Close()
	}
	return nil
}
