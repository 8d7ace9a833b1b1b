package manager

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// roundLimit ends a round in which the probers could not tell.
const roundLimit = 3 * time.Second

// round is one questioning of probers about a server. Everyone who asks to write without that server shares its outcome.
type round struct {
	suspect cluster.NodeID
	peer    *link.Peer       // the leader's link to it
	askers  []cluster.NodeID // guarded by the leader's mu
	ctx     context.Context  // ends the questioning
	end     context.CancelFunc
	done    chan struct{}
	down    *placement.Reaction // once done: the verdict, or nil
}

// convict returns the verdict that a server is down, or nil if somebody reaches it or ctx ends first.
//
// The asker's word is not enough, because a server that is itself cut off finds every
// partner unreachable. The probers do reach those partners, so it is refused. When the
// partners ask about it in turn, their requests are granted.
func (l *leader) convict(ctx context.Context, suspect, asker cluster.NodeID) *placement.Reaction {
	peer := l.peer(suspect)
	l.mu.Lock()
	r := l.rounds[suspect]
	if r == nil {
		r = &round{suspect: suspect, peer: peer, done: make(chan struct{})}
		r.ctx, r.end = context.WithTimeout(l.ctx, roundLimit)
		l.rounds[suspect] = r
		go l.runRound(r, asker)
	}
	if !slices.Contains(r.askers, asker) {
		r.askers = append(r.askers, asker)
	}
	l.mu.Unlock()
	select {
	case <-r.done:
		return r.down
	case <-ctx.Done():
		return nil
	}
}

func (l *leader) standsConvicted(suspect cluster.NodeID) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	r := l.rounds[suspect]
	return r != nil && wait.Happened(r.done) && r.down != nil
}

func (l *leader) askersOf(r *round) []cluster.NodeID {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Sorted(slices.Values(r.askers))
}

// endRound leaves a server's round undecided, if there is one.
func (l *leader) endRound(suspect cluster.NodeID) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if r := l.rounds[suspect]; r != nil {
		r.end()
	}
}

func (l *leader) runRound(r *round, asker cluster.NodeID) {
	t := &testimony{probers: map[cluster.NodeID]account{}, livePatience: l.livePatience()}
	if l.fleetIsLate() && l.screen(r, t) {
		l.acquittals.note(l.now(), r.suspect)
		l.forgetRound(r)
		close(r.done)
		return
	}
	l.watchAsker(asker)
	l.watchQueue(r.suspect, promptTrip)
	l.counts.probeRounds.Add(1)
	panel := l.chooseProbers(r.suspect, asker)
	t.panel = len(panel)
	began, process := l.now(), r.peer.Process()
	outcome := l.question(r, panel, t)
	if outcome == reached {
		l.acquittals.note(l.now(), r.suspect)
	}
	back := outcome == reached && len(t.probers) > 0 // at once would be no hiccup, but a cut between the two
	down := outcome == convicted || outcome == ended
	if down {
		l.cfg.Log.Info("giving up a server", "server", l.name(r.suspect), "questioned_for", (l.now() - began).Round(time.Millisecond),
			"patience", l.noise.patience(l.now(), t.machine()).Round(time.Millisecond),
			"witnesses_missed_it_after", t.guiltyAt.Round(time.Millisecond))
		askers := l.askersOf(r)
		l.withEvidence(func(*placement.State) {
			if outcome == ended {
				r.down = new(l.clerk.Ended(r.suspect, r.suspect, askers))
			} else {
				r.down = new(l.clerk.ProbedDown(r.suspect, askers, t.missedBy()))
			}
		})
		close(r.done)
		// The conviction stands for later askers until the suspect answers, or its reports have been missed.
		if t.screened+l.now()-began >= wire.ChangeWait {
			defer time.AfterFunc(wire.ProbeTime, func() { l.commitUnclaimed(r) }).Stop()
		}
		back = reaches(l.ctx, r.peer, 2*wire.ReportEvery)
	} else {
		defer close(r.done)
		if rack := l.runningRackRound(r.suspect); rack == nil || !rack.hasConvicted() {
			go l.examinePort(r.suspect)
		}
	}
	restarted := process != "" && process != r.peer.Process() // so it was dead, and that is no hiccup
	if back && !restarted {
		l.noise.note(l.now(), r.suspect, t.machine(), t.screened+l.now()-began, down)
	}
	l.forgetRound(r)
}

// commitUnclaimed commits a verdict that no request has carried into the log. A long round outlasts its askers' requests,
// and their next may be granted for a stall, with no verdict.
func (l *leader) commitUnclaimed(r *round) {
	var isDown bool
	l.View(func(s *placement.State) { isDown = s.Node(r.suspect).Down })
	if !isDown {
		_, _ = l.propose(l.ctx, &placement.Command{Reactions: []placement.Reaction{*r.down}}) // the classifier follows in any case
	}
}

func (l *leader) forgetRound(r *round) {
	r.end()
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.rounds, r.suspect)
}

// mayBeStarved reports whether a server is silent to the leader too, at a time when others' silences have been ending by themselves.
func (l *leader) mayBeStarved(ctx context.Context, id cluster.NodeID) bool {
	return l.noise.starved(l.now()) && !reaches(ctx, l.peer(id), wire.ProbeTime)
}

