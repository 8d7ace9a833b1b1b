package manager

import (
	"context"
	"flag"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

var (
	fleetServers  = flag.Int("fleet-servers", 200, "the servers in the test of commands in a fleet")
	fleetGateways = flag.Int("fleet-gateways", 2, "its gateways")
)

// give waits for a command as the admin API does.
func (f *fleet) give(c placement.Command) time.Duration {
	m, ctx, began := f.leader(), f.t.Context(), time.Now()
	c.Request = cluster.NewNonce()
	result, err := m.Propose(ctx, &c)
	if err == nil {
		m.Unheard(ctx, result.Epoch, cluster.Gateway)
		err = ctx.Err()
	}
	racks, enough := m.AwaitCatalogs(ctx, c.Request)
	saved := enough || len(racks) > 0
	if err != nil || !saved {
		f.t.Fatal("a command failed, or was not saved:", err)
	}
	return time.Since(began)
}

// informed counts the nodes that have applied an epoch.
func (f *fleet) informed(e cluster.Epoch) (count int) {
	for _, n := range f.nodes {
		if n.View().Epoch >= e {
			count++
		}
	}
	return count
}

func TestCommandsInAFleetWaitOnlyForThoseWhomTheyConcern(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, *fleetServers, *fleetGateways)
		defer time.Sleep(time.Minute)
		defer f.crashAll()
		for _, n := range f.nodes {
			link.Answer(n.link, wire.KindSave, func(context.Context, cluster.Identity, wire.Save) (struct{}, wire.Code) {
				return struct{}{}, wire.OK
			})
		}
		time.Sleep(8 * time.Second)
		var epoch cluster.Epoch
		var longest time.Duration
		for i := range 20 {
			name := fmt.Sprint("v", i)
			longest = max(longest, f.give(placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: 12 << 30, UnitSize: 1 << 30}}))
			f.leader().View(func(s *placement.State) { epoch = s.Epoch() })
			if woken := f.informed(epoch); i == 0 && woken > 2*12+*fleetGateways {
				t.Errorf("a volume of 12 units woke %d nodes", woken)
			}
			longest = max(longest, f.give(placement.Command{TrashVolume: &placement.TrashVolume{Name: name, Now: i%2 == 0}}))
		}
		t.Log("the longest command took", longest)
		if longest > 60*time.Millisecond {
			t.Fail()
		}
		time.Sleep(5 * time.Second)
		if informed := f.informed(epoch + 1); informed != len(f.nodes) {
			t.Errorf("in the end %d nodes of %d have heard", informed, len(f.nodes))
		}
	})
}

func TestANewNodeIsRefusedPastTheLimit(t *testing.T) {
	simulate(t, func(f *fleet) {
		for i := 4; i <= placement.MaxGateways; i++ {
			a := addressOf(fmt.Sprint("g", i), cluster.Gateway)
			joined, err := f.leader().leader.Load().join(f.t.Context(), a.Identity, wire.Join{Addr: a.Addr, Boot: 1, Release: f.nodes["g1"].link.Release()})
			if err != nil || joined.ID == 0 {
				f.t.Fatalf("%s: %+v, %v", a.Name, joined, err)
			}
		}
		if err := f.join(addressOf("extra", cluster.Gateway), wire.Join{}, nil); !strings.Contains(fmt.Sprint(err), "limit of 200 gateways") {
			f.t.Errorf("one more gateway got %v", err)
		}
		f.crash("g1")
		for _, a := range []cluster.Address{addressOf("g1", cluster.Gateway), serverAddress(7)} {
			if err := f.join(a, wire.Join{}, nil); err != nil {
				f.t.Error(err)
			}
		}
	})
}
