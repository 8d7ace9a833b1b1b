package manager

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// On any one link, a long queue looks like a cut, a death or a hung disk. The leader can tell them apart, by one rule:
//
//	A node is behind a queue if nothing gets to it and back promptly, and yet somebody still gets its answers.
//
// A dead or deaf node gives no answers. A paused or starved one, or one with a hung disk, has a kernel that accepts connections
// promptly, and one that is partly cut off answers promptly by a detour. One that loses most packets is prompt too
// seldom for this rule, and is told by its lost dials: see dials.go.
//
// Such a node gets no verdict, and a stall that it is part of costs no copy. Only a comparison with other ports
// can put it out: see examinePort. None of this bears on safety. See journal/design/behind-a-queue.md.

const (
	// promptTrip is the longest round trip that is prompt.
	promptTrip = timing.MaxPatience
	// listenEvery is how often everybody is asked about a node that is not prompt. Acknowledgements are compared over that time.
	listenEvery = timing.Round
)

// queues is what the leader knows of the nodes' queues.
type queues struct {
	mu      sync.Mutex
	watches map[cluster.NodeID]*queueWatch   // the latest on each node
	until   map[cluster.NodeID]time.Duration // for how long each is taken to be behind one
	asked   map[cluster.NodeID]bool          // those that owe listen a reply
	dials   map[cluster.NodeID]dialRecord
}

func newQueues() *queues {
	return &queues{
		watches: map[cluster.NodeID]*queueWatch{}, until: map[cluster.NodeID]time.Duration{}, asked: map[cluster.NodeID]bool{},
		dials: map[cluster.NodeID]dialRecord{},
	}
}

// noteLostDial takes a dial that has just been overtaken. If that shows loss, no finding of a queue stands.
func (q *queues) noteLostDial(id cluster.NodeID, dialledAt, now time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	record := q.dials[id]
	record.noteOvertaken(dialledAt, now)
	q.dials[id] = record
	if q.lossy(id, now) {
		delete(q.until, id)
	}
}

// noteQuickDial takes a dial that was accepted quickly.
func (q *queues) noteQuickDial(id cluster.NodeID, dialledAt time.Duration) {
	q.mu.Lock()
	defer q.mu.Unlock()
	record := q.dials[id]
	record.quickAt = max(record.quickAt, dialledAt)
	q.dials[id] = record
}

// wasQuickSince reports whether a node's port has been without a queue at some moment since then.
func (q *queues) wasQuickSince(id cluster.NodeID, since time.Duration) bool {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.dials[id].quickAt > max(since, 0)
}

// lossy reports whether a node's port loses packets. It needs mu.
func (q *queues) lossy(id cluster.NodeID, now time.Duration) bool {
	return now < q.dials[id].lossyUntil
}

// queueWatch lasts until its node is prompt, or has long been unheard.
type queueWatch struct {
	began time.Duration
	ctx   context.Context // ends with it
	end   context.CancelFunc
	// dialling is set while another node is asked to dial this one.
	dialling atomic.Bool

	// The queues' lock guards the rest.
	// heardAt is the time of the node's last known answer. That becomes a finding at foundAt, unless that is zero.
	heardAt, foundAt time.Duration
	// lapsed is set if it ended with the node unheard, and follows if the watch just before it did.
	lapsed, follows bool
}

// mayBeLate reports whether the node's next answer may still be in a queue. A node that is dead gets that doubt only once.
func (w *queueWatch) mayBeLate(now, allowance time.Duration) bool {
	return now-w.heardAt < allowance && (!w.follows || w.heardAt > w.began)
}

// hear takes word of an answer. The end of an outage brings answers too, so the node first gets time to be prompt.
func (w *queueWatch) hear(at, now time.Duration) {
	if at > w.heardAt {
		w.heardAt, w.foundAt = at, cmp.Or(w.foundAt, now+promptTrip/2)
	}
}

// watchQueue returns the watch on a node. It begins one unless the last still runs, or is younger than maxAge.
func (l *leader) watchQueue(id cluster.NodeID, maxAge time.Duration) *queueWatch {
	return l.watchAndDial(id, maxAge, timing.Stall)
}

