package server

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// Partners are tested, not asked how quick they have been. A disk or link with a cap
// looks infinitely quick below it, and the busiest server of an even cluster reaches it first.

const (
	// panelSize is how many servers a doubtful one is compared with.
	panelSize = 3
	// answerWait is how much longer than its trial a server is waited for.
	answerWait = 3 * time.Second
)

// panel returns the servers to compare with: first those that share the writes which
// are waiting now, the busiest ahead, then other partners, and then any. Each is on a machine of its own, which is
// neither this server's nor that of the one left out.
func (s *Server) panel(except cluster.NodeID) []*cluster.Node {
	shared := map[cluster.NodeID]int{}
	for _, id := range s.partnerIDs() {
		shared[id] = 1
	}
	for _, u := range s.activeUnits.activeUnits() {
		u.do(func(r *replica.Replica) {
			for _, id := range r.Partners() {
				shared[id] += r.Backlog()
			}
		})
	}
	servers := slices.DeleteFunc(slices.Clone(s.member.View().Nodes()), func(n *cluster.Node) bool {
		return n.Role != cluster.Server || n.Down || n.Slow || n.Failed
	})
	rand.Shuffle(len(servers), func(i, j int) { servers[i], servers[j] = servers[j], servers[i] })
	slices.SortStableFunc(servers, func(a, b *cluster.Node) int { return cmp.Compare(shared[b.ID], shared[a.ID]) })
	taken := map[cluster.Machine]bool{}
	for _, id := range []cluster.NodeID{s.id, except} {
		if n := s.member.View().Node(id); n != nil {
			taken[n.Machine()] = true
		}
	}
	var chosen []*cluster.Node
	for _, n := range servers {
		if len(chosen) < panelSize && !taken[n.Machine()] {
			chosen, taken[n.Machine()] = append(chosen, n), true
		}
	}
	return chosen
}

// compare returns the finding, with its probers, if it is borne out. Most of the panel must pass. For a disk the first
// must not fail: it has the same writes, so if it is behind too, the cause is a hot volume. A process that has lately
// been kept waiting for a processor is no judge, neither of itself nor of another.
func (s *Server) compare(found wire.Slowness, panel []*cluster.Node, b *backoff) *wire.Slowness {
	work := found.Work
	if found.Link {
		work.Steps *= wire.TrialDepth
	}
	// However little the doubtful server did, a prober must keep within the allowance. Against
	// a short spell, which may be one checkpoint of a disk no worse than its own, it has only half.
	stallAfter := s.settings().StallAfter
	longest := wire.Allowance(wire.Work{Steps: wire.TrialSteps}, stallAfter)
	if found.Link || found.Took < cluster.StallsAtMost*stallAfter {
		longest /= 2
	}
	trial := work.Trial(wire.SlowTimes, min(longest, wire.MaxTrialTime))
	trial.Link, trial.OneWay, trial.Calm = found.Link, found.Link, found.Took/wire.SlowTimes
	trial.Reads = found.Reads
	defer b.rest()
	if s.watchdog.late.worst() > trial.Calm {
		return nil
	}
	passed, failed := s.try(panel, trial)
	if 2*len(passed) <= len(panel) || !found.Link && slices.Contains(failed, panel[0].ID) {
		return nil
	}
	found.Quicker = passed
	return &found
}

// passesBurst reports whether the disk or the link is quick, or else no longer far slower than the partners'.
func (s *Server) passesBurst(trial wire.Trial) bool {
	stallAfter := s.settings().StallAfter
	if _, doubtful := s.diskWork(); doubtful && !trial.Link {
		return false
	}
	work, err := s.burst(s.ctx, trial, 0)
	if err != nil {
		return false
	}
	if work.Steps == wire.TrialSteps && work.Took <= stallAfter/burstShare {
		return true
	}
	// The partners get the time in which they would do a whole burst at returnTimes this rate.
	within := work.Took * wire.TrialSteps / time.Duration(returnTimes*max(work.Steps, 1))
	trial.Within = min(within, wire.MaxTrialTime)
	passed, failed := s.try(s.panel(0), trial)
	return len(failed) > len(passed)
}

// longestTrial is the one that a server gives itself.
func (s *Server) longestTrial(ofLink bool) wire.Trial {
	return wire.Trial{Link: ofLink, Size: wire.MaxTrialSize, Within: min(s.settings().StallAfter, wire.MaxTrialTime)}
}

