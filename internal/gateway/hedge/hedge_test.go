package hedge

import (
	"testing"
	"time"

	"causeway/internal/transport/timing"
)

const ms = time.Millisecond

var start = time.Unix(1e9, 0)

func TestTheBudgetIsAFewPercentOfReads(t *testing.T) {
	var p Policy
	const reads = 100_000
	hedges := 0
	for i := range reads {
		p.Answered(1, ms, false)
		if p.Spend(start.Add(time.Duration(i) * 100 * time.Microsecond)) {
			hedges++
		}
	}
	if hedges < reads*3/100 || hedges > reads*4/100 {
		t.Errorf("%d of %d reads were hedged", hedges, reads)
	}
}

func TestAnIdleGatewayEarnsHedges(t *testing.T) {
	var p Policy
	for range burst {
		if !p.Spend(start) {
			t.Fatal("the burst is short")
		}
	}
	if p.Spend(start) || !p.Spend(start.Add(earnEvery)) {
		t.Error("want no hedge at once, and one a little later")
	}
}

func TestWhereAllAreSlowNoneIsLate(t *testing.T) {
	var p Policy
	if p.Patience() != timing.LateRead {
		t.Errorf("the first patience is %v", p.Patience())
	}
	for range 200 {
		p.Answered(1, 50*ms, false)
	}
	if p.Patience() < 150*ms {
		t.Errorf("after reads of 50 ms, the patience is %v", p.Patience())
	}
}

func TestACrowdedServerTakesNoHedges(t *testing.T) {
	var p Policy
	for range crowdedAfter {
		if !p.Fit(1, start) {
			t.Fatal("a few late reads made it unfit")
		}
		p.Late(1, true, start)
	}
	later := start.Add(time.Minute)
	p.Late(1, false, later)
	if p.Fit(1, later) || !p.Fit(1, later.Add(crowdedFor)) {
		t.Error("want it unfit just for as long as it has late reads")
	}
	p.Answered(1, ms, false)
	if !p.Fit(1, later) {
		t.Error("it is unfit after a prompt read")
	}
}

// rested returns the time of the server's next trial, which it begins.
func rested(p *Policy, from time.Time) time.Time {
	for !p.BeginTrial(1, from) {
		from = from.Add(ms)
	}
	return from
}

func TestASlowServerHasOneTrialAtATime(t *testing.T) {
	var p Policy
	p.Beaten(1, start)
	now := rested(&p, start)
	if p.BeginTrial(1, now.Add(time.Hour)) {
		t.Error("a second trial began")
	}
	p.EndTrial(1, true, now, now.Add(100*ms))
	now = rested(&p, now)
	p.EndTrial(1, false, now, now)
	if !p.Slow(1) || p.Fit(1, now) || p.Slow(2) {
		t.Error("want it slow after a late answer and a refusal, and no other")
	}
	now = rested(&p, now)
	p.EndTrial(1, true, now, now.Add(ms))
	if p.Slow(1) {
		t.Error("it is slow after a prompt answer")
	}
}

// A narrow port passes each trial, and is full again at once.
func TestAServerThatRelapsesRestsForLonger(t *testing.T) {
	var p Policy
	now := start
	relapse := func() time.Duration {
		p.Beaten(1, now)
		before := now
		now = rested(&p, now)
		p.EndTrial(1, true, now, now)
		return now.Sub(before)
	}
	for _, want := range []time.Duration{20, 40, 80, 160, 320, 640, 1000, 1000} {
		if got := relapse(); got != want*ms {
			t.Fatalf("it rested for %v, want %v", got, want*ms)
		}
	}
	for range readsPerHedge {
		p.Answered(1, ms, false)
	}
	if got := relapse(); got != leastRest {
		t.Errorf("after many prompt reads it rested for %v", got)
	}
}

func TestAReadMovesUpOnlyAsEarlierOnesAreAnswered(t *testing.T) {
	var p Policy
	at := func(n time.Duration) time.Time { return start.Add(n * ms) }
	p.LeftQueue(1, at(0), at(30))
	p.LeftQueue(1, at(0), at(230))
	p.LeftQueue(1, at(235), at(240))
	if got := p.MovedUp(1, at(0)); got != at(230) {
		t.Errorf("a read behind two others last moved up after %v", got.Sub(start))
	}
	p.LeftQueue(1, at(10), at(300))
	if got := p.MovedUp(1, at(5)); got.After(at(230)) {
		t.Errorf("a read that was overtaken moved up after %v", got.Sub(start))
	}
}
