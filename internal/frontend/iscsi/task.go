package iscsi

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"causeway/internal/base/buf"
	"causeway/internal/base/procs"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

// maxTasks leaves room for a few immediate commands beside a full window.
const maxTasks = window + 8

// phase is how far a task has come.
type phase uint8

const (
	arriving   phase = iota // its command is being read
	queued                  // it holds only the data that came with its command
	soliciting              // it has its memory, and is asking for the rest of its data
	running                 // the export has it
)

// task is a SCSI command, until its end. The session's turn guards it until it is running.
type task struct {
	scsi.Command
	s   *session
	tag uint32
	// expected is how many bytes the initiator means to move, and needed how many the command does.
	expected, needed  int64
	numbered, ordered bool

	phase   phase
	started bool // it has left the queue
	grant   core.Grant
	data    buf.Buf // what the initiator sends

	// received counts the bytes of data, and asked is where the last R2T ends.
	received, asked     int64
	transferTag, dataSN uint32
	r2ts                uint32
	lostData            bool // a Data-Out was out of sequence

	request    frontend.Request // if it needs only one
	unfinished atomic.Int32     // requests
	failure    atomic.Uint32    // the first frontend.Result that is not OK
	inDoubt    atomic.Bool      // a write has failed, and may yet land
	aborted    atomic.Bool

	// The session's mu guards these.
	abortedBy []*abort
	owes      bool  // see questions
	unused    int64 // see widening
}

// command reads a SCSI command's immediate data, and answers, starts or queues it.
// Nothing is answered before all of it has come: libiscsi would break off within the PDU.
func (s *session) command(ctx context.Context, q *pdu.Header) error {
	immediate := int64(q.DataLength())
	if immediate > 0 && (!s.immediateData || immediate > int64(min(s.firstBurst, s.burst))) {
		return errTooLong
	}
	t, err := s.newTask(q)
	if err != nil {
		return err
	} else if t == nil {
		return s.reject(q, tooManyImmediate)
	}
	immediate = min(immediate, t.Takes)
	switch {
	case t.Action == scsi.Answer && !t.ordered:
		if err := s.in.Skip(); err != nil {
			return err
		}
		t.run()
	case !s.draining && s.mayStart(t) && t.tryCharge():
		t.begin()
		if err := t.receive(immediate); err != nil {
			return err
		}
		t.proceed()
	default:
		t.phase, t.data = queued, buf.Get(int(immediate))
		s.enqueue(ctx, t)
		return t.receive(immediate)
	}
	return nil
}

// newTask lists a command. It returns nil if there are too many.
func (s *session) newTask(q *pdu.Header) (*task, error) {
	const attributeMask, orderedAttribute = 7, 2
	t := &task{s: s, tag: q.Get(pdu.TaskTag), numbered: !q.IsImmediate(), ordered: q[1]&attributeMask == orderedAttribute}
	s.mu.Lock()
	taken, full := s.tasks[t.tag] != nil, !t.numbered && len(s.tasks)-int(s.open) >= maxTasks-window
	if !taken && !full {
		s.tasks[t.tag] = t
	}
	if !taken && t.numbered {
		s.enterWindow(t, int64(q.DataLength()))
	}
	s.mu.Unlock()
	if taken {
		return nil, errors.New("it gave two commands one tag")
	} else if full {
		return nil, nil
	}
	s.disk.Grow(s.export.CurrentSize())
	t.Command = s.disk.Decode(q.LUN(), (*scsi.CDB)(q[32:]))
	t.fit(q)
	if t.Action != scsi.Answer && t.Length <= procs.Small {
		s.Procs.NoteSmall()
	}
	return t, nil
}

// fit reconciles a command with what the initiator expects to move. The response reports any difference.
func (t *task) fit(q *pdu.Header) {
	t.expected, t.needed = int64(q.Get(pdu.ExpectedLength)), t.Takes+t.Gives
	switch {
	case t.Gives > 0 && !q.Has(pdu.Reads):
		t.expected = 0
	case t.Takes == 0:
	case t.expected > 0 && !q.Has(pdu.Writes), t.Takes != t.expected && t.Action != scsi.Write:
		t.Command, t.needed = scsi.Command{Sense: scsi.InvalidTransfer}, 0
	case t.Takes > t.expected: // the sectors that come whole are written
		t.Takes, t.Length = t.expected, t.expected-t.expected%scsi.SectorSize
	}
}

func (t *task) cost() (cost int64) {
	if t.Takes > 0 {
		cost = core.BufferCost(t.Takes)
	}
	switch t.Action {
	case scsi.Read, scsi.Verify:
		cost += t.Length
	case scsi.Fill, scsi.FillOrUnmap:
		cost = core.BufferCost(t.Length)
	case scsi.Unmap: // each range may reach into two more stretches, and end within a block
		cost += scsi.MaxUnmapStretches*core.MinCost + t.MostUnmapRanges()*2*(core.MinCost+frontend.BlockSize)
	case scsi.Map:
		cost += t.Gives
	}
	return cost
}

func (t *task) need() core.Need {
	n := core.Need{Cost: t.cost(), Length: t.Length}
	switch t.Action {
	case scsi.Read, scsi.Verify:
		n.Op = frontend.OpRead
	case scsi.Write, scsi.Fill, scsi.FillOrUnmap: // only its data will tell whether the last one writes
		n.Op = frontend.OpWrite
	case scsi.Unmap:
		n.Op, n.Length = frontend.OpZero, t.Takes
	case scsi.Map:
		n.Op = frontend.OpStatus
	default:
		n.Length = 0
	}
	return n
}

