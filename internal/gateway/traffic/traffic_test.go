package traffic

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
)

type client struct {
	Meter
	waits bool
	// behind counts the further requests that it has while it waits.
	behind int
}

func (c *client) Unfinished() int {
	if !c.waits {
		return 0
	}
	return 1 + c.behind
}

func (c *client) HeldUp() time.Duration { return 0 }

func (c *client) reads(count int, took time.Duration) {
	for range count {
		c.Took(took)
		c.Read(4096)
	}
}

type rig struct {
	Table
	now time.Time
}

func newRig() *rig { return &rig{now: time.Unix(1e9, 0)} }

func (r *rig) connect(name string) *client {
	c := new(client)
	r.Open(r.now, wire.Use{Volume: "volume-of-" + name, Client: name}, &c.Meter, c)
	return c
}

func (r *rig) pass(seconds int) {
	for range seconds {
		r.now = r.now.Add(Every)
		r.Sample(r.now, nil)
	}
}

func TestP99IsNeverLowAndAtMost28PercentHigh(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 300 {
		var m Meter
		times := make([]time.Duration, 1+random.IntN(1000))
		for i := range times {
			times[i] = time.Duration(1e5 * math.Pow(10, 6*random.Float64()*random.Float64()))
			m.Took(times[i])
		}
		slices.Sort(times)
		got, want := p99(new(m.take())), times[len(times)-1-len(times)/100]
		if got < want || float64(got) > 1.28*float64(want) {
			t.Fatalf("the p99 of %d requests is %v, and was given as %v", len(times), want, got)
		}
	}
}

func TestRatesCoverOnlyTheLastSeconds(t *testing.T) {
	r := newRig()
	c := r.connect("a")
	for _, step := range []struct{ reads, rate int }{{300, 300}, {0, 150}, {0, 100}, {0, 0}} {
		c.reads(step.reads, time.Millisecond)
		r.pass(1)
		want := wire.Rates{ReadBytes: 4096 * int64(step.rate), Requests: int64(step.rate)}
		if all := r.Activities(); len(all) != 1 || all[0].Rates != want || r.Summary().Rates != want {
			t.Fatalf("got %+v and %+v, want %+v", all, r.Summary(), want)
		}
	}
}

func TestWhoCountsAsSlowedOrFailing(t *testing.T) {
	for name, test := range map[string]struct {
		eachSecond      func(c *client, second int)
		slowed, failing int
	}{
		"quick":                  {func(c *client, _ int) { c.waits = true; c.reads(25, time.Millisecond) }, 0, 0},
		"late once":              {func(c *client, second int) { c.reads(second/3, 300*time.Millisecond) }, 0, 0},
		"always late":            {func(c *client, _ int) { c.reads(5, 200*time.Millisecond) }, 1, 0},
		"a deep queue":           {func(c *client, _ int) { c.reads(320, 200*time.Millisecond) }, 0, 0},
		"a frame late as a rule": {func(c *client, _ int) { c.reads(19, 52*time.Millisecond) }, 1, 0},
		"a flood": {func(c *client, second int) {
			c.waits, c.behind = true, 31
			c.reads(9, time.Duration(second)*time.Second+500*time.Millisecond)
		}, 0, 0},
		"a flood that ends": {func(c *client, second int) {
			c.waits, c.behind = second == 0, 31
			c.reads([]int{9, 32, 0, 0}[second], 2*time.Second)
		}, 0, 0},
		"a deep queue that a fault holds up": {func(c *client, second int) {
			c.waits, c.behind = true, 31
			c.reads(32, time.Duration(second/3)*time.Second+10*time.Millisecond)
		}, 1, 0},
		"a flood that is answered no more": {func(c *client, second int) {
			c.waits, c.behind = true, 31
			c.reads(1-second/3, 500*time.Millisecond)
		}, 1, 0},
		"never answered": {func(c *client, _ int) { c.waits = true }, 1, 0},
		"no room":        {func(c *client, _ int) { c.Failed(wire.NoSpace) }, 0, 1},
		"no access":      {func(c *client, _ int) { c.Failed(wire.Denied) }, 0, 0},
	} {
		r, ofAttach := newRig(), newRig()
		c := r.connect("a")
		for second := range 4 {
			test.eachSecond(c, second)
			r.now = r.now.Add(Every)
			ofAttach.Add(ofAttach.now, wire.Use{Volume: "v", Client: "a"}, new(r.Sample(r.now, nil)))
			ofAttach.pass(1)
		}
		if s := ofAttach.Summary(); s.Slowed != test.slowed || s.Failing != test.failing {
			t.Errorf("%s, through an attach: got %+v", name, s)
		}
		serious := slices.ContainsFunc(r.Harms(r.now, 0), func(h wire.Harm) bool { return h.Serious })
		if s := r.Summary(); s.Slowed != test.slowed || s.Failing != test.failing || serious != (test.slowed+test.failing > 0) {
			t.Errorf("%s: got %+v, and serious is %v", name, s, serious)
		}
	}
}

