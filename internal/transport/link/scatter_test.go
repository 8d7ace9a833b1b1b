package link_test

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// The workstation stops reading now and then, so that the gateway's socket fills in the middle of bodies.
func TestBodiesOfEverySizeArePassedOnThroughFullSockets(t *testing.T) {
	ca := must(pki.NewCA())
	server, s := onLoopback(t, ca, "s1", cluster.Server, link.TCP{})
	gateway, g := onLoopback(t, ca, "g1", cluster.Gateway, link.TCP{})
	workstation, _ := onLoopback(t, ca, "w1", cluster.Client, link.TCP{})
	gateway.Learn(s)
	workstation.Learn(g)
	film := make([]byte, 2*link.MaxBody)
	_, _ = rand.NewChaCha8([32]byte{}).Read(film)
	partOf := func(header []byte) []byte {
		return film[binary.BigEndian.Uint32(header):][:binary.BigEndian.Uint32(header[4:])]
	}
	server.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, nil, buf.Buf{B: partOf(r.Header)}) })
	gateway.Handle(wire.KindForward, func(r *link.Request) {
		gateway.Peer("s1", link.Main).Pass(r.Onward(), wire.KindIO, r.Header, buf.Buf{}, r.Reply)
	})

	var answered sync.WaitGroup
	random := rand.New(rand.NewPCG(3, 4))
	for call := range 400 {
		header := binary.BigEndian.AppendUint32(nil, random.Uint32N(link.MaxBody))
		header = binary.BigEndian.AppendUint32(header, 1+random.Uint32N(link.MaxBody>>random.IntN(7)))
		answered.Add(1)
		workstation.Peer("g1", link.Main).Call(wire.KindForward, header, buf.Buf{}, func(code wire.Code, _ []byte, body buf.Buf) {
			defer answered.Done()
			if code != wire.OK || !bytes.Equal(body.B, partOf(header)) {
				t.Errorf("call %d: %v, with %d bytes that may differ", call, code, len(body.B))
			}
			if call%50 == 0 {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	answered.Wait()
	if made := workstation.Stats().Handshakes + gateway.Stats().Handshakes; made > 4 {
		t.Errorf("%d handshakes were made, so a connection broke", made)
	}
}
