package link_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

var secret = []byte("the last reel...")

// tap sees all that passes on some connections. It looks for the secret, and changes one bit after each so many bytes.
type tap struct {
	link.Network
	every int

	mu              sync.Mutex
	passed, changed int
	leaked          bool
}

func (t *tap) see(b []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.leaked = t.leaked || bytes.Contains(b, secret)
	t.passed += len(b)
	if t.every > 0 && len(b) > 0 && t.passed/t.every > t.changed {
		b[len(b)*3/4] ^= 1
		t.changed++
	}
}

func (t *tap) check(test *testing.T) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.leaked || t.changed < 3 {
		test.Errorf("the secret leaked: %v, in %d bytes with %d changes", t.leaked, t.passed, t.changed)
	}
}

func (t *tap) Dial(ctx context.Context, addr string) (net.Conn, error) {
	c, err := t.Network.Dial(ctx, addr)
	if err != nil {
		return nil, err
	}
	return tapped{c, t}, nil
}

type tapped struct {
	net.Conn
	tap *tap
}

func (c tapped) Read(p []byte) (int, error) {
	n, err := c.Conn.Read(p)
	c.tap.see(p[:n])
	return n, err
}

func (c tapped) Write(p []byte) (int, error) {
	p = bytes.Clone(p)
	c.tap.see(p)
	return c.Conn.Write(p)
}

// exchangeSecrets makes calls of all sizes to a peer that echoes them, and checks each answer.
func exchangeSecrets(t *testing.T, p *link.Peer, kind wire.Kind, calls int) {
	rng, film := rand.New(rand.NewPCG(1, 2)), bytes.Repeat(secret, link.MaxBody/len(secret))
	for i := range calls {
		header := binary.BigEndian.AppendUint64(bytes.Clone(secret), uint64(i))
		body := film[i%len(secret):][:rng.IntN(1<<20>>rng.IntN(10))]
		answered := make(chan struct{})
		p.Call(kind, header, buf.Buf{B: body}, func(code wire.Code, h []byte, b buf.Buf) {
			defer close(answered)
			if code != wire.OK || !bytes.Equal(h, header) || !bytes.Equal(b.B, body) {
				t.Errorf("call %d, of %d bytes, came back changed, with %v", i, len(body), code)
			}
		})
		select {
		case <-answered:
		case <-time.After(5 * time.Minute):
			t.Fatalf("call %d, of %d bytes, was never answered", i, len(body))
		}
	}
}

func TestTheNetworkCanNeitherReadNorChangeABody(t *testing.T) {
	ca, wires := must(pki.NewCA()), &tap{Network: link.TCP{}, every: 3 << 20}
	_, s := onLoopback(t, ca, "s1", cluster.Server, link.TCP{})
	gateway, _ := onLoopback(t, ca, "g1", cluster.Gateway, wires)
	gateway.Learn(s)
	exchangeSecrets(t, gateway.Peer("s1", link.Main), wire.KindIO, 200)
	wires.check(t)
}

func TestABodyThatIsPassedOnUnopenedArrivesWholeOrNotAtAll(t *testing.T) {
	ca, wires := must(pki.NewCA()), &tap{Network: link.TCP{}, every: 3 << 20}
	_, s := onLoopback(t, ca, "s1", cluster.Server, link.TCP{})
	gateway, g := onLoopback(t, ca, "g1", cluster.Gateway, wires)
	workstation, _ := onLoopback(t, ca, "w1", cluster.Client, link.TCP{})
	gateway.Learn(s)
	workstation.Learn(g)
	var unopened atomic.Int32
	gateway.Handle(wire.KindForward, func(r *link.Request) {
		gateway.Peer("s1", link.Main).Pass(r.Onward(), wire.KindIO, r.Header, r.Body, func(code wire.Code, header []byte, body buf.Buf) {
			if len(body.B) > 2*len(secret) && !bytes.Contains(body.B, secret) {
				unopened.Add(1)
			}
			r.Reply(code, header, body)
		})
	})
	exchangeSecrets(t, workstation.Peer("g1", link.Main), wire.KindForward, 200)
	if wires.check(t); unopened.Load() < 50 {
		t.Errorf("only %d bodies were left unopened", unopened.Load())
	}
}
