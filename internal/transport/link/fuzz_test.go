package link

import (
	"bytes"
	"net"
	"testing"
	"testing/synctest"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// replay is a connection that reads fixed bytes and writes nowhere.
type replay struct {
	net.Conn
	input *bytes.Reader
}

func (r replay) Read(p []byte) (int, error)  { return r.input.Read(p) }
func (r replay) Write(p []byte) (int, error) { return len(p), nil }

// FuzzFrames feeds each end of a connection whatever a holder of a valid certificate might send.
func FuzzFrames(f *testing.F) {
	var all batch
	for typ := frameHello; typ <= frameDirectory+1; typ++ {
		var one batch
		one.add(typ, uint8(wire.KindIO), 1, []byte("s1"), padding(5))
		f.Add(one.plain, true)
		f.Add(one.plain, false)
		all.add(frameCall, uint8(wire.KindIO)+uint8(typ)%2, uint64(typ), nil, padding(9))
	}
	f.Add(all.plain, true)
	f.Add(prefix{typ: frameCall, tag: uint8(wire.KindIO), header: 1<<32 - 1, body: 1<<32 - 1}.appendTo(nil), true)
	f.Fuzz(func(t *testing.T, input []byte, accepted bool) {
		synctest.Test(t, func(t *testing.T) {
			n := New(Config{Self: cluster.Identity{Name: "s2", Role: cluster.Server}})
			defer n.Close()
			n.Handle(wire.KindIO, func(r *Request) { r.Reply(wire.OK, r.Header, r.Body) })
			n.Handle(wire.KindApply, func(*Request) { t.Error("a gateway made a server's call") })
			raw, _ := net.Pipe()
			sock := newSocket(replay{raw, bytes.NewReader(input)})
			c := n.newConn(sock, sock, Proof{Identity: cluster.Identity{Name: "g1", Role: cluster.Gateway}})
			c.accepted, c.peer = accepted, n.Peer("g1", Main)
			c.peer.Call(wire.KindSeen, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) {
				t.Error("a call was answered on a connection that did not carry it")
			})
			c.start()
			<-c.ctx.Done()
			synctest.Wait()
			if c.load != (load{}) || n.outbox.corks.Load() != 0 {
				t.Errorf("left behind: %+v, %d corks", c.load, n.outbox.corks.Load())
			}
		})
	})
}
