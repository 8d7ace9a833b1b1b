package fair

import "time"

const (
	provenAfter = time.Second
	// paceMargin allows for the error in a pace, so that a stream has caught up before its arrears are paid.
	paceMargin = 1.125
	// A client that is hopelessAfter behind is no longer taken for a stream.
	hopelessAfter = 10 * time.Second
	// Until it is deepFor behind, its backlog may have all that it has missed.
	deepFor = time.Second
)

// arrears is what a stream that has lost its slack would have been served, had it kept its pace. Without that it would
// pass for greedy, get only an even share, and so never catch up. A client that turns greedy gains only its old pace.
type arrears struct {
	// Its mean rate is bytes over span. Both fade.
	bytes, span float64
	// pace is the bytes a second, and backlog the bytes unfinished, when it last had time to spare.
	pace, backlog float64
	owed          float64
}

func (a *arrears) advance(elapsed time.Duration, left float64) {
	a.bytes, a.span = a.bytes*left, a.span*left+elapsed.Seconds()
	a.owed += a.pace * elapsed.Seconds()
	if !a.within(hopelessAfter) {
		a.pace, a.owed = 0, 0
	}
}

func (a *arrears) within(late time.Duration) bool { return a.owed < a.pace*late.Seconds() }

// proven reports whether the client has run for long enough to have a pace. A flood's first requests come one by one too.
func (a *arrears) proven() bool { return a.span >= provenAfter.Seconds() }

// onTime takes a request that came with time to spare.
func (a *arrears) onTime(backlog float64) {
	if a.proven() {
		a.pace, a.backlog, a.owed = paceMargin*a.bytes/a.span, backlog, 0
	}
}

// pay takes bytes that were served with no slack, and returns those that were not owed.
func (a *arrears) pay(bytes float64) (excess float64) {
	paid := min(bytes, a.owed)
	a.owed -= paid
	return bytes - paid
}

// excuses returns the backlog that is no sign of greed.
func (a *arrears) excuses() float64 {
	if !a.within(deepFor) {
		return 0
	}
	return a.backlog + a.owed
}
