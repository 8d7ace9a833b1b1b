package policy

import (
	"fmt"
	"maps"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// A unit counts as served only on fresh evidence: a current copy says that it can
// serve, and every gateway that takes clients says that it has a way there and
// no request stuck. Where a report is missing the answer is unknown, never "served".

// Service says which units are not being served, and of which that is not known.
// It holds until the log or the matrix next changes.
type Service struct {
	// Unavailable counts the units that are not known to be served.
	// Of those, Unknown are not known to be unserved either.
	Unavailable, Unknown int
	// Outages divides them by cause. Those in a Wait are left out, since it explains them.
	Outages []Outage
	// OneInReach counts the units that have several current copies, and only one on a server that is not down and that no deferred drop names.
	OneInReach int
	// Comparing counts those of the Unknown with a restarted copy that has yet to compare itself. It could not serve alone.
	Comparing int

	evidence *serviceEvidence // nil if the same goes for every unit
	all      cause
	absences absences
}

// Outage is some units that are unavailable for one cause.
type Outage struct {
	Units    int
	Unknown  bool
	Sentence string
}

// cause is why a unit is unavailable. Where several apply, the first counts.
type cause uint8

const (
	served cause = iota
	restoring
	waiting
	badDisks
	noGateway
	noRoute
	stuck
	parentUnserved
	archiveUnserved
	// From here on it is not known whether the unit is served.
	noLeader
	noDecisions
	comparing
	silentServers
	smallPackets
	silentGateways
	strandedClient
	forgottenGateway
	parentUnknown
	causes
)

// Each sentence takes the nodes that the cause names.
var causeSentences = [causes]string{
	badDisks:         "No current copy has a disk that works: see %s.",
	noGateway:        "No gateway is in service: see %s.",
	noRoute:          "No gateway has a route to %s.",
	stuck:            "Requests through %s have waited for seconds with no answer.",
	parentUnserved:   "Clones cannot read what they inherit from units that are unavailable: `causeway volume list` names them.",
	archiveUnserved:  "Clones cannot read what they inherit from an archive that has too few shards in reach: bring back %s.",
	parentUnknown:    "Clones inherit from units that are not known to be served.",
	noLeader:         "No leader is in reach. Clients that are connected may still be served, but none that writes can connect.",
	noDecisions:      "Nothing can be decided, since most managers do not store the leader's entries: check their disks. Clients that are connected may still be served, but none that writes can connect.",
	smallPackets:     "Some gateway has no direct link to %s, and only small packets are known to pass by another way: check the MTU.",
	silentServers:    "The leader has no reports from %s.",
	silentGateways:   "The leader has no reports from %s, which may have clients.",
	strandedClient:   "Clients were connected to %s, which nobody reaches, and are not known to have come back through another gateway: reconnect them, and bring that gateway back or remove it.",
	forgottenGateway: "Since it restarted, the leader has had no report from %s, which is down and may have clients: bring that gateway back, or drain or remove it.",
}

func (c cause) unknown() bool { return c >= noLeader }

// ServiceWithoutLeader is all that a manager can say which reaches no leader: its log may be old.
func ServiceWithoutLeader(s *placement.State) Service { return everyUnit(s, noLeader) }

// ServiceWithoutDecisions is all that a leader can say which commits nothing.
func ServiceWithoutDecisions(s *placement.State) Service { return everyUnit(s, noDecisions) }

// everyUnit counts at least one. A manager that has restarted without a leader, or
// from a backup, may not know of the units yet, and zero would say that all is well.
func everyUnit(s *placement.State, c cause) Service {
	service := Service{all: c}
	service.add(c, max(1, s.Counts().Units), nil)
	return service
}

func (s *Service) add(c cause, units int, nodes []string) {
	if s.Unavailable += units; c.unknown() {
		s.Unknown += units
	}
	sentence := causeSentences[c]
	if len(nodes) > 0 {
		sentence = fmt.Sprintf(sentence, words.Ranges(nodes))
	} else if c == noGateway {
		sentence = "The cluster has no gateway: start one."
	}
	if units > 0 && sentence != "" {
		s.Outages = append(s.Outages, Outage{units, c.unknown(), sentence})
	}
}

// Of says how one unit is counted.
func (s *Service) Of(u *placement.Unit) (unavailable, unknown bool) {
	c := s.all
	if s.evidence != nil {
		c = s.evidence.cause(u)
	}
	return c != served, c.unknown()
}

// UnreadableArchives returns the finished archives that are known to lack too many shards, and the servers that have those.
func (s *Service) UnreadableArchives() (archives []cluster.Archive, absent []cluster.NodeID) {
	e := s.evidence
	if e == nil {
		return nil, nil
	}
	archives = e.state.ReadyArchives(e.unreadable)
	servers := map[cluster.NodeID]bool{}
	for _, a := range archives {
		for _, set := range e.unreadable[a.ID] {
			for id, duty := range placement.ShardDuties(set) {
				if duty == placement.KeptShard && e.isOut(id) {
					servers[id] = true
				}
			}
		}
	}
	return archives, slices.Sorted(maps.Keys(servers))
}

// Full reports whether a unit has a current copy on a full server. Ask it of ServiceByUnit's answer.
func (s *Service) Full(u *placement.Unit) bool {
	return s.evidence != nil && slices.ContainsFunc(u.CurrentCopies(), func(id cluster.NodeID) bool { return s.evidence.full[id] })
}

// HasOneInReach reports whether a unit, or one that it inherits from, counts several current copies of which only one
// is on a server that is not down. An idle unit does so for a while. Ask it of ServiceByUnit's answer.
func (s *Service) HasOneInReach(u *placement.Unit) bool {
	for ; s.evidence != nil && u != nil; u = s.evidence.state.InheritedBy(u) {
		if s.evidence.hasOneInReach(u) {
			return true
		}
	}
	return false
}

func (e *serviceEvidence) hasOneInReach(u *placement.Unit) bool {
	inReach := 0
	for i := range u.CurrentCount() {
		if e.copies[copyAt(u, i)] != noRoute {
			inReach++
		}
	}
	return inReach == 1 && !u.Degraded || u.MayBeOnOneCopy()
}

// Service is that part of Status alone.
func (b *Planner) Service() Service { return b.service(b.waits()) }

// ServiceByUnit is Status's Service without the counts and outages, for which every unit must be looked at.
func (b *Planner) ServiceByUnit() Service { return b.serviceIn(scope{}) }

// ServiceOf is ServiceByUnit for a caller that asks only about one volume's units.
func (b *Planner) ServiceOf(id cluster.VolumeID) Service { return b.serviceIn(b.scopeOf(id)) }

func (b *Planner) serviceIn(in scope) Service {
	if b.state.Restoring() {
		return Service{all: restoring, absences: b.absences}
	}
	return Service{evidence: b.gatherEvidence(b.waitsIn(in)), absences: b.absences}
}

func (b *Planner) service(waits []Wait) Service {
	if b.state.Restoring() {
		return everyUnit(b.state, restoring)
	}
	e := b.gatherEvidence(waits)
	var oneInReach int
	for u := range b.state.EachDeferred() {
		if u.MayBeOnOneCopy() {
			oneInReach++
		}
	}
	if e.findUnsized(); !e.troubled {
		return Service{OneInReach: oneInReach}
	}
	var units [causes]int
	var copiesOf [causes]map[cluster.NodeID]bool
	others := b.state.Counts().Units
	for u := range e.concerned() {
		others--
		if e.hasOneInReach(u) && !u.MayBeOnOneCopy() {
			oneInReach++
		}
		c := e.cause(u)
		if units[c]++; c != badDisks && c != noRoute && c != silentServers && c != smallPackets {
			continue
		}
		if copiesOf[c] == nil {
			copiesOf[c] = map[cluster.NodeID]bool{}
		}
		for _, id := range u.CurrentCopies() {
			if u.Current(id) {
				copiesOf[c][id] = true
			}
		}
	}
	units[e.everywhere] += others
	service := Service{evidence: e, OneInReach: oneInReach, Comparing: units[comparing]}
	for c := served + 1; c < causes; c++ {
		named := slices.AppendSeq(e.gateways[c], maps.Keys(copiesOf[c]))
		if c == archiveUnserved {
			_, named = service.UnreadableArchives()
		}
		service.add(c, units[c], b.state.Names(named))
	}
	return service
}
