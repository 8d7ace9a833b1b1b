package fair_test

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/transport/fair"
)

// Dozens of senders share a server's processor, so every piece waits as long, whatever its size. Unlike a gateway, a server does not say so.
func TestASenderCutsNothingForADelayThatCuttingDoesNotShorten(t *testing.T) {
	const delay = 40 * ms
	r, c := newRig(), new(fair.Client[int])
	for n := range int64(500) {
		c.Begin(r.now, mib)
		r.Add(c, 0, fair.Work[int]{Offset: 2 * n * mib, Length: mib, Since: r.now})
	}
	var last int64
	for turn := range 200 {
		r.pump()
		waited := time.Duration(min(turn, 1)) * delay // the first answer shows the round trip with no queue
		r.now += waited + ms
		for len(r.out) > 0 {
			last = r.out[0].Length
			r.answer(0, fair.Answer{Trip: fair.Trip{Sent: waited + ms, Arrived: r.now - waited - ms, Answered: r.now - waited - ms}})
		}
	}
	known.Bug(t, known.Always, last < 256<<10, fmt.Sprintf("its pieces have shrunk to %d KiB", last>>10))
}
