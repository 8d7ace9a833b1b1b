// Package iscsiclient is an initiator for tests. It can do what real ones do only by chance: withhold data, and abort at any moment.
package iscsiclient

import (
	"errors"
	"fmt"
	"net"
	"strings"
	"sync"
	"sync/atomic"

	"causeway/internal/frontend/iscsi/pdu"
	"causeway/internal/frontend/scsi"
)

// Refused is a login's status.
type Refused uint16

func (r Refused) Error() string {
	return fmt.Sprintf("the login was refused with status %04x", uint16(r))
}

// ErrClosed ends the tasks of a connection that has ended.
var ErrClosed = errors.New("the connection has ended")

// Failure is a status other than GOOD.
type Failure struct {
	Status scsi.Status
	Sense  scsi.Sense
}

func (f Failure) Error() string { return fmt.Sprintf("status %02x, sense %06x", f.Status, f.Sense) }

// Check returns the failure with a sense.
func Check(sense scsi.Sense) error { return Failure{scsi.CheckCondition, sense} }

// Client is a session.
type Client struct {
	Conn net.Conn
	// Deaf makes it answer no pings.
	Deaf atomic.Bool
	// IDType is the first byte of its session's ID, and IDNumber the last.
	IDType, IDNumber byte
	// Redirect is the TargetAddress of a login that was sent elsewhere.
	Redirect string

	in                 pdu.Reader
	immediate, segment int

	sending sync.Mutex
	cmdSN   uint32

	mu      sync.Mutex
	lastTag uint32
	tasks   map[uint32]*Task
	closed  chan struct{}
}

// Task is a request, until its response.
type Task struct {
	Header pdu.Header
	// Out is the data to send, and In what has come.
	Out, In []byte
	// Asked, if set, gets the R2Ts, and nothing answers them.
	Asked chan pdu.Header
	// Response is the last PDU.
	Response pdu.Header

	c    *Client
	done chan struct{}
}

// New returns a client that has yet to log in.
func New(conn net.Conn) *Client {
	return &Client{Conn: conn, in: pdu.Reader{From: conn}, tasks: map[uint32]*Task{}, closed: make(chan struct{}), cmdSN: 0xfffffff0}
}

// Step sends one login request, which asks to go from one stage to another. Each key is "key=value".
func (c *Client) Step(from, to byte, keys ...string) (pdu.Keys, error) {
	h := pdu.New(pdu.Login|pdu.Immediate, pdu.Final|from<<2|to, 0)
	h[8], h[13] = c.IDType, c.IDNumber
	h.Set(pdu.CmdSN, c.cmdSN)
	if err := c.Send(&h, []byte(strings.Join(keys, "\x00")+"\x00")); err != nil {
		return nil, err
	}
	if err := c.in.Next(); err != nil {
		return nil, err
	}
	text, err := c.in.Segment()
	if status := pdu.Order.Uint16(c.in.Last[36:]); status != 0 {
		answer, _ := pdu.ParseKeys(text)
		c.Redirect = answer["TargetAddress"]
		return nil, Refused(status)
	} else if err != nil {
		return nil, err
	}
	return pdu.ParseKeys(text)
}

// Finish sends a login's last request.
func (c *Client) Finish(keys ...string) error {
	agreed, err := c.Step(1, 3, keys...)
	if err == nil && !c.in.Last.Has(pdu.Final) { // the target has made an offer of its own
		_, err = c.Step(1, 3, accept(agreed))
	}
	if err != nil {
		c.Drop()
		return err
	}
	c.in.Digests = pdu.Digests{Header: agreed["HeaderDigest"] == "CRC32C", Data: agreed["DataDigest"] == "CRC32C"}
	c.segment, _ = pdu.ParseNumber(agreed["MaxRecvDataSegmentLength"])
	c.segment, c.immediate = min(c.segment, 100<<10), 64<<10
	if first, ok := pdu.ParseNumber(agreed["FirstBurstLength"]); ok {
		c.immediate = first
	}
	if agreed["ImmediateData"] == "No" {
		c.immediate = 0
	}
	go c.receive()
	return nil
}

func accept(offer pdu.Keys) string {
	if offer["ImmediateData"] == "No" {
		return "ImmediateData=No"
	}
	return "FirstBurstLength=" + offer["FirstBurstLength"]
}

// Login logs in with no authentication.
func Login(conn net.Conn, initiator, target string, keys ...string) (*Client, error) {
	c := New(conn)
	return c, c.Finish(append(keys, "InitiatorName="+initiator, "TargetName="+target)...)
}

// Send sends a PDU as it is.
func (c *Client) Send(h *pdu.Header, data []byte) error {
	c.sending.Lock()
	defer c.sending.Unlock()
	_, err := c.Conn.Write(c.in.Append(nil, h, data))
	return err
}

// Closed is closed once the connection has ended.
func (c *Client) Closed() <-chan struct{} { return c.closed }

// Drop closes the connection with no logout.
func (c *Client) Drop() { _ = c.Conn.Close() }

