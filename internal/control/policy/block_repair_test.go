package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Whatever faults stay, no unit is left on one copy with nothing said, and none moves twice in ten minutes.
func TestLastingFaultsAreMendedOrExplained(t *testing.T) {
	t.Parallel()
	repaired := 0
	for seed := range uint64(40) {
		w := newWorld(t, seed, 3, 6+int(seed%3)*3, 3)
		w.volume("a", 18)
		var faults []string
		for range 1 + w.rand.IntN(3) {
			id, kind := w.servers[w.rand.IntN(len(w.servers))], w.rand.IntN(6)
			n, record := w.nodes[id], w.state.Node(id)
			faults = append(faults, fmt.Sprint(kind, " on ", record.Name))
			switch kind {
			case 0:
				n.dead = true
			case 1:
				n.status.DiskHung = true
			case 2:
				n.status.Used, n.status.Full, n.refuses = diskSize, true, true
			case 3:
				w.setCut([]cluster.NodeID{id}, slices.Concat(w.state.Partners(id)[:1], w.gateways[:w.rand.IntN(4)]), true)
			default:
				n.refuses = true
			}
			if kind == 2 || kind == 4 {
				n.boots = nil
				w.boot(id, record.Identity, record.Rack)
			}
			if w.run(w.upTo(2 * time.Minute)); w.rand.IntN(3) == 0 {
				w.elect()
			}
		}
		w.run(25 * time.Minute)
		st := w.planner.Status()
		if st.Units.Degraded > 0 && st.Units.Moving+len(st.Notes)+len(st.Waits) == 0 {
			t.Errorf("seed %d, faults %q: units stay on one copy, and status is %+v", seed, faults, st)
		}
		if len(faults) == 1 && st.Units.Degraded > 0 {
			t.Errorf("seed %d: the one fault %q is not mended: %+v", seed, faults, st)
		}
		last := map[cluster.UnitID]int64{}
		for _, d := range w.log {
			for _, u := range d.Units {
				if at, moved := last[u.Unit]; moved && u.Started != "" && time.Duration(d.Wall-at) < 10*time.Minute {
					t.Errorf("seed %d, faults %q: unit %v moves again after %v", seed, faults, u.Unit, time.Duration(d.Wall-at))
				}
				if u.Started != "" || u.Finished != "" {
					last[u.Unit] = d.Wall
				}
				if u.Finished == placement.MoveStalled {
					repaired++
				}
			}
		}
	}
	if repaired == 0 {
		t.Error("no stalled copy was replaced")
	}
}

// Units of very different sizes end up even by bytes, with little moved beyond what had to be.
func TestRebalanceEvensOutBytes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(4) {
		w := newWorld(t, seed, 3, 6, 3)
		w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: "a", Size: 300 << 36, UnitSize: 1 << 36}})
		var total int64
		for u := range w.state.Units() {
			x := w.rand.Float64()
			w.sizes[u.ID] = int64(x * x * x * (8 << 30))
			if u.Holds(w.servers[0]) {
				w.sizes[u.ID] *= 3
			}
			total += 2 * w.sizes[u.ID]
		}
		for i := range 3 {
			w.add(fmt.Sprint("s", 7+i), fmt.Sprint("r", 1+i))
		}
		w.run(5 * time.Second)
		mean := total / int64(len(w.servers))
		var needed, moved int64
		for _, id := range w.servers {
			needed += max(0, w.used(id)-mean)
		}
		w.must(&placement.Command{Rebalance: &placement.Switch{On: true}})
		for w.state.Switches().Rebalancing && w.now < time.Hour {
			w.tick()
		}
		for _, d := range w.log {
			for _, u := range d.Units {
				if u.Finished != "" {
					moved += w.sizes[u.Unit]
				}
			}
		}
		t.Logf("seed %d: %d moves took %d GiB, where %d had to move", seed, w.state.Totals().Moves, moved>>30, needed>>30)
		if w.state.Switches().Rebalancing || moved > needed*3/2 {
			t.Errorf("seed %d: moved %d GiB for %d, and ended: %v", seed, moved>>30, needed>>30, !w.state.Switches().Rebalancing)
		}
		for _, id := range w.servers {
			if used := w.used(id); used < mean*9/10 || used > mean*11/10 {
				t.Errorf("seed %d: %s has %d GiB, and the mean is %d", seed, w.state.Name(id), used>>30, mean>>30)
			}
		}
	}
}

// No report shows any of these copies under way, and the last waits for longer than RebuildAfter.
func TestCopiesThatWaitTheirTurnAreNotRebuilt(t *testing.T) {
	w := newWorld(t, 1, 3, 3, 3)
	w.volume("a", 600)
	id := w.servers[0]
	n, record := w.nodes[id], w.state.Node(id)
	n.narrow, n.boots = true, nil
	w.boot(id, record.Identity, record.Rack)
	w.run(2 * w.planner.patience())
	if w.state.Counts().Degraded == 0 {
		t.Fatal("the copies ended too soon for the test to show anything")
	}
	for _, d := range w.log {
		if slices.ContainsFunc(d.Units, func(u placement.Touched) bool { return u.Started != "" }) {
			t.Fatalf("a move began after %v", time.Duration(d.Wall))
		}
	}
}