func reaches(ctx context.Context, p *link.Peer, within time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, within)
	defer cancel()
	return p.Reach(ctx)
}

func (l *leader) peer(id cluster.NodeID) *link.Peer { return l.cfg.Link.Peer(l.name(id), link.Main) }

func (l *leader) name(id cluster.NodeID) (name string) {
	l.View(func(s *placement.State) { name = s.Name(id) })
	return name
}

type outcome int

const (
	undecided outcome = iota
	reached
	convicted
	ended // convicted without the probers: see hasEnded
)

// question has the probers probe the suspect again and again, until one reaches it or their testimony convicts it.
func (l *leader) question(r *round, panel []prober, t *testimony) outcome {
	ctx := r.ctx
	defer r.end()
	began, said := l.now(), make(chan statement)
	patience := livePatience{set: t.livePatience - t.screened, learnt: l.noise.patience(began, wire.MachineAccepts) - t.screened}
	for _, w := range panel {
		go l.hear(ctx, w, r.suspect, patience, said)
	}
	go l.probeAsLeader(ctx, r, said)
	// recalled is not nil while everybody is being asked. Meanwhile the probers go on, and may still speak for the suspect.
	var recalled <-chan recollection
	var recallAt time.Duration
	for {
		unheard := false
		select {
		case <-ctx.Done():
			return undecided
		case heard := <-recalled:
			if !heard.complete {
				return undecided
			}
			left := l.silenceLeft(r.suspect, t, heard, recallAt-began)
			recalled, recallAt, unheard = nil, recallAt+left, left <= 0
		case s := <-said:
			switch {
			case s.Reached:
				return reached
			case s.ended && ctx.Err() == nil:
				return ended
			case s.from == 0:
				t.leader = cmp.Or(s.Machine, t.leader)
			default:
				t.add(s.from, s.Probed, s.probed)
			}
		}
		guilty := t.convicts(l.noise.patience(l.now(), t.machine()))
		if guilty && t.guiltyAt == 0 {
			t.guiltyAt = l.now() - began
		}
		switch {
		case guilty && unheard && ctx.Err() == nil: // after a pause of the leader's the evidence would be old
			return convicted
		case guilty && recalled == nil:
			recallAt = max(recallAt, l.now())
			recalled = l.recall(r, t.shut(), recallAt)
		}
	}
}

// statement is one probe's result. It is from zero if it is the leader's.
type statement struct {
	wire.Probed
	from   cluster.NodeID
	probed time.Duration
	ended  bool
}

func (s statement) send(ctx context.Context, to chan<- statement) {
	select {
	case to <- s:
	case <-ctx.Done():
	}
}

// probeLength grows once a round has lasted longer than a quiet fleet's do. Each probe
// leaves a connection for the suspect to accept, and a starved one must not be buried in those.
func probeLength(age time.Duration) time.Duration {
	return max(wire.ProbeTime, (age-wire.ProbersWait)/2)
}

// livePatience is how long a prober must miss a server whose machine accepts connections: by the settings, and by recent hiccups.
type livePatience struct{ set, learnt time.Duration }

// hear passes on what one prober finds, until ctx ends. A prober that does not answer, or cannot tell, counts for neither side.
func (l *leader) hear(ctx context.Context, w prober, suspect cluster.NodeID, patience livePatience, said chan<- statement) {
	peer := l.cfg.Link.Peer(w.name, link.Main)
	var soFar account
	for began := l.now(); ctx.Err() == nil; {
		q := wire.Probe{Node: suspect, For: probeLength(l.now() - began)}
		if left := patience.set - soFar.waitedFor; left > 0 && l.now()-began < 2*patience.set {
			q.For = min(q.For, max(left, wire.ProbeTime)) // clients wait for the end of this one
		}
		if soFar.machine == wire.MachineAccepts { // the time between two probes does not count, so many would outlast the round
			q.For = max(q.For, patience.learnt-soFar.missedFor)
		}
		next := l.now() + q.For
		a, err := link.Ask[wire.Probe, wire.Probed](ctx, peer, wire.KindProbe, q)
		if err == nil {
			soFar = soFar.with(a, q.For)
			statement{Probed: a, from: w.id, probed: q.For}.send(ctx, said)
		} else if !errors.Is(err, wire.Busy) {
			return
		}
		wait.Sleep(ctx, next-l.now())
	}
}

// probeAsLeader adds the leader's own probes. Only their successes count: a server that is cut from a manager may be serving well.
func (l *leader) probeAsLeader(ctx context.Context, r *round, said chan<- statement) {
	go func() {
		if r.peer.Reach(ctx) {
			statement{Probed: wire.Probed{Reached: true}}.send(ctx, said)
		}
	}()
	for began := time.Now(); ; {
		// A connection that is slow to open still shows that the machine lives.
		machine := wire.MachineAccepts
		if !r.peer.Listens(ctx) {
			machine = wire.MachineRefuses
		}
		statement{Probed: wire.Probed{Machine: machine}}.send(ctx, said)
		if machine == wire.MachineRefuses && l.hasEnded(ctx, r.suspect) {
			statement{ended: true}.send(ctx, said)
		}
		if !wait.Sleep(ctx, probeLength(time.Since(began))) {
			return
		}
	}
}
