package resync

import (
	"testing"
	"time"
)

// Clients keep some bytes queued on a link, first in, first out. So each sender's share of the link is its share of the queue.
func TestRebuildsTogetherGetAQuarterOfAFullLink(t *testing.T) {
	const rate, delay = 100 << 20, 200 * time.Microsecond
	for _, c := range []struct {
		name            string
		senders, queued int
		restores        bool
		least, most     float64
	}{
		{"one rebuild", 1, 8 << 20, true, 0.22, 0.28},
		{"a short queue", 1, 1 << 20, true, 0.22, 0.28},
		{"ten rebuilds", 10, 8 << 20, true, 0.22, 0.28},
		{"a move", 1, 8 << 20, false, 0, 0.01},
	} {
		windows := make([]*Window, c.senders)
		for i := range windows {
			if windows[i] = NewWindow(); c.restores {
				windows[i].guarantee(true)
			}
		}
		var total uint64
		var share float64
		meter, began := shareMeter{total: func() uint64 { return total }}, time.Now()
		for now := began; now.Sub(began) < newPathAfter; {
			copies := 0
			for _, w := range windows {
				copies += max(w.size, w.minimum)
			}
			queued := copies
			if now.Sub(began) > 10*delay { // the windows first see the link idle
				queued += c.queued
			}
			trip := delay + time.Duration(queued)*time.Second/rate
			now, total, share = now.Add(trip), total+uint64(queued), float64(copies)/float64(queued)
			for _, w := range windows {
				for range roundPieces {
					w.observe(now, delays{trip, trip})
				}
				w.claim(now, trip, meter.add(now, max(w.size, w.minimum)))
			}
		}
		if share < c.least || share > c.most {
			t.Errorf("%s: copies have %.1f%% of the link", c.name, 100*share)
		}
	}
}
