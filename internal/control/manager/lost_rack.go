package manager

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/timing"
)

// Machines have hiccups one at a time, so no memory of those explains a rack in which all are silent together. Such a rack
// is given up as one: in one round, one recall and one entry, on the evidence that a single dead machine needs. One sign
// of life from any of its servers, by any route, ends the matter, and each suspect then has a round of its own. As with
// those, none of this bears on safety. See journal/design/a-rack-is-given-up-as-one.md.

// leastRack is the fewest machines whose silence together is no coincidence.
const leastRack = 3

// rackRound is one questioning about a whole rack.
type rackRound struct {
	rack  string
	asker cluster.NodeID
	// servers are those that were not down. The first is the one that was accused, and the next two are on other machines.
	servers []cluster.NodeID
	// ctx ends at any sign of life, even after a conviction.
	ctx context.Context
	end context.CancelFunc
	// Once the round is done, verdicts has one for each of servers, or is nil.
	done     chan struct{}
	verdicts []*placement.Reaction
}

func (r *rackRound) hasConvicted() bool { return wait.Happened(r.done) && r.verdicts != nil }

// giveUp is convict, but the verdict on the suspect may be followed by those on the rest of its rack.
//
// The first suspect of a rack has its own round at once, so a lone fault is found no later. The others wait for the rack's,
// which mostly ends with the first answer from the rack.
func (l *leader) giveUp(ctx context.Context, suspect, asker cluster.NodeID) []*placement.Reaction {
	alone := func() []*placement.Reaction {
		if down := l.convict(ctx, suspect, asker); down != nil {
			return []*placement.Reaction{down}
		}
		return nil
	}
	if l.standsConvicted(suspect) { // its first askers have run out of time, and so might this one behind the rack's round
		return alone()
	}
	r := l.rackRoundOf(suspect, asker)
	if r == nil || !slices.Contains(r.servers, suspect) {
		return alone()
	}
	own := make(chan []*placement.Reaction, 1)
	began := suspect == r.servers[0] && !wait.Happened(r.done)
	if began {
		go func() { own <- alone() }()
	}
	select {
	case verdicts := <-own:
		if verdicts != nil || !r.hasConvicted() {
			return verdicts
		}
	case <-ctx.Done():
		return nil
	case <-r.done:
	}
	switch i := slices.Index(r.servers, suspect); {
	case r.verdicts != nil:
		return slices.Concat(r.verdicts[i:], r.verdicts[:i])
	case began:
		return <-own
	}
	return alone()
}

// rackRoundOf returns the round on a suspect's rack, which it may begin. It returns nil if the rack could not be given up as one.
func (l *leader) rackRoundOf(suspect, asker cluster.NodeID) *rackRound {
	if running := l.runningRackRound(suspect); running != nil {
		return running
	}
	r := &rackRound{rack: l.rackOf(suspect), asker: asker, servers: l.rackToQuestion(suspect), done: make(chan struct{})}
	if r.servers == nil || slices.Contains(r.servers, asker) {
		return nil
	}
	r.ctx, r.end = context.WithCancel(l.ctx)
	if running, ok := l.rackRounds.LoadOrStore(r.rack, r); ok {
		r.end()
		return running.(*rackRound)
	}
	go l.runRackRound(r)
	return r
}

// yieldToRack waits for the end of any round on a suspect's rack. That is about to ask everybody, so the suspect's own need not.
func (l *leader) yieldToRack(ctx context.Context, suspect cluster.NodeID) {
	if r := l.runningRackRound(suspect); r != nil {
		wait.Happens(ctx, r.done)
	}
}

func (l *leader) runningRackRound(server cluster.NodeID) *rackRound {
	running, _ := l.rackRounds.Load(l.rackOf(server))
	r, _ := running.(*rackRound)
	return r
}

func (l *leader) rackOf(server cluster.NodeID) (rack string) {
	l.View(func(s *placement.State) { rack = s.Node(server).Rack })
	return rack
}