// watchAsker watches a server that has just sent a request, and so is not paused. It is dialled only in time to spare listen its
// question. A lost rack has most of the fleet ask, which makes the leader's own port slow, and so every echo.
func (l *leader) watchAsker(id cluster.NodeID) {
	l.watchAndDial(id, promptTrip, listenEvery/2-timing.Stall)
}

func (l *leader) watchAndDial(id cluster.NodeID, maxAge, dialAfter time.Duration) *queueWatch {
	l.queues.mu.Lock()
	defer l.queues.mu.Unlock()
	w, now := l.queues.watches[id], l.now()
	if w != nil && (w.ctx.Err() == nil || now-w.began < maxAge) {
		return w
	}
	follows := w != nil && w.lapsed && now-w.heardAt < 2*timing.MaxKeep
	w = &queueWatch{began: now, heardAt: now, follows: follows}
	w.ctx, w.end = context.WithCancel(l.ctx)
	l.queues.watches[id] = w
	go l.awaitPrompt(id, w, dialAfter)
	return w
}

// awaitPrompt ends a watch at the first prompt echo, or quick connection.
func (l *leader) awaitPrompt(id cluster.NodeID, w *queueWatch, dialAfter time.Duration) {
	go func() {
		if wait.Sleep(w.ctx, dialAfter) && l.hasQuickPort(w.ctx, id, 0) { // an echo is cheaper, and mostly enough
			w.end()
		}
	}()
	for peer := l.peer(id); ; {
		sent := l.now()
		_, _ = link.Ask[wire.Recall, wire.Recalled](w.ctx, peer, wire.KindRecall, wire.Recall{}) // a refusal is an answer too
		if w.ctx.Err() != nil {
			return
		}
		if l.now()-sent < promptTrip {
			w.end()
			return
		}
		l.queues.mu.Lock()
		w.hear(l.now(), l.now())
		l.queues.mu.Unlock()
	}
}

// listen asks everybody about the nodes that are watched, and passes on what it finds, until the term ends.
func (l *leader) listen() {
	for wait.Sleep(l.ctx, listenEvery) {
		now := l.now()
		found, unsure, unheard := l.queues.review(now, l.queueAllowance())
		for _, id := range found {
			l.cfg.Log.Debug("behind a queue", "peer", l.name(id))
			l.noise.noteQueue(now, id)
			go l.examinePort(id)
		}
		if len(found)+len(unsure)+len(unheard) == 0 {
			continue
		}
		l.withEvidence(func(s *placement.State) {
			l.changeMatrix(func(m *matrix.Matrix) {
				for _, id := range found {
					m.SetQueued(id, now+queueMemory)
				}
				for _, id := range unsure {
					m.SetQueued(id, now+2*listenEvery)
				}
			})
			maps.DeleteFunc(unheard, func(id cluster.NodeID, _ *queueWatch) bool { return s.Node(id).Down })
			for _, n := range s.Nodes() {
				sharesPort := func(id cluster.NodeID) bool { return s.Node(id).Machine() == n.Machine() }
				nodes := slices.DeleteFunc(slices.Collect(maps.Keys(unheard)), sharesPort)
				if len(nodes) > 0 && !n.Removed && !n.Down {
					go l.listenAt(n.ID, nodes, unheard)
				}
			}
		})
	}
}

// review returns the nodes that are newly found to be behind a queue, those that may yet be, and those to ask about.
func (q *queues) review(now, allowance time.Duration) (found, unsure []cluster.NodeID, unheard map[cluster.NodeID]*queueWatch) {
	q.mu.Lock()
	defer q.mu.Unlock()
	maps.DeleteFunc(q.until, func(_ cluster.NodeID, until time.Duration) bool { return now >= until })
	unheard = map[cluster.NodeID]*queueWatch{}
	for id, w := range q.watches {
		if w.ctx.Err() == nil && now-w.heardAt >= timing.MaxKeep {
			w.lapsed = true
			w.end()
		}
		switch {
		case w.ctx.Err() != nil, now-w.began < listenEvery/2, now < w.foundAt:
		case q.lossy(id, now):
			w.foundAt = 0
		case w.foundAt != 0:
			w.foundAt, q.until[id] = 0, now+queueMemory
			found = append(found, id)
		case q.until[id]-now < queueMemory*3/4:
			unheard[id] = w
			if w.mayBeLate(now, allowance) {
				unsure = append(unsure, id)
			}
		}
	}
	return found, unsure, unheard
}

