package fair_test

import (
	"math"
	"testing"
	"time"
)

// startEditors starts one of the fleet's gateways. Its clients make small requests at their own pace, the busiest 300 a second each way.
func startEditors(w *world, count int) (clients []*client) {
	for i := range 2 * count {
		c := &client{gateway: w.gateways[0], size: 4 * kib, depth: 256, unit: mib, random: true, uneven: true}
		c.Writes, c.rate = i%2 == 1, 300*4*kib/math.Sqrt(float64(1+i/2))
		w.place(c, 2)
		clients = append(clients, c)
	}
	for _, c := range clients {
		w.start(c)
	}
	w.run(time.Second)
	return clients
}

func TestClientsOfSmallRequestsKeepUpAmongMachinesThatHiccup(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 20, 1)
	clients := startEditors(w, 25)
	w.starved = 60 * ms // so the slowest writes' four messages alone take about a second
	w.run(10 * time.Second)
	var late time.Duration
	for _, c := range clients {
		late = max(late, w.late(c))
	}
	if t.Log("the latest request took", late); late > 1500*ms {
		t.Error("a client has fallen behind")
	}
}

// The queue is mostly of the pieces that stalled lines send with no window.
func TestSmallRequestsDoNotAllQueueInANarrowPort(t *testing.T) {
	t.Parallel()
	w := newWorld(1, 4, 1)
	startEditors(w, 10)
	w.setPorts(mib)
	w.run(5 * time.Second)
	var longest time.Duration
	for range 100 {
		w.run(100 * ms)
		for _, s := range w.servers {
			longest = max(longest, s.in.freeAt-w.now, s.out.freeAt-w.now)
		}
	}
	if t.Log("the longest queue was", longest); longest > time.Second {
		t.Error("the backlog is in the port")
	}
}

func TestHeavyClientsDoNotYieldToHiccups(t *testing.T) {
	t.Parallel()
	for i, wait := range []time.Duration{10 * ms, 10 * ms, 50 * ms, 50 * ms} {
		writes := i%2 == 1
		w := newWorld(1, 12, 1)
		w.setPorts(100 * mib)
		stream := &client{gateway: w.gateways[0], size: 384 * kib, depth: 16, unit: 4 * mib, rate: 5 * mib, random: true, uneven: true}
		stream.Writes = writes
		w.place(stream, 4)
		startEditors(w, 10)
		w.starved = wait
		w.run(10 * time.Second)
		w.owe(stream, 3*time.Second) // which makes it heavy
		w.start(stream)
		w.run(5 * time.Second)
		stream.longest = 0
		if w.run(time.Second); w.late(stream) > 30*wait {
			t.Errorf("with waits of %v, a stream of 5 MiB/s is still %v behind; it writes: %v", wait, w.late(stream), writes)
		}
	}
}
