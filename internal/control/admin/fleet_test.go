package admin

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/manager"
	"causeway/internal/control/member"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// fleet is three real managers with their services, on a simulated network.
// Its servers and gateways join and report, and serve nothing.
type fleet struct {
	*Client
	t        *testing.T
	net      *simnet.Network
	services map[string]*Service
	members  map[string]*member.Member
	names    []string
	stops    []func()
	// gatewayLinks let a test answer in the gateways' place.
	gatewayLinks []*link.Node
}

func simulate(t *testing.T, test func(*testing.T, *fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fleet{t: t, net: simnet.New(1), services: map[string]*Service{}, members: map[string]*member.Member{}}
		ctx, cancel := context.WithCancel(t.Context())
		defer func() {
			cancel()
			for _, stop := range f.stops {
				stop()
			}
			time.Sleep(time.Minute)
		}()
		managers := []cluster.Address{address("m1", cluster.Manager), address("m2", cluster.Manager), address("m3", cluster.Manager)}
		var endpoints []Endpoint
		for _, a := range managers {
			l := f.link(a)
			m := must(manager.Start(ctx, manager.Config{Link: l, Self: a, Managers: managers, FS: disk.NewMem(1), Log: quiet}))(t)
			f.services[a.Name] = NewService(m, l, a.Name, Options{})
			f.stops, endpoints = append(f.stops, m.Close), append(endpoints, f.services[a.Name])
		}
		f.Client = NewClient(endpoints...)
		f.AcceptStale = true
		for i := range 9 {
			a := address(fmt.Sprint("g", i-5), cluster.Gateway)
			if i < 6 {
				a = address(fmt.Sprint("s", i+1), cluster.Server)
				a.Rack = fmt.Sprint("r", i%3+1)
			}
			f.members[a.Name] = must(member.Join(ctx, member.Config{
				Link: f.link(a), Self: a.Identity, Managers: managers, Log: quiet,
				Join:   wire.Join{Addr: a.Addr, Rack: a.Rack, Boot: cluster.Nonce(i + 1), Capacity: 1 << 40},
				Apply:  func(*member.Member, *cluster.Delta) {},
				Status: func() wire.Status { return wire.Status{Capacity: 1 << 40} },
			}))(t)
		}
		time.Sleep(20 * time.Second)
		test(t, f)
	})
}

var quiet = slog.New(slog.DiscardHandler)

func must[T any](v T, err error) func(*testing.T) T {
	return func(t *testing.T) T {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return v
	}
}

func address(name string, role cluster.Role) cluster.Address {
	return cluster.Address{Identity: cluster.Identity{Name: name, Role: role}, Addr: name + ":1"}
}

func (f *fleet) link(a cluster.Address) *link.Node {
	host := f.net.Host(a.Name)
	l := link.New(link.Config{Self: a.Identity, Network: host, Security: simnet.Security{Identity: a.Identity}, Log: quiet})
	l.Serve(host.Listen(a.Addr))
	f.names, f.stops = append(f.names, a.Name), append(f.stops, l.Close)
	if a.Role == cluster.Gateway {
		f.gatewayLinks = append(f.gatewayLinks, l)
		link.Answer(l, wire.KindLastWords, func(context.Context, cluster.Identity, wire.LastWords) ([]wire.LastWord, wire.Code) {
			return nil, wire.OK
		})
	}
	if a.Role == cluster.Server {
		link.Answer(l, wire.KindSave, func(context.Context, cluster.Identity, wire.Save) (struct{}, wire.Code) { return struct{}{}, wire.OK })
	}
	return l
}

func (f *fleet) cut(a string, others ...string) {
	for _, b := range others {
		f.net.Cut(a, b)
		f.net.Cut(b, a)
	}
}

func (f *fleet) status() Status {
	f.t.Helper()
	return must(f.Status(f.t.Context()))(f.t)
}

// roles returns the leader and one follower.
func (f *fleet) roles() (leader, follower string) {
	if leader = f.status().Leader; leader == "m1" {
		return leader, "m2"
	}
	return leader, "m1"
}

func (f *fleet) create(name string) Volume {
	f.t.Helper()
	return must(f.CreateVolume(f.t.Context(), NewVolume{Name: name, Size: 1 << 30, Open: true}))(f.t)
}
