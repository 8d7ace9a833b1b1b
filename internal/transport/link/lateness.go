package link

import (
	"sync/atomic"
	"time"

	"causeway/internal/transport/health"
	"causeway/internal/transport/timing"
)

// tolerance is how late a timer may be before the process counts as starved.
const tolerance = 2 * time.Millisecond

// pauseLog is read on the path of every request, and so has no lock.
type pauseLog struct{ atomic.Pointer[health.Pauses] }

func (l *pauseLog) read() health.Pauses {
	if p := l.Load(); p != nil {
		return *p
	}
	return health.Pauses{}
}

// note may lose a pause to another that is noted at the same moment, which is most likely the same one.
func (l *pauseLog) note(now, late time.Duration) {
	p := l.read().With(now, late)
	l.Store(&p)
}

// lateness is the longest of this process's recent pauses.
func (n *hub) lateness() time.Duration { return n.pauses.read().Lateness(n.now()) }

// repeatedLateness is how late its timers have been more than once in the last moment.
func (n *hub) repeatedLateness() time.Duration {
	return n.pauses.read().RepeatedLateness(n.now())
}

// yield is by how much to slow the probes of idle links. A little strain costs them nothing, since verdicts wait for them.
func (n *hub) yield() float64 { return max(n.strain()/2, 1) }

// strain is 1 on a machine that keeps up, and grows with its round trips and the
// lateness of its timers. It divides the budgets for all work that no call waits for.
func (n *hub) strain() float64 { return n.crowding() + float64(n.lateness())/float64(2*timing.Tick) }
