package link

import (
	"sync/atomic"
	"time"

	"causeway/internal/transport/timing"
)

const (
	// tolerance is how late a timer may be before the process counts as starved.
	tolerance = 2 * time.Millisecond
	// pauseHalfLife is short, so that one busy moment does not delay the next failover.
	pauseHalfLife = timing.MaxPatience / 2
)

// pauses is how late this process's timers have been. What starves it may starve
// its own readers and its peers too, so it is slower to accuse them. It is never changed.
type pauses struct {
	longest  peak
	repeated repeated
	endedAt  time.Duration // of the last
}

// pauseLog is read on the path of every request, and so has no lock.
type pauseLog struct{ atomic.Pointer[pauses] }

func (l *pauseLog) read() pauses {
	if p := l.Load(); p != nil {
		return *p
	}
	return pauses{}
}

// note may lose a pause to another that is noted at the same moment, which is most likely the same one.
func (l *pauseLog) note(now, late time.Duration) {
	p, counted := l.read(), min(late, timing.MaxPatience)
	p.longest.note(now, counted)
	if now-late >= p.endedAt { // or else another Peer has reported it
		p.repeated.note(now, pauseHalfLife, counted)
		p.endedAt = now
	}
	l.Store(&p)
}

// lateness is the longest of this process's recent pauses.
func (n *Node) lateness() time.Duration { return n.pauses.read().longest.read(n.now()) }

// repeatedLateness is how late its timers have been more than once in the last moment.
func (n *Node) repeatedLateness() time.Duration {
	return n.pauses.read().repeated.read(n.now(), pauseHalfLife)
}

// yield is by how much to slow the probes of idle links. A little strain costs them nothing, since verdicts wait for them.
func (n *Node) yield() float64 { return max(n.strain()/2, 1) }

// strain is 1 on a machine that keeps up, and grows with its round trips and the
// lateness of its timers. It divides the budgets for all work that no call waits for.
func (n *Node) strain() float64 { return n.crowding() + float64(n.lateness())/float64(2*timing.Tick) }
