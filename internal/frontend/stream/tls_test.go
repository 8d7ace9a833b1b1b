package stream

import (
	"bytes"
	"crypto/tls"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
)

// countingConn counts writes. It hides its descriptor, so that all pass through it.
type countingConn struct {
	net.Conn
	writes atomic.Int64
}

func (c *countingConn) Write(p []byte) (int, error) {
	c.writes.Add(1)
	return c.Conn.Write(p)
}

func succeeded[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// securedPair returns both ends of a TLS connection on loopback. wrap may replace the server's socket.
func securedPair(t *testing.T, wrap func(net.Conn) net.Conn) (server, client *tls.Conn) {
	ca, gateway := succeeded(pki.NewCA()), cluster.Identity{Name: "g1", Role: cluster.Gateway}
	workstation := succeeded(ca.Issue(cluster.Identity{Name: "w1", Role: cluster.Client}))
	l := succeeded(net.Listen("tcp", "127.0.0.1:0"))
	defer func() { _ = l.Close() }()
	client = tls.Client(succeeded(net.Dial("tcp", l.Addr().String())), workstation.ClientTLS(gateway))
	server = TLSServer(wrap(succeeded(l.Accept())), succeeded(ca.Issue(gateway)).ServerTLS())
	t.Cleanup(func() { _, _ = client.Close(), server.Close() })
	shaken := make(chan error)
	go func() { shaken <- client.Handshake() }()
	if err, other := server.Handshake(), <-shaken; err != nil || other != nil {
		t.Fatal(err, other)
	}
	return server, client
}

func unwrapped(socket net.Conn) net.Conn { return socket }

// sendAndCompare sends one batch of parts of these sizes.
func sendAndCompare(t *testing.T, to *Writer, client io.Reader, sizes ...int) {
	t.Helper()
	var batch Batch
	var want []byte
	source := rand.NewChaCha8([32]byte{byte(len(sizes))})
	for _, size := range sizes {
		part := make([]byte, size)
		_, _ = source.Read(part)
		batch.Add(buf.Buf{B: part})
		want = append(want, part...)
	}
	sent := make(chan error)
	go func() { sent <- batch.Send(to, nil) }()
	got := make([]byte, len(want))
	_, err := io.ReadFull(client, got)
	if other := <-sent; err != nil || other != nil || !bytes.Equal(got, want) {
		t.Fatalf("parts of %v bytes did not arrive as sent: %v, %v", sizes, err, other)
	}
}

func TestEveryBatchArrivesWholeThroughTLS(t *testing.T) {
	server, client := securedPair(t, unwrapped)
	to, random := NewWriter(server, nil), rand.New(rand.NewPCG(1, 2))
	for range 100 {
		sizes := make([]int, 1+random.IntN(5))
		for i := range sizes {
			sizes[i] = 1 + random.IntN(1<<random.IntN(21))
		}
		sendAndCompare(t, to, client, sizes...)
	}
	if recordsOf(server).held != nil {
		t.Error("an idle connection holds a buffer")
	}
}

func TestManyRecordsLeaveInOneWrite(t *testing.T) {
	socket := new(countingConn)
	server, client := securedPair(t, func(c net.Conn) net.Conn {
		socket.Conn = c
		return socket
	})
	socket.writes.Store(0)
	sendAndCompare(t, NewWriter(server, nil), client, 28, 1<<20)
	if n := socket.writes.Load(); n > 10 {
		t.Errorf("65 records took %d writes", n)
	}
}

func TestReadingGoesOnAfterALookAheadTimesOut(t *testing.T) {
	server, client := securedPair(t, unwrapped)
	in := NewReader(server)
	defer in.Release()
	if ahead := in.Peek(SocketBuffer).B; len(ahead) > 0 {
		t.Fatalf("saw %q before anything was sent", ahead)
	}
	succeeded(client.Write([]byte("later")))
	got := make([]byte, 5)
	if _, err := io.ReadFull(in, got); err != nil || string(got) != "later" {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestLookingAheadAgainAndAgainMakesLittleGarbage(t *testing.T) {
	l := succeeded(net.Listen("tcp", "127.0.0.1:0"))
	client, server := succeeded(net.Dial("tcp", l.Addr().String())), succeeded(l.Accept())
	defer func() { _, _, _ = l.Close(), client.Close(), server.Close() }()
	sent := bytes.Repeat([]byte("request "), 4<<10)
	succeeded(client.Write(sent))
	in := NewReader(server)
	defer in.Release()
	succeeded(io.ReadFull(in, make([]byte, 8)))
	for in.Arrived(nil) < len(sent)-8 {
		runtime.Gosched()
	}
	const looks = 1000
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	for range looks {
		ahead := in.Peek(SocketBuffer)
		if !bytes.Equal(ahead.B, sent[8:]) {
			t.Fatalf("saw %d bytes that are not the %d unread ones", len(ahead.B), len(sent)-8)
		}
		ahead.Release()
	}
	runtime.ReadMemStats(&after)
	if each := int(after.TotalAlloc-before.TotalAlloc) / looks; each > len(sent)/2 { // the race detector has pools drop a quarter
		t.Errorf("each look at %d bytes allocated %d", len(sent), each)
	}
}
