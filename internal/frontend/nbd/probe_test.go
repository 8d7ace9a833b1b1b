package nbd_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"sync"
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

// watched is a backend of one disk that shows its tests each connection, and how it ended.
type watched struct {
	frontend.Backend
	*nbdtest.Disk
	opened chan frontend.ClientInfo
	closed chan bool
}

func watch(disk *nbdtest.Disk) *watched {
	return &watched{Disk: disk, opened: make(chan frontend.ClientInfo, 64), closed: make(chan bool, 64)}
}

type watchedExport struct {
	*nbdtest.Disk
	closed chan<- bool
}

func (e watchedExport) Close(orderly bool) { e.closed <- orderly }

func (w *watched) Open(_ context.Context, _ string, client frontend.ClientInfo) (frontend.Export, error) {
	w.opened <- client
	return watchedExport{w.Disk, w.closed}, nil
}

// overTCP connects through the kernel, whose answers are what these tests are about.
func overTCP(t *testing.T, w *watched, o nbdclient.Options) (*nbdclient.Client, frontend.Session) {
	socket, err := net.Dial("tcp", serveTCP(t, &nbd.Server{Backend: w}))
	must(t, err)
	c, err := nbdclient.Connect(t.Context(), socket, "a", o)
	must(t, err)
	t.Cleanup(c.Close)
	must(t, c.Do(&nbdclient.Request{Command: proto.CmdFlush})) // so the handshake is over at both ends
	return c, (<-w.opened).Session
}

func expectLife(t *testing.T, s frontend.Session, prove bool, want frontend.Life) {
	t.Helper()
	if got := s.Probe(t.Context(), prove); got != want {
		t.Errorf("a probe found %d, want %d", got, want)
	}
}

// One reply has bytes for five probes. Keepalives answer the rest.
func TestAnIdleClientIsAliveHoweverOftenItIsAsked(t *testing.T) {
	for _, simple := range []bool{false, true} {
		t.Run(fmt.Sprint("simple replies: ", simple), func(t *testing.T) {
			t.Parallel()
			w := watch(&nbdtest.Disk{Size: 1 << 20})
			c, session := overTCP(t, w, nbdclient.Options{Simple: simple})
			for i, probes := range []int{1, 2, 3, 4, 5, 7} {
				for range probes {
					expectLife(t, session, true, frontend.Alive)
				}
				data, got := bytes.Repeat([]byte{byte(i)}, 4096), make([]byte, 4096)
				must(t, c.Write(data, 0))
				expectLife(t, session, true, frontend.Alive)
				if err := c.Write(data, 1<<20); err != nbd.ENOSPC {
					t.Errorf("a write past the end gave %v", err)
				}
				expectLife(t, session, true, frontend.Alive)
				if must(t, c.Read(got, 0)); !bytes.Equal(got, data) {
					t.Errorf("after %d probes the block reads wrong", probes)
				}
			}
			expectLife(t, session, false, frontend.Alive)
			c.Disconnect(t.Context())
			if expectLife(t, session, true, frontend.Ended); !<-w.closed {
				t.Error("a goodbye did not count as one")
			}
		})
	}
}

func TestAClientWithARequestOpenIsNotVouchedForWithoutProof(t *testing.T) {
	t.Parallel()
	held := make(chan *frontend.Request, 1)
	c, session := overTCP(t, watch(&nbdtest.Disk{Size: 4096, Intercept: func(r *frontend.Request) { held <- r }}), nbdclient.Options{})
	written := make(chan error)
	go func() { written <- c.Write(make([]byte, 4096), 0) }()
	r := <-held
	for range 5 {
		expectLife(t, session, true, frontend.Alive)
	}
	expectLife(t, session, true, frontend.Unsure)
	r.Done(frontend.OK)
	must(t, <-written)
	expectLife(t, session, true, frontend.Alive)
}

// deaf is a connection that stops reading on demand.
type deaf struct {
	net.Conn
	stopped sync.RWMutex
}

func (d *deaf) Read(p []byte) (int, error) {
	n, err := d.Conn.Read(p)
	d.stopped.RLock()
	defer d.stopped.RUnlock()
	return n, err
}

