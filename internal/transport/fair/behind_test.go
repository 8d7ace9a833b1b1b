package fair_test

import (
	"testing"
	"time"
)

// TestAStreamCatchesUpBesideAFlood has so many greedy clients that an even share is far less than the stream needs.
func TestAStreamCatchesUpBesideAFlood(t *testing.T) {
	stall := func(span time.Duration) func(*world, *client) {
		return func(w *world, c *client) { c.stalledUntil = w.now + span }
	}
	fillBuffer := func(w *world, c *client) {
		for range int64(c.rate) / c.size {
			c.due = append(c.due, w.now)
		}
		w.start(c)
	}
	for name, story := range map[string]struct {
		size, depth int64
		playsFirst  bool
		fallBehind  func(*world, *client)
	}{
		"after a long stall":       {256 * kib, 4, true, stall(6 * time.Second)},
		"with large frames":        {2 * mib, 8, true, stall(600 * ms)},
		"after filling its buffer": {256 * kib, 8, false, fillBuffer},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			w := newWorld(1, 3, 13)
			var clients []*client
			for _, g := range w.gateways {
				clients = append(clients, &client{gateway: g, size: mib, depth: 16, unit: 4 * mib, random: true})
				w.place(clients[len(clients)-1], 12)
			}
			stream, greedy := clients[0], clients[1:]
			stream.size, stream.depth, stream.rate, stream.random = story.size, story.depth, 24*mib, false
			w.setPorts(40 * mib)
			w.run(2 * time.Second)
			if story.playsFirst {
				w.start(stream)
				w.run(3 * time.Second)
			}
			for _, c := range greedy {
				w.start(c)
			}
			w.run(3 * time.Second)
			story.fallBehind(w, stream)
			w.run(22 * time.Second)
			stream.longest = 0
			w.run(2 * time.Second)
			if late := w.late(stream); late > 250*ms {
				t.Errorf("it is still %v late", late.Round(ms))
			}
		})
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
