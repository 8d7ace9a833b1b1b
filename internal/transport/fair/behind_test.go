package fair_test

import (
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// crowd is a stream, and so many greedy clients that an even share is far less than it needs.
type crowd struct {
	*world
	stream *client
}

func newCrowd(playsFirst bool) crowd {
	w := newWorld(1, 3, 13)
	var clients []*client
	for _, g := range w.gateways {
		clients = append(clients, &client{gateway: g, size: mib, depth: 16, unit: 4 * mib, random: true})
		w.place(clients[len(clients)-1], 12)
	}
	stream, greedy := clients[0], clients[1:]
	stream.size, stream.depth, stream.rate, stream.random = 256*kib, 8, 24*mib, false
	w.setPorts(40 * mib)
	w.run(2 * time.Second)
	if playsFirst {
		w.start(stream)
		w.run(3 * time.Second)
	}
	for _, c := range greedy {
		w.start(c)
	}
	w.run(3 * time.Second)
	return crowd{w, stream}
}

func (c crowd) staysLate() bool {
	c.run(22 * time.Second)
	c.stream.longest = 0
	c.run(2 * time.Second)
	return c.late(c.stream) > 250*ms
}

func TestAStreamCatchesUpBesideAFloodAfterALongStall(t *testing.T) {
	t.Parallel()
	c := newCrowd(true)
	c.stream.stalledUntil = c.now + 6*time.Second
	if c.staysLate() {
		t.Errorf("it is still %v late", c.late(c.stream))
	}
}

func TestAStreamThatBeginsByFillingItsBufferCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCrowd(false)
	c.owe(c.stream, time.Second)
	c.start(c.stream)
	if c.staysLate() {
		t.Errorf("it is still %v late", c.late(c.stream))
	}
}

func TestAStreamWithAVeryLongBufferCatchesUp(t *testing.T) {
	t.Parallel()
	c := newCrowd(false)
	c.owe(c.stream, 8*time.Second)
	c.start(c.stream)
	known.Bug(t, known.Always, c.staysLate(), "it is taken for greedy")
}

func TestAStreamOfLargeFramesStaysLightThroughAShortStall(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 2, 1)
	c := &client{gateway: w.gateways[0], size: 4 * mib, depth: 4, unit: 4 * mib, rate: 96 * mib}
	w.place(c, 12)
	w.setPorts(160 * mib)
	w.start(c)
	w.run(5 * time.Second)
	c.stalledUntil = w.now + 400*ms
	for range 200 {
		w.run(10 * ms)
		if c.Heavy() {
			t.Fatalf("it is heavy at %v", w.now)
		}
	}
}

func TestAShallowClientThatTurnsGreedyIsHeavyOnceItsCreditIsSpent(t *testing.T) {
	w := newWorld(1, 2, 1)
	c := &client{gateway: w.gateways[0], size: 256 * kib, depth: 4, unit: 4 * mib, rate: 5 * mib}
	w.place(c, 12)
	w.setPorts(40 * mib)
	w.start(c)
	w.run(20 * time.Second)
	wasHeavy := c.Heavy()
	c.rate = 0
	w.run(4 * time.Second)
	if wasHeavy || !c.Heavy() {
		t.Errorf("it was heavy: %v as a stream, and %v as a flood", wasHeavy, c.Heavy())
	}
}

func TestAFloodWhoseFirstRequestsComeOneByOneIsHeavy(t *testing.T) {
	w := newWorld(1, 6, 1)
	c := &client{gateway: w.gateways[0], size: 512 * kib, depth: 32, unit: 4 * mib, random: true, rate: 250 * mib}
	w.place(c, 12)
	w.setPorts(40 * mib)
	w.run(2 * time.Second)
	w.start(c)
	for c.open < c.depth/2 {
		w.run(ms)
	}
	if !c.Heavy() {
		t.Error("it passes for a stream")
	}
}
