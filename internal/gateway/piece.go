package gateway

import (
	"iter"
	"sync/atomic"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// piece is one call's worth of a request.
type piece struct {
	io       wire.IO
	body     buf.Buf // borrowed until done
	began    time.Time
	deadline time.Time
	opened   cluster.Epoch // see wire.Origin
	// client is whose read, or write through attach, it is, at the gateway that let it in. See rejudge.
	client *cluster.Caller
	// forwarded pieces came from another gateway or a workstation. A sender insists if it has no better gateway to try.
	forwarded, insisted bool
	again               bool // see wire.Origin
	// seeksRoute is set for a read whose data nobody wants. A bad block is as good an answer to it as any.
	seeksRoute bool
	// withoutParent is set if a clone's own answer is all that is wanted. See inherit.
	withoutParent bool
	// child, in a call to a parent, is the first piece of the youngest clone: the one that has a turn or a sender.
	child *piece
	// standsAside is set for a piece that ends with Busy if it must await a copy. See numbering.standAside and heir.readRuns.
	standsAside bool
	// readsFirst is set for a write that will stand aside before it is sent. See sequence.stillBad and suspect.
	readsFirst bool
	// request is the call that brought a forwarded piece, until the piece has given its memory up. See makeWay.
	request *link.Request
	// passedOn is set if done only hands the answer's body to another link, so that it need not be opened here.
	passedOn bool
	// givenUp, which only a client's own request has, is set once its connection has ended. See giveUp.
	givenUp *atomic.Bool
	done    outcome
	// turn is zero unless it is a client's own. sentAt is its last attempt, on the admission's clock, and timed came with the answer.
	turn   turn
	sentAt time.Duration
	timed  wire.Timed
	// reusable is nil unless the piece is from newPiece.
	reusable *reusable

	// The rest belongs to the dispatcher.
	before, after  *piece // in its pieceList
	flow           *flow
	to             hop // zero between attempts
	call           link.CallID
	lane           *link.Peer // has the call: to.peer, or another lane to its node
	attempt        int
	refusals       int
	refusedAt      time.Time // the last time that it was refused, and not just sent elsewhere
	retryAt        time.Time
	timeouts       int  // how often it has left a gateway that was late
	rescued        bool // see rescue.go
	probing        bool // a read of its first byte is sent in its place, until one is answered. See feedsTheQueue.
	awaitsCopy     bool // it has been refused with wire.AwaitsCopy
	parked, reread bool // see reread.go
	yielded        bool // see yield.go
	parallel       parallel
	hedging        hedging
	watch          watch

	// When the piece took its epoch, and when and in which epoch a primary last said Busy.
	stampedAt, busyAt time.Time
	busyIn            cluster.Epoch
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
	len         int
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
	l.len++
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
	l.len--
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
