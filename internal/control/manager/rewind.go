package manager

import (
	"context"
	"fmt"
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
//
// That stops the whole cluster, so one server's bare word must not do it at any time. A server is believed if it
// shows the log's signature on such an epoch, as a running one always can. One that has restarted may not have saved
// that, and the log may be from before its key, so it is also believed if a second server says the like. Otherwise it is kept out, and nothing of it is touched.
// It then stays unheard, like one that is switched off, so no partner goes on without it.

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

// mayBeLost reports whether a server that is unheard since a gap has reported an epoch that the state lacks.
func (m *Manager) mayBeLost(id cluster.NodeID, reported cluster.Epoch) (lost bool) {
	m.View(func(s *placement.State) { lost = s.Node(id).Unheard && !s.Knows(reported) })
	return lost
}

// noteReached is noteSeen for an epoch that comes with a signature.
func (m *Manager) noteReached(from cluster.Identity, of cluster.Nonce, r wire.Reached) {
	m.View(func(s *placement.State) {
		if !s.Knows(r.Epoch) && r.By(s.Key()) {
			m.noteSeen(s, from, of, r.Epoch)
		}
	})
}

// noteRecords is noteSeen for signed records, which may be nil.
func (m *Manager) noteRecords(from cluster.Identity, of cluster.Nonce, r *wire.Signed) {
	if r == nil {
		return
	}
	m.View(func(s *placement.State) {
		at := slices.IndexFunc(r.Units, func(u cluster.Unit) bool { return !s.Knows(u.Epoch) })
		if at >= 0 && r.By(s.PublicKey()) {
			m.noteSeen(s, from, of, r.Units[at].Epoch)
		}
	})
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

// checkDisk is checkSeen for a joining server. It returns a refusal if its disk is ahead of the log, and it is not believed.
func (l *leader) checkDisk(ctx context.Context, from cluster.Identity, q wire.Join) (refusal string, _ error) {
	givenUp := false
	l.View(func(s *placement.State) { givenUp = s.GaveUp(from.Name) })
	if givenUp { // it may since have run under a rival restore, and its disk is refused whatever it shows
		return "", nil
	}
	l.noteReached(from, q.Cluster, q.Reached)
	l.noteRecords(from, q.Cluster, q.Record)
	if err := l.checkSeen(); err != nil {
		return "", err
	}
	doubted, err := l.believe(ctx, from, q)
	if doubted == 0 {
		return "", err
	}
	l.cfg.Log.Error("kept out a server whose disk shows an epoch that the log never had, with no proof", "server", from.Name, "epoch", doubted)
	return fmt.Sprintf("its disk shows epoch %d, which the managers never issued: if their disks were reverted, take a backup and restore it with this server running; "+
		"otherwise give it an empty directory", doubted), nil
}

// believe tells the log of an epoch that it lacks, if a second server has shown one. It returns the epoch if none has.
func (l *leader) believe(ctx context.Context, from cluster.Identity, q wire.Join) (doubted cluster.Epoch, _ error) {
	if l.shownBy(from, q) == nil {
		return 0, nil
	}
	if err := l.log.Confirm(ctx, l.term); err != nil { // this manager may merely be slow
		return 0, err
	}
	c := l.shownBy(from, q)
	if c == nil {
		return 0, nil
	}
	l.mu.Lock()
	believed := l.doubted != "" && l.doubted != from.Name
	l.doubted = from.Name
	l.mu.Unlock()
	if !believed {
		return c.Seen, nil
	}
	_, err := l.propose(l.ctx, c)
	return 0, err
}

// noteUnproven keeps a running server's word for checkUnproven. This manager may lead by then, while the watch is still held.
func (m *Manager) noteUnproven(from cluster.Identity, q wire.Watch) {
	m.View(func(s *placement.State) {
		if e := max(q.After, q.Seen); from.Role == cluster.Server && !s.Knows(e) {
			m.unproven.Store(from, &wire.Join{Cluster: q.Cluster, Seen: e})
		}
	})
}

// checkUnproven weighs running servers' word as it does joining ones'. A log from before its key knows none of their signatures.
func (l *leader) checkUnproven() (err error) {
	l.unproven.Range(func(from, q any) bool {
		_, err = l.believe(l.ctx, from.(cluster.Identity), *q.(*wire.Join))
		if err == nil {
			l.unproven.CompareAndDelete(from, q)
		}
		return err == nil
	})
	return err
}

// shownBy returns the command that tells the log what a joining server's disk has and the state has not, or nil.
func (l *leader) shownBy(from cluster.Identity, q wire.Join) (c *placement.Command) {
	l.View(func(s *placement.State) {
		if from.Role != cluster.Server || q.Cluster != s.Cluster() || s.Restoring() {
			return
		}
		if !s.Knows(q.Seen) {
			c = &placement.Command{Seen: q.Seen}
			return
		}
		for id, e := range q.Written {
			if s.Lacks(id, e) && (c == nil || e < c.Seen) {
				c = &placement.Command{Seen: e, SeenOn: id}
			}
		}
	})
	return c
}
