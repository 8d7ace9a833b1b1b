package gateway

import (
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/timing"
)

// A gateway that hears no leader may have missed the moves of all a unit's copies, and then no server that it asks has the
// unit. So it sends every server in turn the hint that a unit's secondaries get. The primary answers with its signed record.

const (
	// maxSought bounds the units in one search. The oldest pieces' come first.
	maxSought = 1024
	// searchGap is the longest pause between two servers. A search takes at most half a timing.Lap.
	searchGap = timing.Tick
)

// search starts one for the units of some slow pieces that no server has taken, unless one runs or has just ended.
func (r *routes) search(slow []*piece, now time.Time) {
	if now.Before(r.searchAt) || r.handingOver() || r.member.HearsLeader() {
		return
	}
	var units []cluster.UnitID
	sought := map[cluster.UnitID]bool{}
	for _, p := range slow {
		untaken := p.refusals > 0 || p.to.peer == nil || suspect(p.to.peer)
		if untaken && now.Sub(p.began) >= r.view.Settings.StallAfter && !sought[p.io.Unit] && len(units) < maxSought {
			sought[p.io.Unit], units = true, append(units, p.io.Unit)
		}
	}
	if len(units) == 0 {
		return
	}
	nodes := r.view.Nodes()
	gap := min(searchGap, timing.Lap/2/time.Duration(len(nodes)))
	r.searchAt = now.Add(gap*time.Duration(len(nodes)) + timing.Retry)
	go r.askEveryServer(nodes, &wire.FailoverHint{Stalled: units}, gap)
}

func (g *Gateway) askEveryServer(nodes []*cluster.Node, hint *wire.FailoverHint, gap time.Duration) {
	for _, n := range nodes {
		if n.Role != cluster.Server || n.Removed {
			continue
		}
		g.dispatcher.mu.Lock()
		peer := g.routes.peer(n.ID)
		g.dispatcher.mu.Unlock()
		go g.sendHint(n.ID, peer, hint)
		if !wait.Sleep(g.pipeline.ctx, gap) || g.member.HearsLeader() {
			return
		}
	}
}