func TestAClientThatReadsNoRepliesIsNotSilent(t *testing.T) {
	t.Parallel()
	w := watch(&nbdtest.Disk{Size: nbd.MaxPayload})
	socket, err := net.Dial("tcp", serveTCP(t, &nbd.Server{Backend: w}))
	must(t, err)
	conn := &deaf{Conn: socket}
	c, err := nbdclient.Connect(t.Context(), conn, "a", nbdclient.Options{})
	must(t, err)
	defer c.Close()
	must(t, c.Do(&nbdclient.Request{Command: proto.CmdFlush}))
	session, read := (<-w.opened).Session, make(chan error, 1)
	conn.stopped.Lock()
	go func() { read <- c.Read(make([]byte, nbd.MaxPayload), 0) }()
	life := frontend.Alive
	for began := time.Now(); life == frontend.Alive && time.Since(began) < time.Minute; time.Sleep(100 * time.Millisecond) {
		life = session.Probe(t.Context(), true) // alive until the sockets are full
	}
	conn.stopped.Unlock()
	if must(t, <-read); life != frontend.Stalled {
		t.Errorf("a probe found %d", life)
	}
}

// Other people's clients must bear a reply that stops after a few bytes.
func TestToolsBearProbes(t *testing.T) {
	ca, err := pki.NewCA()
	must(t, err)
	gateway, err := ca.Issue(cluster.Identity{Name: "g1", Role: cluster.Gateway}, "127.0.0.1")
	must(t, err)
	editor, err := ca.Issue(cluster.Identity{Name: "editor", Role: cluster.Client})
	must(t, err)
	certs, image := t.TempDir(), filepath.Join(t.TempDir(), "image")
	must(t, editor.SaveForNBD(certs))
	must(t, os.WriteFile(image, randomBytes(1, 2<<20), 0o600))
	for _, secured := range []bool{false, true} {
		disk := &nbdtest.Disk{Size: 2 << 20}
		w := watch(disk)
		var sessions sync.Map
		disk.Intercept = func(r *frontend.Request) {
			for len(w.opened) > 0 {
				select {
				case client := <-w.opened:
					sessions.Store(client.Session, true)
				default:
				}
			}
			go func() {
				for s := range sessions.Range {
					if s.(frontend.Session).Probe(t.Context(), true) == frontend.Silent {
						t.Error("a live client seems to be silent")
					}
				}
				disk.Serve(r)
			}()
		}
		server := &nbd.Server{Backend: w}
		uri, options := "nbd://%s/a", "driver=nbd,export=a,host=%s,port=%s"
		if secured {
			server.TLS, uri, options = gateway.ServerTLS(), "nbds://%s/a?tls-certificates="+certs, options+",tls-creds=tls"
		}
		addr := serveTCP(t, server)
		host, port, err := net.SplitHostPort(addr)
		must(t, err)
		tool(t, "nbdcopy", "--request-size=1048576", "--connections=1", image, fmt.Sprintf(uri, addr))
		contains(t, tool(t, "qemu-img", "compare", "--object", "tls-creds-x509,id=tls,endpoint=client,dir="+certs,
			"--image-opts", fmt.Sprintf(options, host, port), "driver=file,filename="+image), "identical")
	}
}

// The client's close is stuck behind more writes than the sockets hold.
func TestAProbeFindsACloseThatHasNotArrived(t *testing.T) {
	arrived, judged := make(chan struct{}), make(chan struct{})
	w := watch(&nbdtest.Disk{Size: 1 << 30, Intercept: func(r *frontend.Request) {
		defer r.Done(frontend.IOError)
		if r.Offset == 0 {
			close(arrived)
			<-judged
		}
	}})
	c, session := overTCP(t, w, nbdclient.Options{})
	must(t, c.Start(&nbdclient.Request{Command: proto.CmdWrite, Data: make([]byte, 4096), Done: func(error) {}}))
	must(t, c.Start(&nbdclient.Request{Command: proto.CmdWrite, Offset: 4096, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
	<-arrived
	time.Sleep(200 * time.Millisecond) // for the sockets to fill
	c.Close()
	if session.Closed() {
		t.Error("the close has arrived, so this test shows nothing")
	}
	expectLife(t, session, true, frontend.Ended)
	if close(judged); <-w.closed {
		t.Error("a close without a goodbye counted as orderly")
	}
}

func TestAUnixSocketNamesItsProcess(t *testing.T) {
	path := filepath.Join(t.TempDir(), "s")
	l, err := net.Listen("unix", path)
	must(t, err)
	w := watch(&nbdtest.Disk{Size: 4096})
	go func() { _ = (&nbd.Server{Backend: w}).Serve(t.Context(), l) }()
	for range 2 {
		c, err := nbdclient.Dial(t.Context(), "unix", path, "a")
		must(t, err)
		defer c.Close()
	}
	first, second := (<-w.opened).Process, (<-w.opened).Process
	if first == "" || first != second {
		t.Errorf("one process is known as %q and as %q", first, second)
	}
	tool(t, "nbdinfo", "--size", "nbd+unix:///a?socket="+path)
	if other := (<-w.opened).Process; other == "" || other == first {
		t.Errorf("two processes are known as %q and %q", first, other)
	}
}