// rackToQuestion returns a rackRound's servers, or nil if they are on too few machines, or queues may explain their silence.
func (l *leader) rackToQuestion(suspect cluster.NodeID) []cluster.NodeID {
	servers := []cluster.NodeID{suspect}
	var neighbours []cluster.NodeID
	l.View(func(s *placement.State) {
		accused := s.Node(suspect)
		machines := map[cluster.Machine]bool{accused.Machine(): true}
		for _, n := range s.Nodes() {
			switch {
			case n.Role != cluster.Server || n.Rack != accused.Rack || n.Removed || n.Down || n == accused:
			case machines[n.Machine()]:
				neighbours = append(neighbours, n.ID)
			default:
				machines[n.Machine()], servers = true, append(servers, n.ID)
			}
		}
	})
	queued := slices.DeleteFunc(slices.Clone(servers), func(id cluster.NodeID) bool { return !l.behindQueue(id) })
	if len(servers) < leastRack || 2*len(queued) >= len(servers) {
		return nil
	}
	return append(servers, neighbours...)
}

func (l *leader) runRackRound(r *rackRound) {
	began := l.now()
	answered := make(chan struct{}, 1)
	probe := func(servers []cluster.NodeID) {
		for _, id := range servers {
			go func() {
				if l.peer(id).Reach(r.ctx) {
					wait.Signal(answered)
					r.end()
				}
			}()
		}
	}
	probe(r.servers[1:leastRack])
	found := make(chan []*placement.Reaction, 2)
	go func() {
		if verdicts := l.findRackEnded(r); verdicts != nil {
			found <- verdicts
		}
	}()
	var questioned atomic.Bool
	go func() {
		if !l.staysSilent(r) {
			found <- nil
			return
		}
		questioned.Store(true)
		probe(slices.Concat(r.servers[:1], r.servers[leastRack:]))
		found <- l.questionRack(r, began)
	}()
	r.verdicts = <-found
	convicted := r.verdicts != nil
	if convicted {
		l.cfg.Log.Info("giving up a rack", "rack", r.rack, "questioned_for", (l.now() - began).Round(time.Millisecond))
		close(r.done)
		l.endRound(r.servers[0])
		wait.Sleep(r.ctx, 2*wire.ReportEvery) // it stands for later askers, until its servers' reports have been missed
	} else {
		defer close(r.done)
	}
	if questioned.Load() && len(answered) > 0 {
		l.noise.noteRack(l.now(), r.rack, l.now()-began, convicted)
	}
	r.end()
	l.rackRounds.Delete(r.rack)
}

// staysSilent gives the first answer from the rack its time, before anybody else is troubled.
func (l *leader) staysSilent(r *rackRound) bool {
	if !wait.Sleep(r.ctx, timing.Tick) {
		return false
	}
	return !l.fleetIsLate() || wait.Sleep(r.ctx, l.lateWait(r.ctx, l.peer(r.servers[1])))
}

// findRackEnded is hasEnded for all of a rack, in one recall. It returns the verdicts, sooner than the probers could, or nil.
func (l *leader) findRackEnded(r *rackRound) (verdicts []*placement.Reaction) {
	if !l.mayConnectToAll(len(r.servers)) || !l.peer(r.servers[1]).Refuses(r.ctx) {
		return nil
	}
	for {
		heard, complete := l.recallRack(r, true)
		if !complete || heard.Answer == 0 { // a port has not refused
			return nil
		}
		if !wait.Sleep(r.ctx, endedSilence-heard.Answer) || r.ctx.Err() != nil {
			return nil
		}
		if heard.Answer >= endedSilence {
			break
		}
	}
	l.withEvidence(func(*placement.State) {
		for _, id := range r.servers {
			verdicts = append(verdicts, new(l.clerk.Ended(id, r.servers[0], []cluster.NodeID{r.asker})))
		}
	})
	return verdicts
}

