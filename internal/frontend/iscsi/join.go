package iscsi

import (
	"slices"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/frontend"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

// joined is adjacent writes to one chunk whose last data arrived together. They share one request, whose Reply it is.
// None waits for the initiator or its network. See journal/design/overwrites-once.md.
type joined []*task

// joinable leaves out a write to part of a block, which may have to wait for a read.
func (t *task) joinable() bool {
	return t.Action == scsi.Write && t.Sense == 0 && t.Length > 0 && (t.Offset|t.Length)%frontend.BlockSize == 0
}

// runJoined runs a write that has all its data, with those that the next PDUs complete.
func (s *session) runJoined(first *task) error {
	writes := joined{first}
	defer func() { writes.submit() }()
	for next := s.continuation(writes); next != nil; next = s.continuation(writes) {
		err := s.in.Next()
		if err != nil {
			return err
		}
		supplied, err := s.takeData(&s.in.Last)
		if supplied != next {
			return err
		}
		writes = append(writes, next)
	}
	return nil
}

// continuation returns the task that can join some writes, if the next PDU has arrived and is all that it lacks.
func (s *session) continuation(writes joined) *task {
	q := &s.upcoming
	arrived := s.In.Arrived(q[:])
	if arrived < s.digests.Size(q) || q.Opcode() != pdu.DataOut {
		return nil
	}
	t := s.awaitingData(q)
	if t == nil || !t.joinable() || t.received+int64(q.DataLength()) != t.Takes {
		return nil
	}
	first, last := writes[0], writes[len(writes)-1]
	inChunk := first.Offset/cluster.ChunkSize == (t.Offset+t.Length-1)/cluster.ChunkSize
	if t.Offset != last.Offset+last.Length || !inChunk || t.grant.Allowed != first.grant.Allowed {
		return nil
	}
	return t
}

func (writes joined) submit() {
	first, last := writes[0], writes[len(writes)-1]
	if first == last {
		first.run()
		return
	}
	length := last.Offset + last.Length - first.Offset
	data := buf.Get(int(length))
	for _, t := range writes {
		copy(data.B[t.Offset-first.Offset:], t.data.B[:t.Length])
		t.data.Release()
		t.phase, t.data = running, buf.Buf{}
		t.grant.Spend()
		t.unfinished.Store(1)
	}
	last.data = data
	first.s.export.Submit(&frontend.Request{
		Op: frontend.OpWrite, Offset: first.Offset, Length: length, Data: data, Joined: len(writes) - 1, Allowed: first.grant.Allowed, Reply: writes,
	})
}

// Failed implements frontend.Reply. An abort of only some of the writes waits for them to end, as for any that has started.
func (writes joined) Failed() bool {
	return !slices.ContainsFunc(writes, func(t *task) bool { return !t.Failed() })
}

// Done implements frontend.Reply.
func (writes joined) Done(result frontend.Result) {
	for _, t := range writes {
		t.Done(result)
	}
}

// DoneRead implements frontend.Reply.
func (joined) DoneRead(...buf.Buf) { panic("iscsi: a write was answered as a read") }

// DoneStatus implements frontend.Reply.
func (joined) DoneStatus([]frontend.Extent) { panic("iscsi: a write was answered as a status request") }
