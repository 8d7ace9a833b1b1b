package nbd_test

import (
	"bytes"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/nbd"
	"causeway/internal/nbd/nbdclient"
	"causeway/internal/nbd/nbdtest"
	"causeway/internal/nbd/proto"
	"causeway/internal/pki"
)

// overTCP connects to a disk through the kernel, whose answers are what these tests are about.
func overTCP(t testing.TB, disk *nbdtest.Disk, o nbdclient.Options) *nbdclient.Client {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go func() { _ = (&nbd.Server{Backend: nbdtest.Backend{"a": disk}}).Serve(t.Context(), l) }()
	socket, err := net.Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	c, err := nbdclient.Connect(t.Context(), socket, "a", o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func TestRepliesSurviveRoundTrips(t *testing.T) {
	for _, simple := range []bool{false, true} {
		disk := &nbdtest.Disk{Size: 1 << 20}
		disk.Intercept = func(r *nbd.Request) {
			for range r.Offset / 4096 % 4 { // up to the three that one reply has bytes for
				if !r.Attended(time.Minute) {
					t.Error("a live client seems to have left")
				}
			}
			if r.Length == 1 {
				r.Done(nbd.ENOSPC)
			} else {
				disk.Serve(r)
			}
		}
		c := overTCP(t, disk, nbdclient.Options{Simple: simple})
		for i := range int64(8) {
			data, got := bytes.Repeat([]byte{byte(i)}, 4096), make([]byte, 4096)
			must(t, c.Write(data, i*4096))
			if err := c.Write(data[:1], i*4096); err != nbd.ENOSPC {
				t.Errorf("a refused write gave %v", err)
			}
			if must(t, c.Read(got, i*4096)); !bytes.Equal(got, data) {
				t.Errorf("block %d reads wrong", i)
			}
		}
	}
}

// Other people's clients must bear a reply that stops after a few bytes.
func TestToolsBearRoundTrips(t *testing.T) {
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
		disk.Intercept = func(r *nbd.Request) {
			if !r.Attended(time.Minute) {
				t.Error("a live client seems to have left")
			}
			disk.Serve(r)
		}
		server := &nbd.Server{Backend: nbdtest.Backend{"a": disk}}
		uri, options := "nbd://%s/a", "driver=nbd,export=a,host=%s,port=%s"
		if secured {
			server.TLS, uri, options = gateway.ServerTLS(), "nbds://%s/a?tls-certificates="+certs, options+",tls-creds=tls"
		}
		addr := serveTCP(t, server)
		host, port, err := net.SplitHostPort(addr)
		must(t, err)
		tool(t, "nbdcopy", "--request-size=65536", image, fmt.Sprintf(uri, addr))
		contains(t, tool(t, "qemu-img", "compare", "--object", "tls-creds-x509,id=tls,endpoint=client,dir="+certs,
			"--image-opts", fmt.Sprintf(options, host, port), "driver=file,filename="+image), "identical")
	}
}

// The client's close is stuck behind more writes than the sockets hold.
func TestRoundTripFindsACloseThatHasNotArrived(t *testing.T) {
	arrived, closed, judged := make(chan struct{}), make(chan struct{}), make(chan struct{})
	c := overTCP(t, &nbdtest.Disk{Size: 1 << 30, Intercept: func(r *nbd.Request) {
		defer r.Done(nbd.EIO)
		if r.Offset != 0 {
			return
		}
		defer close(judged)
		close(arrived)
		<-closed
		if r.Abandoned(0) {
			t.Error("the close has arrived, so this test shows nothing")
		}
		if r.Attended(time.Minute) {
			t.Error("a closed connection seems to be attended")
		}
	}}, nbdclient.Options{})
	must(t, c.Start(&nbdclient.Request{Command: proto.CmdWrite, Data: make([]byte, 4096), Done: func(error) {}}))
	must(t, c.Start(&nbdclient.Request{Command: proto.CmdWrite, Offset: 4096, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
	<-arrived
	time.Sleep(200 * time.Millisecond) // for the sockets to fill
	c.Close()
	close(closed)
	<-judged
}

func BenchmarkRoundTrip(b *testing.B) {
	c := overTCP(b, &nbdtest.Disk{Size: 4096, Intercept: func(r *nbd.Request) {
		r.Attended(time.Minute)
		r.Done(nbd.OK)
	}}, nbdclient.Options{})
	for data := make([]byte, 4096); b.Loop(); {
		if err := c.Write(data, 0); err != nil {
			b.Fatal(err)
		}
	}
}
