package link

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/carry"
	"causeway/internal/transport/seal"
)

// replay is a connection that reads fixed bytes and writes nowhere.
type replay struct {
	net.Conn
	input *bytes.Reader
}

func (r replay) Read(p []byte) (int, error)  { return r.input.Read(p) }
func (r replay) Write(p []byte) (int, error) { return len(p), nil }

// distrust is a Security that fails every handshake.
type distrust struct{ Security }

func (distrust) Server(net.Conn) (net.Conn, Proof, error) { return nil, Proof{}, errProtocol }

// FuzzFrames feeds each end of a connection whatever a holder of a valid certificate might send.
func FuzzFrames(f *testing.F) {
	var all batch
	for typ := frameHello; typ <= frameTaken+1; typ++ {
		var one batch
		one.add(typ, uint8(wire.KindIO), 1, []byte("s1"), padding(5))
		f.Add(one.plain, true)
		f.Add(one.plain, false)
		all.add(frameCall, uint8(wire.KindIO)+uint8(typ)%2, uint64(typ), nil, padding(9))
	}
	f.Add(all.plain, true)
	for _, size := range []uint32{copyLimit, copyLimit + 1} {
		var large batch
		large.add(frameTurn, uint8(Main), 1, nil, buf.Buf{})
		large.add(frameCall, uint8(wire.KindApply), 1, nil, padding(size))
		large.add(frameCall.in(seal.BestSuite()), uint8(wire.KindIO), 4, nil, padding(size))
		large.add(frameCall, uint8(wire.KindIO), 2, []byte("header"), padding(size))
		for kind := carry.Probe; kind <= carry.Back; kind++ { // the first frame of a stranger's stream, and its like
			header := append([]byte{1, 2, 19: 0}, "\x02g1\x02s2"...)
			large.add(frameCarry, uint8(kind), 3, header, padding(size))
		}
		sock := &socket{holding: true}
		if err := large.encode(sock, sock); err != nil {
			f.Fatal(err)
		}
		f.Add(bytes.Clone(sock.held), true)
		f.Add(bytes.Clone(sock.held), false)
	}
	f.Add(prefix{typ: frameCall, tag: uint8(wire.KindIO), header: 1<<32 - 1, body: 1<<32 - 1}.appendTo(nil), true)
	f.Fuzz(func(t *testing.T, input []byte, accepted bool) {
		synctest.Test(t, func(t *testing.T) {
			n := New(Config{Self: cluster.Identity{Name: "s2", Role: cluster.Server}, Security: distrust{}})
			defer n.Close()
			n.Handle(wire.KindIO, func(r *Request) { r.Reply(wire.OK, r.Header, r.Body) })
			n.Handle(wire.KindApply, func(*Request) { t.Error("a gateway made a server's call") })
			raw, _ := net.Pipe()
			sock := newSocket(replay{raw, bytes.NewReader(input)})
			c := n.newConn(sock, sock, Proof{Identity: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
			c.accepted, c.peer, c.contact = accepted, n.trunkTo("g1", Main), n.keyring.Contact("g1", "")
			n.Peer("g1", Main).Call(wire.KindSeen, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) {
				t.Error("a call was answered on a connection that did not carry it")
			})
			c.start()
			<-c.ctx.Done()
			synctest.Wait()
			if c.load != (load{}) || c.carried.Take(0, nil) || n.outbox.corks.Load() != 0 {
				t.Errorf("left behind: %+v, %d corks", c.load, n.outbox.corks.Load())
			}
		})
	})
}
