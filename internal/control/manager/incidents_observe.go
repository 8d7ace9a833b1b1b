package manager

import (
	"maps"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/incident"
	"causeway/internal/control/placement"
)

// outageRest is how many times as long as a count of the unserved units took the observer then goes without one.
// It visits every unit, and holds back the planner meanwhile.
const outageRest, longestOutageRest = 500, 10 * time.Second

// observer tells the incidents what a leader sees.
type observer struct {
	*leader
	// outage is the last count's finding, and recount when the next may be.
	outage  []incident.Fault
	recount time.Time
	leaving leaving
	// named is the epoch up to which the volumes of verdicts have been named.
	named cluster.Epoch
	// serving has when each gateway last reported clients, if that was lately.
	serving map[incident.Process]incident.Time
}

// recordIncidents runs until the term ends.
func (l *leader) recordIncidents() {
	elected := incident.At(time.Now())
	gap, ok := l.takeOverIncidents(elected)
	for ; !ok; gap, ok = l.takeOverIncidents(elected) {
		if l.ctx.Err() != nil {
			return
		}
	}
	var leaderless []incident.Fault
	l.View(func(s *placement.State) {
		if s.Counts().Volumes > 0 { // a new cluster has missed nothing
			leaderless = append(leaderless, gap)
		}
	})
	o := &observer{leader: l, leaving: l.recallMoves(), serving: map[incident.Process]incident.Time{}}
	o.step(leaderless)
	for wait.Sleep(l.ctx, observeEvery) {
		o.step(nil)
	}
}

func (o *observer) step(faults []incident.Fault) {
	a := &o.archive
	var author cluster.Nonce
	var read cluster.Epoch
	var marks map[string]harmMark
	a.change(func() { author, read, marks = a.Author, a.Epoch, a.Harms })

	seen := incident.Observation{Faults: faults}
	marks = o.gatherHarms(&seen, marks)
	o.withPlanner(func(e Evidence) {
		seen.Now = incident.At(time.Now())
		o.seeDecisions(&seen, e.State, read)
		read = e.State.Epoch()
		o.seeVerdicts(&seen, e)
		seeDisks(&seen, e)
		seeStaleCopies(&seen, e.State)
		seeTraffic(&seen, e)
		o.seeOutage(&seen, e)
		o.seeGateways(&seen, e, marks)
	})
	if o.log.Status().Undecided {
		stall := fault(incident.NoLeader, seen.Now)
		stall.Stalled = true
		seen.Faults = append(seen.Faults, stall)
	}
	a.change(func() {
		if a.Author == author && o.ctx.Err() == nil {
			a.Book.Step(seen)
			a.Epoch, a.Harms, a.led, a.witnessed = read, marks, time.Now(), true
		}
	})
}

// gatherHarms asks only the gateways that report harm which has not been read. It returns the new marks.
func (o *observer) gatherHarms(seen *incident.Observation, old map[string]harmMark) map[string]harmMark {
	marks, questions := map[string]harmMark{}, map[string]uint64{}
	o.glance(func(e Evidence) {
		for name, mark := range old {
			if n := e.State.Named(name); n != nil && n.Joined == mark.Joined {
				marks[name] = mark
			}
		}
		for n, said := range e.Reporting(cluster.Gateway) {
			if read := marks[n.Name].Seq; said.Traffic.Harms > read {
				questions[n.Name], marks[n.Name] = read, harmMark{n.Joined, read}
			}
		}
	})
	asked := incident.At(time.Now())
	for gateway, harms := range askEach[uint64, []wire.Harm](o.ctx, o.Manager, wire.KindHarm, questions) {
		for _, h := range harms {
			seen.Harms = append(seen.Harms, incident.Harm{Harm: h, Gateway: gateway, At: asked.Add(-h.Age)})
			marks[gateway] = harmMark{marks[gateway].Joined, h.Seq}
		}
	}
	return marks
}

func fault(kind incident.Kind, since incident.Time, nodes ...string) incident.Fault {
	return incident.Fault{Condition: incident.Condition{Kind: kind, Nodes: nodes, Since: since}}
}

