package incident

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

const (
	// Things that begin within together of each other are one incident. It outlasts the settling of a verdict.
	together = 10 * time.Second
	// A fault that is back within recurs goes on with its incident.
	recurs = time.Minute
	// blur is how far apart the times of one event may be, as different nodes tell of it.
	blur = 3 * time.Second
)

// Observation is what holds now, and what has happened since the last one.
type Observation struct {
	Now       Time
	Faults    []Fault
	Decisions []Decision
	Renamings []Renaming
	Harms     []Harm
	Busiest   []Busy
	// Told has the gateways whose Harms have all been read, and Silent those that cannot be asked.
	Told   map[Process]bool
	Silent []Silence
}

// Fault is a condition, with some of the volumes that it concerns.
type Fault struct {
	Condition
	Volumes []string
	named   map[string]bool // see NameVolume
	// StuckAt has, for an Outage, the gateways whose requests get no answer.
	StuckAt []string
	// Over means that it does not hold, or may not: it is known only to have held from Since to Until.
	Over  bool
	Until Time
}

// Decision is a reaction of the managers.
type Decision struct {
	Epoch  cluster.Epoch
	At     Time
	Action string
	// Verdict is empty where none caused it.
	Verdict Kind
	Nodes   []string
	Units   int
	// Volumes are those of its units, and MoreVolumes says that there may be others.
	Volumes     []string
	MoreVolumes bool
}

// Harm is what one gateway's clients suffered, in the second up to a time.
type Harm struct {
	wire.Harm
	Gateway string
	At      Time
}

func (h *Harm) began() Time { return h.At.Add(-max(h.Longest, time.Second)) }

// Step takes an observation.
func (b *Book) Step(o Observation) {
	b.Revision++
	for _, r := range o.Renamings {
		for _, in := range b.Incidents {
			if in.rename(r) {
				in.Revision = b.Revision
			}
		}
	}
	b.noteEnds(o)
	b.takeFaults(o)
	b.takeHarms(o)
	b.noteUnwatched(o)
	b.noteUntold(o)
	for _, d := range o.Decisions {
		if in := b.decidedFor(d); in != nil {
			in.Revision = b.Revision
			in.react(d)
		}
	}
	for _, in := range b.Incidents {
		if in.Open {
			in.Revision = b.Revision
			in.Open = o.Now.Sub(in.Last) < blur || slices.ContainsFunc(in.Causes, func(c Cause) bool { return c.Holds })
		}
	}
	b.forget()
}

// newest returns the last incident that meets the first of some tests that any meets, or nil.
func (b *Book) newest(tests ...func(*Incident) bool) *Incident {
	for _, meets := range tests {
		for _, in := range slices.Backward(b.Incidents) {
			if meets(in) {
				return in
			}
		}
	}
	return nil
}

func (b *Book) open(start Time) *Incident {
	b.LastID++
	b.Incidents = append(b.Incidents, &Incident{ID: b.LastID, Start: start})
	return b.Incidents[len(b.Incidents)-1]
}

// lastsTo reports whether the incident had not ended by a time.
func (in *Incident) lastsTo(t Time) bool { return in.Open || t.Sub(in.Last) <= blur }

// turnedNear reports whether the incident was under way at a time, and began or turned about then.
func (in *Incident) turnedNear(t Time) bool {
	return in.lastsTo(t) && min(t.Sub(in.Start).Abs(), t.Sub(in.Turned).Abs()) <= together
}

// has reports whether any of its causes passes a test.
func (in *Incident) has(test func(*Cause) bool) bool {
	for i := range in.Causes {
		if test(&in.Causes[i]) {
			return true
		}
	}
	return false
}

// covers reports whether a fault is of the cause's kind, and lies in its nodes.
func (c *Cause) covers(f Fault) bool {
	if c.Kind == NoLeader && f.Kind == NoLeader { // whichever manager had led
		return c.Restarted == f.Restarted || f.Stalled
	}
	return c.Kind == f.Kind && (len(f.Nodes) == 0 || overlap(c.Nodes, f.Nodes))
}

