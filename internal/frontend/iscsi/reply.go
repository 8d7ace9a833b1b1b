package iscsi

import (
	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
	"causeway/internal/frontend/stream"
)

// tell sends a short PDU that ends no task.
func (s *session) tell(h *pdu.Header, data []byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.say(h, data)
}

// say is tell for a caller that holds s.mu, which keeps PDUs in the order of their numbers.
func (s *session) say(h *pdu.Header, data []byte) {
	s.Say(pdu.HeaderSize+len(data), func(out *stream.Batch) { s.put(out, h, data) })
}

func (s *session) put(out *stream.Batch, h *pdu.Header, data []byte) {
	s.stamp(h)
	s.scratch = s.digests.Append(s.scratch[:0], h, data)
	out.Copy(s.scratch)
}

// end answers a task, unless it was aborted, and frees what it holds. parts are the data that it gives, if any.
func (t *task) end(status scsi.Status, sense scsi.Sense, parts ...buf.Buf) {
	s := t.s
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.tasks, t.tag)
	s.stopAsking(t)
	if t.numbered {
		s.leaveWindow(t)
	}
	respond := func(out *stream.Batch) {
		if !t.aborted.Load() {
			t.respond(out, status, sense, parts)
		}
	}
	if t.started {
		s.started--
		t.grant.Forgo()
		s.Reply(t.grant.Charge, respond)
		wait.Signal(s.ended)
	} else {
		s.Say(pdu.HeaderSize+len(t.Data), respond)
	}
	t.data.Release()
	if len(t.abortedBy) > 0 && t.inDoubt.Load() {
		s.log.Warn("hung up on an initiator whose aborted write may yet land", "client", s.Socket.RemoteAddr(), "volume", s.target.Volume)
		s.HangUp() // before the answers, which are then never sent
	}
	for _, a := range t.abortedBy {
		s.settle(a)
	}
}

func (t *task) respond(out *stream.Batch, status scsi.Status, sense scsi.Sense, parts []buf.Buf) {
	h, moved := pdu.New(pdu.Response, pdu.Final, t.tag), t.needed
	h[3] = byte(status)
	if status != scsi.Good {
		moved = 0
	}
	if moved > t.expected {
		h[1] |= pdu.Overflow
	} else if moved < t.expected {
		h[1] |= pdu.Underflow
	}
	h.Set(pdu.Residual, uint32(max(moved-t.expected, t.expected-moved)))
	if length := min(moved, t.expected); t.Gives > 0 && length > 0 {
		t.s.putData(out, h, int(length), parts)
		return
	}
	var data []byte
	if sense != 0 {
		data = sense.Append([]byte{0, scsi.SenseSize})
	}
	h.Set(pdu.DataSN, t.r2ts)
	t.s.put(out, &h, data)
}

// putData sends the start of some parts as Data-In PDUs. The last stands for a response, and has its status.
func (s *session) putData(out *stream.Batch, response pdu.Header, length int, parts []buf.Buf) {
	var part buf.Buf
	for at, number := 0, uint32(0); at < length; number++ {
		size := min(length-at, s.segment, s.burst-at%s.burst)
		h := pdu.New(pdu.DataIn, 0, response.Get(pdu.TaskTag))
		if at+size == length {
			h = response
			h[0], h[1] = byte(pdu.DataIn), h[1]|pdu.HasStatus
		} else if (at+size)%s.burst == 0 {
			h[1] = pdu.Final
		}
		h.Set(pdu.TransferTag, pdu.NoTag)
		h.Set(pdu.DataSN, number)
		h.Set(pdu.BufferOffset, uint32(at))
		s.stamp(&h)
		s.scratch = s.digests.AppendHeader(s.scratch[:0], &h, size)
		out.Copy(s.scratch)

		var sum uint32
		for left := size; left > 0; {
			if len(part.B) == 0 {
				part, parts = parts[0], parts[1:]
			}
			n := min(left, len(part.B))
			out.Add(part.Slice(0, n))
			if s.digests.Data {
				sum = pdu.Sum(sum, part.B[:n])
			}
			part, left = part.Slice(n, len(part.B)), left-n
		}
		out.Copy(s.digests.AppendTrailer(s.scratch[:0], size, sum))
		at += size
	}
}
