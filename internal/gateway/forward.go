package gateway

import (
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// turnOf is how long a gateway keeps a forwarded piece that is refused: long enough to have a stalled primary replaced.
func turnOf(stallAfter time.Duration) time.Duration { return 2 * stallAfter }

// handleForward serves a piece for a workstation or a fenced gateway. It goes
// out under this gateway's name and epoch, with its own writer's numbers.
func (g *Gateway) handleForward(call *link.Request, source source) {
	p := sparePiece()
	p.request, p.body, p.began = call, call.Body, time.Now()
	p.source, p.passedOn = source, call.Onward()
	p.done = func(code wire.Code, header []byte, body buf.Buf) {
		if code == wire.TimedOut { // the sender keeps its own deadline, and this gateway may only be stopping
			code = wire.NoRoute
		}
		if code == wire.NoRoute && g.member.HearsLeader() { // see handover.home
			code = wire.Busy
		}
		if code != wire.OK && code != wire.Displaced && p.client != nil { // the access lists are not for clients
			header = nil
		}
		if code == wire.Busy && !p.watch.still.since.IsZero() {
			still := p.watch.still
			still.For = time.Since(still.since)
			header = still.Append(nil, call.CallersLevel())
		}
		if (code == wire.Busy || code == wire.NoRoute) && (p.awaitsCopy || p.yielded) {
			header = []byte(wire.AwaitsCopy)
		}
		var shown [wire.ReceiptSize]byte
		if code == wire.OK && p.answersUntold() {
			header = p.io.Seen.Append(shown[:0])
		}
		if code == wire.OK && call.From.Role == cluster.Client && p.io.Op.HasReceipt() {
			header = g.member.View().ReceiptKey.Sign(p.io.Unit, wire.ParseReceipt(header)).Append(nil)
		}
		var space [wire.TimedSize + 2*wire.ReceiptSize]byte
		if code == wire.OK && p.io.Scheduled {
			p.timed.Arrived -= p.round.askTook // or its sender would take that for a queue in the network
			header = append(p.timed.Append(space[:0]), header...)
		}
		p.trace.End()
		call.Reply(code, header, body)
	}
	origin, code := wire.ParseForward(call.Header, &p.io)
	from := call.Caller()
	if call.From.Role == cluster.Client { // a gateway that hands a piece over judges that itself
		p.io.Judged, p.client = g.judged(), &from
	}
	if code == wire.OK {
		code = g.admitForward(from, origin, &p.io, p.began)
	}
	if code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		return
	}
	if call.From.Role == cluster.Client && source != insister && g.self().Draining && g.anotherServes() {
		p.done(wire.NoRoute, nil, buf.Buf{}) // it insists if it finds no other
		return
	}
	if p.io.Op == wire.Read {
		call.Expect(int(min(max(p.io.Length, 0), cluster.ChunkSize)))
	}
	p.opened, p.again = origin.Opened, origin.Again
	p.io.Epoch, p.deadline = 0, p.began.Add(turnOf(g.member.View().Settings.StallAfter))
	g.pipeline.counts.forwarded.Add(1)
	p.trace = g.dispatcher.phases.Begin(p.io.Op.Writes(), p.io.Length)
	g.dispatcher.submit(p)
}

func (g *Gateway) admitForward(from cluster.Caller, origin wire.Origin, io *wire.IO, now time.Time) wire.Code {
	if origin.Cluster != g.member.Joined().Cluster {
		return wire.NoRoute
	}
	applied := cluster.Epoch(g.applied.Load()) // before the record, which is then at least as new
	v := g.volume(io.Unit.Volume())
	if v == nil || io.Unit.Index() >= v.Units() {
		return wire.NoRoute // deleted, or this gateway is behind
	}
	if io.Op == wire.ReadParallel { // only this gateway could confirm it
		return wire.Invalid
	}
	if from.Credential.Role != cluster.Client {
		return wire.OK
	}
	if io.Op == wire.Fill || io.Snapshot == cluster.Bottom {
		return wire.Invalid
	}
	read, write := g.may(from, v)
	switch allowed := write || read && !io.Op.Writes(); {
	case !allowed && applied > origin.Granted && g.member.HearsLeader():
		return wire.Denied
	case !allowed:
		return wire.NoRoute // it may be this gateway that is behind
	case !write:
		io.Fence, io.Seen = 0, wire.Receipt{} // a reader has no part in stopping a unit
		io.Writer.Generation = 0
	}
	io.Seen = g.member.View().ReceiptKey.Open(io.Unit, io.Seen)
	bearer := wire.Bearer{Name: from.Credential.Name, Volume: v.ID}
	if io.NeedsPass() && (!origin.Pass.Covers(io) || !g.passes.genuine(g.member.View(), bearer, origin.Pass)) {
		return wire.Denied
	}
	g.attached.accesses.note(g.pipeline.log, from, v, write, io, now) // even if refused: a drain is not over while it keeps asking
	return wire.OK
}

// anotherServes reports whether a workstation that is turned away may have somewhere to go.
// A gateway that hears no leader cannot tell: it may be the only one on its side of a partition, and nobody insists at it.
func (g *Gateway) anotherServes() bool {
	if !g.member.HearsLeader() {
		return false
	}
	for _, node := range g.member.View().Nodes() {
		if node.Role == cluster.Gateway && !node.Draining && !node.Down && node.Fenced == 0 {
			return true
		}
	}
	return false
}
