package manager

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// A server that loses most of its packets still answers a ping now and then, so no prober convicts it. Yet no write gets
// through, and each of two copies finds the other silent or stalled. So when such a request is not settled at once, probers
// exchange a body with both servers. If only one of them carries that, its requests are granted and the other's are not.
// That one must have carried it with time to spare. Of two ports that are equally narrow, one just passes and the other just fails.
//
// None of this bears on safety.

const (
	// A test takes carryWait at most, and is repeated for as long as a request has lately cast doubt on the server.
	carryWait, doubtLasts = time.Second, 3 * time.Second
	carryProbers          = 3
	// A server is unfit after unfitAfter failures. One pass may be luck, so they are forgotten only forgiveAfter the last.
	unfitAfter, forgiveAfter = 2, 3 * time.Second
)

// portTests is what the tests have shown.
type portTests struct {
	mu      sync.Mutex
	servers map[cluster.NodeID]*portRecord
}

type portRecord struct {
	testing             bool
	doubtedAt, passedAt time.Time
	briskAt             time.Time
	failures            int
	failedAt            time.Time
	// Its requests have been held back from heldSince to heldAt.
	heldSince, heldAt time.Time
	// toldAt is when its partners were last told to go on without it.
	toldAt time.Time
}

func (c *portRecord) doubtful() bool { return time.Since(c.failedAt) < forgiveAfter }
func (c *portRecord) fit() bool      { return !c.doubtful() && time.Since(c.briskAt) < doubtLasts }
func (c *portRecord) failing() bool  { return c.doubtful() && c.failedAt.After(c.passedAt) }

// of needs mu.
func (c *portTests) of(id cluster.NodeID) *portRecord {
	if c.servers == nil {
		c.servers = map[cluster.NodeID]*portRecord{}
	}
	if c.servers[id] == nil {
		c.servers[id] = &portRecord{}
	}
	return c.servers[id]
}

// fails reports whether a server has lately failed a test, and has passed none since.
func (c *portTests) fails(id cluster.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.servers[id] != nil && c.servers[id].failing()
}

// outperforms reports whether the asker passes the tests that its partner keeps failing.
func (c *portTests) outperforms(asker, partner cluster.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.of(asker).fit() && c.of(partner).failing() && c.of(partner).failures >= unfitAfter
}

// holdsBack reports whether a request must leave the unit to the partner, which can be expected to ask in its turn.
// After a restart the lower of two heads cannot ask, so the cause Differs is held back for one deadline at most.
func (l *leader) holdsBack(asker cluster.NodeID, q wire.Change) bool {
	var deadline time.Duration
	l.View(func(s *placement.State) { deadline = s.Settings().Deadline })
	able := l.isAble(q.Partner)
	c := &l.portTests
	c.mu.Lock()
	defer c.mu.Unlock()
	a := c.of(asker)
	if !able || !a.doubtful() || a.failures < unfitAfter && !a.failing() || !c.of(q.Partner).fit() {
		return false
	}
	if time.Since(a.heldAt) > forgiveAfter {
		a.heldSince = time.Now()
	}
	a.heldAt = time.Now()
	return q.Cause != wire.Differs || time.Since(a.heldSince) < deadline
}

// isAble reports whether a server could serve alone, as far as the log and its last report say.
func (l *leader) isAble(id cluster.NodeID) (able bool) {
	l.withEvidence(func(s *placement.State) {
		report, _ := l.matrix.Latest(id)
		diskWorks := report != nil && !report.Status.DiskHung && !report.Status.DiskFailed
		able = diskWorks && !s.Node(id).Down && !s.Node(id).Failed
	})
	return able
}

// isLossier reports whether one server's port has shown loss, or fails its tests, and another's has not.
func (l *leader) isLossier(id, other cluster.NodeID) bool {
	lossy := func(id cluster.NodeID) bool { return l.losesPackets(id) || l.portTests.fails(id) }
	return lossy(id) && !lossy(other)
}

// tellOfLoss has all partners with better ports go on without a server that one has outperformed, if it loses packets.
// Not all would ask by themselves: a write that cannot cross a lossy primary's port stalls neither copy.
func (l *leader) tellOfLoss(id cluster.NodeID) {
	if !l.losesPackets(id) || !l.portTests.mayTellOf(id) {
		return
	}
	var partners []cluster.NodeID
	l.View(func(s *placement.State) { partners = slices.Clone(s.Partners(id)) })
	l.tellSlow(id, slices.DeleteFunc(partners, func(partner cluster.NodeID) bool { return !l.isLossier(id, partner) }))
}

