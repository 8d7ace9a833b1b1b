package manager

import (
	"context"
	"math/rand/v2"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// The leader looks at a machine's port by dialling it, since a kernel answers a dial whatever its processes do.
//
// A late answer may be a queue or a lost packet. But a queue keeps packets in order. So if a dial is answered while the
// one before it is not, that one was lost. The end of a cut does this once, and a port that loses packets does it
// again and again. See journal/bugs/links/a-lossy-rack-passed-for-a-queue.md.

// redialRate bounds the dials a second that follow a late one. Where the queue is at the leader's own port no dial is quick,
// and a lost rack's partners would all be dialled without a pause, which keeps that port full. A dozen servers never need as many.
const redialRate = 1000

func newRedialBudget() *rate.Limiter { return rate.NewLimiter(redialRate, redialRate/2) }

// dialRecord is what dials have shown of one node's port.
type dialRecord struct {
	// quickAt is when the last dial began that was accepted quickly, whoever made it.
	quickAt time.Duration
	// overtakenAt is when a later dial last overtook an earlier one. It is zero if none has.
	overtakenAt time.Duration
	// lossyUntil is for how long the node's port is taken to lose packets.
	lossyUntil time.Duration
}

// noteOvertaken takes a lost dial. All that were under way at the end of one cut count as one.
func (d *dialRecord) noteOvertaken(dialledAt, now time.Duration) {
	if d.overtakenAt != 0 && dialledAt > d.overtakenAt && now-d.overtakenAt < timing.Memory {
		d.lossyUntil = now + timing.Memory
	}
	d.overtakenAt = now
}

// dial is one attempt to connect to a node. It goes on until it is answered or abandoned.
type dial struct {
	began    time.Duration
	abandon  context.CancelFunc
	answered chan struct{}
	accepted bool // valid once it is answered
}

func (l *leader) dial(id cluster.NodeID) *dial {
	ctx, abandon := context.WithCancel(l.ctx)
	d := &dial{began: l.now(), abandon: abandon, answered: make(chan struct{})}
	peer := l.peer(id)
	go func() {
		d.accepted = peer.Listens(ctx)
		close(d.answered)
	}()
	return d
}

func (d *dial) isAnsweredWithin(ctx context.Context, within time.Duration) bool {
	select {
	case <-d.answered:
		return true
	case <-ctx.Done():
	case <-time.After(within):
	}
	return false
}

// awaitQuickPort returns when a machine accepts or refuses a connection in time, or when ctx ends.
// It dials without a pause for as long as eager, and then less and less often.
func (l *leader) awaitQuickPort(ctx context.Context, id cluster.NodeID, within, eager time.Duration) (accepted bool) {
	var late *dial
	for easesAt := time.Now().Add(eager); wait.Sleep(ctx, max(time.Since(easesAt)/8, 0)); {
		if late != nil && !l.redials.Allow() {
			wait.Sleep(ctx, within+rand.N(within+1))
			continue
		}
		d := l.dial(id)
		if d.isAnsweredWithin(ctx, within) {
			d.abandon()
			if late != nil {
				go l.judgeOvertaken(id, late, within)
			}
			if d.accepted {
				l.queues.noteQuickDial(id, d.began)
			}
			return d.accepted
		}
		if late != nil {
			late.abandon()
		}
		late = d
	}
	if late != nil {
		late.abandon()
	}
	return false
}

// judgeOvertaken ends a dial whose successor has been answered. It waits a little, since two answers that arrive
// together may be seen in either order.
func (l *leader) judgeOvertaken(id cluster.NodeID, d *dial, within time.Duration) {
	defer d.abandon()
	overtakenAt := l.now()
	if !d.isAnsweredWithin(l.ctx, within) {
		l.queues.noteLostDial(id, d.began, overtakenAt)
	}
}

// dialFrom has a node dial a watched one whose kernel takes its bytes, and ends the watch if that is quick.
// A paused process's kernel takes bytes too, and the leader's own link to it may be cut.
func (l *leader) dialFrom(prober, id cluster.NodeID, w *queueWatch) {
	if w.dialling.Swap(true) { // one at a time, since the port may indeed be full
		return
	}
	defer w.dialling.Store(false)
	ctx, cancel := context.WithTimeout(w.ctx, timing.Retry)
	defer cancel()
	asked, q := l.now(), wire.Probe{Node: id, For: wire.ProbeTime}
	a, err := link.Ask[wire.Probe, wire.Probed](ctx, l.peer(prober), wire.KindProbe, q)
	if err == nil && a.Machine == wire.MachineAccepts {
		l.queues.noteQuickDial(id, asked)
		w.end()
	}
}
