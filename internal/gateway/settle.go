package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
	"causeway/internal/transport/link"
)

const (
	askAgainAfter = 100 * time.Millisecond
	lookEvery     = 5 * time.Millisecond
	// listenWait is how long a silent gateway's kernel has to accept a connection. A detour to it may be found meanwhile.
	listenWait = 60 * time.Millisecond
	// pauseWait is how long an owner that has come back through another gateway waits for its last one, if that is only busy or paused.
	pauseWait = 120 * time.Millisecond
)

// register asks the log to let a client write, and settles the earlier writers that the log names.
func (g *Gateway) register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	if q.EndsSiblings() && q.Writer.Untagged {
		return wire.Registered{Refusal: wire.Nameless}, nil
	}
	peeks := q.Peeks
	q.Peeks = false
	granted, err := g.member.Register(ctx, q)
	if err != nil {
		return granted, err
	}
	granted, err = g.settleEarlier(ctx, q, granted, peeks)
	if err == nil && q.EndsSiblings() {
		granted, err = g.reinstate(ctx, q, granted)
	}
	if err == nil && q.Since == 0 {
		granted.Beside, err = g.mayStillWrite(ctx, q.Volume, granted.Beside)
	}
	return granted, err
}

// settleEarlier asks whether each earlier writer of the client is still connected,
// and fences those that are not. A wrong guess costs that writer a new generation, and no data.
// One that only peeks leaves them to its process's next write. It returns the log's last answer, even with an error.
func (g *Gateway) settleEarlier(ctx context.Context, q wire.Register, last wire.Registered, peeks bool) (wire.Registered, error) {
	settled, twinned := map[cluster.Generation]bool{}, false
	for {
		earlier := slices.DeleteFunc(toSettle(q, last), func(w cluster.Writer) bool { return settled[w.Generation] })
		questions := make([]wire.AskLife, len(earlier))
		for i, w := range earlier {
			prove := (w.MayReturnAs(q.Writer) || q.EndsSiblings()) && last.Refusal != wire.Interrupted
			questions[i] = wire.AskLife{Volume: q.Volume, Writer: w, Prove: prove, Process: q.Process}
		}
		signs, err := g.settleEach(ctx, q.Name, questions, patienceFor(q, last))
		if err != nil {
			return last, err
		}
		again := false
		for i, w := range earlier {
			settled[w.Generation] = true
			if alive := signs[i].Life == wire.Alive; alive || peeks {
				twinned = twinned || signs[i].Twinned || !alive
				continue
			}
			again = true
			logNamedItsClient := q.Shared && last.Refusal == 0 // see owners/same_client.go
			if logNamedItsClient || w.MayReturnAs(q.Writer) {
				q.Fence = append(q.Fence, w.Generation)
				g.pipeline.log.Info("fencing a client's earlier connection", "client", w.Identity, "generation", w.Generation)
			}
		}
		if !again {
			last.Twinned = twinned
			return last, nil
		}
		granted, err := g.member.Register(ctx, q)
		if err != nil {
			return last, err
		}
		last = granted
	}
}

// patienceFor returns how long a registration waits for a silent gateway that is still running.
//
// That is short only where a wrong guess costs nothing but time: an owner that its own identity has fenced takes a new generation, and
// repeats its writes. The log still lets only one of the two write. Elsewhere it could cost a live client a read-only export, or on a shared volume an error.
func patienceFor(q wire.Register, last wire.Registered) time.Duration {
	if last.Refusal == wire.Owned && last.Owner == q.Writer.Identity && !slices.ContainsFunc(last.Earlier, func(w cluster.Writer) bool { return w.Attach || !w.MayReturnAs(q.Writer) }) {
		return pauseWait
	}
	return frontend.SilentAfter
}

func (g *Gateway) settleEach(ctx context.Context, volume string, questions []wire.AskLife, patience time.Duration) ([]wire.LifeSign, error) {
	signs := make([]wire.LifeSign, len(questions))
	var asking sync.WaitGroup
	for i, q := range questions {
		asking.Go(func() { signs[i] = g.settle(ctx, volume, q, patience) })
	}
	asking.Wait()
	return signs, ctx.Err()
}

// settle asks until it is sure, or ctx ends. If the writer has left in order, or never
// began, it tells the log, since that writer's own gateway may be unable to.
func (g *Gateway) settle(ctx context.Context, volume string, q wire.AskLife, patience time.Duration) wire.LifeSign {
	sign := g.askLife(ctx, q, patience)
	for sign.Life == wire.Unsure && wait.Sleep(ctx, askAgainAfter) {
		sign = g.askLife(ctx, q, patience)
	}
	if life := sign.Life; life == wire.Left || life == wire.Unopened { // if this fails, so does the next Register
		_ = g.member.Leave(ctx, wire.Leave{
			Volume: q.Volume, Name: volume, Identity: q.Writer.Identity, Token: q.Writer.Token, Incarnation: q.Writer.Incarnation,
			Generation: q.Writer.Generation, Orderly: life == wire.Left, Unopened: life == wire.Unopened,
		})
	}
	return sign
}