// mayTellOf paces tellOfLoss, since many requests may be granted at once.
func (c *portTests) mayTellOf(id cluster.NodeID) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	r := c.of(id)
	if time.Since(r.toldAt) < carryWait {
		return false
	}
	r.toldAt = time.Now()
	return true
}

// reportsUp reports whether a server has lately said that its direct link to another is up. A link that loses most packets is not.
func (l *leader) reportsUp(from, to cluster.NodeID) bool {
	l.evidenceMu.Lock()
	report, _ := l.matrix.Latest(from)
	l.evidenceMu.Unlock()
	return report != nil && report.Cells.At(to) == cluster.Up && l.reports(from)
}

// doubt has both servers of a request tested. It does not wait.
func (l *leader) doubt(asker, partner cluster.NodeID) {
	l.portTests.mu.Lock()
	defer l.portTests.mu.Unlock()
	for id, other := range map[cluster.NodeID]cluster.NodeID{asker: partner, partner: asker} {
		c := l.portTests.of(id)
		c.doubtedAt = time.Now()
		if !c.testing {
			c.testing = true
			go l.keepTesting(c, id, other)
		}
	}
}

func (l *leader) keepTesting(c *portRecord, id, other cluster.NodeID) {
	for again := true; again; {
		ctx, cancel := context.WithTimeout(l.ctx, carryWait+carryWait/4)
		outcome := l.testPort(ctx, id, other)
		l.portTests.mu.Lock()
		c.note(outcome)
		l.portTests.mu.Unlock()
		<-ctx.Done()
		cancel()
		l.portTests.mu.Lock()
		c.testing = time.Since(c.doubtedAt) < doubtLasts && l.ctx.Err() == nil
		again = c.testing
		l.portTests.mu.Unlock()
	}
}

// carried is the outcome of one test.
type carried uint8

const (
	carriedUnknown carried = iota
	carriedNothing
	carriedInTime
	carriedBriskly // to some prober
)

func (c *portRecord) note(outcome carried) {
	switch {
	case outcome == carriedUnknown:
	case outcome == carriedBriskly:
		c.passedAt, c.briskAt = time.Now(), time.Now()
	case outcome == carriedInTime:
		c.passedAt = time.Now()
	case c.doubtful():
		c.failures, c.failedAt = c.failures+1, time.Now()
	default:
		c.failures, c.failedAt = 1, time.Now()
	}
}

// testPort goes by most of the probers. One that is itself behind the fault is outvoted, or not heard.
// A port that is merely full fails too. But it delays every packet, so a failure counts only beside a connection that was quick,
// or dials that were lost.
// A refused one does not count: that process has ended, and its failures must not be held against the next.
func (l *leader) testPort(ctx context.Context, id, other cluster.NodeID) carried {
	if l.behindQueue(id) { // the bodies would only lengthen it, but dials may show that it is loss
		go l.hasQuickPort(ctx, id, 0)
		return carriedUnknown
	}
	quick := make(chan bool, 1)
	go func() { quick <- l.hasQuickPort(ctx, id, carryWait) }() // at 80% loss, one dial in 25 is quick
	panel := slices.DeleteFunc(l.chooseProbers(id, other), func(w prober) bool { return l.behindQueue(w.id) })
	panel = panel[:min(len(panel), carryProbers)]
	votes := make(chan int, len(panel))
	var brisk atomic.Bool
	for _, w := range panel {
		go func() {
			switch a, err := link.Ask[wire.Probe, wire.Probed](ctx, l.peer(w.id), wire.KindProbe, wire.Probe{Node: id, For: carryWait, Loaded: true}); {
			case err != nil:
				votes <- 0
			case a.Reached:
				brisk.CompareAndSwap(false, a.Brisk)
				votes <- 1
			default:
				votes <- -1
			}
		}()
	}
	lead := 0
	for left := len(panel); left > 0 && max(lead, -lead) <= left; left-- {
		lead += <-votes
	}
	switch {
	case lead > 0 && brisk.Load():
		return carriedBriskly
	case lead > 0:
		return carriedInTime
	case lead < 0 && (<-quick || l.losesPackets(id)) && !l.behindQueue(id):
		return carriedNothing
	}
	return carriedUnknown
}

func (l *leader) hasQuickPort(ctx context.Context, id cluster.NodeID, eager time.Duration) bool {
	var stallAfter time.Duration
	l.View(func(s *placement.State) { stallAfter = s.Settings().StallAfter })
	return l.awaitQuickPort(ctx, id, wire.Allowance(wire.Work{Steps: 1}, stallAfter), eager)
}