// listenAt asks one node whether it has news of some others. It is patient, since those who hear a full port are in its queue.
func (l *leader) listenAt(id cluster.NodeID, nodes []cluster.NodeID, watches map[cluster.NodeID]*queueWatch) {
	q := l.queues
	q.mu.Lock()
	owes := q.asked[id]
	q.asked[id] = true
	q.mu.Unlock()
	if owes {
		return
	}
	ctx, cancel := context.WithTimeout(l.ctx, timing.MaxKeep)
	defer cancel()
	asked := l.now()
	a, _ := link.Ask[wire.Recall, wire.Recalled](ctx, l.peer(id), wire.KindRecall, wire.Recall{Nodes: nodes}) // no reply is no news
	q.mu.Lock()
	defer q.mu.Unlock()
	delete(q.asked, id)
	for i, h := range a.Heard[:min(len(a.Heard), len(nodes))] {
		w := watches[nodes[i]]
		if h.Prompt && asked-w.began >= promptTrip {
			w.end()
		}
		if h.Acknowledges {
			h.Answer = 0
			go l.dialFrom(id, nodes[i], w)
		}
		w.hear(asked-h.Answer, l.now())
	}
}

// behindQueue reports whether a node has lately been found so.
func (l *leader) behindQueue(id cluster.NodeID) bool {
	l.queues.mu.Lock()
	defer l.queues.mu.Unlock()
	return l.now() < l.queues.until[id]
}

// losesPackets reports whether dials have lately shown that of a node's port.
func (l *leader) losesPackets(id cluster.NodeID) bool {
	l.queues.mu.Lock()
	defer l.queues.mu.Unlock()
	return l.queues.lossy(id, l.now())
}

func (l *leader) noteBehindQueue(id cluster.NodeID) {
	l.queues.mu.Lock()
	defer l.queues.mu.Unlock()
	if now := l.now(); !l.queues.lossy(id, now) {
		l.queues.until[id] = now + queueMemory
	}
}

// queueAllowance is the silence that the longest queue in the network explains, though a death must still be found among full ports.
func (l *leader) queueAllowance() time.Duration {
	return min(l.cfg.Link.QueueAllowance(), timing.MaxKeep)
}

// mayBeQueued is behindQueue with a fresh look, and with the benefit of the doubt.
func (l *leader) mayBeQueued(ctx context.Context, id cluster.NodeID) bool {
	const firstWord = listenEvery * 7 / 4 // by this age of a watch, everybody has been asked
	w := l.watchQueue(id, 0)
	select {
	case <-w.ctx.Done():
		return l.behindQueue(id)
	case <-ctx.Done():
		return true
	case <-time.After(w.began + firstWord - l.now()):
	}
	q := l.queues
	q.mu.Lock()
	defer q.mu.Unlock()
	allowance := l.queueAllowance()
	if len(q.until) > 0 { // a queue can be found before the leader hears how long it is
		allowance = max(allowance, queueMemory)
	}
	return l.now() < q.until[id] || w.foundAt != 0 || w.mayBeLate(l.now(), allowance)
}

// queueExplains reports whether a queue at either server's port may be why one finds the other stalled.
func (l *leader) queueExplains(ctx context.Context, asker, partner cluster.NodeID) bool {
	var hung bool
	l.withEvidence(func(*placement.State) {
		report, _ := l.matrix.Latest(partner)
		hung = report != nil && report.Status.DiskHung
	})
	return !hung && (l.mayBeQueued(ctx, asker) || l.mayBeQueued(ctx, partner) || l.hadQueue(partner))
}

// hadQueue reports whether a server has just come back from being shut, while queues are about. Its own may have ended before it was found.
func (l *leader) hadQueue(id cluster.NodeID) bool {
	return l.queueAllowance() > 0 && l.noise.queued(l.now(), id)
}

// watchTroubled watches the nodes that may be about to get a verdict.
func (l *leader) watchTroubled() {
	var troubled []cluster.NodeID
	l.withPlanner(func(e Evidence) { troubled = e.Planner.Troubled() })
	for _, id := range troubled {
		l.watchQueue(id, timing.Retry)
	}
}