// questionRack returns the verdicts, or nil. Suspects wait for it, so it soon leaves a doubtful case to their own rounds.
// A prober's answer is as late as any other, so the time that recalls take is not counted.
func (l *leader) questionRack(r *rackRound, began time.Duration) []*placement.Reaction {
	patience := max(wire.ProbeTime, l.noise.rackPatience(l.now(), r.rack))
	ctx, cancel := context.WithCancel(r.ctx)
	defer cancel()
	endsAt := l.now() + patience + minorityPatience
	l.counts.probeRounds.Add(1)
	var probers []cluster.NodeID
	var shut bool
	var probing sync.WaitGroup
	probing.Go(func() { probers, shut = l.probeRack(ctx, r, patience) })
	for recallAt := l.now() + patience; wait.Sleep(ctx, recallAt-l.now()); {
		askedAt := l.now()
		heard, complete := l.recallRack(r, false)
		if !complete {
			return nil
		}
		endsAt += 2 * (l.now() - askedAt)
		giveUp := time.AfterFunc(endsAt-l.now(), cancel)
		probing.Wait()
		giveUp.Stop()
		if !shut { // a kernel does all that for a paused process too
			heard.Packet, heard.Acknowledges = heard.Answer, false
		}
		silence := min(heard.Answer, heard.Packet)
		if heard.Acknowledges || silence < askedAt-began {
			return nil
		}
		if silence >= leastSilence {
			break
		}
		recallAt = askedAt + leastSilence - silence
	}
	if ctx.Err() != nil || l.now() > endsAt { // after a pause of the leader's the evidence would be old
		return nil
	}
	var verdicts []*placement.Reaction
	l.withEvidence(func(*placement.State) {
		for _, id := range r.servers {
			verdicts = append(verdicts, new(l.clerk.RackDown(id, r.servers[0], r.asker, probers)))
		}
	})
	return verdicts
}

// probeRack has each server probed until ctx ends. It returns once most probers have missed theirs for long enough, or ctx
// has ended. shut is set if most of those got no answer from the machine either.
func (l *leader) probeRack(ctx context.Context, r *rackRound, patience time.Duration) (probers []cluster.NodeID, shut bool) {
	type miss struct {
		by   cluster.NodeID
		shut bool
	}
	panel := l.chooseRackPanel(r)
	misses := make(chan miss, len(panel))
	for _, p := range panel {
		go func() {
			if a, missed := l.awaitMiss(ctx, r, p, patience); missed {
				misses <- miss{p.id, a.shut}
			}
		}()
	}
	shutTo := 0
	for 2*len(probers) <= len(panel) {
		select {
		case m := <-misses:
			if probers = append(probers, m.by); m.shut {
				shutTo++
			}
		case <-ctx.Done():
			return nil, false
		}
	}
	shut = 2*shutTo > len(probers)
	slices.Sort(probers)
	return slices.Compact(probers), shut
}

// awaitMiss returns once a prober has missed its server for long enough, with nothing to excuse that. A machine that accepts
// connections is excused while many suspects turn out to be only late.
func (l *leader) awaitMiss(ctx context.Context, r *rackRound, p rackProber, patience time.Duration) (a account, missed bool) {
	probing, stop := context.WithCancel(ctx)
	defer stop()
	said := make(chan statement)
	go l.hear(probing, p.prober, p.server, livePatience{}, said)
	for {
		select {
		case <-ctx.Done():
			return a, false
		case s := <-said:
			a = a.with(s.Probed, s.probed)
			if s.Reached || a.machine == wire.MachineAccepts && l.fleetIsLate() {
				r.end()
				return a, false
			}
			if a.missedFor >= patience && !a.excuses {
				return a, true
			}
		}
	}
}

// recallRack returns the most that a gateway has heard of any of the rack's servers. It is complete if the question has reached most
// of them, and the asker has replied. With refusing, the question is that of hasEnded.
func (l *leader) recallRack(r *rackRound, refusing bool) (heard wire.Heard, complete bool) {
	var tickets []*ticket[recallOf, recollection]
	for _, id := range r.servers {
		q := recallOf{suspect: id, withRack: true, refusing: refusing, awaited: []cluster.NodeID{r.asker}}
		tickets = append(tickets, newTicket[recallOf, recollection](r.ctx, q))
	}
	l.gatherRecalls(r.ctx, func() {}, tickets)
	heard, complete = wire.Unheard, true
	for _, t := range tickets {
		recalled := <-t.answer
		heard, complete = heard.With(recalled.Heard), complete && recalled.complete && !recalled.absent.unreached
	}
	return heard, complete
}
