package gateway

import (
	"iter"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/spent"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// piece is one call's worth of a request.
type piece struct {
	io   wire.IO
	body buf.Buf // borrowed until done
	terms
	source source
	wishes
	stage stage
	done  outcome

	// client is whose read, or write through attach, it is, at the gateway that let it in. See rejudge.
	client *cluster.Caller
	// child, in a call to a parent, is the first piece of the youngest clone: the one that has a turn or a sender.
	child *piece
	// request is the call that brought a forwarded piece, until the piece has given its memory up. See makeWay.
	request *link.Request
	// turn is zero unless it is a client's own. sentAt is its last attempt, on the admission's clock, and timed came with the answer.
	turn   turn
	sentAt time.Duration
	timed  wire.Timed
	// reusable is nil unless the piece is from sparePiece.
	reusable *reusable

	// The rest belongs to the dispatcher.
	before, after *piece // in its pieceList
	flow          *flow
	to            hop // zero between attempts
	call          link.CallID
	lane          *link.Peer // has the call: to.peer, or another lane to its node
	attempt       int
	setbacks
	round    roundWait
	insight  insight
	parallel parallel
	hedging  hedging
	twin     *twin // nil unless it is in a race
	watch    watch

	// stampedAt is when the piece took its epoch.
	stampedAt time.Time
}

func newPiece(io wire.IO, t terms) *piece { return &piece{io: io, terms: t} }

// routeSeeker returns a read of one byte that nobody wants. It only shows whether the unit answers.
func routeSeeker(at wire.IO, t terms) *piece {
	at.Op, at.Length = wire.Read, 1
	p := newPiece(at, t)
	p.seeksRoute = true
	return p
}

// terms are those of a piece's request. Every piece that is made for the same request has them too.
type terms struct {
	began    time.Time
	deadline time.Time
	opened   cluster.Epoch // see wire.Origin
	// givenUp, which only a client's own request has, is set once its connection has ended. See giveUp.
	givenUp *atomic.Bool
	trace   *spent.Trace
}

// lasting returns the same terms with a new start and deadline.
func (t terms) lasting(began time.Time, timeout time.Duration) terms {
	t.began, t.deadline = began, began.Add(timeout)
	return t
}

// source says who keeps a piece's deadline and has given it its turn.
type source uint8

const (
	// thisProcess made the piece.
	thisProcess source = iota
	// forwarder is another gateway, or a workstation.
	forwarder
	// insister is a forwarder that has no better gateway to try.
	insister
)

func (p *piece) forwarded() bool { return p.source != thisProcess }

// stage is where a piece is in its life. Whoever holds the piece at that stage guards it.
type stage uint8

const (
	// unsubmitted pieces are with their maker, or in a writer's line.
	unsubmitted stage = iota
	// readsFirst is a write in that line which will stand aside before it is sent. See sequence.stillBad and suspect.
	readsFirst
	// asking pieces wait for the managers' receipt. See rounds.go.
	asking
	// dispatched pieces are in their flow's queue, or under way.
	dispatched
	// parked pieces are under way as far as deadlines go, but are not sent. See reread.go.
	parked
	// telling pieces have their reply, and wait for the managers to hear of it.
	telling
)

// wishes are what a piece's maker asks of the dispatcher. Any may go with any other.
type wishes struct {
	again bool // see wire.Origin
	// seeksRoute is set for a read whose data nobody wants. A bad block is as good an answer to it as any.
	seeksRoute bool
	// withoutParent is set if a clone's own answer is all that is wanted. See inherit.
	withoutParent bool
	// passesOver is set for a read of an ancestor beyond the parent. If that is away, it ends with Busy. See ancestry.go.
	passesOver bool
	// yieldsNumber is set for a piece that ends with Busy if it must await a copy. See numbering.yieldNumber and heir.readRuns.
	yieldsNumber bool
	// passedOn is set if done only hands the answer's body to another link, so that it need not be opened here.
	passedOn link.Onward
	// handedOver is set for a piece of an archive that a fenced gateway leaves to another. See archives.go.
	handedOver bool
}

// setbacks are what a piece has met on its way. A healthy request has none.
type setbacks struct {
	refusals  int
	refusedAt time.Time // the last time that it was refused, and not just sent elsewhere
	retryAt   time.Time
	// busyAt and busyIn are when and in which epoch a primary last said Busy.
	busyAt      time.Time
	busyIn      cluster.Epoch
	timeouts    int  // how often it has left a gateway that was late
	rescued     bool // see rescue.go
	raced       bool // see rival.go
	probing     bool // a read of its first byte is sent in its place, until one is answered. See feedsTheQueue.
	awaitsCopy  bool // it has been refused with wire.AwaitsCopy
	reread      bool // see reread.go
	yielded     bool // see yield.go
	raisedDoubt bool // see doubt.go
}

// outcome takes a piece's result. It runs once, with no lock held, and borrows header and body.
type outcome func(code wire.Code, header []byte, body buf.Buf)

// hop is where a piece goes next.
type hop struct {
	peer *link.Peer
	kind wire.Kind
	// insist sends a KindForward as KindInsist.
	insist bool
	// confirmers, if there are any, are the secondaries that confirm a read.
	confirmers confirmers
	// joined names the primary's process. When it changes, no answer from the last one is taken.
	joined cluster.Epoch
}

// pieceList keeps pieces in the order in which they were started, so that a backlog is sent again oldest first.
type pieceList struct {
	first, last *piece
	// Of len pieces, so many are in flows of writes, and so many are reads that may need rounds.
	len, writes, uninformedReads int
}

func (l *pieceList) empty() bool { return l.first == nil }

func (l *pieceList) push(p *piece) {
	p.before = l.last
	if l.last == nil {
		l.first = p
	} else {
		l.last.after = p
	}
	l.last = p
	l.count(p, 1)
}

func (l *pieceList) remove(p *piece) {
	if p.before == nil {
		l.first = p.after
	} else {
		p.before.after = p.after
	}
	if p.after == nil {
		l.last = p.before
	} else {
		p.after.before = p.before
	}
	p.before, p.after = nil, nil
	l.count(p, -1)
}

func (l *pieceList) count(p *piece, n int) {
	l.len += n
	if p.flow.writes {
		l.writes += n
	} else if !p.insight.informed {
		l.uninformedReads += n
	}
}

// all allows the piece that it yields to be removed, and others to be pushed.
func (l *pieceList) all() iter.Seq[*piece] {
	return func(yield func(*piece) bool) {
		for p := l.first; p != nil; {
			next := p.after
			if !yield(p) {
				return
			}
			p = next
		}
	}
}
