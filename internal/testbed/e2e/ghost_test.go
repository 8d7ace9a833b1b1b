package e2e

import (
	"bytes"
	"errors"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// A client gives up a connection that still has a write in it, and writes the block
// again. The paused gateway finds the old write and its close only then, as after a cut.
func TestWriteHeldInTheNetworkNeverLandsOnANewerOne(t *testing.T) {
	t.Parallel()
	for name, shared := range map[string]bool{"one writer": false, "shared": true} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.create(admin.NewVolume{Name: "v", Size: 1 << 20, Shared: shared})
			var lateFences int
			for round := range 10 {
				if round%5 == 0 {
					r.giveUpAWrite(round, "g2", &lateFences)
				} else {
					r.giveUpAWrite(round, "g1", &lateFences)
				}
			}
			if lateFences > 2 {
				t.Errorf("a write was hung up on twice in %d rounds", lateFences)
			}
		})
	}
}

// writeOnNewConnection repeats a write that was hung up on, as the manual asks.
// If that takes so long that a node may have been late, it allows one more hang-up, and counts that.
func (r *rig) writeOnNewConnection(gateway string, block []byte, lateFences *int) (*nbdclient.Client, error) {
	const doubtAfter = 120 * time.Millisecond // a handshake waits so long for the servers to have a fence
	connect := func() *nbdclient.Client {
		return r.connect(slices.Index([]string{"g1", "g2", "g3"}, gateway), "v/desk")
	}
	began, c := time.Now(), connect()
	if err := c.Write(block, 0); !errors.Is(err, nbdclient.ErrClosed) || time.Since(began) < doubtAfter {
		return c, err
	}
	*lateFences++
	c = connect()
	return c, c.Write(block, 0)
}

// giveUpAWrite leaves a write and a close waiting at g1, and writes the block again through a gateway.
func (r *rig) giveUpAWrite(round int, gateway string, lateFences *int) {
	r.calm()
	socket, err := net.Dial("tcp", r.node("g1").NBD)
	r.must(err)
	conn := &deafConn{Conn: socket}
	old, err := nbdclient.Connect(r.Context(), conn, "v/desk", nbdclient.Options{})
	r.must(err)
	defer old.Close()
	r.must(old.Write(stamp("first", round), 0))

	r.must(r.Lab.Pause("g1"))
	sent := conn.sent.Load()
	r.must(old.Start(&nbdclient.Request{Command: load.Write, Data: stamp("given up", round), Done: func(error) {}}))
	r.until("the write to be sent", func() bool { return conn.sent.Load() > sent+cluster.BlockSize })
	r.must(socket.(*net.TCPConn).CloseWrite())

	next, err := net.Dial("tcp", r.node(gateway).NBD)
	r.must(err)
	if gateway == "g1" { // it finds the old write and the new connection together
		r.must(r.Lab.Resume("g1"))
	}
	c, err := nbdclient.Connect(r.Context(), next, "v/desk", nbdclient.Options{})
	r.must(err)
	defer c.Close()
	err = c.Write(stamp("newer", round), 0)
	if errors.Is(err, nbdclient.ErrClosed) && r.shared("v") { // it opened beside a connection whose gateway was silent
		c, err = r.writeOnNewConnection(gateway, stamp("newer", round), lateFences)
	}
	r.must(err)
	r.must(r.Lab.Resume("g1"))
	<-old.Closed()
	got := make([]byte, cluster.BlockSize)
	if r.must(c.Read(got, 0)); !bytes.Equal(got, stamp("newer", round)) {
		r.Fatalf("round %d, through %s: the block holds %.32q, from the connection that was given up", round, gateway, got)
	}
}

func (r *rig) shared(volume string) bool {
	v, err := r.Admin.Volume(r.Context(), volume)
	r.must(err)
	return v.Shared
}

// deafConn reads nothing while deaf is locked, and counts what it has sent and received.
type deafConn struct {
	net.Conn
	deaf           sync.RWMutex
	sent, received atomic.Int64
}

func (c *deafConn) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.received.Add(int64(n))
	c.deaf.RLock()
	defer c.deaf.RUnlock()
	return n, err
}

func (c *deafConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	c.sent.Add(int64(n))
	return n, err
}

// With its window full, the client's TCP acknowledges nothing until it has sent all its writes. The first
// of them needs a proof, since a later connection is open. The client reads only once their deadline has passed.
func TestClientThatSendsAllBeforeItReadsIsServed(t *testing.T) {
	const size = 16 << 20
	r := newRig(t)
	r.create(admin.NewVolume{Name: "v", Size: size})
	small := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error { // a large window keeps a last grain, which gives the proof
		return raw.Control(func(fd uintptr) {
			r.must(syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 16<<10))
		})
	}}
	socket, err := small.Dial("tcp", r.node("g1").NBD)
	r.must(err)
	conn := &deafConn{Conn: socket}
	c, err := nbdclient.Connect(t.Context(), conn, "v", nbdclient.Options{})
	r.must(err)
	defer c.Close()
	other := r.connect(0, "v/other")
	defer other.Close()
	results := make(chan error, 3)
	start := func(request nbdclient.Request) {
		request.Done = func(err error) { results <- err }
		r.must(c.Start(&request))
	}

	conn.deaf.Lock()
	greeting := conn.received.Load()
	start(nbdclient.Request{Command: load.Read, Data: make([]byte, size)})
	r.until("the reply to begin", func() bool { return conn.received.Load() > greeting })
	time.Sleep(time.Second) // for the window to fill
	start(nbdclient.Request{Command: load.Write, Data: make([]byte, 4096)})
	start(nbdclient.Request{Command: load.Write, Data: make([]byte, size)})
	for limit := time.Now().Add(time.Minute); conn.sent.Load() < size; time.Sleep(10 * time.Millisecond) {
		if time.Until(limit) < 0 {
			t.Error("the gateway stopped reading")
			break
		}
	}
	time.Sleep(cluster.DefaultSettings().Deadline + 2*time.Second)
	if v, err := r.Admin.Volume(r.Context(), "v"); err != nil || v.Owner != nil {
		t.Errorf("the write did not wait for a proof: the owner is %+v (%v)", v.Owner, err)
	}
	conn.deaf.Unlock()
	for range cap(results) {
		r.must(<-results)
	}
}
