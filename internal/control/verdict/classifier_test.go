package verdict_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/verdict"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/pattern"
)

// reports returns what each node of a fleet says of a matrix.
func reports(f pattern.Fleet, cell func(server, gateway int) cluster.Cell) []wire.Report {
	all := make([]wire.Report, 1+f.Servers+f.Gateways)
	for i := range f.Servers {
		for j := range f.Gateways {
			c := cell(i, j)
			all[f.Server(i)].Cells.Set(f.Gateway(j), c)
			all[f.Gateway(j)].Cells.Set(f.Server(i), c)
		}
	}
	return all
}

func send(m *matrix.Matrix, now time.Duration, all []wire.Report) {
	for id, r := range all {
		r.Joined, r.Seq = 1, uint64(now)
		m.Report(now, cluster.NodeID(id), r)
	}
}

// settle returns the keys of the verdicts on a matrix that stands for a window.
func settle(f pattern.Fleet, cells []cluster.Cell) map[verdict.Key]bool {
	m, c := matrix.New(), verdict.New(0)
	m.SetNodes(f.Nodes())
	all := reports(f, func(i, j int) cluster.Cell { return cells[i*f.Gateways+j] })
	var r verdict.Result
	for now := time.Second; now <= 3*time.Second; now += time.Second {
		send(m, now, all)
		r = c.Classify(now, m, cluster.DefaultSettings(), nil)
	}
	keys := map[verdict.Key]bool{}
	for _, f := range r.New {
		keys[verdict.KeyOf(f.Verdict)] = true
	}
	return keys
}

var (
	fleetsOfServers  = []pattern.Fleet{{Servers: 6, Gateways: 3, Racks: 3}, {Servers: 8, Gateways: 6, Racks: 4}, {Servers: 20, Gateways: 9, Racks: 5}}
	fleetsOfMachines = []pattern.Fleet{{Servers: 6, Gateways: 3, Racks: 3, Disks: 2}, {Servers: 12, Gateways: 6, Racks: 2, Disks: 3},
		{Servers: 24, Gateways: 9, Racks: 2, Disks: 2}}
)

// Blame that is given despite unknown cells must be given for every way of
// filling them in. The verdicts that blame nobody must hold at both extremes.
func TestVerdictsHoldHoweverUnknownCellsTurnOut(t *testing.T) {
	t.Parallel()
	checkUnknownCells(t, fleetsOfServers)
}

func TestVerdictsOnMachinesHoldHoweverUnknownCellsTurnOut(t *testing.T) {
	t.Parallel()
	checkUnknownCells(t, fleetsOfMachines)
}

// In each, one node misses most of its links, and a node of the other side misses about half of its own.
func TestANodeIsBlamedThoughAnUnknownCellCouldShiftTheBlame(t *testing.T) {
	for seed, fleets := range map[uint64][]pattern.Fleet{76711: fleetsOfServers, 95476: fleetsOfMachines} {
		failure := fillUnknownCells(fleets[seed%3], seed, map[cluster.VerdictKind]int{})
		known.Bug(t, known.Always, failure != "", failure)
	}
}

func checkUnknownCells(t *testing.T, fleets []pattern.Fleet) {
	checked := map[cluster.VerdictKind]int{}
	for seed := range uint64(6000) {
		if failure := fillUnknownCells(fleets[seed%3], seed, checked); failure != "" {
			t.Fatal(failure)
		}
	}
	if len(checked) != 4 {
		t.Errorf("not every shape came up: %v", checked)
	}
}

// fillUnknownCells draws a matrix, and describes the first of its verdicts that some way of filling it in does not give.
func fillUnknownCells(f pattern.Fleet, seed uint64, checked map[cluster.VerdictKind]int) (failure string) {
	r := rand.New(rand.NewPCG(seed, 0))
	cells := make([]cluster.Cell, f.Servers*f.Gateways)
	for k := range cells {
		cells[k] = cluster.Up
	}
	// Runs along rows and columns give the shapes that matter.
	stroke := func(length int, paint func(k int)) {
		k, step := r.IntN(len(cells)), []int{1, f.Gateways}[r.IntN(2)]
		for range length {
			paint(k)
			k = (k + step) % len(cells)
		}
	}
	for range 1 + r.IntN(3) {
		stroke(1+r.IntN(f.Gateways), func(k int) { cells[k] = cluster.Cut })
	}
	var unknown []int
	for range 2 {
		stroke(1+r.IntN(2), func(k int) { cells[k], unknown = cluster.Unknown, append(unknown, k) })
	}
	given := settle(f, cells)
	for fill := range 1 << len(unknown) {
		for bit, k := range unknown {
			cells[k] = cluster.Up + cluster.Cell(fill>>bit&1)
		}
		filled := settle(f, cells)
		for key := range given {
			if blames := key.Kind == cluster.VerdictServer || key.Kind == cluster.VerdictGateway; !blames && fill != 0 && fill != 1<<len(unknown)-1 {
				continue
			}
			if checked[key.Kind]++; !filled[key] {
				return fmt.Sprintf("seed %d: %v was given, but unknown cells %v filled in as %b give %v\n%s", seed, key, unknown, fill, filled, draw(f, cells))
			}
		}
	}
	return ""
}

