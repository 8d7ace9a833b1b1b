package fair_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of TestFloods")
	seeds     = flag.Uint64("seeds", 1, "how many seeds TestFloods plays each flood with")
)

// flood is a row of `causeway bench overload`, or a harder one.
type flood struct {
	name         string
	writes       []bool // of the greedy clients, in turn
	count, depth int64  // of the greedy clients, unless the seed draws them
	gateways     int
	disks        bool          // are capped, and not ports
	lateStreams  bool          // start in the flood
	buffers      bool          // those that read all begin by filling one of a second
	sequential   bool          // all the greedy clients are
	faster       int64         // the ports, the streams and their requests are so many times as large
	joiners      bool          // half of the greedy clients have begun long before
	think, sync  time.Duration // of the greedy clients, and of the disks beyond their usual
	uneven       bool          // as in client
	idles        bool          // ports, as is known
	defeats      bool          // some streams, as is known
}

var mixed = []bool{false, true}

var floods = []flood{
	{name: "mixed", writes: mixed, gateways: 3},
	{name: "reads", writes: []bool{false}, gateways: 3},
	{name: "writes", writes: []bool{true}, gateways: 3},
	{name: "one-gateway", writes: mixed, gateways: 1},
	{name: "attach", writes: mixed, gateways: 30},
	{name: "shallow", writes: mixed, gateways: 3, count: 12, depth: 4},
	{name: "backups", writes: mixed, gateways: 3, count: 12, depth: 4, sequential: true},
	{name: "many", writes: mixed, gateways: 60, count: 40, depth: 16, defeats: true},
	{name: "late-streams", writes: mixed, gateways: 3, lateStreams: true},
	{name: "players", writes: mixed, gateways: 3, lateStreams: true, buffers: true, defeats: true},
	{name: "joiners", writes: mixed, gateways: 3, joiners: true},
	{name: "shallow-joiners", writes: mixed, gateways: 3, count: 12, depth: 4, joiners: true},
	{name: "renderers", writes: mixed, gateways: 3, count: 12, depth: 4, think: 10 * ms},
	{name: "uneven-renderers", writes: mixed, gateways: 3, count: 12, depth: 4, think: 5 * ms, uneven: true},
	{name: "copies", writes: mixed, gateways: 3, count: 16, depth: 1, think: 3 * ms, idles: true},
	{name: "uneven", writes: mixed, gateways: 3, uneven: true},
	{name: "slow-syncs", writes: mixed, gateways: 3, sync: 4 * ms},
	{name: "fast", writes: mixed, gateways: 3, faster: 4},
	{name: "disks", writes: mixed, gateways: 3, disks: true},
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.rand.IntN(len(choices))] }

// figures are in milliseconds and per cent.
type figures struct{ streams, quiet, share, evenness, longest, piece float64 }

func (f flood) play(seed uint64) (got figures) {
	w, n := newWorld(seed, 6, f.gateways), 0
	rate, unit := oneOf[float64](w, 40, 50, 60, 80)*mib, oneOf[int64](w, 4, 8, 16)*mib
	add := func(to *[]*client, c *client, writes bool, size int64) {
		c.uneven = f.uneven
		c.gateway, c.Writes, n = w.gateways[n%f.gateways], writes, n+1
		w.place(c, int(size/c.unit))
		*to = append(*to, c)
	}
	w.sync += f.sync
	var streams, quiet, greedy []*client
	for left := 2 * rate; left >= 10*mib; left -= streams[len(streams)-1].rate {
		c := &client{rate: min((10+15*w.rand.Float64())*mib, left), unit: unit}
		c.size, c.depth = oneOf[int64](w, 256, 384, 512)*kib, oneOf[int64](w, 2, 4, 8)
		add(&streams, c, len(streams)%3 == 1, max(48*mib, 6*unit))
	}
	for _, writes := range mixed {
		add(&quiet, &client{rate: 400 * kib, size: 4 * kib, depth: 4, unit: 4 * mib, random: true}, writes, 24*mib)
	}
	if f.count == 0 {
		f.count, f.depth = oneOf[int64](w, 3, 4, 6), oneOf[int64](w, 16, 32, 64)
	}
	for i := range int(f.count) {
		c := &client{size: oneOf[int64](w, 512*kib, mib, mib), depth: f.depth, unit: 4 * mib, random: oneOf(w, true, true, false)}
		c.think, c.random = f.think, c.random && !f.sequential
		add(&greedy, c, f.writes[i%len(f.writes)], 96*mib)
	}
	w.run(2 * time.Second)
	times := max(f.faster, 1)
	rate *= float64(times)
	for _, c := range streams {
		c.rate, c.size = c.rate*float64(times), c.size*times
	}
	w.stagger(streams, rate)
	if w.setPorts(rate); f.disks {
		w.setPorts(0)
		rate *= 1.5
		for _, s := range w.servers {
			s.disk.rate = rate
		}
	}
	first, second := slices.Concat(streams, quiet), greedy
	if f.lateStreams {
		first, second = second, first
	}
	for _, c := range first {
		w.start(c)
	}
	w.run(2 * time.Second)
	if f.joiners {
		second = greedy[len(greedy)/2:]
		for _, c := range greedy[:len(greedy)/2] {
			w.start(c)
		}
		w.run(4 * time.Second)
	}
	for _, c := range first {
		c.longest = 0
	}
	for _, c := range second {
		if f.buffers && !c.Writes {
			w.owe(c, time.Second)
		}
		w.start(c)
	}
	w.run(time.Second)
	if f.buffers {
		w.run(5 * time.Second)
		for _, c := range second {
			c.longest = 0
		}
	}
	for _, c := range greedy {
		c.got, c.pieces = 0, 0
	}
	const seconds = 9
	w.run(seconds * time.Second)

	worst := func(clients []*client) (late float64) {
		for _, c := range clients {
			late = max(late, float64(w.late(c)/ms))
		}
		return late
	}
	var rates []float64
	var bytes, pieces int64
	for _, c := range greedy {
		bytes, pieces = bytes+c.got, pieces+c.pieces
		c.rate = float64(c.got) / seconds
		rates = append(rates, c.rate)
	}
	asked, taken := f.load(streams), f.load(greedy)
	share := max(taken[0]/(6*rate-asked[0]), taken[1]/(6*rate-asked[1]))
	return figures{worst(streams), worst(quiet), 100 * share, 100 * slices.Min(rates) / slices.Max(rates), worst(greedy), float64(bytes / pieces / kib)}
}

