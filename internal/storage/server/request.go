package server

import (
	"sync"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/base/spent"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/replica"
	"causeway/internal/transport/link"
)

// request is a gateway's read or write.
type request struct {
	replica.Request
	call *link.Request // nil once answered
	read buf.Buf       // a read's data, which waits for the answer
	// hedge is set for a call of wire.KindHedge.
	hedge bool
	guard guard
	// awaits is set for a request that is refused with wire.AwaitsCopy.
	awaits bool
	trace  *spent.Trace
}

// bytesPerHalf is about the memory that an Incomplete unit takes for each half chunk of a trim.
const bytesPerHalf = 2048

var spareRequests = sync.Pool{New: func() any { return new(request) }}

// readSize returns the memory for the answer to a call whose header begins with a wire.IO.
func readSize(header []byte) int {
	var io wire.IO
	code := io.Parse(header[:min(len(header), wire.IOSize)])
	switch {
	case code != wire.OK:
	case io.Op == wire.Read || io.Op == wire.ReadParallel:
		return int(min(io.Length, cluster.ChunkSize))
	case io.Op == wire.Map:
		return int(io.MapSize())
	}
	return 0
}

func (s *Server) handleIO(call *link.Request) {
	q := spareRequests.Get().(*request)
	if code := q.IO.Parse(call.Header); code != wire.OK {
		call.Reply(code, nil, buf.Buf{})
		return
	}
	u := s.unit(q.IO.Unit)
	if u == nil { // one of us is behind, and the managers will soon tell it
		call.Reply(wire.Busy, nil, buf.Buf{})
		return
	}
	if q.IO.Op == wire.Zero && get(u, (*replica.Replica).Incomplete) {
		call.Expect(int(min(q.IO.Numbers(), writers.Window)) * bytesPerHalf)
	}
	s.noteRequest(call, &q.IO)
	q.call, q.Call, q.Sending, q.Gateway, q.Data = call, q, call, call.From.Name, call.Body
	u.take(q)
}

// noteRequest takes a client's call as it comes, to the primary or to a secondary.
func (s *Server) noteRequest(call *link.Request, io *wire.IO) {
	s.adviser.arrive(call, io.Demand)
	s.clientLoad.note(call.Arrived)
	s.noteSize(io.Length)
}

// noteSize has large work give way while small requests are about.
func (s *Server) noteSize(bytes int64) {
	if bytes <= procs.Small {
		s.procs.NoteSmall()
	}
}

func (s *Server) answer(u *unit, q *request) {
	var space [wire.TimedSize + 1 + len(q.Sessions)*wire.SessionSize + wire.TrailerSize]byte
	header, body := space[:0], buf.Buf{}
	if q.Code == wire.OK && q.IO.Scheduled {
		timed := u.timed(q)
		header = timed.Append(header)
	}
	if q.Code == wire.OK && q.IO.Rounds != wire.AtLevel7 {
		header = append(header, byte(u.note()|u.replica.NoteWriters(&q.Request)))
	}
	news, missed := s.access.missedBy(&q.IO)
	switch {
	case q.Code == wire.OK && missed && !q.IO.Op.Writes(), q.Code == wire.Rejudge:
		q.Code, header = wire.Rejudge, wire.Marshal(news)
	case q.Code == wire.Stale:
		header = wire.Marshal(q.Record)
	case q.Code == wire.Displaced && q.NeverLanded:
		header = append(header, wire.NeverLanded...)
	case q.Code == wire.Busy && q.awaits:
		header = append(header, wire.AwaitsCopy...)
	case q.Code == wire.Busy && u.replica.Stall().For > 0:
		header = u.stall().Append(header, s.member.View().Level)
	case q.Code != wire.OK:
	case q.IO.Op == wire.Map:
		header = append(header, wire.Marshal(q.Extents)...)
	default:
		header, body = q.Receipt.Append(wire.AppendHead(q.Sessions.Append(header), q.Agreed)), q.read
	}
	if q.Alone {
		s.receiptHolders.owe(q.IO.Unit, q.Receipt)
	}
	s.counts.add(q)
	q.trace.End()
	q.call.Reply(q.Code, header, body)
	q.read.Release()
	if q.call, q.read = nil, (buf.Buf{}); q.Forgotten() {
		*q = request{}
		spareRequests.Put(q)
	}
}

func (u *unit) note() (note wire.Note) {
	if u.neverReverted() {
		note |= wire.NeverReverted
	}
	return note
}
