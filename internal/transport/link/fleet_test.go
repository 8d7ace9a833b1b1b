package link_test

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

const ms = time.Millisecond

// fleet is gateways g1… and servers s1… on a simulated network. Servers echo KindIO.
type fleet struct {
	*simnet.Network
	t                 *testing.T
	addresses         []cluster.Address
	gateways, servers []string
	nodes             map[string]*link.Node
}

func simulate(t *testing.T, gateways, servers int, f func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		fl := &fleet{Network: simnet.New(1), t: t, nodes: map[string]*link.Node{}}
		add := func(role cluster.Role, name, rack string) string {
			fl.addresses = append(fl.addresses, cluster.Address{Identity: cluster.Identity{Name: name, Role: role}, Rack: rack, Addr: name + ":1"})
			return name
		}
		for i := range gateways {
			fl.gateways = append(fl.gateways, add(cluster.Gateway, fmt.Sprint("g", i+1), ""))
		}
		for i := range servers {
			fl.servers = append(fl.servers, add(cluster.Server, fmt.Sprint("s", i+1), fmt.Sprint("r", i%3+1)))
		}
		for _, a := range fl.addresses {
			fl.start(a.Name)
		}
		f(t, fl)
	})
}

func (f *fleet) start(name string) *link.Node {
	self := f.addresses[slices.IndexFunc(f.addresses, func(a cluster.Address) bool { return a.Name == name })]
	n := f.outsider(self.Identity)
	n.Handle(wire.KindIO, echo)
	n.Serve(f.Host(name).Listen(self.Addr))
	f.nodes[name] = n
	return n
}

// outsider starts a node that knows the fleet and does not listen.
func (f *fleet) outsider(id cluster.Identity) *link.Node {
	n := link.New(link.Config{Self: id, Network: f.Host(id.Name), Security: simnet.Security{Identity: id}})
	f.t.Cleanup(n.Close)
	n.Learn(f.addresses...)
	return n
}

func echo(r *link.Request) { r.Reply(wire.OK, r.Header, r.Body) }

func (f *fleet) peer(from, to string) *link.Peer { return f.nodes[from].Peer(to, link.Main) }

func (f *fleet) cut(a, b string) {
	f.Cut(a, b)
	f.Cut(b, a)
}

func (f *fleet) monitorAll() {
	for _, g := range f.gateways {
		f.nodes[g].Monitor(f.servers)
	}
	for _, s := range f.servers {
		f.nodes[s].Monitor(f.gateways)
	}
}

// linkUp makes the links that stand in a running cluster.
func (f *fleet) linkUp() {
	f.monitorAll()
	time.Sleep(3*time.Second + time.Duration(len(f.addresses))*40*ms)
}

func (f *fleet) handshakes() (total uint64) {
	for _, n := range f.nodes {
		total += n.Stats().Handshakes
	}
	return total / 2
}

func (f *fleet) wantCell(from, to string, want cluster.Cell) {
	f.t.Helper()
	if got := f.peer(from, to).Cell(); got != want {
		f.t.Fatalf("%s sees its link to %s as %v, want %v", from, to, got, want)
	}
}

// traffic makes a numbered call every gap, whether or not the last has been answered.
type traffic struct {
	t    *testing.T
	stop func()

	mu             sync.Mutex
	made, answered uint64
	longest        time.Duration
}

func drive(t *testing.T, p *link.Peer, gap time.Duration, size int) *traffic {
	tr := &traffic{t: t}
	quit, done := make(chan struct{}), make(chan struct{})
	tr.stop = sync.OnceFunc(func() { close(quit); <-done })
	t.Cleanup(tr.stop)
	body := buf.Buf{B: make([]byte, size)}
	go func() {
		defer close(done)
		for number := uint64(1); ; number++ {
			began := time.Now()
			tr.mu.Lock()
			tr.made++
			tr.mu.Unlock()
			p.Call(wire.KindIO, binary.BigEndian.AppendUint64(nil, number), body, func(code wire.Code, header []byte, got buf.Buf) {
				tr.mu.Lock()
				defer tr.mu.Unlock()
				tr.answered++
				if code != wire.OK || binary.BigEndian.Uint64(header) != number || len(got.B) != size || tr.answered != number {
					t.Errorf("answer %d is to call %d: %v, header %x, %d bytes", tr.answered, number, code, header, len(got.B))
				}
				tr.longest = max(tr.longest, time.Since(began))
			})
			select {
			case <-quit:
				return
			case <-time.After(gap):
			}
		}
	}()
	return tr
}

// finish checks that every call was answered, none later than limit.
func (tr *traffic) finish(limit time.Duration) {
	tr.t.Helper()
	tr.stop()
	time.Sleep(limit)
	tr.mu.Lock()
	defer tr.mu.Unlock()
	tr.t.Logf("%d calls, longest %v", tr.made, tr.longest)
	if tr.answered != tr.made || tr.longest > limit {
		tr.t.Fatalf("%d of %d calls answered, the slowest in %v; want all within %v", tr.answered, tr.made, tr.longest, limit)
	}
}
