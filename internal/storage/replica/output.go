package replica

import (
	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Output is something that the caller must do: one of the types below. A value of
// type any in one is the caller's own, which it passed in with an earlier event.
type Output interface{ output() }

// For a gateway's request.
type (
	// Answer sends the request's Result to the gateway.
	Answer struct{ *Request }
	// Read reads the request's Range, or for a wire.Map its Extents. The caller then
	// calls ReadDone, or for a write that was read without error, Merge.
	Read struct{ *Request }
)

// From a primary to its followers. Any refusal goes to Refused.
type (
	// Open starts a session with a secondary. The answer goes to Opened.
	Open struct {
		To  cluster.NodeID
		Msg wire.Open
	}
	// Fill starts a session with a learner, and a job that fills it through Learner.
	Fill Open
	// Send carries a change. Unless it is refused, the answer goes to Acked.
	Send struct {
		To cluster.NodeID
		// Bulk is set if no client waits for the change, or the change itself waits for such ones.
		Bulk bool
		Msg  wire.Apply
		Data buf.Buf
	}
	// Confirm asks for the follower's SessionState. Any but wire.SessionClosed goes to Confirmed.
	Confirm struct {
		To      cluster.NodeID
		Session wire.Session
		UpTo    ReadNumber
	}
	// HandOver tells a follower that this primary has finished. From a follower, it tells the primary of
	// the record that replaces it. If the other end is not InSession, that goes to HandedOver.
	HandOver struct {
		To  cluster.NodeID
		Msg wire.Close
	}
	// Closed says that a session is over, so its unanswered calls can be given up.
	Closed struct{ Session wire.Session }
)

// From a follower to its primary.
type (
	// OpenReply answers the call that was passed to Open.
	OpenReply struct {
		Call any
		Code wire.Code
		Msg  wire.Opened
	}
	// Ack answers the Call of a Change.
	Ack struct {
		Call any
		Code wire.Code
	}
	// Unfollowed says that the session which this copy followed is over.
	Unfollowed struct{}
)

// To the rest of the cluster.
type (
	// Propose asks the log for a change. When the request ends, however it does, the caller calls Proposed.
	Propose struct {
		Topic
		Claim wire.Claim
	}
	// AskGateways asks each gateway for its receipt, which goes to Receipt. Once all
	// have answered or been removed, the caller calls GatewaysHeard.
	AskGateways struct{ Round int }
	// Probe gives the link to a server work, so that its silence means something.
	Probe struct{ To cluster.NodeID }
	// ProbeBulk pings on the connection that fills learners, which by itself pings ever less often while its calls are old.
	ProbeBulk struct{ To cluster.NodeID }
	// Awaited tells a learner's server that writers are waiting for it.
	Awaited struct{ To cluster.NodeID }
	// Stuck tells a secondary how long the primary has waited for its own disk.
	Stuck struct {
		To  cluster.NodeID
		Msg wire.Stuck
	}
)

// For this server.
type (
	// WantTick asks for one call of Tick, within TickEvery.
	WantTick struct{}
	// WantStep asks for a call of Step now. The events on the path of a request come
	// without the time, and use this in the rare case that they need it.
	WantStep struct{}
	// Wake tells background work that what it waited for has happened.
	Wake struct{ Waiter any }
	// Fetch starts looking for missing blocks, in passes, for as long as FetchMore says.
	Fetch struct{}
	// OldDisk warns that this copy served, and has now been shown to lack acknowledged writes.
	OldDisk struct{}
	// Delete deletes the copy from the store, and forgets the replica.
	Delete struct{}
)

func (Answer) output()      {}
func (Read) output()        {}
func (Open) output()        {}
func (Fill) output()        {}
func (*Send) output()       {}
func (*Confirm) output()    {}
func (HandOver) output()    {}
func (Closed) output()      {}
func (*OpenReply) output()  {}
func (*Ack) output()        {}
func (Unfollowed) output()  {}
func (Propose) output()     {}
func (AskGateways) output() {}
func (Probe) output()       {}
func (ProbeBulk) output()   {}
func (Awaited) output()     {}
func (Stuck) output()       {}
func (WantTick) output()    {}
func (WantStep) output()    {}
func (Wake) output()        {}
func (Fetch) output()       {}
func (OldDisk) output()     {}
func (Delete) output()      {}

// outbox holds the outputs that the caller has not taken. Those on the path of
// a request point into memory that is used again, so that they allocate nothing.
type outbox struct {
	queue    []Output
	taken    int
	sends    []Send
	confirms []Confirm
	acks     []Ack
	// released are buffers to let go of once the outputs, which may point into them, have been taken.
	released []buf.Buf
}

func (o *outbox) push(out Output)   { o.queue = append(o.queue, out) }
func (o *outbox) send(s Send)       { o.push(keep(&o.sends, s)) }
func (o *outbox) confirm(c Confirm) { o.push(keep(&o.confirms, c)) }
func (o *outbox) ack(a Ack)         { o.push(keep(&o.acks, a)) }

func (o *outbox) release(b buf.Buf) { o.released = append(o.released, b) }

func (o *outbox) pop() Output {
	if o.taken < len(o.queue) {
		o.taken++
		return o.queue[o.taken-1]
	}
	if o.taken > 0 {
		o.taken, o.queue, o.sends, o.confirms, o.acks = 0, emptied(o.queue), emptied(o.sends), emptied(o.confirms), emptied(o.acks)
	}
	if len(o.released) > 0 {
		for _, b := range o.released {
			b.Release()
		}
		o.released = emptied(o.released)
	}
	return nil
}

func keep[T any](in *[]T, v T) *T {
	*in = append(*in, v)
	return &(*in)[len(*in)-1]
}

func emptied[T any](s []T) []T {
	clear(s)
	return s[:0]
}
