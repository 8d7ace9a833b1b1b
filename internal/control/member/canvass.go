package member

import (
	"context"
	"maps"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// Why managers that are slow let no reverted copy serve old data.
//
// The gateway that had a write's reply keeps its receipt. So while the managers are late, a server's read waits for a poll
// instead: a call to every gateway, which begins after the read has arrived. The poll is complete if all answer, and none
// knows of a gateway that has started since the server's view. It then has every receipt given since that view, and a
// snapshot of the server's memory has all the earlier writes. No clock takes part in that.
//
// After an incomplete poll a read waits for the managers, as a tell does, until the outage is no longer brief. From then on it is
// served on the word of the gateways that answer, since clients must go on without the others. See journal/design/polling-the-gateways.md.

// pollWait is how long a gateway has before it counts as silent. No later poll waits for it until it has answered.
const pollWait = timing.QuorumRead

// canvass is a server's polls in one outage. One is under way while the next gathers.
type canvass struct {
	present, next *poll
	begun         bool
	// called has the gateways with a call in flight. Each has one at most.
	called, silent map[string]bool
	pace           pace
}

// poll is one question to all the gateways, and the sum of their answers.
type poll struct {
	// kept has a key for each unit, and the different receipts that the gateways had.
	kept map[cluster.UnitID][]wire.Receipt
	// awaited has the gateways whose answers it waits for. lacking counts those that it needs to be complete.
	awaited map[string]bool
	lacking int
	ended   bool
}

func (p *poll) isComplete() bool { return p.ended && p.lacking == 0 }

// receiptsOf takes a nil poll too.
func (p *poll) receiptsOf(id cluster.UnitID) []wire.Receipt {
	if p == nil {
		return nil
	}
	return slices.Clone(p.kept[id])
}

// poll returns the one that will ask about a unit, or nil if the gateways cannot be polled.
func (r *Rounds) poll(id cluster.UnitID) *poll {
	p := r.nextPoll()
	if p != nil {
		p.kept[id] = nil
	}
	return p
}

func (r *Rounds) nextPoll() *poll {
	if r.outage == nil || r.member.View().Level < 9 {
		return nil
	}
	c := &r.outage.canvass
	if c.next == nil {
		c.next, c.begun = &poll{kept: map[cluster.UnitID][]wire.Receipt{}, awaited: map[string]bool{}}, true
		r.planPoll(c)
	}
	return c.next
}

// findSilentGateways polls them while reads would be waiting anyway, so that the first read after a brief outage need not.
func (r *Rounds) findSilentGateways() {
	if o := r.outage; !o.canvass.begun && o.waited >= briefOutage-pollWait {
		r.nextPoll()
	}
}

func (r *Rounds) planPoll(c *canvass) {
	if c.present == nil && c.next != nil {
		time.AfterFunc(c.pace.early(time.Now()), func() { r.tendPoll(c, func() { r.beginPoll(c) }) })
	}
}

// tendPoll makes a change under the lock, and ends the present poll if it awaits nobody.
func (r *Rounds) tendPoll(c *canvass, change func()) {
	var over endings
	r.mu.Lock()
	if change(); c.present != nil && len(c.present.awaited) == 0 {
		c.present.ended, c.present = true, nil
		if r.late { // otherwise its reads have rounds to wait for
			over = r.letGo()
		}
		r.planPoll(c)
	}
	r.mu.Unlock()
	over.deliver()
}

func (r *Rounds) beginPoll(c *canvass) {
	p, view := c.next, r.member.View()
	c.present, c.next = p, nil
	c.pace.note(time.Now(), view, cluster.Server)
	question, newest := wire.Seen{Units: slices.Sorted(maps.Keys(p.kept))}, view.NewestGateway()
	for _, n := range view.Nodes() {
		if n.Role != cluster.Gateway {
			continue
		}
		if p.lacking++; !c.silent[n.Name] {
			p.awaited[n.Name] = true
		}
		if !c.called[n.Name] {
			c.called[n.Name] = true
			go r.pollGateway(c, p, n.Name, question, newest)
		}
	}
	time.AfterFunc(pollWait, func() {
		r.tendPoll(c, func() {
			maps.Copy(c.silent, p.awaited)
			clear(p.awaited)
		})
	})
}

// pollGateway weighs even an answer that comes after its poll, which stops a reverted copy then.
func (r *Rounds) pollGateway(c *canvass, p *poll, name string, question wire.Seen, newest cluster.Epoch) {
	ctx, cancel := context.WithTimeout(r.member.ctx, timing.Retry)
	defer cancel()
	answer, err := link.Ask[wire.Seen, wire.Polled](ctx, r.member.peer(name), wire.KindPoll, question)
	var isLate bool
	r.tendPoll(c, func() {
		c.called[name], c.silent[name], isLate = false, err != nil, p.ended
		delete(p.awaited, name)
		if err != nil || isLate {
			return
		}
		if answer.NewestGateway <= newest {
			p.lacking--
		}
		for id, receipt := range answer.Receipts {
			if kept, asked := p.kept[id]; asked && !slices.Contains(kept, receipt) {
				p.kept[id] = append(kept, receipt)
			}
		}
	})
	if weigh := r.member.cfg.Weigh; isLate && weigh != nil {
		for id, receipt := range answer.Receipts {
			weigh(id, receipt)
		}
	}
}

// NewestGateway returns the epoch in which a gateway last joined.
func (v *View) NewestGateway() (joined cluster.Epoch) {
	for _, n := range v.nodes {
		if n.Role == cluster.Gateway {
			joined = max(joined, n.Joined)
		}
	}
	return joined
}
