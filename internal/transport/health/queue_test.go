package health

import (
	"testing"
	"time"

	"causeway/internal/testbed/known"
	"causeway/internal/transport/timing"
)

// A cut can lengthen the kernel's round trips too. Only another ping tells that from a queue, which would slow the next search.
func TestEachNewSignOfAQueueIsChecked(t *testing.T) {
	p, checked := newPlayer(t), false
	for _, p.kernel.trip = range []time.Duration{0, time.Second} { // of two outages, the second looks like a queue
		p.direct.Pinged, p.direct.PingedAt = true, p.link.now
		p.link.now += time.Second
		checked = p.link.Pong(p.direct)
	}
	if !p.link.Queued() || !checked {
		t.Errorf("a queue is suspected: %v, and checked: %v", p.link.Queued(), checked)
	}
}

// waitOverdue looks for a queue at every tick, as a link does while its calls wait.
func (p *player) waitOverdue(d time.Duration) {
	for ; d > 0; d -= timing.Tick {
		p.wait(timing.Tick)
		p.link.LookForQueue(p.direct)
	}
}

// waitInASuddenQueue plays a ping as a lab's gateway saw it when its port narrowed to 128 KiB/s.
// TCP times out four times before the first acknowledgement, and sends too little else for those to be a small share.
func (p *player) waitInASuddenQueue() {
	p.kernel.sent, p.kernel.deaf = 20, true
	p.ping()
	for pause := 200 * time.Millisecond; pause < 2*time.Second; pause *= 2 {
		p.waitOverdue(pause)
		p.kernel.sent++
		p.kernel.lost++
	}
	p.waitOverdue(time.Second)
}

// reportDuplicate plays the report that one segment has arrived twice.
func (p *player) reportDuplicate() {
	p.kernel.lost--
	p.kernel.duplicates++
}

func TestASuddenQueueEarnsItsAllowanceThoughTCPResends(t *testing.T) {
	p := newPlayer(t)
	p.waitInASuddenQueue()
	p.kernel.trip = 1500 * time.Millisecond
	p.waitOverdue(time.Second)
	if p.queue > 0 {
		t.Fatalf("what may be loss counts as a queue of %v", p.queue)
	}
	p.reportDuplicate()
	p.waitOverdue(time.Second)
	if p.queue < p.kernel.trip || p.queue > p.now {
		t.Errorf("round trips of %v count as a queue of %v", p.kernel.trip, p.queue)
	}

	p.pong()
	p.ping()
	p.pong() // a brisk one, so the queue has gone
	p.queue = 0
	p.silence(8 * time.Second)
	if p.queue > 0 {
		t.Errorf("a later cut passes for a queue of %v", p.queue)
	}
}

// At 64 KiB/s nothing else may arrive before the deadline, so this one trip must count in full.
func TestAProofJustBehindALatePongCountsItsWholeWait(t *testing.T) {
	const wait = 12 * time.Second
	p := newPlayer(t)
	p.waitInASuddenQueue()
	p.waitOverdue(wait - p.now)
	p.kernel.trip = wait * 3 / 8
	p.pong()
	p.ping()
	p.waitOverdue(200 * time.Millisecond)
	p.reportDuplicate()
	p.waitOverdue(200 * time.Millisecond)
	if p.queue != wait {
		t.Errorf("a wait of %v counts as a queue of %v", wait, p.queue)
	}
}

// Where acknowledgements are lost, resends are needless too. But the report of one comes at once, or never.
func TestAPromptlyReportedDuplicateProvesNoQueue(t *testing.T) {
	for gap := time.Duration(0); gap < timing.Queue; gap += timing.Tick {
		p := newPlayer(t)
		p.waitInASuddenQueue()
		p.kernel.trip = 1500 * time.Millisecond
		for range 3 {
			p.pong()
			p.ping()
			p.waitOverdue(100 * time.Millisecond)
			p.kernel.sent++
			p.kernel.lost++
			p.waitOverdue(gap)
			p.reportDuplicate()
			p.waitOverdue(time.Second)
		}
		if p.queue > 0 {
			t.Errorf("with reports after %v, lost acknowledgements pass for a queue of %v", gap, p.queue)
		}
	}
}

func TestALuckyRunOnALossyLinkEarnsNoAllowance(t *testing.T) {
	p := newPlayer(t)
	exchange := func(sent, again uint32, trip time.Duration) {
		p.kernel.sent, p.kernel.duplicates, p.kernel.trip = p.kernel.sent+sent, p.kernel.duplicates+again, trip
		p.ping()
		p.waitOverdue(trip)
		p.pong()
	}
	for range 4 {
		exchange(20, 10, time.Second)
	}
	exchange(fairSample, 0, timing.Tick)
	exchange(fairSample/2, 0, time.Second) // its pong was lost a few times
	if p.queue > 0 {
		t.Errorf("loss passes for a queue of %v", p.queue)
	}
	for range 3 {
		exchange(contrarySample, 0, time.Second)
	}
	if p.queue == 0 {
		t.Error("a queue that follows the losses earns no allowance")
	}
}

// Only the pong may have been lost. The ping that follows at once tells.
func TestOneLatePingOnANewConnectionEarnsNoAllowance(t *testing.T) {
	p := newPlayer(t)
	p.kernel.trip = time.Second
	for _, want := range []time.Duration{0, time.Second} {
		p.ping()
		p.waitOverdue(time.Second)
		if p.pong(); p.queue != want {
			t.Errorf("the link tells of a queue of %v, want %v", p.queue, want)
		}
	}
}

// The pong waited out the peer's time-outs. By then the loss had ended, so this end has resent nothing since its ping.
func TestTheLastLatePongOfASpellOfLossEarnsNoAllowance(t *testing.T) {
	const late = 5 * time.Second
	for name, test := range map[string]struct {
		calm time.Duration
		want []time.Duration
	}{
		"just after the loss": {0, []time.Duration{0, late}},
		"long after the loss": {timing.Memory, []time.Duration{late}},
	} {
		t.Run(name, func(t *testing.T) {
			p := newPlayer(t)
			p.kernel.sent, p.kernel.duplicates = 35, 20
			p.ping()
			p.pong()
			p.wait(test.calm)
			p.kernel.trip = late
			for _, want := range test.want {
				p.ping()
				p.kernel.sent += contrarySample
				p.waitOverdue(late)
				if p.pong(); p.queue != want {
					t.Errorf("the link tells of a queue of %v, want %v", p.queue, want)
				}
			}
		})
	}
}

// Only the peer's packets were lost, so this end has resent nothing. Some arrived behind a hole.
func TestALatePongAfterLossOfOnlyThePeersPacketsEarnsNoAllowance(t *testing.T) {
	const late = 5 * time.Second
	p := newPlayer(t)
	p.kernel.sent, p.kernel.outOfOrder = 35, 20
	p.ping()
	p.pong()
	p.kernel.trip = late
	p.ping()
	p.kernel.sent += contrarySample
	p.waitOverdue(late)
	p.pong()
	known.Bug(t, known.Always, p.queue > 0, "one late pong tells of a queue of "+p.queue.String())
}
