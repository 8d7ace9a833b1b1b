package history

import (
	"math/rand/v2"
	"slices"
	"testing"
)

// world runs random requests against a disk that is right, unless told to lie.
type world struct {
	rand   *rand.Rand
	volume *Volume
	blocks int64
	depth  int
	// One in so many requests fails, zeroes, or reads something at random.
	fails, zeroes, lies int

	disk    map[int64]label
	written []label
	flying  []*flight
	spare   [blockSize]byte
}

type flight struct {
	Op
	applied bool
	saw     label
}

func (w *world) oneIn(n int) bool { return n > 0 && w.rand.IntN(n) == 0 }

func (w *world) run(requests int) {
	w.disk, w.written = map[int64]label{}, []label{{}}
	for requests > 0 || len(w.flying) > 0 {
		if requests > 0 && len(w.flying) <= w.rand.IntN(2*w.depth) {
			w.begin()
			requests--
		} else if len(w.flying) > 0 {
			w.advance(w.rand.IntN(len(w.flying)))
		}
	}
}

func (w *world) begin() {
	f, offset, writer := new(flight), blockSize*w.rand.Int64N(w.blocks), Writer(1+w.rand.IntN(2))
	switch {
	case w.oneIn(w.zeroes):
		w.volume.Zero(&f.Op, writer, offset, blockSize)
	case w.oneIn(2):
		w.volume.Write(&f.Op, writer, w.spare[:], offset)
		f.saw, _ = parse(&w.spare)
		w.written = append(w.written, f.saw)
	default:
		w.volume.Read(&f.Op, w.spare[:], offset)
	}
	w.flying = append(w.flying, f)
}

func (w *world) advance(i int) {
	f := w.flying[i]
	switch {
	case w.oneIn(w.fails):
		f.End(errFailed)
	case !f.applied && f.kind == opRead:
		if f.applied, f.saw = true, w.disk[f.first]; w.oneIn(w.lies) {
			f.saw = w.written[w.rand.IntN(len(w.written))]
		}
		return
	case !f.applied:
		f.applied, w.disk[f.first] = true, f.saw
		return
	default:
		if w.spare = zeros; f.saw != (label{}) {
			f.saw.fill(&w.spare)
		}
		f.End(nil)
	}
	w.flying = slices.Delete(w.flying, i, i+1)
}

// explains tries every order of a block's requests, straight from the package's
// definition.
func explains(v *Volume, done uint, value seq, tried map[[2]uint]bool) bool {
	if tried[[2]uint{done, uint(value)}] {
		return false
	}
	tried[[2]uint{done, uint(value)}] = true
	finished := true
	for i, r := range v.requests {
		isDone := done&(1<<i) != 0
		finished = finished && (isDone || !r.ok)
		possible := r.kind != opRead && !isDone || r.kind == opRead && r.ok && !isDone && v.seen[r.seen] == value
		for j, o := range v.requests {
			if done&(1<<j) == 0 {
				possible = possible && (!o.ok || o.ret > r.call)
			} else if !r.ok && o.ok && o.kind != opRead && o.call > r.ret {
				possible = possible && o.writer != r.writer && (v.shared || o.writer < r.writer)
			}
		}
		nextValue := value
		switch r.kind {
		case opWrite:
			nextValue = r.seq
		case opZero:
			nextValue = 0
		}
		if possible && explains(v, done|1<<i, nextValue, tried) {
			return true
		}
	}
	return finished
}

func TestAgreesWithExhaustiveSearch(t *testing.T) {
	verdicts := map[bool]int{}
	for seed := range uint64(25_000) {
		h := New(Full)
		w := world{rand: rand.New(rand.NewPCG(seed, 0)), volume: h.Volume("v", seed%2 == 0),
			blocks: 1, depth: 1 + int(seed%3), fails: 6, zeroes: 6, lies: 2}
		if seed >= 15_000 { // many zeroings fail
			w.fails, w.zeroes = 3, 2
		}
		w.run(12)
		want := explains(w.volume, 0, 0, map[[2]uint]bool{})
		if want && h.Err() != nil {
			t.Fatalf("seed %d: a false alarm while recording: %v", seed, h.Err())
		}
		h.violations = nil
		if err := h.Check(); (err == nil) != want {
			t.Fatalf("seed %d: linearizable is %v, but Check says %v", seed, want, err)
		}
		verdicts[want]++
	}
	if min(verdicts[true], verdicts[false]) < 2500 {
		t.Errorf("the histories are too one-sided: %v", verdicts)
	}
}

func TestDecidesACrowdedBlock(t *testing.T) {
	for _, depth := range []int{4, 16, 64} {
		h := New(Full)
		w := world{rand: rand.New(rand.NewPCG(1, 0)), volume: h.Volume("v", true), blocks: 1, depth: depth, fails: 200, zeroes: 30}
		w.run(20_000)
		if err := h.Check(); err != nil {
			t.Errorf("depth %d: %.300v", depth, err)
		}
	}
}

func BenchmarkCheck(b *testing.B) {
	const requests = 2_000_000
	for name, blocks := range map[string]int64{"spread": 1 << 18, "16 blocks": 16, "1 block": 1} {
		b.Run(name, func(b *testing.B) {
			h := New(Full)
			w := world{rand: rand.New(rand.NewPCG(1, 0)), volume: h.Volume("v", true), blocks: blocks, depth: 32, fails: 10_000, zeroes: 30}
			w.run(requests)
			for b.Loop() {
				if err := h.Check(); err != nil {
					b.Fatalf("%.300v", err)
				}
			}
			b.ReportMetric(requests*float64(b.N)/b.Elapsed().Seconds(), "requests/s")
		})
	}
}
