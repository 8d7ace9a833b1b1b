package manager

import (
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// A log that has lost its end shows only in the servers, which have seen epochs
// that it lacks. placement/gap.go says why they always can show it, and
// placement/restore.go what follows.

// followWait is how long a new leader waits for more followers, if that could spare it a gap in the epochs.
const followWait = time.Second

// noteProcesses keeps the state's record of the managers' processes. At the
// start of a term it leaves a gap in the epochs, unless a majority of the recorded ones follow.
func (l *leader) noteProcesses(starting bool) error {
	var recorded []cluster.Nonce
	l.View(func(s *placement.State) { recorded = s.Processes() })
	for began := time.Now(); ; time.Sleep(followWait / 100) {
		following, voters, err := l.log.Following(l.ctx)
		known := slices.DeleteFunc(slices.Clone(following), func(p cluster.Nonce) bool { return !slices.Contains(recorded, p) })
		if err != nil || len(known) == len(following) || l.restoring() {
			return err
		}
		r := &placement.Resume{Processes: following}
		if starting && len(recorded) > 0 && len(known) <= voters/2 {
			if len(known)+voters-len(following) > voters/2 && time.Since(began) < followWait {
				continue
			}
			r.Skip, r.Await = placement.MinSkip+rand.Uint64N(placement.MaxSkip-placement.MinSkip), true
			l.cfg.Log.Info("most managers have restarted, so the next epoch skips some", "skipped", r.Skip)
		}
		_, err = l.propose(l.ctx, &placement.Command{Resume: r})
		return err
	}
}

// noteSeen remembers an epoch that one of this cluster's servers has, and the state has not.
func (m *Manager) noteSeen(s *placement.State, from cluster.Identity, of cluster.Nonce, e cluster.Epoch) {
	if from.Role != cluster.Server || of != s.Cluster() || s.Knows(e) {
		return
	}
	for {
		// Keep the epoch that is likeliest to prove a loss. One that is merely ahead of this
		// manager may yet become known, but one in a gap never will.
		old := cluster.Epoch(m.seen.Load())
		if !s.Knows(old) && (old <= s.Epoch() || e > s.Epoch() && e <= old) || m.seen.CompareAndSwap(uint64(old), uint64(e)) {
			return
		}
	}
}

// checkSeen tells the log if a server seems to be ahead of it. The state judges
// that when it applies the command, as this manager may merely be slow.
func (l *leader) checkSeen() error {
	seen, ahead := cluster.Epoch(l.seen.Load()), false
	l.View(func(s *placement.State) { ahead = !s.Knows(seen) && !s.Restoring() })
	if !ahead {
		return nil
	}
	_, err := l.propose(l.ctx, &placement.Command{Seen: seen})
	return err
}

// checkWritten is checkSeen for a joining server's units.
func (l *leader) checkWritten(from cluster.Identity, q wire.Join) (err error) {
	var c *placement.Command
	l.View(func(s *placement.State) {
		if from.Role != cluster.Server || q.Cluster != s.Cluster() || s.Restoring() {
			return
		}
		for id, e := range q.Written {
			if s.Lacks(id, e) && (c == nil || e < c.Seen) { // a slow manager's gaps are the newest
				c = &placement.Command{Seen: e, SeenOn: id}
			}
		}
	})
	if c != nil {
		_, err = l.propose(l.ctx, c)
	}
	return err
}
