package policy

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// flapping is what came of hours of servers flapping under changing leaders.
type flapping struct {
	flaps, leaders, entries, decisions, moves int
	// tooSoon counts the moves that started within ten minutes of their unit's last.
	tooSoon int
	closest time.Duration
}

// flap cuts one server after another from the gateways, each in a rhythm of its own.
func flap(t *testing.T, seed uint64, d time.Duration, cooldown string) flapping {
	w := newWorld(t, seed, 3, 9, 4)
	w.volume("a", 18)
	w.must(&placement.Command{Set: map[string]string{"cooldown": cooldown}})
	w.log, w.entries = nil, 0
	got := flapping{closest: d}
	election := w.upTo(5 * time.Minute)
	run := func(d time.Duration) {
		for end := w.now + d; w.now < end; w.tick() {
			if w.now >= election {
				w.elect()
				election = w.now + w.upTo(5*time.Minute)
				got.leaders++
			}
		}
	}
	for w.now < d {
		server := w.servers[w.rand.IntN(len(w.servers)):][:1]
		period := []time.Duration{400 * time.Millisecond, 4 * time.Second, 30 * time.Second, 2 * time.Minute}[w.rand.IntN(4)]
		for end := w.now + w.upTo(3*time.Minute); w.now < end; got.flaps++ {
			w.setCut(server, w.gateways, true)
			run(Tick + w.upTo(period))
			w.setCut(server, w.gateways, false)
			run(Tick + w.upTo(period))
		}
		run(w.upTo(30 * time.Second))
	}
	if err := w.state.Check(); err != nil {
		t.Fatal(err)
	}

	got.entries, got.decisions = w.entries, len(w.log)
	last := map[cluster.UnitID]int64{}
	for _, d := range w.log {
		for _, u := range d.Units {
			if at, moved := last[u.Unit]; moved && u.Started != "" {
				gap := time.Duration(d.Wall - at)
				if got.closest = min(got.closest, gap); gap < 10*time.Minute {
					got.tooSoon++
				}
			}
			if u.Started != "" || u.Finished != "" {
				last[u.Unit] = d.Wall
			}
			if u.Finished != "" {
				got.moves++
			}
		}
	}
	return got
}

func TestNoUnitMovesTwiceInTenMinutes(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			got := flap(t, seed, 4*time.Hour, "10m")
			t.Logf("%+v", got)
			if got.tooSoon > 0 || got.moves < 50 || got.entries > got.flaps/2 {
				t.Errorf("%+v", got)
			}
		})
	}
}

func TestWithoutTheCooldownUnitsShuttle(t *testing.T) {
	t.Parallel()
	got := flap(t, 0, 4*time.Hour, "1s")
	t.Logf("%+v", got)
	if got.tooSoon == 0 {
		t.Error("this flapping does not test the cooldown")
	}
}

func TestIdleClusterWritesNoEntries(t *testing.T) {
	w := newWorld(t, 1, 3, 6, 3)
	w.volume("a", 12)
	w.setCut(w.servers[:1], w.gateways, true)
	w.run(time.Minute)
	w.heal()
	w.run(12 * time.Minute)
	before := w.entries
	if w.run(time.Hour); w.entries != before || w.state.Totals().Moves == 0 {
		t.Errorf("%d entries in an idle hour, after %d moves", w.entries-before, w.state.Totals().Moves)
	}
}

// Whatever the pattern, moves stay within the caps, and a healed cluster comes to rest whole.
func TestRandomFaultsKeepCapsAndHeal(t *testing.T) {
	for seed := range uint64(12) {
		w := newWorld(t, seed, 4, 24, 6)
		w.volume("a", 120)
		w.must(&placement.Command{Set: map[string]string{"moves-server": "2", "moves-rack": "3", "moves-cluster": "7", "rebuild-after": "20s", "cooldown": "30s"}})
		most := 0
		for range 15 {
			id := w.servers[w.rand.IntN(len(w.servers))]
			switch n := w.state.Node(id); w.rand.IntN(7) {
			case 0:
				w.nodes[id].dead = true
			case 1:
				w.setCut([]cluster.NodeID{id}, w.gateways, true)
			case 2:
				w.must(&placement.Command{Drain: &placement.Switch{Name: n.Name, On: true}})
			case 3:
				w.must(&placement.Command{Rebalance: &placement.Switch{On: true}})
			case 4:
				w.elect()
			default:
				w.heal()
			}
			for range w.rand.IntN(400) {
				w.tick()
				receiving, running := map[cluster.NodeID]int{}, 0
				for _, u := range w.state.Moves() {
					if !u.Paused && !w.state.Node(u.Primary).Down {
						running++
						if receiving[u.Target]++; receiving[u.Target] > 2 || running > 7 {
							t.Fatalf("seed %d: %d moves run, %d of them to %s", seed, running, receiving[u.Target], w.state.Name(u.Target))
						}
					}
				}
				most = max(most, running)
			}
		}
		w.heal()
		for _, id := range w.servers {
			if n := w.state.Node(id); w.nodes[id].dead {
				w.boot(id, n.Identity, n.Rack)
			}
		}
		w.run(3 * time.Minute)
		st := w.planner.Status()
		if len(st.Verdicts) > 0 || st.Units.Degraded+st.Units.Moving+st.Unavailable > 0 || w.state.Switches().Rebalancing || most == 0 {
			t.Errorf("seed %d: after at most %d moves at once it ends as %+v", seed, most, st)
		}
		for _, n := range w.state.Nodes() {
			if copies := w.state.Load(n.ID).Copies; n.Draining && copies > 0 {
				t.Errorf("seed %d: drained %s holds %d units", seed, n.Name, copies)
			}
		}
	}
}

// BenchmarkStep times one Step at 400 × 120 with 400,000 units, with its planning.
func BenchmarkStep(b *testing.B) {
	w := newWorld(b, 1, 20, 400, 120)
	for i := range 4 {
		w.volume(fmt.Sprint("v", i), 100_000)
	}
	w.run(3 * time.Second)
	step := func(b *testing.B) {
		for b.Loop() {
			w.planner.plannedEpoch = 0
			w.planner.Step(w.now)
		}
	}
	b.Run("idle", step)
	w.must(&placement.Command{Rebalance: &placement.Switch{On: true}})
	for i := range 20 {
		w.add(fmt.Sprint("s", 401+i), fmt.Sprint("r", 1+i))
	}
	w.run(2 * time.Second)
	b.Run("rebalancing onto 20 new servers", step)
	w.must(&placement.Command{Rebalance: &placement.Switch{}})
	for _, id := range w.ids("r1") {
		w.must(&placement.Command{Drain: &placement.Switch{Name: w.state.Name(id), On: true}})
	}
	w.run(2 * time.Second)
	b.Run("draining a rack", step)
	b.Run("status", func(b *testing.B) {
		for b.Loop() {
			w.planner.Status()
		}
	})
	for _, id := range w.ids("r2") {
		w.nodes[id].dead = true
	}
	w.run(5 * time.Second)
	b.Run("with another rack dead", step)
	b.Run("reading its progress", func(b *testing.B) {
		for b.Loop() {
			w.planner.progress.watched = 0
			w.planner.watchProgress()
		}
	})
}
