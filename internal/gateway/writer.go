package gateway

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// Registry is the log's record of owners, which a gateway reaches directly and an attach through a gateway.
type Registry interface {
	// Register also settles the earlier writers.
	Register(context.Context, wire.Register) (wire.Registered, error)
	Own(context.Context, wire.Own) (wire.Owning, error)
	Leave(context.Context, wire.Leave) error
	// StayedIdle reports whether none of a writer's siblings has sent a write since it opened. The log must have fenced them.
	StayedIdle(context.Context, cluster.VolumeID, []wire.Sibling) bool
	// HaveLeftovers reports whether any of them is known to have writes left to carry out. See leftovers.go.
	HaveLeftovers(context.Context, cluster.VolumeID, []wire.Sibling) bool
}

// Writer is a client that may write: one NBD connection to a gateway, or one
// program's connections to an attach. owners.Ownership has the rules.
type Writer struct {
	*pipeline
	volume   cluster.Volume
	registry Registry
	request  wire.Register // how it first registered
	// Uncached, if set, is called if its client ends with no cache of the volume. Forget is, once the log knows of its end.
	Uncached func(unopened bool)
	Forget   func()
	// Cached, if set, reports whether its client may have a cache from an earlier connection, which this one's end does not speak for.
	Cached func() bool
	// Cacheless is as in frontend.ClientInfo. Its clean disconnect has the log forget it, as if it had never opened the volume.
	Cacheless bool
	log       *slog.Logger

	numbers    numbering
	fence      atomic.Uint64
	writes     sync.WaitGroup // unfinished, and the claim
	unfinished atomic.Int64   // the writes among those
	told       atomic.Bool    // the log knows of its end
	wrote      atomic.Bool    // a write has succeeded
	doubtful   atomic.Bool    // a write has failed, and so may still land
	strayed    atomic.Bool    // one has since the last registration
	// turnedAway is set once a request has been refused, or has found the volume gone. Its client
	// may disconnect cleanly only to connect again and repeat that, so no clean disconnect counts from then on.
	turnedAway atomic.Bool
	// These close in turn: once it has registered or failed to, when its last connection
	// has ended, when its writes have, and when the log knows.
	opened, ended, drained, left chan struct{}
	// orderly and unopened are set before ended closes. The second means that its client never got a writable export.
	orderly, unopened bool
	// cleared is set before drained closes, if its end leaves no cache of the volume. Otherwise the log is told of a lost connection.
	cleared bool

	mu            sync.Mutex
	record        cluster.Writer
	sessions      []frontend.Session
	multiConn     bool // it has had more than one connection
	listed        bool // the log may list it, and so must hear of its end
	holds         bool // it may be the owner, or a shared volume's writer
	claimedAtOpen bool
	// exports are those of the sessions, and closedExports those of them that were seen to have closed, in that order.
	exports, closedExports []*export
	draining               []*export // have ended, and may have unfinished writes

	away    bool // its client has lost a connection, and has sent no write since
	fenced  bool
	refusal wire.Refusal
	writing bool // the log has let it write under its generation
	// overtaken is the last generation whose writes its client may have given up, for another writer of its identity.
	overtaken cluster.Generation
	// replaces is its first generation, for as long as it has yet to replace earlier connections to a shared volume.
	replaces cluster.Generation
	beside   []wire.Sibling     // those that could still write as it opened
	sent     uint64             // its client's writes
	ousted   bool               // a later connection has replaced it
	waiting  []waiter           // for the claim, in order
	rethink  context.CancelFunc // makes the claim look at waiting again
	pauses   ownPauses          // while a claim runs
	// unfenced has, for some connections, the units where a fenced writer of their client could still write as they opened.
	unfenced map[frontend.Session][]cluster.UnitID
	// processes are the clients of a shared volume's socket, and listings counts the lists of them. See twins.go.
	processes map[frontend.Process]*process
	listings  uint64
}

func (p *pipeline) newWriter(v cluster.Volume, q wire.Register, r Registry, first frontend.Session) *Writer {
	w := &Writer{
		pipeline: p, volume: v, request: q, record: q.Writer, away: q.Since != 0, registry: r, sessions: []frontend.Session{first},
		log:    p.log.With("volume", v.Name, "client", q.Writer.Identity),
		opened: make(chan struct{}), ended: make(chan struct{}), drained: make(chan struct{}), left: make(chan struct{}),
	}
	w.unfenced, w.processes = map[frontend.Session][]cluster.UnitID{}, map[frontend.Process]*process{}
	w.numbers = numbering{dispatcher: p.dispatcher, shared: v.Shared, displaced: w.displaced, rewound: w.rewound, units: map[cluster.UnitID]*sequence{}}
	return w
}

