package manager

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

const (
	serverWitnesses  = 3
	gatewayWitnesses = 3
	// stragglerWait is how long a round goes on after its first "not reached".
	stragglerWait = 15 * time.Millisecond
	// roundLimit ends a round in which no witness could tell.
	roundLimit = 3 * wire.WitnessWait
)

// round is one questioning of witnesses about a server. Everyone who asks to
// write without that server while it runs shares its outcome and its log entry.
type round struct {
	changes []placement.Change // guarded by mu until the round is closed
	done    chan struct{}
	// Once done: the answers to changes, one for one, or an error for all.
	changed []wire.Changed
	err     error
}

// witnessed commits a request to write alone if no witness reaches the partner.
//
// The asker's word is not enough, because a server that is itself cut off finds every
// partner unreachable. The witnesses do reach those partners, so it is told Busy. When the
// partners ask about it in turn, their requests are granted.
func (l *leader) witnessed(ctx context.Context, c placement.Change) (wire.Changed, error) {
	l.mu.Lock()
	r := l.rounds[c.Partner]
	if r == nil {
		r = &round{done: make(chan struct{})}
		l.rounds[c.Partner] = r
		go l.runRound(r, c.Partner, c.From)
	}
	i := len(r.changes)
	r.changes = append(r.changes, c)
	l.mu.Unlock()
	select {
	case <-r.done:
	case <-ctx.Done():
		return wire.Changed{}, ctx.Err()
	}
	if r.err != nil {
		return wire.Changed{}, r.err
	}
	return r.changed[i], nil
}

func (l *leader) runRound(r *round, suspect, asker cluster.NodeID) {
	defer close(r.done)
	l.counts.witnessRounds.Add(1)
	began := time.Now()
	missed, reached := l.question(suspect, l.chooseWitnesses(suspect, asker))
	refused := reached || len(missed) == 0
	if refused {
		// Askers try again at once; this spaces the rounds.
		wait.Sleep(l.ctx, wire.WitnessWait/2-time.Since(began))
	}
	l.mu.Lock()
	delete(l.rounds, suspect)
	l.mu.Unlock()
	// A round that overran was paused, and its evidence is no longer fresh.
	if refused || time.Since(began) > 2*roundLimit {
		r.err = wire.Busy
		return
	}
	c := &placement.Command{Changes: r.changes}
	l.withEvidence(func(*placement.State) {
		var askers []cluster.NodeID
		for _, change := range c.Changes {
			askers = append(askers, change.From)
		}
		slices.Sort(askers)
		down := l.planner.Witnessed(suspect, slices.Compact(askers), missed)
		c.Reactions = []placement.Reaction{down}
		for i := range c.Changes {
			c.Changes[i].Evidence = down.Evidence
		}
	})
	result, err := l.propose(l.ctx, c)
	if r.changed, r.err = result.Changed, err; result.Err != nil {
		r.err = wire.Busy
	}
}

type witness struct {
	id   cluster.NodeID
	name string
}

// chooseWitnesses picks a few gateways, and a few servers from racks other
// than the suspect's. It favours nodes that have reported lately, and spreads
// over the racks, the asker's last.
func (l *leader) chooseWitnesses(suspect, asker cluster.NodeID) []witness {
	l.stateMu.RLock()
	defer l.stateMu.RUnlock()
	l.evidenceMu.Lock()
	defer l.evidenceMu.Unlock()
	type candidate struct {
		*placement.Node
		rank int
	}
	nodes := slices.Clone(l.state.Nodes())
	rand.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	suspectRack := l.state.Node(suspect).Rack
	taken := map[string]int{l.state.Node(asker).Rack: 1}
	var candidates []candidate
	for _, n := range nodes {
		if n.Removed || n.Down || n.ID == asker || n.Role == cluster.Server && n.Rack == suspectRack {
			continue
		}
		rank := taken[n.Rack]
		taken[n.Rack]++
		if !l.matrix.Fresh(n.ID) || n.Fenced != 0 {
			rank += len(nodes)
		}
		candidates = append(candidates, candidate{n, rank})
	}
	slices.SortStableFunc(candidates, func(a, b candidate) int { return cmp.Compare(a.rank, b.rank) })
	room := map[cluster.Role]int{cluster.Server: serverWitnesses, cluster.Gateway: gatewayWitnesses}
	var chosen []witness
	for _, c := range candidates {
		if room[c.Role] > 0 {
			room[c.Role]--
			chosen = append(chosen, witness{c.ID, c.Name})
		}
	}
	return chosen
}

// question returns the witnesses that tried and failed to reach the suspect,
// and whether any reached it. A witness that does not answer counts for neither.
func (l *leader) question(suspect cluster.NodeID, witnesses []witness) (missed []cluster.NodeID, reached bool) {
	ctx, cancel := context.WithTimeout(l.ctx, roundLimit)
	defer cancel()
	type answer struct {
		wire.Witnessed
		from cluster.NodeID
		err  error
	}
	answers := make(chan answer, len(witnesses))
	// The leader probes too, since it has a connection to the suspect where most witnesses need a handshake first.
	// Only its success counts: a server that is cut from a manager may be serving well.
	acquitted := make(chan struct{})
	var name string
	l.View(func(s *placement.State) { name = s.Name(suspect) })
	go func() {
		if l.cfg.Link.Peer(name, link.Main).Reach(ctx) {
			close(acquitted)
		}
	}()
	for _, w := range witnesses {
		go func() {
			a, err := link.Ask[wire.Witness, wire.Witnessed](ctx, l.cfg.Link.Peer(w.name, link.Main), wire.KindWitness, wire.Witness{Node: suspect})
			answers <- answer{a, w.id, err}
		}()
	}
	for range witnesses {
		var a answer
		select {
		case a = <-answers:
		case <-acquitted:
			return nil, true
		}
		switch {
		case a.err != nil:
		case a.Reached:
			return nil, true
		default:
			if missed = append(missed, a.from); len(missed) == 1 {
				defer time.AfterFunc(stragglerWait, cancel).Stop()
			}
		}
	}
	slices.Sort(missed)
	return missed, false
}
