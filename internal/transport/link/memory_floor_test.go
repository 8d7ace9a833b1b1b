package link_test

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// Each connection may have one large read under way, however little memory is left.
func TestManyGatewaysKeepToAServersMemory(t *testing.T) {
	const gateways, each, memory, size = 80, 4, 64 << 20, 1 << 20
	simulate(t, gateways, 1, func(t *testing.T, f *fleet) {
		self := cluster.Address{Identity: cluster.Identity{Name: "s9", Role: cluster.Server}, Rack: "r9", Addr: "s9:1"}
		n := link.New(link.Config{Self: self.Identity, Network: f.Host(self.Name), Security: simnet.Security{Identity: self.Identity}, Memory: memory})
		t.Cleanup(n.Close)
		n.Learn(f.addresses...)
		reads := make(chan *link.Request, gateways*each)
		n.Handle(wire.KindIO, func(r *link.Request) {
			r.Expect(size)
			reads <- r
		})
		n.Serve(f.Host(self.Name).Listen(self.Addr))
		for _, g := range f.gateways {
			f.nodes[g].Learn(self)
			for range each {
				f.peer(g, self.Name).Call(wire.KindIO, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) {})
			}
		}
		time.Sleep(2 * time.Second)
		held := len(reads) * size
		if held == 0 || held > memory+gateways*size {
			t.Fatalf("%d reads are held", len(reads))
		}
		for range cap(reads) {
			(<-reads).Reply(wire.OK, nil, buf.Buf{})
		}
		known.Bug(t, known.Always, held > memory, fmt.Sprintf("reads hold %d MiB of a server's %d", held>>20, memory>>20))
	})
}