// strikesNode reports whether a fault lies in a node. A link may flap for weeks, and explains nothing that begins beside it.
func (f *Fault) strikesNode() bool { return f.Kind == Down || f.Kind == Server || f.Kind == Disk }

// resumes reports whether such a fault has come back to a cause that had ended. What begins with it then joins that incident.
func (f *Fault) resumes(c *Cause) bool { return f.strikesNode() && !c.Holds }

// homeOf returns the incident that a fault belongs to, or nil.
func (b *Book) homeOf(now Time, f *Fault) *Incident {
	goesOn := func(c *Cause) bool { return c.Holds && c.covers(*f) }
	recurring := func(c *Cause) bool { return now.Sub(c.Last) <= recurs && c.covers(*f) }
	// A bad link may stand for weeks, and explains nothing else that befalls its ends.
	related := func(c *Cause) bool {
		return c.Holds && c.Kind != Link && (overlap(c.Nodes, f.Nodes) || overlap(c.Nodes, f.StuckAt))
	}
	// Nodes that fail together share an incident, even if one of them had failed a little earlier too.
	besideIt := func(c *Cause) bool {
		return c.Kind == f.Kind && c.Since.Sub(f.Since).Abs() <= together && now.Sub(c.Last) <= blur
	}
	// What follows from other faults goes with one that has just begun, sooner than with its own last time.
	follows := f.Kind == Outage || f.Kind == Behind
	return b.newest(
		func(in *Incident) bool { return in.has(goesOn) },
		func(in *Incident) bool { return f.strikesNode() && in.has(besideIt) },
		func(in *Incident) bool { return !follows && in.has(recurring) },
		func(in *Incident) bool { return in.turnedNear(f.Since) },
		func(in *Incident) bool { return in.has(recurring) },
		func(in *Incident) bool { return in.has(related) })
}

// noteEnds comes before takeFaults, so that what begins just as a cause ends goes with its incident.
func (b *Book) noteEnds(o Observation) {
	ends := func(c *Cause) bool { return c.Holds && !slices.ContainsFunc(o.Faults, c.covers) }
	for _, in := range b.Incidents {
		if in.has(ends) {
			in.Turned = o.Now
		}
	}
}

func (b *Book) takeFaults(o Observation) {
	type causeOf struct {
		in   *Incident
		kind Kind
	}
	units, nodes := map[causeOf]int{}, map[causeOf]int{} // of those that hold
	for _, f := range o.Faults {
		if !f.Over {
			f.Until = o.Now
		}
		f.Since = min(f.Since, f.Until) // another leader's clock may have been ahead
		in := b.homeOf(o.Now, &f)
		if in == nil {
			in = b.open(f.Since)
		}
		in.backdate(&f)
		in.suffer(&f)
		if !f.Over {
			units[causeOf{in, f.Kind}] += f.Units
			nodes[causeOf{in, f.Kind}] += len(f.Nodes)
		}
	}
	for _, in := range b.Incidents {
		for i := range in.Causes {
			c := &in.Causes[i]
			count, holds := units[causeOf{in, c.Kind}]
			if c.Holds && !holds {
				in.Turned = o.Now
			}
			c.Holds, c.Units, c.AtOnce = holds, max(c.Units, count), max(c.AtOnce, nodes[causeOf{in, c.Kind}])
		}
	}
}

// backdate dates an outage at a gateway that was cut off from when that went down. The gateway could tell of it only once it was back.
func (in *Incident) backdate(f *Fault) {
	down := in.Cause(Down)
	if f.Kind == Outage && in.Cause(Outage) == nil && down != nil && overlap(down.Nodes, f.StuckAt) {
		f.Since = min(f.Since, down.Since)
	}
}