func (t *task) tryCharge() (ok bool) {
	t.grant, ok = t.s.Try(t.need())
	return ok
}

// mayStart reports whether no ordered task is in the way of one that has none queued before it.
func (s *session) mayStart(t *task) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.started == 0 || !s.ordered && !t.ordered
}

func (s *session) enqueue(ctx context.Context, t *task) {
	s.queue = append(s.queue, t)
	if !s.draining {
		s.draining = true
		s.drainer.Go(func() { s.drain(ctx) })
	}
}

// drain starts the queued tasks in order, until there are none or ctx ends.
func (s *session) drain(ctx context.Context) {
	s.turn.Lock()
	defer s.turn.Unlock()
	for len(s.queue) > 0 && ctx.Err() == nil {
		t := s.queue[0]
		s.turn.Unlock()
		grant, err := s.awaitRoom(ctx, t)
		s.Owe(1) // the rest of any PDU that is being read, for which the charge now waits
		s.turn.Lock()
		s.Owe(-1)
		if err != nil {
			continue
		}
		if t.aborted.Load() || ctx.Err() != nil {
			grant.Forgo()
			s.Free(grant.Charge)
			continue
		}
		staged := s.dequeue(t)
		t.grant = grant
		t.begin()
		copy(t.data.B, staged.B)
		staged.Release()
		t.proceed()
	}
	s.draining = false
}

var errAborted = errors.New("the task was aborted")

func (s *session) awaitRoom(ctx context.Context, t *task) (core.Grant, error) {
	for !s.mayStart(t) {
		select {
		case <-s.ended:
		case <-ctx.Done():
			return core.Grant{}, ctx.Err()
		}
	}
	if grant, ok := s.Try(t.need()); ok {
		return grant, nil
	}
	return s.Await(ctx, t.need(), func() error {
		if t.aborted.Load() {
			return errAborted
		}
		return nil
	}, nil)
}

// dequeue takes a task out of the queue, and hands over the data that came with it.
func (s *session) dequeue(t *task) (staged buf.Buf) {
	at := slices.Index(s.queue, t)
	s.queue = slices.Delete(s.queue, at, at+1)
	staged, t.data = t.data, buf.Buf{}
	return staged
}

// begin gives a task that has been charged its buffer.
func (t *task) begin() {
	t.phase, t.started, t.data = soliciting, true, buf.Get(int(t.Takes))
	t.s.mu.Lock()
	defer t.s.mu.Unlock()
	t.s.started++
	t.s.ordered = t.ordered
}

// receive reads so much of the present PDU's data, and drops any more.
func (t *task) receive(length int64) error {
	into := t.data.B[t.received : t.received+length]
	if err := t.s.ReadPayload(into); err != nil {
		return err
	}
	if err := t.s.in.Finish(into); err != nil {
		return err
	}
	t.received += length
	return nil
}

// proceed asks for the next burst of data, or runs a task that has it all.
func (t *task) proceed() {
	if t.received == t.Takes {
		t.run()
		return
	}
	s, length := t.s, min(t.Takes-t.received, int64(t.s.burst))
	h := pdu.New(pdu.ReadyToTransfer, pdu.Final, t.tag)
	h.Set(pdu.DataSN, t.r2ts)
	h.Set(pdu.BufferOffset, uint32(t.received))
	h.Set(pdu.DesiredLength, uint32(length))
	t.r2ts, t.asked, t.dataSN = t.r2ts+1, t.received+length, 0
	s.Owe(length)
	s.mu.Lock()
	defer s.mu.Unlock()
	t.transferTag = s.newTransferTag()
	h.Set(pdu.TransferTag, t.transferTag)
	s.ask(question{h, t})
}

// dataOut acts on data that was asked for.
func (s *session) dataOut(q *pdu.Header) error {
	t, err := s.takeData(q)
	switch {
	case t == nil:
		return err
	case t.received == t.Takes && t.joinable():
		return s.runJoined(t)
	}
	t.proceed()
	return nil
}

// awaitingData returns nil for the data of an aborted task, even if a later one has its tag: the transfer tags differ.
func (s *session) awaitingData(q *pdu.Header) *task {
	s.mu.Lock()
	t := s.tasks[q.Get(pdu.TaskTag)]
	s.mu.Unlock()
	if t == nil || t.phase != soliciting || t.transferTag != q.Get(pdu.TransferTag) {
		return nil
	}
	return t
}

// takeData reads the rest of a Data-Out. It returns the task, if that now has all that it has asked for.
func (s *session) takeData(q *pdu.Header) (supplied *task, _ error) {
	t := s.awaitingData(q)
	if t == nil {
		return nil, s.in.Skip()
	}
	length := int64(q.DataLength())
	if int64(q.Get(pdu.BufferOffset)) != t.received || length > t.asked-t.received {
		return nil, errors.New("it sent other data than was asked for")
	}
	if err := t.receive(length); err != nil {
		return nil, err
	}
	s.Owe(-length)
	t.lostData = t.lostData || q.Get(pdu.DataSN) != t.dataSN
	t.dataSN++
	switch {
	case t.received < t.asked && q.Has(pdu.Final):
		return nil, errors.New("it sent less data than was asked for")
	case t.received < t.asked:
	case t.lostData:
		t.end(scsi.CheckCondition, scsi.DataLost)
	default:
		s.mu.Lock()
		s.stopAsking(t)
		s.mu.Unlock()
		supplied = t
	}
	return supplied, nil
}
