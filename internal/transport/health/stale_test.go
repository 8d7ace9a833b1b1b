package health

import (
	"testing"
	"time"
)

// trickle plays replies that arrive every so often, while the ping stays unanswered.
func (p *player) trickle(lasting, gap time.Duration, each func()) {
	for ; lasting > 0; lasting -= gap {
		p.waitOverdue(gap)
		each()
		p.link.Received(p.direct)
		p.link.Heard()
	}
}

// A lab's gateway saw this when its port narrowed under a stream. Its kernel timed no round trip for 16 s.
func TestRepliesThatAcknowledgeNothingProveAQueue(t *testing.T) {
	for _, gap := range []time.Duration{5 * time.Millisecond, 250 * time.Millisecond, time.Second} {
		p := newPlayer(t)
		p.busy, p.kernel.deaf = true, true
		p.ping()
		p.trickle(8*time.Second, gap, func() {})
		if p.queue < 7*time.Second || p.queue > p.now || !p.link.BehindQueue() {
			t.Errorf("8 s of replies, %v apart, count as a queue of %v", gap, p.queue)
		}
		p.kernel.sent, p.kernel.lost = 10, 8 // TCP has kept sending the ping again
		if p.link.LosesHeavily() {
			t.Error("that queue passes for heavy loss, which would cost the connection")
		}
	}
}

func TestRepliesProveNoQueueByThemselves(t *testing.T) {
	for name, play := range map[string]func(p *player){
		"the peer has our ping, and does not read it": func(p *player) {
			p.kernel.deaf = false
			p.trickle(10*time.Second, 250*time.Millisecond, func() {})
		},
		"loss leaves holes in the replies": func(p *player) {
			p.trickle(10*time.Second, 250*time.Millisecond, func() { p.kernel.outOfOrder = uint32(p.now / (700 * time.Millisecond)) })
		},
		"a window of replies follows a cut": func(p *player) {
			p.waitOverdue(10 * time.Second)
			p.trickle(100*time.Millisecond, 5*time.Millisecond, func() {})
		},
	} {
		p := newPlayer(t)
		p.busy, p.kernel.deaf = true, true
		p.ping()
		if play(p); p.queue > 0 {
			t.Errorf("%s: that passes for a queue of %v", name, p.queue)
		}
	}
}
