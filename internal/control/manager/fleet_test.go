package manager

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// fleet is three real managers on a simulated network, with servers and
// gateways that are members and nothing more: tests make their requests for them.
type fleet struct {
	t         testing.TB
	net       *simnet.Network
	addresses []cluster.Address // the managers'
	disks     map[string]*disk.Mem
	managers  map[string]*Manager

	mu    sync.Mutex
	nodes map[string]*node
	stops map[string]func()
}

type node struct {
	*member.Member
	link *link.Node

	mu      sync.Mutex
	units   map[cluster.UnitID]cluster.Unit
	volumes int
	status  wire.Status
	floors  func() []wire.Floor // may be nil
}

func addressOf(name string, role cluster.Role) cluster.Address {
	return cluster.Address{Identity: cluster.Identity{Name: name, Role: role}, Addr: name + ":1"}
}

const racks = 3

func serverAddress(i int) cluster.Address {
	a := addressOf(fmt.Sprint("s", i), cluster.Server)
	a.Rack = fmt.Sprint("r", (i-1)%racks+1)
	return a
}

func newFleet(t testing.TB, servers, gateways int) *fleet {
	f := &fleet{t: t, net: simnet.New(1), disks: map[string]*disk.Mem{}, managers: map[string]*Manager{}, nodes: map[string]*node{}, stops: map[string]func(){}}
	for i := range 3 {
		a := addressOf(fmt.Sprint("m", i+1), cluster.Manager)
		f.addresses, f.disks[a.Name] = append(f.addresses, a), disk.NewMem(uint64(i))
	}
	for _, a := range f.addresses {
		f.startManager(a)
	}
	var joining sync.WaitGroup
	for i := range servers + gateways {
		a := addressOf(fmt.Sprint("g", i+1-servers), cluster.Gateway)
		if i < servers {
			a = serverAddress(i + 1)
		}
		joining.Go(func() {
			if err := f.join(a, wire.Join{}, nil); err != nil {
				t.Error(err)
			}
		})
	}
	joining.Wait()
	return f
}

// simulate runs a test on a settled fleet of six servers and three gateways, in virtual time.
func simulate(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 6, 3)
		defer time.Sleep(time.Minute)
		defer f.crashAll()
		time.Sleep(5 * time.Second)
		test(f)
	})
}

func (f *fleet) serve(a cluster.Address) (*link.Node, *slog.Logger) {
	log := slog.New(slog.DiscardHandler)
	if _, test := f.t.(*testing.T); test {
		log = slog.New(slog.NewTextHandler(f.t.Output(), &slog.HandlerOptions{Level: slog.LevelWarn})).With("node", a.Name)
	}
	host := f.net.Host(a.Name)
	l := link.New(link.Config{Self: a.Identity, Network: host, Security: simnet.Security{Identity: a.Identity}, Log: log})
	l.Serve(host.Listen(a.Addr))
	return l, log
}

func (f *fleet) startManager(a cluster.Address) {
	l, log := f.serve(a)
	f.disks[a.Name].SetLatency(2 * time.Millisecond)
	m, err := Start(context.Background(), Config{Link: l, Self: a, Managers: f.addresses, FS: f.disks[a.Name], Log: log})
	if err != nil {
		f.t.Fatal(err)
	}
	f.managers[a.Name] = m
	f.mu.Lock()
	defer f.mu.Unlock()
	f.stops[a.Name] = func() {
		delete(f.managers, a.Name)
		m.Close()
		l.Close()
	}
}

func (f *fleet) join(a cluster.Address, join wire.Join, holdings []wire.Holding) (err error) {
	l, log := f.serve(a)
	ctx, cancel := context.WithCancel(context.Background())
	n := &node{link: l, units: map[cluster.UnitID]cluster.Unit{}}
	f.mu.Lock()
	f.stops[a.Name] = func() {
		cancel()
		l.Close()
	}
	f.mu.Unlock()
	join.Addr, join.Rack, join.Boot, join.Capacity = a.Addr, a.Rack, cluster.NewNonce(), 1<<50
	n.Member, err = member.Join(ctx, member.Config{
		Link: l, Self: a.Identity, Managers: f.addresses, Join: join, Log: log,
		Inventory: func() wire.Inventory { return wire.Inventory{Holdings: holdings} },
		Apply: func(_ *member.Member, d *cluster.Delta) {
			n.mu.Lock()
			defer n.mu.Unlock()
			units := d.Units
			for _, r := range d.Routes { // a gateway's
				units = append(units, cluster.Unit{ID: r.Unit, Epoch: r.Epoch, Primary: r.Copies[0], Secondary: r.Copies[1]})
			}
			for _, u := range units {
				if n.units[u.ID].Epoch == 0 && u.ID.Index() == 0 {
					n.volumes++
				}
				n.units[u.ID] = u
			}
		},
		Status: func() wire.Status {
			n.mu.Lock()
			defer n.mu.Unlock()
			if n.floors != nil {
				n.status.Floors = n.floors()
			}
			return n.status
		},
	})
	f.mu.Lock()
	defer f.mu.Unlock()
	f.nodes[a.Name] = n
	return err
}

func (f *fleet) crash(names ...string) {
	for _, name := range names {
		f.net.Host(name).Crash()
		f.stops[name]()
		delete(f.stops, name)
	}
}

func (f *fleet) crashAll() {
	for name := range f.stops {
		f.crash(name)
	}
}

func (f *fleet) cut(a string, others ...string) {
	for _, b := range others {
		f.net.Cut(a, b)
		f.net.Cut(b, a)
	}
}

func (f *fleet) leader() *Manager {
	f.t.Helper()
	for range 1000 {
		for _, m := range f.managers {
			if m.Status().Leading {
				return m
			}
		}
		time.Sleep(10 * time.Millisecond)
	}
	f.t.Fatal("no manager leads")
	return nil
}

func (f *fleet) create(name string, units int64) placement.Result {
	m := f.leader()
	result, err := m.Propose(context.Background(), &placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: units << 30, UnitSize: 1 << 30}})
	if err == nil {
		m.Unheard(context.Background(), result.Epoch, cluster.Gateway)
	}
	if err != nil {
		f.t.Error(err)
	}
	return result
}

func (f *fleet) id(name string) cluster.NodeID { return f.nodes[name].Joined().ID }

// degrade asks, as a server would, to write alone on all that it shares with
// its partner. It returns how many units it asked for and how many it got.
func (f *fleet) degrade(asker, partner string, cause wire.Cause, patience time.Duration) (asked, granted int) {
	n, self := f.nodes[asker], f.id(asker)
	change := wire.Change{Kind: wire.Degrade, Cause: cause, Partner: f.id(partner)}
	n.mu.Lock()
	for _, u := range n.units {
		if u.Current(self) && u.Current(change.Partner) {
			change.Claims = append(change.Claims, wire.Claim{Unit: u.ID, Epoch: u.Epoch})
		}
	}
	n.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), patience)
	defer cancel()
	changed, _ := n.Change(ctx, change)
	for _, u := range changed.Units {
		if u.Degraded && u.Primary == self {
			granted++
		}
	}
	return len(change.Claims), granted
}

// partnerOf returns a server that shares a unit with this one.
func (f *fleet) partnerOf(name string) (partner string) {
	f.leader().View(func(s *placement.State) { partner = s.Name(s.Partners(f.id(name))[0]) })
	return partner
}

func (f *fleet) verdicts() (standing []placement.Standing) {
	f.leader().View(func(s *placement.State) { standing = append(standing, s.Verdicts()...) })
	return standing
}