// load returns the bytes a second that some clients make leave the servers and enter them, or else that they make the disks move.
func (f flood) load(clients []*client) [2]float64 {
	var all, written float64
	for _, c := range clients {
		all += c.rate
		if c.Writes {
			written += c.rate
		}
	}
	if f.disks {
		return [2]float64{all + written}
	}
	return [2]float64{all, 2 * written}
}

// stagger starts streams where they need only a short queue at perfect ports, as `causeway bench overload` does.
func (w *world) stagger(streams []*client, rate float64) {
	const step = 0.05 // seconds
	var best []int64
	for draw, least := 0, 1e9; draw < 200 && least > step; draw++ {
		var from []int64
		for _, c := range streams {
			from = append(from, w.rand.Int64N(c.places()))
		}
		queues, longest := make([]float64, 2*len(w.servers)+2), 0.0
		for at := 0.0; at < 12; at += step {
			for i, c := range streams {
				copies := c.copies[(from[i]*c.size+int64(c.rate*at))/c.unit%int64(len(c.copies))]
				takes := step * c.rate / (0.95 * rate)
				queues[2*copies[0].id] += takes
				if c.Writes {
					queues[2*copies[0].id+1] += takes
					queues[2*copies[1].id+1] += takes
				}
			}
			for i := range queues {
				queues[i] = max(queues[i]-step, 0)
			}
			longest = max(longest, slices.Max(queues))
		}
		if longest < least {
			best, least = from, longest
		}
	}
	for i, c := range streams {
		c.next = best[i]
	}
}

// TestFloods is a hundred times quicker than the simulation, and so is where a rule is first tried:
//
//	go test ./internal/transport/fair -run TestFloods -v -seeds 20
func TestFloods(t *testing.T) {
	for _, f := range floods {
		t.Run(f.name, func(t *testing.T) {
			t.Parallel()
			var streams, quiet, share, evenness, longest, piece []float64
			for seed := range *seeds {
				got := f.play(*firstSeed + seed)
				streams, quiet, share = append(streams, got.streams), append(quiet, got.quiet), append(share, got.share)
				evenness, longest, piece = append(evenness, got.evenness), append(longest, got.longest), append(piece, got.piece)
			}
			starved := slices.Min(share) < 50 && !f.idles || slices.Min(share) < 33
			if starved || slices.Max(quiet) > 500 || !f.defeats && slices.Max(streams) > 500 {
				t.Error("the flood has starved, or it has held the others up")
			}
			if f.idles {
				known.Bug(t, known.Always, slices.Min(share) < 50, "the flood got under half of what the streams left")
			}
			t.Logf("%-12s | streams %s | quiet %s | share %s | even %s | longest %s | piece %s",
				f.name, spread(streams), spread(quiet), spread(share), spread(evenness), spread(longest), spread(piece))
		})
	}
}

// spread gives the median, and the range without its outer tenths.
func spread(values []float64) string {
	slices.Sort(values)
	n := len(values)
	return fmt.Sprintf("%.0f (%.0f-%.0f)", values[n/2], values[n/10], values[n-1-n/10])
}
