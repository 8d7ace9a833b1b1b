package manager

import "time"

// hiccups remembers the longest silence that a suspect has lately come back from. No evidence tells the first long
// hiccup from a death. But where they happen as a matter of course, the short ones earn patience for the longer ones.
type hiccups struct {
	// The patience is times the longest, up to most, and halves in each halfLife.
	times, most, halfLife time.Duration
	longest, at           time.Duration
}

// Whole machines and networks drop out seldom, and briefly. A starved fleet's processes are late all the time, and
// for seconds. The two are remembered apart, so that a starved fleet still gives up a dead machine quickly.
var (
	machineHiccups = hiccups{times: 2, most: 250 * time.Millisecond, halfLife: 30 * time.Second}
	processHiccups = hiccups{times: 3, most: 2 * time.Second, halfLife: 5 * time.Second}
)

// shortFault is the longest silence that counts as a hiccup although it had a verdict, unless hiccups have been almost as long.
const shortFault = 250 * time.Millisecond

func (h *hiccups) recent(now time.Duration) time.Duration {
	return h.longest >> ((now - h.at) / h.halfLife)
}

func (h *hiccups) patience(now time.Duration) time.Duration {
	return min(h.times*h.recent(now), h.most)
}

// note takes a silence that has ended.
func (h *hiccups) note(now, silence time.Duration, convicted bool) {
	fault := convicted && silence > max(shortFault, 2*h.patience(now))
	if silence = min(silence, h.most); !fault && silence >= h.recent(now) {
		h.longest, h.at = silence, now
	}
}
