package nbd_test

import (
	"bytes"
	"crypto/rand"
	"net"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// stuckDisk answers nothing until the test ends.
type stuckDisk struct {
	*nbdtest.Disk
	held    chan *frontend.Request
	parting chan struct{}
}

func newStuckDisk() stuckDisk {
	held, parting := make(chan *frontend.Request, 8), make(chan struct{})
	return stuckDisk{&nbdtest.Disk{Size: diskSize, Intercept: func(q *frontend.Request) { held <- q }, OnParting: func() { close(parting) }}, held, parting}
}

// fill leaves the server waiting for room, with nothing else unread. What is sent next stays in the socket.
func (d stuckDisk) fill(t *testing.T, socket net.Conn, o nbdclient.Options) *nbdclient.Client {
	c, err := nbdclient.Connect(t.Context(), socket, "a", o)
	must(t, err)
	room := make([]byte, nbd.MaxPayload)
	for range 3 {
		must(t, c.Start(&nbdclient.Request{Command: proto.CmdRead, Data: room, Done: func(error) {}}))
	}
	first, second := <-d.held, <-d.held
	t.Cleanup(func() {
		c.Close()
		first.Done(frontend.IOError)
		second.Done(frontend.IOError)
	})
	time.Sleep(100 * time.Millisecond)
	return c
}

func (d stuckDisk) partsWithin(limit time.Duration) bool {
	select {
	case <-d.parting:
		return true
	case <-time.After(limit):
		return false
	}
}

func TestAGoodbyeIsFoundInASocketThatStaysOpen(t *testing.T) {
	for network, address := range map[string]string{"tcp": "127.0.0.1:0", "unix": filepath.Join(t.TempDir(), "s")} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			l, err := net.Listen(network, address)
			must(t, err)
			d, served := newStuckDisk(), make(chan struct{})
			go func() {
				defer close(served)
				_ = (&nbd.Server{Backend: nbdtest.Backend{"a": d.Disk}}).Serve(t.Context(), l)
			}()
			t.Cleanup(func() { <-served })
			socket, err := net.Dial(network, l.Addr().String())
			must(t, err)
			c := d.fill(t, socket, nbdclient.Options{})
			lookalike := proto.Header{Command: proto.CmdDisconnect}.Append(nil)
			must(t, c.Start(&nbdclient.Request{Command: proto.CmdWrite, Data: lookalike, Done: func(error) {}}))
			if d.partsWithin(1500 * time.Millisecond) {
				t.Fatal("a write's data was taken for a goodbye")
			}
			go c.Disconnect(t.Context())
			if !d.partsWithin(time.Minute) {
				t.Error("the goodbye was not found")
			}
		})
	}
}

// dialTLS serves a disk through TLS, and returns a socket to it, and a client's options.
func dialTLS(t *testing.T, disk *nbdtest.Disk) (net.Conn, nbdclient.Options) {
	ca, err := pki.NewCA()
	must(t, err)
	gateway := cluster.Identity{Name: "g1", Role: cluster.Gateway}
	server, err := ca.Issue(gateway, "127.0.0.1")
	must(t, err)
	editor, err := ca.Issue(cluster.Identity{Name: "editor", Role: cluster.Client})
	must(t, err)
	socket, err := net.Dial("tcp", serveTCP(t, &nbd.Server{Backend: nbdtest.Backend{"a": disk}, TLS: server.ServerTLS()}))
	must(t, err)
	return socket, nbdclient.Options{TLS: editor.ClientTLS(gateway)}
}

func TestAGoodbyeIsFoundInATLSConnectionThatStaysOpen(t *testing.T) {
	t.Parallel()
	d := newStuckDisk()
	socket, options := dialTLS(t, d.Disk)
	go d.fill(t, socket, options).Disconnect(t.Context())
	if !d.partsWithin(time.Minute) {
		t.Error("the goodbye was not found")
	}
}

func TestAGoodbyeIsFoundFarIntoATLSConnectionThatStaysOpen(t *testing.T) {
	t.Parallel()
	d := newStuckDisk()
	socket, options := dialTLS(t, d.Disk)
	c := d.fill(t, socket, options)
	go func() {
		_ = c.Start(&nbdclient.Request{Command: proto.CmdWrite, Data: make([]byte, 2<<20), Done: func(error) {}}) // no clean disconnect would follow a failure
		c.Disconnect(t.Context())
	}()
	if !d.partsWithin(time.Minute) {
		t.Error("a goodbye behind 2 MiB of unread requests was not found")
	}
}

// halting sends half of a write, and the rest much later, when it is told to.
type halting struct {
	net.Conn
	next atomic.Bool
}

func (h *halting) Write(p []byte) (n int, err error) {
	if h.next.Swap(false) {
		n, _ = h.Conn.Write(p[:len(p)/2])
		time.Sleep(1500 * time.Millisecond)
	}
	rest, err := h.Conn.Write(p[n:])
	return n + rest, err
}

// The first look ends within a record, and a later one with the buffer full.
func TestLookingForAGoodbyeThroughTLSSpoilsNoWrite(t *testing.T) {
	t.Parallel()
	disk, resume := &nbdtest.Disk{Size: diskSize}, time.Now().Add(3500*time.Millisecond)
	disk.Intercept = func(q *frontend.Request) { time.AfterFunc(time.Until(resume), func() { disk.Serve(q) }) }
	plain, options := dialTLS(t, disk)
	socket := &halting{Conn: plain}
	c, err := nbdclient.Connect(t.Context(), socket, "a", options)
	must(t, err)
	defer c.Close()
	for range 3 {
		must(t, c.Start(&nbdclient.Request{Command: proto.CmdRead, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
	}
	time.Sleep(100 * time.Millisecond)
	want, got := make([]byte, nbd.MaxPayload), make([]byte, nbd.MaxPayload)
	_, _ = rand.Read(want)
	socket.next.Store(true)
	must(t, c.Write(want, 0))
	must(t, c.Read(got, 0))
	if !bytes.Equal(got, want) {
		t.Error("the write was changed")
	}
}
