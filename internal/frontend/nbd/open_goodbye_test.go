package nbd_test

import (
	"net"
	"path/filepath"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/known"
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

func TestAGoodbyeIsFoundInATLSConnectionThatStaysOpen(t *testing.T) {
	t.Parallel()
	ca, err := pki.NewCA()
	must(t, err)
	gateway := cluster.Identity{Name: "g1", Role: cluster.Gateway}
	server, err := ca.Issue(gateway, "127.0.0.1")
	must(t, err)
	editor, err := ca.Issue(cluster.Identity{Name: "editor", Role: cluster.Client})
	must(t, err)
	d := newStuckDisk()
	socket, err := net.Dial("tcp", serveTCP(t, &nbd.Server{Backend: nbdtest.Backend{"a": d.Disk}, TLS: server.ServerTLS()}))
	must(t, err)
	go d.fill(t, socket, nbdclient.Options{TLS: editor.ClientTLS(gateway)}).Disconnect(t.Context())
	known.Bug(t, known.Sometimes, !d.partsWithin(3*time.Second), "a goodbye behind a full connection was not found through TLS")
}
