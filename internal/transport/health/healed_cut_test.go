package health

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// silence plays a ping that leaves behind many packets, and is answered only after TCP has resent a few.
func (p *player) silence(length time.Duration) {
	p.kernel.sent += 400
	p.kernel.deaf, p.kernel.trip = true, 0
	p.ping()
	p.wait(length)
	p.kernel.lost += 7
	p.kernel.deaf, p.kernel.trip = false, length/4
	p.wait(length / 6) // for the next look at the kernel
	p.pong()
}

func TestAHealedCutEarnsNoAllowance(t *testing.T) {
	p := newPlayer(t)
	p.silence(32 * time.Second)
	if p.queue > 0 {
		t.Errorf("the cut passes for a queue of %v", p.queue)
	}

	p.queue = 0
	p.ping()
	p.wait(100 * time.Millisecond)
	p.pong()
	if p.queue > 200*time.Millisecond {
		t.Errorf("a busy peer's next pong passes for a queue of %v", p.queue)
	}
}

func TestABriefCutEarnsNoAllowance(t *testing.T) {
	p := newPlayer(t)
	p.silence(2 * time.Second)
	known.Bug(t, known.Always, p.queue > 0, fmt.Sprintf("a cut of 2 s passes for a queue of %v, which puts off deadlines", p.queue))
}

func TestASuddenQueueThatLastsEarnsItsAllowance(t *testing.T) {
	p := newPlayer(t)
	p.silence(8 * time.Second)
	p.silence(8 * time.Second)
	if p.queue != p.kernel.trip {
		t.Errorf("round trips of %v count as a queue of %v", p.kernel.trip, p.queue)
	}
}

func TestAQueueThatGrowsUnderOnePingEarnsItsAllowance(t *testing.T) {
	p := newPlayer(t)
	p.kernel = kernel{sent: 400, lost: 7}
	p.ping()
	for range 8 {
		p.kernel.trip += time.Second
		p.wait(time.Second)
	}
	p.pong()
	if p.queue != p.kernel.trip {
		t.Errorf("round trips of %v count as a queue of %v", p.kernel.trip, p.queue)
	}
}