// Request returns how it first registered.
func (w *Writer) Request() wire.Register { return w.request }

// Ended closes when its last connection has ended.
func (w *Writer) Ended() <-chan struct{} { return w.ended }

// Left closes when the log knows of its end, or this process has stopped telling it.
func (w *Writer) Left() <-chan struct{} { return w.left }

// Standing is a writer's state at one moment.
type Standing struct {
	// Writing means that the log has let it write under its generation, and Refused that it never will again.
	Writing, Refused bool
	Connected        bool
	// Away means that its client has lost a connection, and has sent no write since.
	Away bool
	// TurnedAway means that a request has been refused, so that no clean disconnect counts.
	TurnedAway bool
}

// Standing returns its state.
func (w *Writer) Standing() Standing {
	w.mu.Lock()
	defer w.mu.Unlock()
	return Standing{Writing: w.writing, Refused: w.refusal != 0, Connected: len(w.sessions) > 0,
		Away: w.away, TurnedAway: w.turnedAway.Load()}
}

// WarnIfUnfreed logs an owner's clean disconnect that the log has not confirmed.
func (w *Writer) WarnIfUnfreed() {
	if wait.Happened(w.drained) && w.orderly && w.holds && !w.told.Load() {
		w.log.Warn("the managers have not confirmed that the volume is free: any gateway that heard the clean disconnect " +
			"will pass it on, and otherwise it needs `causeway volume release`")
	}
}

// registered takes a generation.
func (w *Writer) registered(granted wire.Registered) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.fence.Store(max(w.fence.Load(), uint64(granted.Fence)))
	w.strayed.Store(false) // the earlier generations are fenced
	for _, p := range w.processes {
		p.strayed.Store(false)
	}
	if w.record.Generation == 0 && granted.Follows {
		w.replaces, w.beside = granted.Generation, granted.Beside
	}
	if granted.Overtaken {
		w.overtaken = w.record.Generation
	}
	w.record.Generation, w.fenced = granted.Generation, false
	w.holds = w.holds || granted.Generation != 0 && (w.volume.Shared || w.request.Since != 0)
	w.listed = w.listed || granted.Generation != 0
	if granted.Generation != 0 && w.volume.Shared && w.replaces == 0 && len(w.waiting) == 0 { // otherwise the claim begins, and keeps the order
		w.beginNumbering()
	}
}

// unanswered takes note that a registration may still commit. The connection would then keep one of a shared volume's places,
// or count as a client with a cache, so the log must hear of its end. That names only its own token, and it has never written.
func (w *Writer) unanswered() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.listed = w.listed || w.request.Plain || !w.volume.Shared
}

// Identity returns the writer as the log has it, with its present generation.
func (w *Writer) Identity() cluster.Writer {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.record
}

// Join adds a connection, unless the writer has ended or been refused.
func (w *Writer) Join(s frontend.Session) (joined bool, refusal wire.Refusal) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if len(w.sessions) == 0 || w.refusal != 0 {
		return false, w.refusal
	}
	w.sessions, w.multiConn, w.unopened = append(w.sessions, s), true, false
	return true, 0
}

// part removes a connection. The last one ends the writer, and part then reports true.
func (w *Writer) part(s frontend.Session, orderly bool) (last bool) {
	w.mu.Lock()
	w.sessions = slices.DeleteFunc(w.sessions, func(other frontend.Session) bool { return other == s })
	w.noteParted(s)
	ofSession := func(e *export) bool { return e.session == s }
	w.exports, w.closedExports = slices.DeleteFunc(w.exports, ofSession), slices.DeleteFunc(w.closedExports, ofSession)
	last = len(w.sessions) == 0
	w.mu.Unlock()
	if last {
		w.orderly = orderly
		close(w.ended)
		w.tasks.Go(w.leave)
	}
	return last
}

// lose takes note that a connection has ended without a clean disconnect.
func (w *Writer) lose() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.away = true
}

// Withdraw removes a connection whose client never got the export.
func (w *Writer) Withdraw(s frontend.Session) {
	w.mu.Lock()
	w.unopened = !w.multiConn && !w.claimedAtOpen
	w.mu.Unlock()
	w.part(s, false)
}