// askLife asks the gateway that has a connection. An attach may be with any, so all are asked.
func (g *Gateway) askLife(ctx context.Context, q wire.AskLife, patience time.Duration) wire.LifeSign {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := g.member.View().Nodes()
	answers, asked := make(chan wire.LifeSign, len(nodes)), 0
	for _, n := range nodes {
		// A gateway that has restarted has lost the connection. This one's view may be older than the writer, though.
		if n.Role == cluster.Gateway && (q.Writer.Attach || n.ID == q.Writer.Gateway && n.Joined <= q.Writer.Joined) {
			asked++
			go func() { answers <- g.askGateway(ctx, n, q, patience) }()
		}
	}
	if asked == 0 && g.member.View().Node(q.Writer.Gateway) == nil {
		return wire.LifeSign{Life: wire.Unsure} // this gateway has yet to hear of that one
	}
	for range asked {
		sign := <-answers
		if sign.Life != wire.Silent {
			return sign
		}
	}
	return wire.LifeSign{Life: wire.Silent}
}

func (g *Gateway) askGateway(ctx context.Context, n *cluster.Node, q wire.AskLife, patience time.Duration) wire.LifeSign {
	if n.ID == g.member.Joined().ID {
		sign, _ := g.answerLife(ctx, cluster.Identity{}, q)
		return sign
	}
	peer := besideTheQueue(g.routes.link.Peer(n.Name, link.Main))
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		awaitSilence(ctx, peer, patience)
	}()
	sign, _ := link.Ask[wire.AskLife, wire.LifeSign](ctx, peer, wire.KindLife, q) // one that is starting refuses, and has no clients
	return sign
}

// awaitSilence returns once a gateway that has been asked something seems dead, or when ctx ends.
//
// A client that changes gateways waits for this, so it is quick if the machine or the process is gone. If its kernel still
// accepts connections it is only busy or paused, and its clients may be waiting for it. It then gets all of patience.
func awaitSilence(ctx context.Context, peer *link.Peer, patience time.Duration) {
	listens := false
	for wait.Sleep(ctx, lookEvery) {
		switch evidence := peer.Evidence(); {
		case !evidence.Suspect():
		case evidence.Unanswered >= patience:
			return
		case !listens:
			listens = listensWithin(ctx, peer, max(listenWait, evidence.Excuse, evidence.Late))
			if !listens && peer.Evidence().Suspect() {
				return
			}
		}
	}
}

// listensWithin counts its wait in looks, and not by the clock. Or a gateway that
// was itself kept from running would give up on a connection that it had yet to try.
func listensWithin(ctx context.Context, peer *link.Peer, within time.Duration) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for within > 0 && wait.Sleep(ctx, min(within, lookEvery)) {
			within -= lookEvery
		}
	}()
	return peer.Listens(ctx)
}

func (g *Gateway) answerLife(ctx context.Context, _ cluster.Identity, q wire.AskLife) (wire.LifeSign, wire.Code) {
	w := g.connections.writer(q.Writer.Token)
	switch {
	case q.Writer.Attach:
		return g.attached.ask(ctx, q), wire.OK
	case w != nil && q.Passive && !q.Ousted && w.volume.Shared && w.HasLeftovers():
		return wire.LifeSign{Life: wire.Unsure, Leftovers: true}, wire.OK
	case w != nil && q.Passive && !wait.Happened(w.ended):
		return wire.LifeSign{Life: wire.Alive, Writes: new(w.CountWrites(q.Ousted))}, wire.OK
	case w != nil && q.Ousted:
		return wire.LifeSign{Life: w.Life(ctx, q.Prove), Writes: new(w.CountWrites(true))}, wire.OK
	case w != nil:
		return wire.LifeSign{Life: w.Life(ctx, q.Prove)}, wire.OK
	}
	// This process keeps each writer until the log knows of its end. If the log
	// still has it open, that is from a registration which took effect too late.
	if q.Writer.Joined == g.member.Joined().Epoch {
		return wire.LifeSign{Life: wire.Unopened, Writes: g.connections.finalCount(q.Writer.Token)}, wire.OK
	}
	return wire.LifeSign{Life: wire.Lost}, wire.OK
}