func (in *Incident) suffer(f *Fault) {
	if in.Cause(f.Kind) == nil {
		in.Causes = append(in.Causes, Cause{Condition: Condition{Kind: f.Kind, Since: f.Since, Planned: f.Planned}, Last: f.Since})
		slices.SortFunc(in.Causes, func(a, b Cause) int { return slices.Index(ranked, a.Kind) - slices.Index(ranked, b.Kind) })
		in.Turned = max(in.Turned, f.Since)
	}
	c := in.Cause(f.Kind)
	c.Restarted, c.Stalled = c.Restarted || f.Restarted, c.Stalled || f.Stalled
	nodes := union(c.Nodes, f.Nodes)
	if begins := !c.Holds || len(nodes) > len(c.Nodes); begins { // a verdict can outlast the maintenance
		c.Planned = c.Planned && f.Planned
	}
	if len(nodes) > len(c.Nodes) {
		in.Turned, c.Stranded = max(in.Turned, f.Since), c.Stranded+f.Stranded
	}
	if f.resumes(c) {
		in.Turned = max(in.Turned, f.Since)
	}
	c.Archives, c.Without = union(c.Archives, f.Archives), union(c.Without, f.Without)
	if len(f.Racks) > 0 {
		c.InRacks = union(c.InRacks, f.Nodes)
	}
	if f.Over {
		in.Turned = max(in.Turned, f.Until)
	}
	from := c.Last
	if !c.Holds {
		from = max(c.Last, f.Since)
	}
	c.Lasted += max(0, f.Until.Sub(from))
	c.Nodes, c.Racks, c.Units, c.Last = nodes, union(c.Racks, f.Racks), max(c.Units, f.Units), max(c.Last, f.Until)
	in.Start, in.Last, in.Open = min(in.Start, f.Since), max(in.Last, f.Until), true
	switch {
	case f.Kind == Outage:
		in.listVolumes(&in.Unserved, f.Volumes)
	case f.Kind == Behind && f.Units > 0:
		in.listVolumes(&in.Exposed, f.Volumes)
		in.OneCopy += max(0, f.Until.Sub(max(from, in.OneCopyUntil)))
		in.OneCopyUntil = max(in.OneCopyUntil, f.Until)
	default:
		in.listVolumes(&in.Touched, f.Volumes)
	}
}

// blamed returns the incident that explains some harm, or nil. A fault that merely stands does not, once the cluster has gone round it.
func (b *Book) blamed(h *Harm, busiest []Busy) *Incident {
	during := func(slack time.Duration, kinds ...Kind) func(*Incident) bool {
		explains := func(c *Cause) bool {
			return h.began().Sub(c.Last) <= slack && c.Since.Sub(h.At) <= together && slices.Contains(kinds, c.Kind)
		}
		return func(in *Incident) bool { return in.has(explains) }
	}
	// Nobody knows when the managers stopped. But they had read all serious harm until then.
	whileStopped := func(c *Cause) bool { return c.Restarted && h.At <= c.Last }
	sameFlood := func(in *Incident) bool {
		stillBusy := len(in.Busiest) == 0 || len(busiest) == 0 ||
			slices.ContainsFunc(busiest, func(b Busy) bool { return b.Use == in.Busiest[0].Use })
		return len(in.Causes) == 1 && during(recurs, Clients)(in) && stillBusy
	}
	return b.newest(
		during(0, Outage),
		func(in *Incident) bool { return in.turnedNear(h.began()) },
		func(in *Incident) bool { return h.Errors > 0 && during(blur, Full, Disk, Ambiguous)(in) },
		during(blur, NoLeader, Clients),
		func(in *Incident) bool { return h.Serious && in.has(whileStopped) },
		func(in *Incident) bool { return h.Serious && sameFlood(in) })
}

