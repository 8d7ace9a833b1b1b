package policy

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// thinVolume makes a volume with units of 32 GiB, and returns them.
func (w *world) thinVolume(name string, units, copies int) []*placement.Unit {
	w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: int64(units) << 35, UnitSize: 1 << 35, Copies: copies}})
	return w.state.UnitsOf(w.state.VolumeNamed(name).ID)
}

// percentFull returns the least, the mean and the most.
func (w *world) percentFull() (least, mean, most int64) {
	var all []int64
	for _, id := range w.servers {
		all, mean = append(all, 100*w.used(id)/diskSize), mean+w.used(id)
	}
	return slices.Min(all), 100 * mean / diskSize / int64(len(all)), slices.Max(all)
}

// The writer fills s1's units first, then s2's, and so on, at 270 MiB/s. Each server is promised twice its disk.
func TestASkewedWriterFillsTheClusterBeforeAnyServer(t *testing.T) {
	t.Parallel()
	for copies := 2; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies), func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 4, 8, 1)
			w.thinVolume("a", 512/copies, copies)
			var order []*placement.Unit
			for _, id := range w.servers {
				order = append(order, w.state.Held(id)...)
			}
			for _, u := range order {
				if w.sizes[u.ID] != 0 {
					continue
				}
				w.sizes[u.ID] = u.Size
				if _, mean, most := w.percentFull(); most >= 100 {
					t.Logf("a server is full with the cluster at %d%%, after %d moves for %d copies", mean, w.state.Totals().Moves, copies*len(w.sizes))
					if mean < 75 {
						t.Fail()
					}
					return
				}
				w.run(2 * time.Minute)
			}
			t.Fatal("no server ever filled up")
		})
	}
}

func halfFull(t *testing.T) *world {
	w := newWorld(t, 1, 3, 9, 3)
	for _, u := range w.thinVolume("a", 144, 2) {
		w.sizes[u.ID] = u.Size / 2
	}
	w.run(10 * time.Second)
	return w
}

func TestANewServerIsFilledUnaskedWithinAQuarterOfTheCaps(t *testing.T) {
	w := halfFull(t)
	w.add("s10", "r1")
	for range 600 {
		w.run(time.Second)
		if moving := w.state.Counts().Moving; moving > w.state.Settings().MovesServer/evenShare {
			t.Fatalf("%d moves run at once", moving)
		}
	}
	least, _, most := w.percentFull()
	moves, kept := w.state.Totals().Moves, w.state.Load(w.ids("s10")[0]).Copies
	if most-least > 10 || int(moves) != kept || w.state.Counts().Moving != 0 {
		t.Errorf("servers are %d to %d%% full, and %d moves brought s10 %d copies", least, most, moves, kept)
	}
}

// An evacuated server is the emptiest by far. While its link flaps, nothing may go back to it.
func TestAFlappingServerIsNotFilledAgain(t *testing.T) {
	w := halfFull(t)
	s1 := w.ids("s1")
	w.setCut(s1, w.gateways, true)
	w.run(5 * time.Minute)
	evacuated := w.state.Totals().Moves
	for range 3 {
		w.heal()
		w.run(9 * time.Minute)
		w.setCut(s1, w.gateways, true)
		w.run(10 * time.Second)
	}
	if copies, moves := w.state.Load(s1[0]).Copies, w.state.Totals().Moves; copies != 0 || moves != evacuated {
		t.Fatalf("s1 has %d copies, after %d more moves", copies, moves-evacuated)
	}
	w.heal()
	w.run(20 * time.Minute)
	if least, _, most := w.percentFull(); most-least > 10 {
		t.Errorf("once it is well, servers are %d to %d%% full", least, most)
	}
}

func TestAnEmptyServerGetsOnlyItsShareOfARebuild(t *testing.T) {
	w := newWorld(t, 1, 3, 9, 3)
	w.volume("a", 216)
	w.add("s10", "r1")
	w.run(10 * time.Second)
	w.nodes[1].dead = true
	w.run(6 * time.Minute)
	if got := w.state.Load(w.ids("s10")[0]).Copies; w.state.Load(1).Copies != 0 || got == 0 || got > 8 {
		t.Errorf("it got %d of 48 units, and %d are left", got, w.state.Load(1).Copies)
	}
}

func TestAServerLeadsAgainThoughAnotherIsInTrouble(t *testing.T) {
	w := newWorld(t, 1, 3, 9, 3)
	w.volume("a", 216)
	w.run(10 * time.Second)
	w.setCut([]cluster.NodeID{9}, w.gateways[:1], true)
	w.nodes[1].dead = true
	w.run(10 * time.Second)
	w.boot(1, w.state.Node(1).Identity, "r1")
	w.run(12 * time.Minute)
	if load := w.state.Load(1); load.Primaries < load.Copies*3/8 || len(w.state.Verdicts()) == 0 {
		t.Errorf("s1 leads %d of its %d units, with %d verdicts standing", load.Primaries, load.Copies, len(w.state.Verdicts()))
	}
}

func TestAFullServerIsRelievedBesideLastingFaults(t *testing.T) {
	for name, fault := range map[string]func(w *world){
		"a cut link": func(w *world) { w.setCut(w.ids("s1"), w.gateways[:1], true) },
		"paused moves": func(w *world) {
			w.setCut(w.ids("s1"), w.gateways, true)
			for w.state.Counts().Moving == 0 {
				w.run(Tick)
			}
			w.heal()
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(t, 1, 3, 9, 3)
			w.thinVolume("a", 144, 2)
			s1 := w.ids("s1")[0]
			for _, u := range w.state.Held(s1) {
				w.sizes[u.ID] = u.Size
			}
			fault(w)
			before := w.used(s1)
			w.run(30 * time.Minute)
			if after := w.used(s1); after > before*2/3 {
				t.Fatalf("it has %d of its %d bytes", after, before)
			}
		})
	}
}
