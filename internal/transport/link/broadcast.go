package link

import (
	"context"
	"sync"

	"causeway/internal/transport/timing"
)

const (
	// broadcastBurst is how many nodes this one dials at once for others' broadcasts. Most such nodes are dead.
	broadcastBurst = 2
	// maxAskers is how many broadcasts one dial answers.
	maxAskers = 256
)

// askers is the broadcasts that wait to hear whether this node could dial a peer. One dial serves them all.
type askers struct {
	mu      sync.Mutex
	answers []func()
}

// CouldDial tries one TCP connection and no handshake, since hundreds of nodes may be asked the same.
func (h host) CouldDial(next string, yes func()) {
	n := h.n
	p := n.knownTrunk(next, Main)
	if p == nil || p.isDown() {
		return
	}
	rate, a := strangerRate/n.strain(), &p.askers
	a.mu.Lock()
	defer a.mu.Unlock()
	if len(a.answers) == 0 {
		if !n.broadcastDials.take(n.now(), rate, 1, broadcastBurst) {
			return
		}
		n.spawn(p.answerAskers)
	}
	if len(a.answers) < maxAskers {
		a.answers = append(a.answers, yes)
	}
}

func (p *trunk) answerAskers() {
	ctx, cancel := context.WithTimeout(p.node.ctx, timing.MaxPatience)
	defer cancel()
	listens, a := p.listens(ctx), &p.askers
	a.mu.Lock()
	answers := a.answers
	a.answers = nil
	a.mu.Unlock()
	for _, yes := range answers {
		if listens {
			yes()
		}
	}
}

func (h host) Dial(next string) { h.n.testLinks(nameList{Names: []string{next}}) }
