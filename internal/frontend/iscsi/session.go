package iscsi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

var errTooLong = errors.New("a PDU has more data than was agreed")

// session is a connection in its full feature phase.
//
// Its reader never waits for memory, since the data, aborts and answers to pings that would free some may be
// next in the stream. A command that must wait is queued, and the window of command numbers bounds that queue. See immediate.go.
type session struct {
	*core.Conn
	terms
	client   *client
	budget   *core.Budget
	in       pdu.Reader
	upcoming pdu.Header // for a look at the next one
	export   frontend.Export
	stretch  int64
	target   iqn.Target
	listing  listing
	log      *slog.Logger
	over     chan struct{} // closed once the last PDU has been read

	// turn is held to act on a PDU, and to start a queued task. So the export is called by one goroutine at a time.
	turn     turn
	disk     *scsi.Disk
	queue    []*task // those that wait for memory or for their place in the order
	draining bool    // a goroutine is starting them
	drainer  sync.WaitGroup
	ended    chan struct{} // a task has, so the queue may move

	// mu is taken after turn, and is all that the export's answers take.
	mu sync.Mutex
	numbers
	questions
	tasks   map[uint32]*task // by tag, from their commands to their ends
	started int              // the tasks that have left the queue
	ordered bool             // one of those must end before another starts
	aborts  int              // task management requests that wait for tasks
	pings   map[uint32]chan struct{}
	lastTag uint32
	scratch []byte
}

// turn is a lock that may be held while the network is waited for. A sync.Mutex would stop a test's virtual time then.
type turn chan struct{}

func (t turn) Lock()   { t <- struct{}{} }
func (t turn) Unlock() { <-t }

func newSession(l *login) *session {
	info := l.export.Info()
	if l.target.ReadOnly { // or a host that has both targets would take them for two paths to one disk
		info.Serial = ^info.Serial
	}
	conn := l.client.Transmit(core.Options{
		Conn: l.client.Socket, Name: l.target.Volume, Device: info.Device, Limits: l.export, Budget: l.server.Budget, Procs: l.server.Procs,
	})
	return &session{
		Conn: conn, terms: l.terms, client: l.client, budget: l.server.Budget, in: pdu.Reader{From: conn.In, Digests: l.terms.digests},
		export: l.export, stretch: info.Stretch, target: l.target, listing: listing{portal: l.server.advertised(conn.Socket)},
		log: l.server.Log, disk: scsi.NewDisk(info), numbers: numbers{statSN: l.statSN, expCmdSN: l.expCmdSN},
		turn: make(turn, 1), over: make(chan struct{}), ended: make(chan struct{}, 1), tasks: map[uint32]*task{}, pings: map[uint32]chan struct{}{},
	}
}

// The reasons for a logout.
const closeSession, closeConnection = 0, 1

var errLogout = errors.New("the initiator logs out")

func (s *session) run(ctx context.Context) error {
	defer s.closeWindow()
	defer s.Stop()
	_ = s.Socket.SetDeadline(time.Time{}) // it fails only on a closed socket
	s.client.session.Store(s)
	receiving, stop := context.WithCancel(ctx)
	err := s.receive(receiving)
	close(s.over)
	s.In.Release()
	s.turn.Lock()
	s.abortAll(nil)
	s.turn.Unlock()
	stop()
	s.drainer.Wait()

	// An initiator that closes only the connection may mean to come back with its cache. One that
	// logs out with writes under way has given them up, and a clean disconnect would have them carried out.
	last := &s.in.Last
	s.export.Close(err == errLogout && last[1]&^pdu.Final == closeSession && !s.writing())
	if err != errLogout {
		s.Abandon()
		return err
	}
	s.tell(new(pdu.New(pdu.LogoutResponse, pdu.Final, last.Get(pdu.TaskTag))), nil) // only now, so that the next owner can start at once
	s.Linger(ctx)
	return nil
}

// writing reports whether any task writes.
func (s *session) writing() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, t := range s.tasks {
		if t.Action.Writes() {
			return true
		}
	}
	return false
}

// receive acts on PDUs until an error, which at recovery level 0 ends the session.
func (s *session) receive(ctx context.Context) error {
	for {
		s.Pace(ctx)
		err := ctx.Err()
		if err == nil {
			err = s.in.Next()
		}
		if err == nil {
			s.turn.Lock()
			err = s.take(ctx, &s.in.Last)
			s.turn.Unlock()
		}
		if errors.Is(err, io.ErrUnexpectedEOF) {
			return fmt.Errorf("a PDU was cut short: %w", err)
		} else if err != nil {
			return err
		}
	}
}

// take reads the rest of a PDU, and acts on it.
func (s *session) take(ctx context.Context, q *pdu.Header) error {
	if q.DataLength() > maxSegment {
		return errTooLong
	}
	switch q.Opcode() {
	case pdu.DataOut:
		return s.dataOut(q)
	case pdu.Command, pdu.NopOut, pdu.TaskManagement, pdu.Text, pdu.Logout:
	default:
		return s.reject(q, notSupported)
	}
	due, err := s.number(q)
	switch {
	case err != nil:
		return err
	case !due:
		return s.in.Skip()
	case q.Opcode() == pdu.Command:
		return s.command(ctx, q)
	case q.DataLength() > maxText:
		return s.reject(q, outOfResources)
	}
	data, err := s.in.Segment()
	if err != nil {
		return err
	}
	switch q.Opcode() {
	case pdu.NopOut:
		s.nop(q, data)
	case pdu.TaskManagement:
		s.manage(q)
	case pdu.Text:
		return s.text(q, data)
	case pdu.Logout:
		return s.logout(q)
	}
	return nil
}

func (s *session) text(q *pdu.Header, data []byte) error {
	h, text, err := s.listing.answer(q, data, s.segment, func() []iqn.Target { return []iqn.Target{s.target} })
	if err == nil {
		s.tell(&h, text)
	}
	return err
}

func (s *session) logout(q *pdu.Header) error {
	if reason := q[1] &^ pdu.Final; reason == closeSession || reason == closeConnection {
		return errLogout
	}
	const recoveryNotSupported = 2
	h := pdu.New(pdu.LogoutResponse, pdu.Final, q.Get(pdu.TaskTag))
	h[2] = recoveryNotSupported
	s.tell(&h, nil)
	return nil
}

// newTransferTag returns one that no PDU which is still on its way can have. The caller holds s.mu.
func (s *session) newTransferTag() uint32 {
	s.lastTag = (s.lastTag + 1) % pdu.NoTag
	return s.lastTag
}

// The reasons for a rejection.
const notSupported, tooManyImmediate, outOfResources = 0x05, 0x06, 0x0a

// reject drops the rest of a PDU, and then says why.
func (s *session) reject(q *pdu.Header, reason byte) error {
	err := s.in.Skip()
	if err == nil {
		s.tell(new(rejection(reason)), q[:])
	}
	return err
}

// rejection returns the header that goes before a rejected one.
func rejection(reason byte) pdu.Header {
	h := pdu.New(pdu.Reject, pdu.Final, pdu.NoTag)
	h[2] = reason
	return h
}
