package fair_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"causeway/internal/transport/fair"
)

// rig is a scheduler whose pieces a test answers by hand.
type rig struct {
	*fair.Scheduler[int]
	now time.Duration
	out []*fair.Piece[int]
}

func newRig() *rig { return &rig{Scheduler: fair.New[int](), now: time.Second} }

// pump returns the pieces that have just left.
func (r *rig) pump() []*fair.Piece[int] {
	before := len(r.out)
	for {
		p, ok := r.Next(r.now)
		if !ok {
			return r.out[before:]
		}
		r.out = append(r.out, &p)
	}
}

func (r *rig) tick() {
	r.now += 10 * ms
	if r.Waits() {
		r.Tick(r.now)
	}
}

func (r *rig) answer(i int, a fair.Answer) {
	p := r.out[i]
	r.out = slices.Delete(r.out, i, i+1)
	a.Trip.Sent, a.Trip.Returned = r.now-a.Trip.Sent, r.now
	r.Learn(p, a)
	r.Finish(r.now, p, true)
}

// Answers are nonsense here, as from a server that is broken.
func TestEveryByteLeavesOnceAndWritesInOrder(t *testing.T) {
	for seed := range uint64(300) {
		r, dice := newRig(), rand.New(rand.NewPCG(seed, 0))
		if seed >= 200 {
			r.NoteBusy(r.now)
		}
		span := func() time.Duration { return time.Duration(dice.Int64N(1 << dice.IntN(34))) }
		clients := []*fair.Client[int]{{Writes: true}, {Writes: true}, {}}
		type added struct {
			client, unit int
			from, to     int64
		}
		var works []added
		unsent := func(w added) bool { return w.from < w.to }
		for step := 0; step < 300 || len(r.out) > 0 || slices.ContainsFunc(works, unsent); step++ {
			switch n := dice.IntN(10); {
			case step > 100_000:
				t.Fatalf("seed %d: work is left in line", seed)
			case n == 0 && step < 300:
				w := added{dice.IntN(3), dice.IntN(3), dice.Int64N(mib / 2), mib/2 + dice.Int64N(mib/2)}
				clients[w.client].Begin(r.now, w.to-w.from)
				r.Add(clients[w.client], uint64(w.unit), fair.Work[int]{Of: len(works), Offset: w.from, Length: w.to - w.from, Since: r.now})
				works = append(works, w)
			case n < 3 || len(r.out) == 0:
				r.tick()
			case n == 3:
				r.Release(r.out[dice.IntN(len(r.out))])
			default:
				r.answer(dice.IntN(len(r.out)), fair.Answer{
					Route: fair.Route{Primary: 1 + dice.Uint32N(3)}, Trip: fair.Trip{Sent: span(), Arrived: span(), Answered: span()},
					Onward: span(), Advice: fair.Demand{Need: fair.Need(dice.IntN(3)), Use: dice.Uint32()},
				})
			}
			for _, p := range r.pump() {
				w := &works[p.Of]
				overtaken := func(o added) bool { return o.client == w.client && o.unit == w.unit && unsent(o) }
				end := p.Offset + p.Length
				splitsBlock := end < w.to && end%fair.Block != 0
				if p.Offset != w.from || p.Length <= 0 || end > w.to || splitsBlock {
					t.Fatalf("seed %d: %d bytes at %d left, of %+v", seed, p.Length, p.Offset, *w)
				}
				if clients[w.client].Writes && slices.ContainsFunc(works[:p.Of], overtaken) {
					t.Fatalf("seed %d: a write left before an earlier one", seed)
				}
				w.from = end
			}
		}
	}
}

