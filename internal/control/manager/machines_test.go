package manager

import (
	"context"
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/testbed/bays"
	"causeway/internal/transport/link"
)

// onMachines is simulate with three machines of three servers. h1 has s1, s4 and s7.
func onMachines(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 0, 3)
		defer time.Sleep(time.Minute)
		defer f.crashAll()
		for i := range 9 {
			a := serverAddress(i + 1)
			_, machine := bays.Layout{Servers: 9, Racks: racks, Disks: 3}.Place(i)
			if err := f.join(a, wire.Join{MachineName: machine}, nil); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(5 * time.Second)
		test(f)
	})
}

func TestEachMachineBearsWitnessOnce(t *testing.T) {
	onMachines(t, func(f *fleet) {
		machines := map[string]int{}
		for _, w := range f.leader().leader.Load().chooseProbers(f.id("s1"), f.id("s2")) {
			machines[f.nodes["g1"].View().Node(w.id).Machine().Name]++
		}
		if got := fmt.Sprint(machines); got != "map[g1:1 g2:1 g3:1 h3:1]" {
			t.Error(got)
		}
	})
}

// Only s4 is busy. Both the leader and s1 must count that for s1's port.
func TestAPortCarriesWhatAllItsServersDo(t *testing.T) {
	onMachines(t, func(f *fleet) {
		const size, gap = 10_000, time.Millisecond
		ctx, stop := context.WithCancel(f.t.Context())
		defer stop()
		link.Answer(f.nodes["s4"].link, wire.KindEcho, func(context.Context, cluster.Identity, bool) (struct{}, wire.Code) {
			return struct{}{}, wire.OK
		})
		peer := f.nodes["g1"].link.Peer("s4", link.Main)
		go func() {
			for wait.Sleep(ctx, gap) {
				go func() { _ = member.Echo(ctx, peer, buf.Buf{B: make([]byte, size)}, false) }()
			}
		}()
		f.cut("s1", "g1", "g2", "g3", "s2", "s3", "s5", "s6", "s8", "s9") // or a quick connection would clear the port
		work, _ := f.leader().leader.Load().meterPort(ctx, wire.Meter{Node: f.id("s1"), For: 100 * gap, Quick: 20 * gap})
		rate, err := f.nodes["s1"].NeighboursRate(ctx, time.Second)
		for who, got := range map[string]float64{"the leader": float64(work.Bytes) * 10, "s1": rate} {
			if want := size / gap.Seconds(); got < 0.9*want || got > 1.1*want || err != nil {
				t.Errorf("%s counted %.0f bytes a second of %.0f: %v", who, got, want, err)
			}
		}
	})
}

func TestAMachinesServersShareItsRateOfCopying(t *testing.T) {
	c, settings := copiers{}, cluster.DefaultSettings()
	settings.CopyRateMachine = 512 << 20
	on := func(machine string, id cluster.NodeID) int64 {
		return c.share(0, &cluster.Node{ID: id, Address: cluster.Address{Rack: machine, MachineName: machine}}, true, settings)
	}
	for id := range cluster.NodeID(8) {
		on("h1", id)
	}
	if got := on("h1", 0); got != 64<<20 {
		t.Errorf("one of eight may copy %d bytes a second", got)
	}
	if got := on("h2", 8); got != settings.CopyRateMachine {
		t.Errorf("a lone server may copy %d bytes a second", got)
	}
}