func (o *observer) seeDecisions(seen *incident.Observation, s *placement.State, after cluster.Epoch) {
	var degrades []*incident.Fault
	exposed := exposure{}
	for _, d := range s.Decisions(after) {
		at, nodes := incident.Time(d.Wall), slices.Concat(d.Servers, d.Gateways)
		if left := o.leaving.follow(d); len(left) > 0 {
			nodes = s.Names(left)
		}
		if d.Action == placement.ActionRename {
			seen.Renamings = append(seen.Renamings, incident.Renaming{From: d.Fact.Other, To: d.Fact.Name})
		}
		// With no incidents yet, as after an upgrade, the log's older decisions tell too little to make any.
		if !incident.IsReaction(string(d.Action)) || after == 0 && seen.Now.Sub(at) > time.Minute {
			continue
		}
		seen.Decisions = append(seen.Decisions, incident.Decision{Epoch: d.Epoch, At: at, Action: string(d.Action),
			Verdict: incident.Kind(d.Verdict), Nodes: nodes, Units: len(d.Units), Volumes: d.Volumes, MoreVolumes: d.MayOmitVolumes()})
		if d.Action == placement.ActionDegrade && len(d.Units) > 0 { // the copies may be back before the next look
			f := fault(incident.Behind, at, s.Name(d.Units[0].Secondary))
			f.Over, f.Until = true, at
			for _, t := range d.Units {
				exposed.count(&f, s, t.Unit)
			}
			degrades = append(degrades, &f)
		}
	}
	exposed.nameClones(s)
	for _, f := range degrades {
		seen.Faults = append(seen.Faults, *f)
	}
}

func countUnit(f *incident.Fault, s *placement.State, id cluster.UnitID) {
	f.Units++
	nameVolume(f, s, id.Volume())
}

func nameVolume(f *incident.Fault, s *placement.State, id cluster.VolumeID) {
	if v := s.Volume(id); v != nil {
		f.NameVolume(v.Name)
	}
}

func (o *observer) seeVerdicts(seen *incident.Observation, e Evidence) {
	s, alive := e.State, map[string]bool{} // by rack
	for _, n := range s.Nodes() {
		alive[n.Rack] = alive[n.Rack] || !n.Removed && !n.Down
	}
	for _, v := range s.Verdicts() {
		blamed := slices.Concat(v.Servers, v.Gateways)
		switch {
		case v.Kind == cluster.VerdictGateway:
			blamed = v.Gateways
		case v.Kind == cluster.VerdictServer, v.Rack != "":
			blamed = v.Servers
		}
		f := fault(incident.Kind(v.Kind), incident.Time(v.Wall).Add(-s.Settings().Window), s.Names(blamed)...)
		if v.Rack != "" {
			f.Racks = []string{v.Rack}
		} else if v.Kind == cluster.VerdictDown && len(v.Servers) > 0 && !alive[s.Node(v.Servers[0]).Rack] {
			f.Racks = []string{s.Node(v.Servers[0]).Rack}
		}
		if v.Kind == cluster.VerdictDown {
			n := s.Node(blamed[0])
			f.Planned = n.Maintenance || s.Switches().Maintenance || n.Role == cluster.Gateway && n.Draining
		}
		for _, id := range v.Gateways {
			if last, _ := e.Matrix.Latest(id); v.Kind == cluster.VerdictDown && last != nil {
				f.Stranded += last.Status.Traffic.Clients
			}
		}
		// Only once: that takes a pass over the volumes, and a gateway's clients soon leave it. Links may fail by the thousand.
		if v.Kind != cluster.VerdictLink && v.Epoch > o.named {
			f.Volumes = e.Planner.VolumesOf(v)
		}
		seen.Faults = append(seen.Faults, f)
	}
	o.named = s.Epoch()
}

// suddenFor is how long after a gateway's last fresh report a fault may open its incident.
const suddenFor = 5 * time.Second

// seeGateways tells which have had all their harms read, and which cannot be asked.
func (o *observer) seeGateways(seen *incident.Observation, e Evidence, read map[string]harmMark) {
	seen.Told = map[incident.Process]bool{}
	for n, said := range e.Reporting(cluster.Gateway) {
		p := incident.Process{Name: n.Name, Joined: n.Joined}
		seen.Told[p] = read[n.Name].Seq >= said.Traffic.Harms
		if said.Traffic.Clients > 0 {
			o.serving[p] = seen.Now
		}
	}
	maps.DeleteFunc(o.serving, func(_ incident.Process, at incident.Time) bool { return seen.Now.Sub(at) > suddenFor })
	note := func(s incident.Silence) {
		if _, reports := seen.Told[s.Process]; !reports {
			seen.Silent = append(seen.Silent, s)
		}
	}
	for p := range o.serving {
		note(incident.Silence{Process: p, Sudden: true})
	}
	for _, n := range e.State.Nodes() {
		if n.Role == cluster.Gateway && n.Down && !n.Removed {
			note(incident.Silence{Process: incident.Process{Name: n.Name, Joined: n.Joined}})
		}
	}
}

func seeDisks(seen *incident.Observation, e Evidence) {
	for n, said := range e.Reporting(cluster.Server) {
		if said.DiskFailed || said.DiskHung {
			seen.Faults = append(seen.Faults, fault(incident.Disk, seen.Now, n.Name))
		} else if said.Full {
			seen.Faults = append(seen.Faults, fault(incident.Full, seen.Now, n.Name))
		}
	}
}

