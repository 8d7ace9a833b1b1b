package e2e

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

func (r *rig) evacuateAtOnce() {
	r.Helper()
	r.causeway("settings", "set", "evacuate-after=1s")
}

// holding returns the units of "v" that have a copy on a server, by index.
func (r *rig) holding(server string) (indexes []int) {
	r.Helper()
	for _, u := range r.units("v") {
		if slices.Contains(u.Copies, server) {
			indexes = append(indexes, u.Index)
		}
	}
	return indexes
}

func TestP2ReadsAreFreshThroughEveryGatewayAndAcrossMoves(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.evacuateAtOnce()
	tr := r.startTraffic("v", 12)

	server := r.units("v")[0].Copies[0]
	r.must(r.Lab.Cut(server, "gateways", lab.Fault{}))
	r.until(server+" to be evacuated", func() bool { return len(r.holding(server)) == 0 })
	tr.flowing()
	r.must(r.Lab.HealAll())
	r.calm()

	r.must(r.Lab.Cut("servers", "g2", lab.Fault{}))
	r.awaitVerdict(cluster.VerdictGateway)
	tr.flowing()
	r.must(r.Lab.HealAll())
	r.calm()
	tr.faultless()

	// A primary is deposed without hearing of it, and keeps a gateway to answer.
	primary := r.units("v")[0].Copies[0]
	r.isolate(primary, "g1")
	r.until(primary+" to be deposed", func() bool { return r.units("v")[0].Copies[0] != primary })
	tr.flowing("g2", "g3")
	r.must(r.Lab.HealAll())
	r.calm()
	tr.flowing()
	tr.check()
}

func TestP2DeposedPrimaryAnswersNoRead(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20})
	reader, writer, got := r.connect(0, "v"), r.connect(1, "v"), make([]byte, cluster.BlockSize)
	r.must(writer.Write(stamp("old", 0), 0))
	r.calm()
	r.must(reader.Read(got, 0))
	r.isolate(r.units("v")[0].Copies[0], "g1")
	r.must(writer.Write(stamp("new", 0), 0))
	if err := reader.Read(got, 0); !errors.Is(err, nbd.EIO) {
		t.Fatalf("a read beside the deposed primary gave %.32q and %v, want EIO", got, err)
	}
	r.must(r.Lab.HealAll())
	if r.must(reader.Read(got, 0)); !bytes.Equal(got, stamp("new", 0)) {
		t.Fatalf("after the heal it reads %.32q", got)
	}
}

func TestP4ErrorsThenRecovery(t *testing.T) {
	t.Parallel()
	const limit = 30 * time.Second
	for name, steady := range map[string]func(r *rig, primary string){
		"the cut heals": func(r *rig, _ string) { r.must(r.Lab.HealAll()) },
		"a cut stays with one copy in reach": func(r *rig, primary string) {
			r.isolate(primary)
			r.must(r.Lab.Heal(r.allBut(primary), r.allBut(primary)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			r.needCuts()
			tr := r.startTraffic("v", 1)
			r.calm()
			copies := r.units("v")[0].Copies
			r.isolate(copies...)
			for _, g := range r.Gateways {
				r.until("an error through "+g.Name, func() bool { return tr.Total(g.Name).Errors > 0 })
			}
			if s := tr.Total(); !errors.Is(s.LastError, nbd.EIO) || s.Dropped+s.Hangs > 0 {
				t.Fatalf("want EIO on connections that stay open, got %v (the last: %v)", s, s.LastError)
			}
			steady(r, copies[0])
			since := time.Now()
			tr.flowing()
			if took := time.Since(since); took > limit {
				t.Errorf("recovery took %v", took)
			}
			failed := tr.Total().Errors
			tr.flowing()
			if s := tr.Total(); s.Errors > failed {
				t.Errorf("errors came back: %v", s)
			}
			if s := r.await("status", func(admin.Status) bool { return true }); s.BytesMoved > 0 || len(s.FencedGateways) > 0 {
				t.Errorf("%d bytes moved and %v were fenced, for nothing", s.BytesMoved, s.FencedGateways)
			}
			r.must(r.Lab.HealAll())
			r.calm()
			tr.check()
		})
	}
}

// A flapping link drives the units off one server. Then the leader dies, and the
// link of a server that took some of them flaps too. Its other units leave, which
// shows that only the cooldown holds those back.
func TestP5NoUnitMovesTwiceForAFlappingLink(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.evacuateAtOnce()
	tr := r.startTraffic("v", 24)
	flap := lab.Fault{Down: 900 * time.Millisecond, Up: 300 * time.Millisecond}

	moved := r.holding("s1")
	r.must(r.Lab.Cut("s1", "gateways", flap))
	r.until("s1 to be evacuated", func() bool { return len(r.holding("s1")) == 0 })
	r.must(r.Lab.HealAll())
	leader := r.calm().Leader
	r.must(r.Lab.Kill(leader))
	r.await("a new leader", func(s admin.Status) bool { return s.Leader != leader })
	r.restart(leader)

	second := r.units("v")[moved[0]].Copies[1]
	held := r.holding(second)
	cooling := slices.DeleteFunc(slices.Clone(held), func(unit int) bool { return !slices.Contains(moved, unit) })
	if len(cooling) == len(held) {
		t.Fatalf("%s has no unit that is free to move, so the test would show nothing", second)
	}
	r.must(r.Lab.Cut(second, "gateways", flap))
	r.until("the other units to leave "+second, func() bool { return len(r.holding(second)) <= len(cooling) })
	time.Sleep(5 * time.Second)
	if left := r.holding(second); !slices.Equal(left, cooling) {
		t.Errorf("%s holds units %v, want those that had just moved: %v", second, left, cooling)
	}
	r.must(r.Lab.HealAll())
	r.calm()
	tr.faultless()
	tr.check()
}

// Large requests make the throttled server's queue come and go, at times for over a second.
// It may be called slow, which it is. It is neither cut nor dead, and nobody else is to blame.
func TestACongestedServerIsOnlySlow(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	v := r.create(admin.NewVolume{Name: "v", Size: 24 << 20, UnitSize: 2 << 20, Shared: true})
	var clients []load.Client
	for i := range r.Gateways {
		clients = append(clients, r.Client(i, v, load.Workload{Mix: load.Editing(), Depth: 2, Rate: 100}))
	}
	r.must(load.Fill(r.Context(), clients[:1]))
	r.calm()
	// A port that falls silent without any warning cannot be told from a dead one, so the rate falls in steps.
	r.causeway("lab", "throttle", "s1", "8MiB/s")
	run, err := load.Start(r.Context(), load.Config{Clients: clients, Seed: 1})
	r.must(err)
	time.Sleep(3 * time.Second)
	r.causeway("lab", "throttle", "s1", "2MiB/s")
	time.Sleep(20 * time.Second)
	run.Stop()
	for _, d := range r.decisions() {
		blamesAnother := d.Action == string(placement.ActionSideline) && !slices.Equal(d.Servers, []string{"s1"})
		if d.Verdict != "" && d.Verdict != cluster.VerdictSlow || blamesAnother {
			t.Errorf("%s: %s", d.Verdict, d.Reason)
		}
	}
}
