package fair

import (
	"cmp"
	"math"
	"time"
)

type class int

const (
	// small is for a light client's small requests, among machines that hiccup. See jitter.go.
	small class = iota
	light
	// hurried is a heavy client that goes through its volume in order, at no great depth, and has done so for under hopelessAfter.
	// It may be a copy, or a player that fills its buffer, and only more service can tell. So it comes between the other two.
	hurried
	heavy
	classes
)

func (c class) isLight() bool { return c <= light }

const (
	// useSpan is how long bytes count for.
	useSpan = 4 * time.Second
	// allowance is the greed that any client may show, and stay light. Beside heavy ones, it may show usualShare of their use.
	allowance, usualShare = 6 << 20, 0.25
	// firstBurst is the backlog that is light in a client which has yet to be served: one chunk, and small requests beside it.
	firstBurst = 5 << 18
	// A byte with slack makes up for earnTimes without, since a stream beside a flood often has none.
	earnTimes = 8
	// A client presses while its mean depth over depthSpan is fullShare of its greatest over deepestSpan.
	depthSpan, deepestSpan, fullShare = 15 * time.Millisecond, 250 * time.Millisecond, 0.85
	// A request that follows an answer within promptShare of the usual time was waiting for it.
	promptShare = 16
	// delayedAfter is the wait in ports at which a light client tells its servers.
	delayedAfter = 5 * time.Millisecond
)

// usage is what one client has lately asked for, and got, in the whole cluster.
//
// Its rate does not tell a stream from a flood, since each of many greedy clients gets less than one stream needs.
// What does is that a stream has slack. So bytes count as greed while a client has none, and against it otherwise.
type usage struct {
	at time.Duration // when the rest were last brought up to date
	// backlog is the bytes of its unfinished requests, and depth their number.
	backlog, depth float64
	// meanDepth is over depthSpan, and deepest over deepestSpan.
	meanDepth, deepest float64
	// took is its requests' usual time. eventAt is when one last began or ended, and ended says which.
	took, eventAt time.Duration
	ended         bool
	// slack is set if its latest requests came in their own time, and not as soon as there was room for them.
	slack bool
	// sinceRest is the bytes that it has been served since it was last idle.
	sinceRest float64
	rhythm    rhythm
	arrears   arrears
	order
	easedAt time.Duration // when it was last idle or on time
	// served and greed are bytes that fade. usual is what the heavy clients at its servers have been served.
	served, greed, usual float64
	delayedUntil         time.Duration
}

// fade is about e to the power of -elapsed/span.
func fade(elapsed, span time.Duration) float64 {
	x := float64(max(elapsed, 0)) / float64(span)
	return 1 / (1 + x + x*x/2)
}

func (u *usage) advance(now time.Duration) {
	elapsed := now - u.at
	if elapsed <= 0 {
		return
	}
	left := fade(elapsed, useSpan)
	u.at, u.served, u.greed = now, u.served*left, u.greed*left
	u.arrears.advance(elapsed, left)
	u.rhythm.advance(elapsed, left, u.depth)
	u.deepest = max(u.depth, u.deepest*fade(elapsed, deepestSpan))
	u.meanDepth = u.depth + (u.meanDepth-u.depth)*fade(elapsed, depthSpan)
}

// Begin counts a request of so many bytes, before its work is added.
func (u *usage) Begin(now time.Duration, bytes int64) {
	u.advance(now)
	switch pause := now - u.eventAt; {
	case pause > unusedAfter && u.depth == 0, u.took == 0: // a flood begins so too, whatever the client did before
		u.slack, u.greed, u.sinceRest = false, max(u.greed, 0), 0
		u.arrears, u.rhythm = arrears{}, rhythm{}
		u.easedAt = now
	case pause > u.took/promptShare:
		u.slack = true
		if u.greed < 0 && u.rhythm.streams() {
			u.easedAt = now
			u.arrears.onTime(u.backlog + float64(bytes))
		}
	case u.ended:
		u.slack = false
	}
	u.eventAt, u.ended = now, false
	u.rhythm.begin(now)
	u.backlog += float64(bytes)
	u.depth++
	u.deepest = max(u.deepest, u.depth)
}

// End takes a request that has been answered.
func (u *usage) End(now time.Duration, bytes int64, took time.Duration) {
	u.advance(now)
	u.backlog -= float64(bytes)
	u.depth--
	const requests = 16
	u.took = cmp.Or(u.took, took)
	u.took, u.eventAt, u.ended = u.took+(took-u.took)/requests, now, true
}

// spares reports whether the client wants no more than it gets.
func (u *usage) spares() bool { return u.slack && u.rhythm.streams() }

// presses reports whether the client seems to want more than it gets: it stays at its greatest depth, or it waits long.
func (u *usage) presses() bool { return u.took > lightTarget || u.meanDepth >= fullShare*u.deepest }

func (u *usage) serve(now time.Duration, bytes float64, ports, disks time.Duration, advice Demand) {
	u.advance(now)
	u.sinceRest += bytes
	u.arrears.bytes += bytes
	if u.spares() {
		u.greed -= earnTimes * bytes
	} else {
		bytes = u.arrears.pay(bytes)
		u.greed += bytes
	}
	u.served += bytes
	queued := ports > delayedAfter || disks > diskTimes*delayedAfter
	if queued || u.presses() && ports+disks > delayedAfter {
		u.delayedUntil = now + lightTarget
	}
	const answers = 8 // which come from several servers
	if advice.Use > 0 {
		u.usual += (float64(advice.Use)*1024 - u.usual) / answers
	}
}

func (u *usage) class() class {
	mostBacklog := min(allowance, firstBurst+2*u.sinceRest) + u.arrears.excuses()
	if u.spares() && u.arrears.proven() { // as with a stream of large frames
		mostBacklog -= min(u.greed, 0)
	}
	deep := u.backlog > mostBacklog // which shows before it has been served anything
	greedy := u.backlog+u.greed > max(allowance, u.usual*usualShare)
	mayBeAStream := u.sequential() && u.backlog <= max(mostBacklog, allowance) && u.at-u.easedAt < hopelessAfter
	switch {
	case !deep && !greedy:
		return light
	case mayBeAStream:
		return hurried
	}
	return heavy
}

// Heavy reports whether the client takes all that it can get.
func (u *usage) Heavy() bool { return u.class() != light }

// Floods reports whether it is doing so now, and is surely no stream.
func (u *usage) Floods() bool { return u.depth > 0 && u.class() == heavy }

func (u *usage) demand(now time.Duration) (d Demand) {
	c := u.class()
	if c != light {
		d.Use = uint32(min(u.served/1024+1, math.MaxUint32))
	}
	switch {
	case c == heavy, now >= u.delayedUntil:
	case c == light && u.presses():
		d.Need = Behind
	default:
		d.Need = Delayed
	}
	return d
}

// weight scales a heavy client's target, so that one which has had less than those of other gateways gains on them.
func (u *usage) weight() float64 {
	const mostWeight = 2.0
	ratio := (u.usual + allowance) / (u.served + allowance)
	return min(max(ratio*ratio*ratio*ratio, 1/mostWeight), mostWeight)
}

// claim orders the clients that wait for one window. Half the use is worth sixteen times the wait, and so none starves.
func (u *usage) claim(waited time.Duration) float64 {
	use := u.served + allowance
	return float64(max(waited, 0)+time.Millisecond) / (use * use * use * use)
}
