// Package speed lets a gateway find that it is slow: that its process keeps pausing, or is so short of processors
// that its clients fall behind, or that its port is narrow.
//
// Each counts only against servers that are shown not to share it, so overload and a lack of processors blame nobody.
// A port must also be narrower than another gateway's, if there is one.
// The gateway reports the finding, the leader gives the verdict, and workstations and load balancers then prefer
// other gateways. Nothing is fenced, and no right answer rests on any of this.
package speed

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// panelSize is how many servers the gateway compares itself with, and mostOfPanel how many must do better.
const (
	panelSize   = 3
	mostOfPanel = panelSize/2 + 1
)

// Judge is one gateway's. The zero Judge has no finding.
type Judge struct {
	link   *link.Node
	member *member.Member

	finding atomic.Pointer[wire.Slowness]
	late    atomic.Bool
	behind  atomic.Bool
	// trying is held during a trial for another gateway.
	trying                   sync.Mutex
	trialsBegun, trialsEnded atomic.Uint64
}

// Finding returns nil unless the gateway is slow.
func (j *Judge) Finding() *wire.Slowness { return j.finding.Load() }

// NoteLate says that a request has waited for timing.Queue, which casts doubt on the port.
func (j *Judge) NoteLate() { j.late.Store(true) }

// NoteBehind says whether most of the requests that were just served had waited for OldQueue.
func (j *Judge) NoteBehind(behind bool) { j.behind.Store(behind) }

// Run looks into doubts until ctx ends.
func (j *Judge) Run(ctx context.Context, links *link.Node, m *member.Member, log *slog.Logger) {
	j.link, j.member = links, m
	link.Answer(links, wire.KindPortRate, j.answerRate)
	var pausesAt, portAt time.Time // the next checks
	for ctx.Err() == nil {
		var found *wire.Slowness
		overslept := wait.Oversleep(ctx, timing.Round/2+rand.N(timing.Round))
		switch {
		case overslept >= briefPause && j.behind.Load(), overslept >= leastPause/2 && time.Now().After(pausesAt):
			found = j.checkPauses(ctx)
			pausesAt = time.Now().Add(timing.Memory) // where processors are short, the watches must not add to that
		case j.late.Swap(false) && time.Now().After(portAt):
			var rest time.Duration
			found, rest = j.checkPort(ctx)
			portAt = time.Now().Add(rest)
		}
		if found == nil {
			continue
		}
		log.Error("this gateway is far slower than the servers, so its clients had better use another",
			"link", found.Link, "pauses", found.Pauses, "behind", found.Behind, "bytes", found.Bytes, "took", found.Took)
		j.report(found)
		if found.Link {
			j.awaitWidePort(ctx, found.Work)
		} else {
			j.awaitNoPauses(ctx)
		}
		if ctx.Err() == nil {
			log.Info("this gateway is quick again")
			j.report(nil)
		}
	}
}

func (j *Judge) report(found *wire.Slowness) {
	j.finding.Store(found)
	j.member.Report()
}

// panel draws nodes of a role that are on machines of their own.
func (j *Judge) panel(role cluster.Role) (chosen []*cluster.Node) {
	nodes := j.member.View().Nodes()
	for _, i := range rand.Perm(len(nodes)) {
		n := nodes[i]
		fit := n.Role == role && n.ID != j.member.Joined().ID && !n.Down && !n.Slow && !n.Failed
		shared := slices.ContainsFunc(chosen, func(other *cluster.Node) bool { return other.Machine() == n.Machine() })
		if fit && !shared && len(chosen) < panelSize {
			chosen = append(chosen, n)
		}
	}
	return chosen
}

func (j *Judge) peer(n *cluster.Node) *link.Peer { return j.link.Peer(n.Name, link.Main) }

// most tries all of a panel at once. It returns those that pass, unless they are fewer than two.
func (j *Judge) most(panel []*cluster.Node, passes func(*link.Peer) bool) (passed []cluster.NodeID) {
	var tries sync.WaitGroup
	passed = make([]cluster.NodeID, len(panel))
	for i, n := range panel {
		tries.Go(func() {
			if passes(j.peer(n)) {
				passed[i] = n.ID
			}
		})
	}
	tries.Wait()
	passed = slices.DeleteFunc(passed, func(id cluster.NodeID) bool { return id == 0 })
	if len(passed) < mostOfPanel {
		return nil
	}
	return passed
}