func draw(f pattern.Fleet, cells []cluster.Cell) string {
	var b strings.Builder
	for k, c := range cells {
		b.WriteByte("?.X~"[c])
		if (k+1)%f.Gateways == 0 {
			b.WriteByte('\n')
		}
	}
	return b.String()
}

// Thousands of pairs that flap, each in its own phase, must not fill the log:
// once every link has had its turn, further flapping changes nothing.
func TestFlappingGivesFewChanges(t *testing.T) {
	f := pattern.Fleet{Servers: 160, Gateways: 48, Racks: 10}
	block := pattern.Cut{}
	for i := range 110 {
		block.Servers = append(block.Servers, f.Server(i))
	}
	for j := range 35 {
		block.Gateways = append(block.Gateways, f.Gateway(j))
	}
	var sparse []pattern.Cut
	for i := range f.Servers {
		sparse = append(sparse, pattern.Cut{Servers: []cluster.NodeID{f.Server(i)}, Gateways: []cluster.NodeID{f.Gateway(i % f.Gateways)}})
	}
	for name, tc := range map[string]struct {
		cuts     []pattern.Cut
		down, up time.Duration
		most     int // changes
	}{
		"fast storm":      {[]pattern.Cut{block}, 300 * time.Millisecond, 300 * time.Millisecond, 4},
		"slow storm":      {[]pattern.Cut{block}, 4 * time.Second, 12 * time.Second, 4},
		"scattered links": {sparse, 4 * time.Second, 12 * time.Second, len(sparse)},
	} {
		t.Run(name, func(t *testing.T) {
			play := func(periods time.Duration) pattern.Outcome {
				p := pattern.Pattern{Fleet: f, Busy: 1, Heal: time.Second + periods*(tc.down+tc.up)}
				for _, c := range tc.cuts {
					c.Span, c.Down, c.Up, c.Scattered = pattern.Span{From: time.Second, To: p.Heal}, tc.down, tc.up, true
					p.Cuts = append(p.Cuts, c)
				}
				return pattern.Play(&p, false)
			}
			short, long := play(6), play(18)
			if long.Changes == 0 || long.Changes > min(short.Changes, tc.most) || long.Left > 0 || long.Harm != (pattern.Harm{}) {
				t.Errorf("%d changes in 6 periods and %d in 18; %d verdicts left, harm %+v", short.Changes, long.Changes, long.Left, long.Harm)
			}
		})
	}
}

// BenchmarkClassify times one round, with a new report from every node before it.
func BenchmarkClassify(b *testing.B) {
	for _, f := range []pattern.Fleet{{Servers: 400, Gateways: 120, Racks: 20}, {Servers: 1600, Gateways: 120, Racks: 20, Disks: 4},
		{Servers: 4000, Gateways: 1200, Racks: 200}} {
		r := rand.New(rand.NewPCG(1, 1))
		for _, tc := range []struct {
			name string
			cut  func(i, j int) bool
		}{
			{"healthy", func(int, int) bool { return false }},
			{"server", func(i, _ int) bool { return i == 0 }},
			{"half-cut", func(i, _ int) bool { return i%2 == 0 }},
			{"half-flapping", func(i, _ int) bool { return i%2 == 0 && r.IntN(2) == 0 }},
		} {
			b.Run(fmt.Sprintf("%dx%d/%s", f.Servers, f.Gateways, tc.name), func(b *testing.B) {
				var frames [3][]wire.Report
				for k := range frames {
					frames[k] = reports(f, func(i, j int) cluster.Cell {
						if tc.cut(i, j) {
							return cluster.Cut
						}
						return cluster.Up
					})
				}
				m, c := matrix.New(), verdict.New(0)
				m.SetNodes(f.Nodes())
				var (
					standing []cluster.Verdict
					slowest  time.Duration
				)
				for round := 1; b.Loop(); round++ {
					now, start := time.Duration(round)*500*time.Millisecond, time.Now()
					send(m, now, frames[round%len(frames)])
					standing = pattern.Commit(standing, c.Classify(now, m, cluster.DefaultSettings(), standing))
					slowest = max(slowest, time.Since(start))
				}
				b.ReportMetric(slowest.Seconds()*1e3, "slowest-ms")
			})
		}
	}
}