func seeStaleCopies(seen *incident.Observation, s *placement.State) {
	byServer, exposed := map[cluster.NodeID]*incident.Fault{}, exposure{}
	for u := range s.EachBehind() {
		if s.JustDropped(u, seen.Now.UTC()) {
			continue
		}
		stale := u.Secondary
		if !u.Degraded && len(u.Further) > 0 {
			stale = u.Further[len(u.Further)-1]
		}
		if byServer[stale] == nil {
			byServer[stale] = new(fault(incident.Behind, seen.Now, s.Name(stale)))
		}
		if u.CurrentCount() == 1 {
			exposed.count(byServer[stale], s, u.ID)
		}
	}
	exposed.nameClones(s)
	for _, id := range slices.Sorted(maps.Keys(byServer)) {
		seen.Faults = append(seen.Faults, *byServer[id])
	}
}

// seeTraffic also tells of the longest wait, even if it was too short to be harm.
func seeTraffic(seen *incident.Observation, e Evidence) {
	for _, said := range e.Reporting(cluster.Gateway) {
		if t := &said.Traffic; t.BusiestBytes > 0 {
			seen.Busiest = append(seen.Busiest, incident.Busy{Use: t.Busiest, Bytes: t.BusiestBytes})
		}
	}
	seen.Busiest = incident.Busiest(seen.Busiest)
	if longest := e.Traffic().Longest; longest > 0 && longest < wire.Late {
		seen.Harms = append(seen.Harms, incident.Harm{Harm: wire.Harm{Longest: longest}, At: seen.Now})
	}
}

// mayHaveOutage is a cheap test. It is false while one rack fails over, whose verdicts a count of all units might delay.
func mayHaveOutage(e Evidence) bool {
	troubled, gatewayServes := map[string]bool{}, false // racks
	for _, n := range e.State.Nodes() {
		if n.Role == cluster.Server && !n.Removed && (n.Down || n.Failed) {
			troubled[n.Rack] = true
		}
	}
	for n, said := range e.Reporting(cluster.Server) {
		if len(said.Waits) > 0 {
			return true
		}
		if said.DiskHung {
			troubled[n.Rack] = true
		}
	}
	for n, said := range e.Reporting(cluster.Gateway) {
		if len(said.Reachability.Stuck) > 0 {
			return true
		}
		gatewayServes = gatewayServes || n.Fenced == 0
	}
	if len(troubled) == 1 {
		for u := range e.State.EachDegraded() {
			if troubled[e.State.Node(u.Primary).Rack] {
				return true
			}
		}
	}
	return len(troubled) > 1 || !gatewayServes || e.State.Counts().Lost > 0 || e.State.Restoring()
}

func (o *observer) seeOutage(seen *incident.Observation, e Evidence) {
	began := time.Now()
	switch {
	case !mayHaveOutage(e):
		o.outage = nil
	case !began.Before(o.recount):
		o.outage = o.countUnserved(seen.Now, e)
		o.recount = began.Add(min(outageRest*time.Since(began), longestOutageRest))
	}
	seen.Faults = append(seen.Faults, o.outage...)
}

func (o *observer) countUnserved(now incident.Time, e Evidence) []incident.Fault {
	s, service := e.State, e.Planner.Service()
	archives, keepers := service.UnreadableArchives()
	if service.Unavailable == service.Unknown && len(archives) == 0 {
		return nil
	}
	f, primaries, down := fault(incident.Outage, now), map[cluster.NodeID]bool{}, map[cluster.NodeID]bool{}
	for _, a := range archives {
		f.Archives = append(f.Archives, s.ExportOf(a))
		nameVolume(&f, s, a.Volume)
	}
	for _, id := range keepers {
		primaries[id], down[id] = true, s.Node(id).Down
	}
	for u := range s.Units() {
		if unavailable, unknown := service.Of(u); unavailable && !unknown {
			primaries[u.Primary] = true
			countUnit(&f, s, u.ID)
			for id, duty := range u.Duties() {
				down[id] = down[id] || duty.Has(placement.MayHaveLastWrites) && s.Node(id).Down
			}
		}
	}
	if f.Units+len(archives) == 0 {
		return nil
	}
	maps.DeleteFunc(down, func(_ cluster.NodeID, is bool) bool { return !is })
	f.Nodes, f.Without = s.Names(slices.Sorted(maps.Keys(primaries))), s.Names(slices.Sorted(maps.Keys(down)))
	for n, said := range e.Reporting(cluster.Gateway) {
		if len(said.Reachability.Stuck) > 0 {
			f.StuckAt = append(f.StuckAt, n.Name)
		}
	}
	return []incident.Fault{f}
}
