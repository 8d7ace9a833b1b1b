// Package nbd is a small NBD client, written from the protocol's specification.
package nbd

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"syscall"
	"time"
)

// Command is a request's type.
type Command uint16

// The commands that the check sends.
const (
	Read       Command = 0
	Write      Command = 1
	disconnect Command = 2
	Trim       Command = 4
	Zero       Command = 6
)

const (
	optionGo, replyAck, replyInfo = 7, 1, 3
	flagReadOnly, flagMultiConn   = 1 << 1, 1 << 8
	requestMagic, replyMagic      = 0x25609513, 0x67446698
	handshakeWait                 = 20 * time.Second
)

var be = binary.BigEndian

// ErrEnded is the outcome of the requests that a connection had left unanswered at its end.
var ErrEnded = errors.New("the connection ended")

// Reply is a request's outcome. Err is a syscall.Errno if the server sent an error.
type Reply struct {
	Data []byte
	Err  error
}

// Conn is an open export. Its methods may be called at the same time.
type Conn struct {
	Size                int64
	ReadOnly, MultiConn bool

	socket  net.Conn
	sending sync.Mutex
	ended   chan struct{}

	mu      sync.Mutex
	cookie  uint64
	pending map[uint64]pending // nil once the connection has ended
}

type pending struct {
	length int // of the data that a good reply has
	reply  chan Reply
}

// Open does the handshake. It closes the socket if that fails.
func Open(socket net.Conn, export string) (*Conn, error) {
	c := &Conn{socket: socket, ended: make(chan struct{}), pending: map[uint64]pending{}}
	err := errors.Join(socket.SetDeadline(time.Now().Add(handshakeWait)), c.handshake(export), socket.SetDeadline(time.Time{}))
	if err != nil {
		c.Drop()
		return nil, err
	}
	go c.receive()
	return c, nil
}

func (c *Conn) take(n int) ([]byte, error) {
	b := make([]byte, n)
	_, err := io.ReadFull(c.socket, b)
	return b, err
}

func (c *Conn) handshake(export string) error {
	if greeting, err := c.take(18); err != nil {
		return err
	} else if string(greeting[:16]) != "NBDMAGICIHAVEOPT" {
		return fmt.Errorf("the greeting is %q", greeting)
	}
	b := append(be.AppendUint32(nil, 3), "IHAVEOPT"...)
	b = be.AppendUint32(be.AppendUint32(be.AppendUint32(b, optionGo), uint32(len(export)+6)), uint32(len(export)))
	if _, err := c.socket.Write(append(append(b, export...), 0, 0)); err != nil {
		return err
	}
	for {
		head, err := c.take(20)
		if err != nil {
			return err
		}
		body, err := c.take(int(be.Uint32(head[16:])))
		switch kind := be.Uint32(head[12:]); {
		case err != nil || kind == replyAck:
			return err
		case kind>>31 != 0:
			return fmt.Errorf("the export was refused: %s", body)
		case kind == replyInfo && len(body) == 12 && be.Uint16(body) == 0:
			flags := be.Uint16(body[10:])
			c.Size, c.ReadOnly, c.MultiConn = int64(be.Uint64(body[2:])), flags&flagReadOnly != 0, flags&flagMultiConn != 0
		}
	}
}

func (c *Conn) receive() {
	err := c.receiveOne()
	for err == nil {
		err = c.receiveOne()
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, p := range c.pending {
		p.reply <- Reply{Err: fmt.Errorf("%w: %s", ErrEnded, err.Error())} // not wrapped: a socket's errno is not the server's
	}
	c.pending = nil
	close(c.ended)
}

func (c *Conn) receiveOne() error {
	head, err := c.take(16)
	if err != nil {
		return err
	}
	cookie := be.Uint64(head[8:])
	c.mu.Lock()
	p, known := c.pending[cookie]
	c.mu.Unlock()
	if be.Uint32(head) != replyMagic || !known {
		return fmt.Errorf("a reply to nothing: %x", head)
	}
	var r Reply
	if errno := be.Uint32(head[4:]); errno != 0 {
		r.Err = syscall.Errno(errno)
	} else if r.Data, err = c.take(p.length); err != nil {
		return err
	}
	c.mu.Lock()
	delete(c.pending, cookie)
	c.mu.Unlock()
	p.reply <- r
	return nil
}

// Prepare makes a request. Nothing leaves until send is called.
func (c *Conn) Prepare(cmd Command, offset int64, length int, data []byte) (send func(), reply <-chan Reply) {
	p := pending{reply: make(chan Reply, 1)}
	if cmd == Read {
		p.length = length
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pending == nil {
		p.reply <- Reply{Err: errors.New("the connection has ended")}
		return func() {}, p.reply
	}
	c.cookie++
	c.pending[c.cookie] = p
	b := be.AppendUint32(be.AppendUint32(nil, requestMagic), uint32(cmd))
	b = append(be.AppendUint32(be.AppendUint64(be.AppendUint64(b, c.cookie), uint64(offset)), uint32(length)), data...)
	return func() {
		c.sending.Lock()
		defer c.sending.Unlock()
		_, _ = c.socket.Write(b) // the receiver reports a dead connection
	}, p.reply
}

// Disconnect says goodbye in order, and waits for the server to close.
func (c *Conn) Disconnect() {
	send, _ := c.Prepare(disconnect, 0, 0, nil)
	go send()
	select {
	case <-c.ended:
	case <-time.After(10 * time.Second):
	}
	c.Drop()
}

// Drop closes the socket with no goodbye.
func (c *Conn) Drop() { _ = c.socket.Close() }

// Deafen makes the socket discard all that arrives, so that its TCP answers nothing.
// To the server the client is then behind a dead path, or gone without a trace.
func (c *Conn) Deafen() error {
	raw, err := c.socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	dropAll := []syscall.SockFilter{{Code: syscall.BPF_RET | syscall.BPF_K}}
	var attaching error
	err = raw.Control(func(fd uintptr) { attaching = syscall.AttachLsf(int(fd), dropAll) }) //nolint:staticcheck // its successor is outside the standard library
	return errors.Join(err, attaching)
}
