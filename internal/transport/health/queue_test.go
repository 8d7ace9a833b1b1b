package health

import (
	"testing"
	"time"
)

// A cut can lengthen the kernel's round trips too. Only another ping tells that from a queue, which would slow the next search.
func TestEachNewSignOfAQueueIsChecked(t *testing.T) {
	p, checked := newPlayer(t), false
	for _, p.kernel.trip = range []time.Duration{0, time.Second} { // of two outages, the second looks like a queue
		p.direct.Pinged, p.direct.PingedAt = true, p.link.now
		p.link.now += time.Second
		checked = p.link.Pong(p.direct)
	}
	if !p.link.Queued() || !checked {
		t.Errorf("a queue is suspected: %v, and checked: %v", p.link.Queued(), checked)
	}
}
