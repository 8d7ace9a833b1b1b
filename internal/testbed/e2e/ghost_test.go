package e2e

import (
	"bytes"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// holdingConn keeps back what is written to it, as a TCP buffer does during a cut.
type holdingConn struct {
	net.Conn
	mu   sync.Mutex
	held chan []byte
}

func (c *holdingConn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.held == nil {
		return c.Conn.Write(p)
	}
	c.held <- bytes.Clone(p)
	return len(p), nil
}

// A client gives up a connection that still has a write in it, and writes the
// block again through the same gateway. The old write then arrives, with its close.
func TestWriteHeldInTheNetworkNeverLandsOnANewerOne(t *testing.T) {
	r := newRig(t)
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20})
	block := func(b byte) []byte { return bytes.Repeat([]byte{b}, 4096) }
	for round := range byte(10) {
		socket, err := net.Dial("tcp", r.node("g1").NBD)
		r.must(err)
		conn := &holdingConn{Conn: socket}
		old, err := nbdclient.Connect(t.Context(), conn, "v", nbdclient.Options{})
		r.must(err)
		r.must(old.Write(block('1'), 0))
		conn.mu.Lock()
		conn.held = make(chan []byte, 4)
		conn.mu.Unlock()
		r.must(old.Start(&nbdclient.Request{Command: load.Write, Data: block('2'), Done: func(error) {}}))
		var late []byte
		for len(late) < 4096 {
			late = append(late, <-conn.held...)
		}

		c := r.connect(0, "v")
		r.must(c.Write(block(round), 0))
		// Paused, the gateway finds the write and the close together, as after one retransmission.
		r.causeway("lab", "pause", "g1")
		_, err = socket.Write(late)
		r.must(err)
		r.must(socket.(*net.TCPConn).CloseWrite())
		r.causeway("lab", "resume", "g1")
		<-old.Closed()
		got := make([]byte, 4096)
		if r.must(c.Read(got, 0)); !bytes.Equal(got, block(round)) {
			t.Fatalf("round %d: the block holds %q, from the connection that was given up", round, got[0])
		}
		old.Close()
		c.Close()
	}
}

// deafConn reads nothing while deaf is locked, and counts what it has sent.
type deafConn struct {
	net.Conn
	deaf sync.RWMutex
	sent atomic.Int64
}

func (c *deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.deaf.RLock()
	defer c.deaf.RUnlock()
	return n, err
}

func (c *deafConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

// With its window full, the client's TCP acknowledges nothing until it has sent all its writes.
func TestClientThatSendsAllBeforeItReadsIsServed(t *testing.T) {
	const size = 16 << 20
	r := newRig(t)
	r.create(admin.NewVolume{Name: "v", Size: size})
	socket, err := net.Dial("tcp", r.node("g1").NBD)
	r.must(err)
	conn := &deafConn{Conn: socket}
	c, err := nbdclient.Connect(t.Context(), conn, "v", nbdclient.Options{})
	r.must(err)
	defer c.Close()
	other := r.connect(0, "v")
	defer other.Close()
	results := make(chan error, 3)
	start := func(request nbdclient.Request) {
		request.Done = func(err error) { results <- err }
		r.must(c.Start(&request))
	}

	conn.deaf.Lock()
	start(nbdclient.Request{Command: load.Read, Data: make([]byte, size)})
	time.Sleep(time.Second) // for the window to fill
	r.must(other.Write(make([]byte, 4096), 0))
	start(nbdclient.Request{Command: load.Write, Data: make([]byte, 4096)})
	start(nbdclient.Request{Command: load.Write, Data: make([]byte, size)})
	for limit := time.Now().Add(time.Minute); conn.sent.Load() < size; time.Sleep(10 * time.Millisecond) {
		if time.Until(limit) < 0 {
			t.Error("the gateway stopped reading")
			break
		}
	}
	conn.deaf.Unlock()
	for range cap(results) {
		r.must(<-results)
	}
}