func TestAFloodWhoseConnectionsTakeTurnsIsNoVictim(t *testing.T) {
	r := newRig()
	conns := []*client{r.connect("farm"), r.connect("farm"), r.connect("farm")}
	for _, c := range conns {
		c.waits, c.behind = true, deep
	}
	for second := range 6 {
		conns[second%len(conns)].reads(5, 10*time.Second)
		r.pass(1)
	}
	if r.Summary().Slowed > 0 || len(r.Harms(r.now, 0)) > 0 {
		t.Error("a flood that gets answers every second counts as slowed")
	}
}

func TestAStalledConnectionIsNotHiddenByAQuickOne(t *testing.T) {
	r := newRig()
	stalled, quick := r.connect("a"), r.connect("a")
	stalled.waits, stalled.behind = true, deep
	for range 4 {
		quick.reads(5, time.Millisecond)
		r.pass(1)
	}
	if r.Summary().Slowed != 1 {
		t.Errorf("got %+v", r.Summary())
	}
}

func TestAClientThatLeftIsForgottenOnceItsRequestsAndErrorsAreOld(t *testing.T) {
	r := newRig()
	lingering, gone := r.connect("lingering"), r.connect("gone")
	lingering.waits = true
	lingering.Close()
	gone.Close()
	r.pass(10)
	lingering.waits = false
	r.pass(1)
	lingering.Failed(wire.TimedOut) // a request is counted just after it has ceased to be unfinished
	r.pass(50)
	if all := r.Activities(); len(all) != 1 || all[0].Errors != 1 || all[0].Connections != 0 {
		t.Fatalf("got %+v", all)
	}
	r.pass(15)
	if len(r.rows) != 0 {
		t.Fatalf("%d rows are left", len(r.rows))
	}
}

func TestHarmIsBoundedAndKeepsTheWorst(t *testing.T) {
	r := newRig()
	var clients []*client
	for i := range 40 {
		clients = append(clients, r.connect(fmt.Sprint(i)))
	}
	for range keptHarms + 5 {
		for i, c := range clients {
			c.reads(1, wire.Late+time.Duration(i))
			c.Failed(wire.TimedOut)
		}
		r.pass(1)
	}
	harms := r.Harms(r.now, 0)
	h := harms[0]
	if len(harms) != harmsInAnswer || h.Seq != 6 || h.Age != (keptHarms-1)*Every {
		t.Errorf("got %d harms, from %+v", len(harms), h)
	}
	if len(h.Hurt) != namedInHarm || h.Hurt[0].Client != "39" || h.Clients != 40 || h.Errors != 40 {
		t.Errorf("got %+v", h)
	}
}

func TestNoRequestIsLostBetweenSamples(t *testing.T) {
	r := newRig()
	c := r.connect("a")
	var readers sync.WaitGroup
	for range 4 {
		readers.Go(func() { c.reads(20_000, time.Millisecond) })
	}
	r.pass(1000)
	readers.Wait()
	total, seconds := r.Total()
	if Within(&total, time.Millisecond) != 80_000 || total.ReadBytes != 80_000*4096 || math.Round(seconds) != 80 {
		t.Errorf("counted %+v in %v s", total, seconds)
	}
}

func TestAnAttachCannotLowerOrBreakTheCounts(t *testing.T) {
	r := newRig()
	r.Add(r.now, wire.Use{Volume: "v", Client: "a"}, &wire.Served{ReadBytes: -5, WrittenBytes: math.MaxInt64,
		Took: [buckets]int64{61: 1, 3: -9}, Time: -1, Longest: -1, Failed: [32]int64{20: -1}})
	r.pass(1)
	a := r.Activities()[0]
	if a.ReadBytes != 0 || a.WrittenBytes != mostCounted || a.Requests != 1 || a.Errors != 0 || a.Longest != 0 {
		t.Errorf("got %+v", a)
	}
}

func TestCountingAllocatesNothing(t *testing.T) {
	c := newRig().connect("a")
	if n := testing.AllocsPerRun(100, func() { c.reads(1, time.Millisecond); c.Failed(wire.NoSpace) }); n != 0 {
		t.Errorf("a request allocates %v times", n)
	}
}

func (r *rig) busy(count int) (second func()) {
	clients := make([]*client, count)
	for i := range clients {
		clients[i] = r.connect(fmt.Sprint("edit", i))
	}
	return func() {
		for _, c := range clients {
			for ms := range 10 {
				c.reads(1, time.Duration(ms)*time.Millisecond)
			}
		}
		r.pass(1)
	}
}

func TestAReportDoesNotGrowWithTheClients(t *testing.T) {
	r := newRig()
	r.pass(1)
	if r.Summary() != (wire.Traffic{}) {
		t.Errorf("an idle gateway reports %+v", r.Summary())
	}
	r.busy(9000)()
	size := len(wire.Marshal(r.Summary()))
	t.Logf("%d bytes in a report, and %d for all rows", size, len(wire.Marshal(r.Activities())))
	if r.Summary().Clients != 9000 || size > 80 {
		t.Errorf("%+v takes %d bytes", r.Summary(), size)
	}
}

// BenchmarkCount has a connection on each core.
func BenchmarkCount(b *testing.B) {
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		c := new(client)
		for i := 0; pb.Next(); i++ {
			c.reads(1, time.Duration(100+i*7919%2000)*time.Microsecond)
		}
	})
}

func BenchmarkSample9000Clients(b *testing.B) {
	second := newRig().busy(9000)
	b.ReportAllocs()
	for b.Loop() {
		second()
	}
}