// leave tells the log of the writer's end, once its writes have ended.
func (w *Writer) leave() {
	defer close(w.left)
	w.writes.Wait()
	w.cleared = (w.orderly || w.unopened) && !w.turnedAway.Load() && (w.Cached == nil || !w.Cached())
	if w.Uncached != nil && w.cleared {
		w.Uncached(w.unopened)
	}
	close(w.drained)
	var err error
	if w.listed { // it retries until this process stops, or the volume is gone
		err = w.registry.Leave(w.ctx, wire.Leave{
			Volume: w.volume.ID, Name: w.volume.Name, Identity: w.record.Identity, Token: w.record.Token, Incarnation: w.record.Incarnation,
			Generation: w.record.Generation, Orderly: w.cleared && w.orderly, DisconnectedWithCache: !w.cleared && w.orderly,
			Unopened: w.cleared && (w.unopened || w.Cacheless), Drained: !w.doubtful.Load(), Idle: w.volume.Shared && w.CountWrites(false) == 0,
		})
	}
	if err == nil || errors.Is(err, wire.NotFound) { // answerLife relies on this
		w.told.Store(true)
		w.Forget()
	}
}

// awaitLeave gives the log a while to hear, so that a client which waits for the
// socket to close can start the next owner at once.
func (w *Writer) awaitLeave() {
	<-w.drained
	if !w.holds {
		return
	}
	select {
	case <-w.left:
	case <-time.After(LeaveWait):
	}
}

// Life finds out whether the writer's client is still there. It returns Unsure if ctx ends first.
func (w *Writer) Life(ctx context.Context, prove bool) wire.Life {
	waiting, cancel := context.WithTimeout(ctx, frontend.SilentAfter)
	defer cancel()
	if !w.volume.Shared && !wait.Happens(waiting, w.opened) { // on a shared volume, two attaches' handshakes could wait for each other
		return wire.Unsure
	}
	for !wait.Happened(w.ended) {
		before := w.cleanDisconnectProgress()
		life, open := w.probe(ctx, prove)
		after := w.cleanDisconnectProgress()
		drains := after.any && (!open || after.busy || after.served != before.served)
		if drains && life != wire.Alive { // a fence would drop the writes before its clean disconnect
			return wire.Unsure
		} else if open {
			return life
		}
		// Its last requests have yet to be read, and one may be a clean disconnect.
		if !wait.Sleep(ctx, time.Millisecond) {
			return wire.Unsure
		} else if waiting.Err() != nil {
			return wire.Lost
		}
	}
	switch {
	case !w.orderly && !w.unopened:
		return wire.Lost
	case !wait.Happens(waiting, w.drained):
		return wire.Unsure
	case !w.cleared:
		return wire.Lost
	case w.orderly:
		return wire.Left
	}
	return wire.Unopened
}

// probe asks the first of the connections that has not ended, if there is one.
func (w *Writer) probe(ctx context.Context, prove bool) (_ wire.Life, open bool) {
	// An attach must answer before a ping has had its time, and the ping's silence would not change the answer.
	localInitiator := w.request.Writer.Attach && w.request.Reinstates
	for _, s := range w.Connections() {
		switch life := s.Probe(ctx, prove); {
		case life == frontend.Unsure && !localInitiator:
			return wire.Unsure, true
		case life == frontend.Alive, life != frontend.Ended && w.request.Writer.Attach: // an attach's clients are local, so it would have seen a close
			return wire.Alive, true
		case life == frontend.Stalled && !prove:
			return wire.Alive, true
		case life == frontend.Stalled: // too little evidence either to fence it or to refuse the new connection
			return wire.Unsure, true
		case life == frontend.Silent:
			return wire.Silent, true
		}
	}
	return wire.Lost, false
}

// prove waits until the client shows that it still has a connection open, or ctx ends. It reports false if none is left.
func (w *Writer) prove(ctx context.Context) (open bool, _ error) {
	for _, s := range w.Connections() {
		switch s.Prove(ctx) {
		case frontend.Alive:
			return true, nil
		case frontend.Unsure:
			return false, ctx.Err()
		}
	}
	return false, nil
}

// Connections returns those that have not ended.
func (w *Writer) Connections() []frontend.Session {
	w.mu.Lock()
	defer w.mu.Unlock()
	return slices.Clone(w.sessions)
}
