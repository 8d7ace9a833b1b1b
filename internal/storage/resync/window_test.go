package resync

import (
	"testing"
	"time"
)

// path is a bottleneck that a window keeps busy.
type path struct {
	rate  float64 // bytes a second
	delay time.Duration
}

// play returns the share of the path's rate that the window used in the last
// half of a time, and the longest queue then.
func (p path) play(w *Window, now *time.Time, span time.Duration) (used float64, queue time.Duration) {
	var sent float64
	for began := *now; now.Sub(began) < span; {
		onWire := func(bytes int) time.Duration { return time.Duration(float64(bytes) / p.rate * float64(time.Second)) }
		piece := w.piece()
		inFlight := max(w.size/piece, 1)
		took := max(p.delay+onWire(piece), onWire(inFlight*piece))
		*now = now.Add(took / time.Duration(inFlight))
		w.observe(*now, delays{trip: took, out: took - p.delay/2 + now.Sub(began)/10_000}) // the far clock gains 100 ppm
		if now.Sub(began) > span/2 {
			sent, queue = sent+float64(piece), max(queue, took-p.delay)
		}
	}
	return sent / (p.rate * span.Seconds() / 2), queue
}

func TestWindowFillsAPathWithoutQueueing(t *testing.T) {
	w, now := NewWindow(), time.Now()
	// One window meets each path in turn, as when a detour begins and ends.
	for _, p := range []path{{32 << 20, 100 * time.Microsecond}, {1 << 30, 200 * time.Microsecond}, {200 << 20, 5 * time.Millisecond}, {125e6, 300 * time.Microsecond}} {
		if used, queue := p.play(w, &now, 4*newPathAfter); used < 0.7 || queue > 2*time.Millisecond {
			t.Errorf("%+v: used %.0f%% with a queue of %v", p, 100*used, queue)
		}
	}
}