func TestAUnitThatStandsStillHoldsUpNoOtherAndKeepsItsDeadline(t *testing.T) {
	const stuck, sound, each = 1, 2, 16
	r, c := newRig(), &fair.Client[int]{Writes: true}
	began := r.now
	for _, unit := range []int{stuck, sound} {
		for range each {
			c.Begin(r.now, mib)
			r.Add(c, uint64(unit), fair.Work[int]{Of: unit, Length: mib, Since: began})
		}
	}
	sent, since := map[int]int64{}, map[int]time.Duration{}
	for r.now < began+time.Second {
		for _, p := range r.pump() {
			sent[p.Of], since[p.Of] = sent[p.Of]+p.Length, p.Since
		}
		r.tick()
		for i, p := range slices.Backward(slices.Clone(r.out)) {
			if p.Of == sound {
				r.answer(i, fair.Answer{Route: fair.Route{Primary: 1}, Trip: fair.Trip{Sent: ms}})
			}
		}
	}
	if sent[sound] != each*mib || sent[stuck] > mib {
		t.Errorf("the sound unit was sent %d bytes, and the other %d", sent[sound], sent[stuck])
	}
	if since[stuck] != began || since[sound] == began {
		t.Errorf("deadlines run from %v, and the work came at %v", since, began)
	}
}

func TestAGaugeFollowsAClockThatJumps(t *testing.T) {
	var g fair.Gauge
	for _, clock := range []time.Duration{time.Hour, -time.Minute, 0} {
		trip := func(there, back time.Duration) fair.Trip {
			arrived := ms + there
			return fair.Trip{Arrived: clock + arrived, Answered: clock + arrived + 7*ms, Returned: arrived + 8*ms + back}
		}
		g.Queues(trip(0, 0))
		if there, back := g.Queues(trip(20*ms, 3*ms)); there != 20*ms || back != 3*ms {
			t.Errorf("with a clock %v ahead, the queues are %v and %v", clock, there, back)
		}
	}
}

func TestAQuickPathThatFallsSilentIsNotSentAChunkForEachUnit(t *testing.T) {
	r, c := newRig(), &fair.Client[int]{Writes: true}
	add := func(unit uint64) {
		c.Begin(r.now, mib)
		r.Add(c, unit, fair.Work[int]{Length: mib, Since: r.now})
	}
	for server := range uint32(6) {
		add(uint64(server))
		r.pump()
		r.answer(0, fair.Answer{Route: fair.Route{Primary: server + 1}, Trip: fair.Trip{Sent: ms}})
		c.End(r.now, mib, ms)
	}
	for unit := range uint64(64) {
		add(unit / 4)
	}
	var sent int64
	for range 100 {
		for _, p := range r.pump() {
			sent += p.Length
		}
		r.tick()
	}
	if sent > 4*mib {
		t.Errorf("%d KiB were sent in a second of silence", sent/kib)
	}
}

func TestAClientThatTurnsGreedyIsHeavyAtOnce(t *testing.T) {
	for _, rest := range []time.Duration{0, 2 * time.Second} {
		var c fair.Client[int]
		r := newRig()
		for range 100 {
			r.now += 10 * ms
			c.Begin(r.now, mib)
			r.Add(&c, 0, fair.Work[int]{Length: mib, Since: r.now})
			r.pump()
			r.now += ms
			r.answer(0, fair.Answer{Route: fair.Route{Primary: 1}, Trip: fair.Trip{Sent: ms}})
			c.End(r.now, mib, ms)
		}
		wasHeavy := c.Heavy()
		for range 16 {
			c.Begin(r.now+rest, mib)
		}
		if wasHeavy || !c.Heavy() {
			t.Errorf("with a rest of %v, it was heavy: %v as a stream, and %v as a flood", rest, wasHeavy, c.Heavy())
		}
	}
}

func TestAShortPieceThatOvertakesLongOnesShowsNoSpeed(t *testing.T) {
	r, c := newRig(), new(fair.Client[int])
	for _, length := range []int64{100 * kib, mib} {
		c.Begin(r.now, length)
		r.Add(c, 0, fair.Work[int]{Length: length, Since: r.now})
		r.pump()
	}
	c.Begin(r.now, 64*kib)
	r.Add(c, 1, fair.Work[int]{Length: 64 * kib, Since: r.now})
	r.pump()
	r.now += ms
	r.answer(len(r.out)-1, fair.Answer{Route: fair.Route{Primary: 1}, Trip: fair.Trip{Sent: ms}})
	greedy := new(fair.Client[int])
	greedy.Begin(r.now, 32*mib)
	r.Add(greedy, 2, fair.Work[int]{Length: mib, Since: r.now})
	if first := r.pump()[0]; first.Length == mib {
		t.Error("a flood's first piece is not cut")
	}
}