func (c *Client) receive() {
	defer close(c.closed)
	defer c.Drop()
	for c.in.Next() == nil {
		h := c.in.Last
		data, err := c.in.Segment()
		if err != nil {
			return
		}
		c.mu.Lock()
		t := c.tasks[h.Get(pdu.TaskTag)]
		c.mu.Unlock()
		switch op := h.Opcode(); {
		case op == pdu.NopIn && t == nil && !c.Deaf.Load():
			answer := pdu.New(pdu.NopOut|pdu.Immediate, pdu.Final, pdu.NoTag)
			answer.Set(pdu.TransferTag, h.Get(pdu.TransferTag))
			go func() { _ = c.Send(&answer, nil) }() // its reader sees any failure
		case t == nil:
		case op == pdu.ReadyToTransfer && t.Asked != nil:
			t.Asked <- h
		case op == pdu.ReadyToTransfer:
			go t.Supply(h)
		case op == pdu.DataIn && int(h.Get(pdu.BufferOffset)) != len(t.In):
			return
		case op == pdu.DataIn && !h.Has(pdu.HasStatus):
			t.In = append(t.In, data...)
		default:
			t.In, t.Response = append(t.In, data...), h
			c.mu.Lock()
			delete(c.tasks, h.Get(pdu.TaskTag))
			c.mu.Unlock()
			close(t.done)
		}
	}
}

// Supply answers an R2T.
func (t *Task) Supply(r2t pdu.Header) {
	at := int(r2t.Get(pdu.BufferOffset))
	end := at + int(r2t.Get(pdu.DesiredLength))
	for number := uint32(0); at < end; number++ {
		h, length := pdu.New(pdu.DataOut, 0, r2t.Get(pdu.TaskTag)), min(end-at, t.c.segment)
		if at+length == end {
			h[1] = pdu.Final
		}
		h.Set(pdu.TransferTag, r2t.Get(pdu.TransferTag))
		h.Set(pdu.DataSN, number)
		h.Set(pdu.BufferOffset, uint32(at))
		_ = t.c.Send(&h, t.Out[at:at+length]) // its reader sees any failure
		at += length
	}
}

// Prepare gives a request its tag and its number. It is for one goroutine at a time, until Start.
func (c *Client) Prepare(h pdu.Header, out []byte) *Task {
	t := &Task{Header: h, Out: out, c: c, done: make(chan struct{})}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.lastTag++
	c.tasks[c.lastTag] = t
	t.Header.Set(pdu.TaskTag, c.lastTag)
	t.Header.Set(pdu.CmdSN, c.cmdSN)
	if !h.IsImmediate() {
		c.cmdSN++
	}
	return t
}

// Start sends a request.
func (t *Task) Start() *Task {
	_ = t.c.Send(&t.Header, t.Out[:min(len(t.Out), t.c.immediate)]) // its reader sees any failure
	return t
}

// Ended reports whether the response has come.
func (t *Task) Ended() bool {
	select {
	case <-t.done:
		return true
	default:
		return false
	}
}

// Wait returns how a request ended.
func (t *Task) Wait() error {
	select {
	case <-t.done:
	case <-t.c.closed:
	}
	status := scsi.Status(t.Response[3])
	switch {
	case !t.Ended():
		return ErrClosed
	case status == scsi.CheckCondition:
		sense := t.In[2:]
		return Check(scsi.Sense(sense[2])<<16 | scsi.Sense(sense[12])<<8 | scsi.Sense(sense[13]))
	case status != scsi.Good:
		return Failure{Status: status}
	}
	return nil
}

// Do starts a request, and waits for it.
func (t *Task) Do() error { return t.Start().Wait() }

// Command prepares a SCSI command, which sends data or takes up to so many bytes.
func (c *Client) Command(cdb, out []byte, in int) *Task {
	const simple = 1
	h := pdu.New(pdu.Command, pdu.Final|pdu.Reads|simple, 0)
	if out != nil {
		h[1] = pdu.Final | pdu.Writes | simple
	}
	h.Set(pdu.ExpectedLength, uint32(len(out)+in))
	copy(h[32:], cdb)
	return c.Prepare(h, out)
}

// CDB returns a command block of 16 bytes for a range.
func CDB(code, flags byte, offset int64, length int) []byte {
	cdb := pdu.Order.AppendUint64([]byte{code, flags}, uint64(offset/scsi.SectorSize))
	return pdu.Order.AppendUint32(cdb, uint32(length/scsi.SectorSize))
}

// Write prepares a write.
func (c *Client) Write(offset int64, data []byte) *Task {
	return c.Command(CDB(0x8a, 0, offset, len(data)), data, 0)
}

// Read prepares a read.
func (c *Client) Read(offset int64, length int) *Task {
	return c.Command(CDB(0x88, 0, offset, length), nil, length)
}

// WriteProtected asks with MODE SENSE.
func (c *Client) WriteProtected() (bool, error) {
	t := c.Command([]byte{0x1a, 0, 0x3f, 0, 4}, nil, 4)
	err := t.Do()
	return err == nil && t.In[2]&0x80 != 0, err
}

// The functions of task management.
const AbortTask, AbortTaskSet, UnitReset = 1, 2, 5

// Manage prepares a task management request. Only AbortTask needs a task.
func (c *Client) Manage(function byte, t *Task) *Task {
	h := pdu.New(pdu.TaskManagement|pdu.Immediate, pdu.Final|function, 0)
	if t != nil {
		h.Set(pdu.ReferencedTag, t.Header.Get(pdu.TaskTag))
		h.Set(pdu.ReferencedSN, t.Header.Get(pdu.CmdSN))
	}
	return c.Prepare(h, nil)
}

// Ping prepares a NOP-Out.
func (c *Client) Ping() *Task {
	h := pdu.New(pdu.NopOut|pdu.Immediate, pdu.Final, 0)
	h.Set(pdu.TransferTag, pdu.NoTag)
	return c.Prepare(h, []byte("ping!"))
}

// Logout closes the session.
func (c *Client) Logout() error {
	defer c.Drop()
	return c.Prepare(pdu.New(pdu.Logout|pdu.Immediate, pdu.Final, 0), nil).Do()
}