func (b *Book) takeHarms(o Observation) {
	harms := slices.Concat(b.unclaimed, o.Harms)
	b.unclaimed = nil
	atOnce := map[*Incident]map[string]int{} // the most clients of each gateway
	for _, h := range harms {
		in := b.blamed(&h, o.Busiest)
		if in == nil && !h.Serious {
			if o.Now.Sub(h.At) < together {
				b.unclaimed = append(b.unclaimed, h)
			}
			continue
		}
		if in == nil {
			in = b.open(h.began())
		}
		if h.Serious {
			in.suffer(&Fault{Condition: Condition{Kind: Clients, Since: h.began()}, Until: h.At})
		}
		in.Revision = b.Revision
		in.hurt(&h, o.Busiest)
		if atOnce[in] == nil {
			atOnce[in] = map[string]int{}
		}
		atOnce[in][h.Gateway] = max(atOnce[in][h.Gateway], h.Clients)
	}
	for in, byGateway := range atOnce {
		clients := 0
		for _, count := range byGateway {
			clients += count
		}
		in.trim(clients)
	}
}

func (in *Incident) hurt(h *Harm, busiest []Busy) {
	in.Errors, in.Longest = in.Errors+h.Errors, max(in.Longest, h.Longest)
	in.Unnamed = in.Unnamed || h.Clients > len(h.Hurt)
	for _, more := range h.Hurt {
		at := slices.IndexFunc(in.Hurt, func(known wire.Hurt) bool { return known.Use == more.Use })
		if at < 0 {
			in.Hurt = append(in.Hurt, more)
			continue
		}
		in.Hurt[at].Errors += more.Errors
		in.Hurt[at].Longest = max(in.Hurt[at].Longest, more.Longest)
	}
	if len(h.Hurt) == 0 || h.Age > blur {
		return
	}
	for _, more := range busiest {
		at := slices.IndexFunc(in.Busiest, func(known Busy) bool { return known.Use == more.Use })
		if at < 0 {
			in.Busiest = append(in.Busiest, more)
		} else {
			in.Busiest[at].Bytes = max(in.Busiest[at].Bytes, more.Bytes)
		}
	}
}

// trim keeps the worst of the lists. While every client has been named their count is exact, and otherwise it is the most at one time.
func (in *Incident) trim(atOnce int) {
	in.Clients = max(in.Clients, len(in.Hurt))
	if in.Unnamed {
		in.Clients = max(in.Clients, atOnce)
	}
	in.Unnamed = in.Unnamed || len(in.Hurt) > Listed
	slices.SortFunc(in.Hurt, wire.WorstFirst)
	in.Hurt, in.Busiest = slices.Clone(in.Hurt[:min(len(in.Hurt), Listed)]), Busiest(in.Busiest)
}

// Busiest sorts some clients in place, and returns the few that an incident keeps.
func Busiest(all []Busy) []Busy {
	slices.SortFunc(all, func(a, b Busy) int { return cmp.Or(cmp.Compare(b.Bytes, a.Bytes), a.Compare(b.Use)) })
	return all[:min(len(all), busiestKept)]
}

// decidedFor returns the incident that a decision reacts to, or nil.
func (b *Book) decidedFor(d Decision) *Incident {
	answers := func(c *Cause) bool {
		meanwhile := c.Since.Sub(d.At) <= together && d.At.Sub(c.Last) <= together
		return meanwhile && (c.Kind == Link) == (d.Verdict == Link) && overlap(c.Nodes, d.Nodes)
	}
	return b.newest(func(in *Incident) bool { return in.has(answers) })
}

func (in *Incident) react(d Decision) {
	at := slices.IndexFunc(in.Reactions, func(r Reaction) bool { return r.Action == d.Action })
	if at < 0 {
		at, in.Reactions = len(in.Reactions), append(in.Reactions, Reaction{Action: d.Action, First: d.Epoch})
	}
	in.Reactions[at].Decisions++
	in.Reactions[at].Units += d.Units
	in.listVolumes(&in.Touched, d.Volumes)
	in.MoreVolumes = in.MoreVolumes || d.MoreVolumes
}

// Harmful reports whether a unit went unserved, or a client was failed, was slowed or lost its gateway.
func (in *Incident) Harmful() bool {
	return in.Cause(Outage) != nil || in.Cause(Clients) != nil || in.Stranded() > 0
}

// Stranded counts the clients that its gateways had as they went down.
func (in *Incident) Stranded() int {
	if down := in.Cause(Down); down != nil {
		return down.Stranded
	}
	return 0
}
