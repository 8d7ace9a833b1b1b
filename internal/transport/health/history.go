package health

import (
	"time"

	"causeway/internal/transport/timing"
)

const (
	// Calls go back to a link once it has been calm for firstHold, four times
	// longer for each strike, up to maxHold. Strikes are forgotten after forgiveAfter.
	firstHold    = timing.Retry
	maxHold      = 16 * firstHold
	forgiveAfter = 6 * timing.Memory
)

// history is a direct link's recent faults. It damps a link that flaps: each fault keeps calls off
// it for longer, and a second within timing.Memory makes it impaired until it has been calm for timing.Calm.
type history struct {
	strikes   int // recent outages that held up calls or were the link's fault
	struckAt  time.Duration
	calmSince time.Duration
	calm      time.Duration // how long probes have passed since calmSince
	impaired  bool
	relapseBy time.Duration // a fault before this time makes the link impaired
}

// Strikes counts the recent outages that held up calls or were the link's fault.
func (h *history) Strikes() int { return h.strikes }

// Impaired reports whether the link flaps or loses packets.
func (h *history) Impaired() bool { return h.impaired }

// OnProbation reports whether the link has yet to be calm for long enough, and so much longer.
func (h *history) OnProbation(longer time.Duration) bool {
	return h.strikes > 0 && h.calm < min(firstHold<<(2*min(h.strikes-1, 4)), maxHold)+longer
}

// addStrike keeps calls off the link for longer.
func (h *history) addStrike(now time.Duration) {
	h.strikes++
	h.struckAt = now
	h.disturb(now)
}

// disturb starts the calm again.
func (h *history) disturb(now time.Duration) { h.calm, h.calmSince = 0, now }

// recover notes the end of an outage.
func (h *history) recover(now time.Duration, o *Outage) {
	if o.blamed && !o.restart {
		h.relapseBy = now + timing.Memory
	}
	if o.struck {
		h.struckAt = now
		h.disturb(now)
	} else if h.impaired { // the outage may have been a queue, so it starts nothing again. But no probe passed meanwhile.
		h.calmSince += now - max(o.Began, h.calmSince)
	}
}

// pass notes that a probe has passed both ways.
func (h *history) pass(now time.Duration) {
	h.calm = now - h.calmSince
	h.impaired = h.impaired && h.calm < timing.Calm
}

// Forgive forgets the strikes of a link that has long been well.
func (l *Link) Forgive() {
	if l.outage == nil && l.now-l.struckAt > forgiveAfter {
		l.strikes = 0
	}
}

// Absolve forgives all, the present outage included.
func (l *Link) Absolve() {
	l.Restarted()
	l.strikes = 0
}

// Restarted forgives nearly all, since a restart of the peer explains its silence.
func (l *Link) Restarted() {
	l.impaired, l.relapseBy, l.strikes = false, 0, min(l.strikes, 1)
	l.losses = lossRecord{}
	if l.outage != nil {
		l.outage.restart = true
	}
}
