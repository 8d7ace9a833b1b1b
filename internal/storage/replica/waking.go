package replica

// A primary that was paused may have been dropped meanwhile. If it ordered the writes that it finds waiting, it would leave its
// successor's history, and need a refill. So it first has its followers confirm their sessions, which a successor refuses.
// Safety does not rest on this: those writes could never be acknowledged. With two copies, the gate takes them back (gate.go).

// waking is what clients keeps for that.
type waking struct {
	// wakes is that of the last write.
	wakes uint32
	// wakeQuestion is the read that must be confirmed before a write is ordered, or zero.
	wakeQuestion ReadNumber
}

// noteWakes takes a write as it arrives.
func (c *clients) noteWakes(q *Request) {
	if q.Wakes == c.wakes {
		return
	}
	c.wakes = q.Wakes
	if c.primary.serving() && c.rec.hasSpare() {
		c.wakeQuestion = c.primary.confirmRead()
	}
}

// mayBeDeposed reports whether some follower has yet to confirm its session since the server woke.
func (c *clients) mayBeDeposed() bool {
	if c.wakeQuestion == 0 {
		return false
	}
	if _, confirmed := c.primary.consent(); confirmed >= c.wakeQuestion {
		c.wakeQuestion = 0
	}
	return c.wakeQuestion != 0
}
