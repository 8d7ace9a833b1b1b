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

const askAgainAfter = 100 * time.Millisecond

// register asks the log to let a client write, and settles the earlier writers that the log names.
func (g *Gateway) register(ctx context.Context, q wire.Register) (wire.Registered, error) {
	granted, err := g.member.Register(ctx, q)
	if err != nil {
		return wire.Registered{}, err
	}
	return g.settleEarlier(ctx, q, granted)
}

// settleEarlier asks whether each earlier writer of the client's identity is still connected,
// and fences those that are not. A wrong guess costs that writer its connection, and no data.
// It returns the log's last answer, even with an error.
func (g *Gateway) settleEarlier(ctx context.Context, q wire.Register, last wire.Registered) (wire.Registered, error) {
	settled := map[cluster.Generation]bool{}
	for {
		earlier := slices.DeleteFunc(slices.Clone(last.Earlier), func(w cluster.Writer) bool { return settled[w.Generation] })
		lives := make([]wire.Life, len(earlier))
		var asking sync.WaitGroup
		for i, w := range earlier {
			asking.Go(func() {
				lives[i] = g.settle(ctx, q.Name, wire.AskLife{Volume: q.Volume, Writer: w, Prove: w.Identity == q.Writer.Identity})
			})
		}
		if asking.Wait(); ctx.Err() != nil {
			return last, ctx.Err()
		}
		again := last.Refusal == wire.Interrupted && len(earlier) > 0
		for i, w := range earlier {
			settled[w.Generation] = true
			if lives[i] == wire.Alive {
				q.Alive = append(q.Alive, w.Generation)
				continue
			}
			again = true
			if w.Identity == q.Writer.Identity {
				q.Fence = append(q.Fence, w.Generation)
				g.pipeline.log.Info("fencing a client's earlier connection", "client", w.Identity, "generation", w.Generation)
			}
		}
		if !again {
			return last, nil
		}
		granted, err := g.member.Register(ctx, q)
		if err != nil {
			return last, err
		}
		last = granted
	}
}

// settle asks until it is sure, or ctx ends. If the writer has left in order, or never
// began, it tells the log, since that writer's own gateway may be unable to.
func (g *Gateway) settle(ctx context.Context, volume string, q wire.AskLife) wire.Life {
	life := g.askLife(ctx, q)
	for life == wire.Unsure && wait.Sleep(ctx, askAgainAfter) {
		life = g.askLife(ctx, q)
	}
	if life == wire.Left || life == wire.Unopened { // if this fails, so does the next Register
		_ = g.member.Leave(ctx, wire.Leave{
			Volume: q.Volume, Name: volume, Identity: q.Writer.Identity, Token: q.Writer.Token, Generation: q.Writer.Generation,
			Orderly: life == wire.Left, Unopened: life == wire.Unopened,
		})
	}
	return life
}

// askLife asks the gateway that has a connection. An attach may be with any, so all are asked.
func (g *Gateway) askLife(ctx context.Context, q wire.AskLife) wire.Life {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	nodes := g.member.View().Nodes()
	answers, asked := make(chan wire.Life, len(nodes)), 0
	for _, n := range nodes {
		// A gateway that has restarted has lost the connection. This one's view may be older than the writer, though.
		if n.Role == cluster.Gateway && (q.Writer.Attach || n.ID == q.Writer.Gateway && n.Joined <= q.Writer.Joined) {
			asked++
			go func() { answers <- g.askGateway(ctx, n, q) }()
		}
	}
	if asked == 0 && g.member.View().Node(q.Writer.Gateway) == nil {
		return wire.Unsure // this gateway has yet to hear of that one
	}
	for range asked {
		if life := <-answers; life != wire.Silent {
			return life
		}
	}
	return wire.Silent
}

func (g *Gateway) askGateway(ctx context.Context, n *cluster.Node, q wire.AskLife) wire.Life {
	if n.ID == g.member.Joined().ID {
		life, _ := g.answerLife(ctx, cluster.Identity{}, q)
		return life
	}
	peer := g.routes.link.Peer(n.Name, link.Main)
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		// A link counts no silence while this process is paused, nor while its peer answers pings by any route.
		silentFor := func(d time.Duration) bool {
			for peer.Silent() < d && wait.Sleep(ctx, reviewEvery) {
			}
			return ctx.Err() == nil
		}
		if !silentFor(link.CutAfter) || n.Down {
			return
		}
		dialing, stop := context.WithTimeout(ctx, link.CutAfter)
		defer stop()
		if !g.routes.link.Refused(dialing, n.Addr) { // otherwise its process is gone
			silentFor(frontend.SilentAfter)
		}
	}()
	life, _ := link.Ask[wire.AskLife, wire.Life](ctx, peer, wire.KindLife, q) // one that is starting refuses, and has no clients
	return life
}

func (g *Gateway) answerLife(ctx context.Context, _ cluster.Identity, q wire.AskLife) (wire.Life, wire.Code) {
	if q.Writer.Attach {
		return g.attached.ask(ctx, q), wire.OK
	}
	if w := g.connections.writer(q.Writer.Token); w != nil {
		return w.life(ctx, q.Prove), wire.OK
	}
	// This process keeps each writer until the log knows of its end. If the log
	// still has it open, that is from a registration which took effect too late.
	if q.Writer.Joined == g.member.Joined().Epoch {
		return wire.Unopened, wire.OK
	}
	return wire.Lost, wire.OK
}
