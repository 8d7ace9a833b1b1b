package manager

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/verdict"
	"causeway/internal/transport/timing"
)

// A unit that can spare a copy drops an overdue one without probers. That helps only if its server is the odd one out.
// In an overload every server is overdue in its turn, each drop adds a resync, and only the leader sees them all.
// A request that is refused here is made again with another cause, and needs the evidence that two copies do.

const (
	// lateLasts is how long a server counts as late after the last such word.
	lateLasts = timing.Memory
	// However many are, so many askers in a row that name one rack are believed.
	agreeingAskers = 3
)

// quickDrops returns the claims to grant. A unit can spare a copy only if both that stay are alive: beside a dead
// one, a wrong drop would leave one. So the third copy's server must answer as promptly as the asker.
func (l *leader) quickDrops(ctx context.Context, asker cluster.NodeID, q wire.Change) []wire.Claim {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	staying := map[cluster.UnitID][]cluster.NodeID{}
	l.View(func(s *placement.State) {
		for _, c := range q.Claims {
			if u := s.Unit(c.Unit); u != nil {
				staying[c.Unit] = slices.DeleteFunc(u.OtherCurrent(asker), func(id cluster.NodeID) bool { return id == q.Partner })
			}
		}
	})
	answers := map[cluster.NodeID]chan bool{}
	for _, id := range slices.Concat(slices.Collect(maps.Values(staying))...) {
		if answers[id] == nil {
			answer := make(chan bool, 1)
			answers[id] = answer
			go func() { answer <- reaches(ctx, l.peer(id), wire.LeastLag) }()
		}
	}
	if !l.mayDropQuickly(ctx, asker, q.Partner) {
		return nil
	}
	prompt := map[cluster.NodeID]bool{}
	for id, answer := range answers {
		prompt[id] = <-answer
	}
	late := func(id cluster.NodeID) bool { return !prompt[id] }
	return slices.DeleteFunc(q.Claims, func(c wire.Claim) bool { return slices.ContainsFunc(staying[c.Unit], late) })
}

// mayDropQuickly needs a prompt round trip to the asker. A server that has just gone deaf, or whose own port is full,
// finds sound partners overdue. It would have one dropped, and then be dropped itself.
func (l *leader) mayDropQuickly(ctx context.Context, asker, overdue cluster.NodeID) bool {
	prompt := reaches(ctx, l.peer(asker), wire.LeastLag)
	if !prompt {
		overdue = asker
	}
	var from, node cluster.Node
	var few int
	l.View(func(s *placement.State) {
		from, node, few = s.Node(asker).Node, s.Node(overdue).Node, verdict.Brake(len(s.Nodes()), s.Settings())
	})
	if overdue != asker && l.late.justNamed(l.now(), &from) { // one round trip may slip through a narrow port
		return false
	}
	elsewhere, agreeing := l.late.note(l.now(), asker, &node)
	may := prompt && (elsewhere <= few || agreeing >= agreeingAskers || l.late.standsOut(l.now(), node.Rack))
	if !may {
		l.cfg.Log.Debug("refused a quick drop", "late", node.Name, "prompt", prompt, "late_elsewhere", elsewhere)
	}
	return may
}

// lateMachines remembers which have lately had a late server. The zero value is ready.
type lateMachines struct {
	mu   sync.Mutex
	last map[cluster.Machine]lateness
	// askers have named only the latest rack, with no long gap.
	latest lateness
	askers []cluster.NodeID
}

type lateness struct {
	rack string
	at   time.Duration
}

func (m *lateMachines) justNamed(now time.Duration, server *cluster.Node) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	last, named := m.last[server.Machine()]
	return named && now-last.at < timing.Recent
}

// note takes a server that is late. It returns how many machines are, outside
// the rack that has the most of them, and how many askers in a row have named its rack.
func (m *lateMachines) note(now time.Duration, asker cluster.NodeID, server *cluster.Node) (elsewhere, agreeing int) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if server.Rack != m.latest.rack || now-m.latest.at >= timing.Recent {
		m.askers = nil
	}
	if !slices.Contains(m.askers, asker) {
		m.askers = append(m.askers, asker)
	}
	if m.last == nil {
		m.last = map[cluster.Machine]lateness{}
	}
	m.latest = lateness{server.Rack, now}
	m.last[server.Machine()] = m.latest
	maps.DeleteFunc(m.last, func(_ cluster.Machine, l lateness) bool { return now-l.at >= lateLasts })
	inRack, most := map[string]int{}, 0
	for _, l := range m.last {
		inRack[l.rack]++
		most = max(most, inRack[l.rack])
	}
	return len(m.last) - most, len(m.askers)
}

// standsOut reports whether a rack has just had several times as many late machines as any other.
// In a large fleet some other server is always late in between, so its askers never come in a row.
func (m *lateMachines) standsOut(now time.Duration, rack string) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	inRack, inOther := map[string]int{}, 0
	for _, l := range m.last {
		if now-l.at >= timing.Retry {
			continue
		}
		inRack[l.rack]++
		if l.rack != rack {
			inOther = max(inOther, inRack[l.rack])
		}
	}
	return inRack[rack] >= agreeingAskers*max(inOther, 1)
}