// try gives each server the trial. One that cannot tell, or does not answer, is in neither list.
func (s *Server) try(panel []*cluster.Node, trial wire.Trial) (passed, failed []cluster.NodeID) {
	ctx, cancel := context.WithTimeout(s.ctx, trial.Within+answerWait)
	defer cancel()
	type answer struct {
		from   cluster.NodeID
		passed bool
		err    error
	}
	answers := make(chan answer, len(panel))
	for _, n := range panel {
		go func() {
			ok, err := link.Ask[wire.Trial, bool](ctx, s.link.Peer(n.Name, laneFor(trial.Link)), wire.KindTrial, trial)
			answers <- answer{n.ID, ok, err}
		}()
	}
	for range panel {
		switch a := <-answers; {
		case a.err != nil:
		case a.passed:
			passed = append(passed, a.from)
		default:
			failed = append(failed, a.from)
		}
		if 2*len(passed) > len(panel) && (trial.Link || slices.Contains(passed, panel[0].ID)) {
			break
		}
	}
	return passed, failed
}

func (s *Server) answerTrial(ctx context.Context, from cluster.Identity, trial wire.Trial) (bool, wire.Code) {
	suspect := s.spokenOf(from, trial.Suspect)
	switch {
	case trial.Size < 0 || trial.Size > wire.MaxTrialSize || trial.Within > wire.MaxTrialTime:
		return false, wire.Invalid
	case suspect == nil || s.speed.finding.Load() != nil:
		return false, wire.Busy
	case trial.Calm > 0 && s.hasPaused(trial, suspect.ID):
		s.log.Info("this server has lately paused, and so cannot bear witness", "for", suspect.Name)
		return false, wire.OK
	}
	work, err := s.burst(ctx, trial, suspect.ID)
	if err != nil {
		return false, wire.Busy
	}
	s.log.Info("did a trial", "for", suspect.Name, "link", trial.Link, "steps", work.Steps, "size", trial.Size, "took", work.Took, "within", trial.Within)
	return work.Steps == wire.TrialSteps && work.Took <= trial.Within, wire.OK
}

// hasPaused reports whether this process, or the part to be tried, has lately been late itself. When an overload
// of all servers ends, their queues empty one after another, and the first must not testify against the last.
func (s *Server) hasPaused(trial wire.Trial, suspect cluster.NodeID) bool {
	w := &s.watchdog
	switch {
	case w.late.worst() > trial.Calm:
		return true
	case trial.Link:
		prompt := func(n *cluster.Node) bool { return !s.link.Peer(n.Name, link.Main).BehindQueue() }
		panel := s.panel(suspect)
		return len(panel) > 0 && !slices.ContainsFunc(panel, prompt)
	}
	return max(w.diskPauses.worst(), w.diskLag().behind) > trial.Calm || w.ownWaits.worst() >= s.settings().StallAfter
}

// burst does a trial's steps, until it is clearly too late. A link's go to any server but the one named.
func (s *Server) burst(ctx context.Context, trial wire.Trial, except cluster.NodeID) (work wire.Work, err error) {
	if s.speed.bursting.Swap(true) {
		return work, wire.Busy
	}
	defer s.speed.bursting.Store(false)
	ctx, cancel := context.WithTimeout(ctx, trial.Within+answerWait/3)
	defer cancel()
	data := buf.Buf{B: make([]byte, max(trial.Size&^(disk.Alignment-1), disk.Alignment))}
	var step func() error
	if trial.Link {
		// Only the first step is paid for. The others follow only if it is answered in time.
		answered, may := s.link.MayTest(len(data.B))
		if !may {
			return work, wire.Busy
		}
		defer func() {
			if err == nil {
				answered(work.Took / time.Duration(max(work.Steps, 1)))
			}
		}()
		step, err = s.echoes(ctx, data, !trial.OneWay, except)
	} else {
		var f disk.File
		// A full disk must be able to show that it is quick again, so the space may come from the store's reserve.
		err = s.store.Reserved(ctx, func() (err error) {
			f, err = s.fs.Create(burstFile)
			return err
		})
		if err != nil {
			return work, err
		}
		defer func() { _, _ = f.Close(), s.fs.Remove(burstFile) }()
		step = func() error { return writeAndSync(f, data.B) }
		err = s.store.Reserved(ctx, step) // the first also gives the file its blocks
		if trial.Reads {
			step = func() error { return readPastCache(f, data.B) }
		}
	}
	const slack = wire.TrialSteps / 4
	for began := time.Now(); err == nil && work.Steps < wire.TrialSteps && work.Took*(wire.TrialSteps+slack) <= trial.Within*time.Duration(work.Steps+slack); work.Steps++ {
		err = cmp.Or(step(), ctx.Err())
		work.Took = time.Since(began)
	}
	return work, err
}

const burstFile = "burst"

func writeAndSync(f disk.File, p []byte) error {
	if _, err := f.WriteAt(p, 0); err != nil {
		return err
	}
	return f.Sync()
}
