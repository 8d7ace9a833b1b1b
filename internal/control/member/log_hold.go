package member

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// maxLogLag bounds the writes that the log lacks, and that a power cut would take from the managers' memory. Later ones wait.
	maxLogLag = 2 * time.Second
	// longestHold ends that wait: a log that is further behind is stuck. A held write spends its deadline,
	// so it is held for less than the timing.Grace that a failover may take from it.
	longestHold = 2500 * time.Millisecond
)

func holdsWrites(logLag time.Duration) bool {
	return logLag >= maxLogLag && logLag < maxLogLag+longestHold
}

// logHold has the writes that wait for the log.
type logHold struct {
	// behind is as of the last round.
	behind bool
	held   endings
	since  time.Time
	// excusedUntil gives managers that have been silent the time to catch up. They were as good as leaderless meanwhile.
	excusedUntil time.Time
	// ended is set once a gateway stops, and makes no more rounds.
	ended bool
}

func (h *logHold) holds() bool { return h.behind || len(h.held) > 0 }

// takes reports whether a write must wait, and keeps it if so.
func (h *logHold) takes(write ended) bool {
	if !h.behind || h.ended || write.outcome.Verdict >= Refused {
		return false
	}
	if len(h.held) == 0 {
		h.since = time.Now()
	}
	h.held = append(h.held, write)
	return true
}

// learn takes the log's lag. It returns the writes that may go on.
func (h *logHold) learn(logLag time.Duration) (free endings) {
	h.behind = holdsWrites(logLag) && time.Now().After(h.excusedUntil)
	if !h.behind || time.Since(h.since) >= longestHold {
		free, h.held = h.held, nil
	}
	return free
}

// excuse takes the news that most managers are silent, and returns all the writes.
func (h *logHold) excuse(now time.Time) (free endings) {
	h.excusedUntil = now.Add(timing.Retry)
	return h.learn(0)
}

// endHold gives a stopping gateway its writes back as late, so that they fail. It waits for their ends, and no round would free them.
func (r *Rounds) endHold() {
	r.mu.Lock()
	held := r.hold.held
	r.hold.held, r.hold.ended = nil, true
	r.mu.Unlock()
	for _, write := range held {
		write.waiter.RoundEnded(Outcome{Verdict: Late})
	}
}
