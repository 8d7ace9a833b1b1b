package gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/member"
	"causeway/internal/frontend"
	"causeway/internal/transport/link"
)

// An iSCSI initiator keeps one session, and repeats a failed request on it. So a gateway that is draining or cut off sends
// its sessions away, and answers their next logins with another gateway's portal.
//
// No safety rests on any of this. To the cluster a session that is sent away is a lost connection, and its next login,
// at whichever gateway, fences it as after a crash.

const (
	// stuckFor is how long a session's requests must have stood still before a gateway that is cut off sends it away.
	stuckFor = time.Second
	// lateWrite is how long a shared writer's write may have waited, if a drain is to move its session.
	lateWrite = 200 * time.Millisecond
	// detourWait is how long a check looks for a detour. It is well below a checker's time-out of a second.
	detourWait = 500 * time.Millisecond
	// sessionsReviewedEvery paces the look at the sessions.
	sessionsReviewedEvery = 100 * time.Millisecond
)

// Portal says where initiators reach a gateway. With the zero Portal, it sends nobody away, and nobody is sent to it.
type Portal struct {
	Address netip.AddrPort
	// Holds reports whether connections to an address come to this gateway now, as those to a floating address may.
	Holds func(netip.AddrPort) bool
}

// portalsOf returns the portals of the gateways that pass a test, in the order of their IDs.
func portalsOf(view *member.View, suits func(*cluster.Node) bool) (portals []netip.AddrPort) {
	for _, n := range view.Nodes() {
		if portal, err := netip.ParseAddrPort(n.Portal); err == nil && suits(n) {
			portals = append(portals, portal)
		}
	}
	return portals
}

// Advertised returns the address that discovery names to a client which has connected to a local one: that address if it is
// some gateway's portal, and otherwise this gateway's, which may be a balancer's.
func (g *Gateway) Advertised(local netip.AddrPort) netip.AddrPort {
	isAPortal := slices.Contains(portalsOf(g.member.View(), func(*cluster.Node) bool { return true }), local)
	if isAPortal || !g.portal.Address.IsValid() {
		return local
	}
	return g.portal.Address
}

// elsewhere returns the portals to which initiators should go, or none if they should stay.
func (g *Gateway) elsewhere() []netip.AddrPort {
	if !g.portal.Address.IsValid() {
		return nil
	}
	// A drain can wait, and without a leader no login would succeed.
	if draining := g.self().Draining && g.member.HearsLeader(); !draining && !g.cutOff() {
		return nil
	}
	healthy := func(n *cluster.Node) bool { return !n.Removed && !n.Down && !n.Draining && !n.Slow && n.Fenced == 0 }
	leadsHere := func(portal netip.AddrPort) bool { return portal == g.portal.Address || g.portal.Holds(portal) }
	return slices.DeleteFunc(portalsOf(g.member.View(), healthy), leadsHere)
}

// redirect returns the error that sends a new client to another gateway, or nil. It chooses afresh each time: the view of a gateway
// that is cut off is old, so that other may be dead, or cut off too and send the client back.
func (g *Gateway) redirect(s frontend.Session) error {
	if _, movable := s.(frontend.Movable); !movable {
		return nil
	}
	portals := g.elsewhere()
	if len(portals) == 0 {
		return nil
	}
	return frontend.Redirect{To: portals[rand.N(len(portals))]}
}

// cutOff reports whether the gateway hears no leader, and has lost its direct links to most servers.
func (g *Gateway) cutOff() bool {
	if g.member.HearsLeader() {
		return false
	}
	linked, cut := g.serverLinks()
	return len(cut) > linked
}

// serverLinks counts the servers whose direct links are not cut, and returns the others. It leaves out those that are down.
func (g *Gateway) serverLinks() (linked int, cut []*link.Peer) {
	g.dispatcher.mu.Lock()
	defer g.dispatcher.mu.Unlock()
	for _, node := range g.routes.view.Nodes() {
		if node.Role != cluster.Server || node.Removed || node.Down {
			continue
		}
		if peer := g.routes.peer(node.ID); peer.Cell() == cluster.Cut {
			cut = append(cut, peer)
		} else {
			linked++
		}
	}
	return linked, cut
}

// Serves says why the gateway should give its floating address up, if so. Unlike Healthy, it passes one that is fenced, slow or draining:
// that still serves its clients, or redirects them.
func (g *Gateway) Serves() error {
	if g.retired.Load() {
		return errRetired
	}
	if g.member.HearsLeader() { // so there is a route to every server that does
		return nil
	}
	linked, cut := g.serverLinks()
	if linked > 0 || len(cut) == 0 {
		return nil
	}
	// One server speaks for all: a link may pass through any node, so a detour to one leads on to the others.
	ctx, cancel := context.WithTimeout(g.pipeline.ctx, detourWait)
	defer cancel()
	if slices.MinFunc(cut, func(a, b *link.Peer) int { return cmp.Compare(a.Answered(), b.Answered()) }).Reach(ctx) {
		return nil
	}
	return errors.New("this gateway reaches neither a server nor a leader")
}

// lostLeaderFirst reports whether most of the servers that are cut off answered after the leader had fallen silent.
// The leader is then gone for everybody, and no login would succeed elsewhere.
func (g *Gateway) lostLeaderFirst() bool {
	_, cut := g.serverLinks()
	later := 0
	for _, server := range cut {
		if g.member.LostLeaderBefore(server.Answered()) {
			later++
		}
	}
	return 2*later > len(cut)
}

// mayMove reports whether a session's initiator would keep its rights after a lost connection. One with no tag
// could then only read. One that has a write-protected disk only until its logout would stay outdated.
func (e *guarded) mayMove() bool {
	_, movable := e.session.(frontend.Movable)
	tagged := e.who.tag != ""
	switch {
	case !movable:
		return false
	case e.writer != nil:
		return tagged
	}
	return !e.write || !tagged || e.snapshot != 0
}

// hasLateSharedWrite reports whether a write to a shared volume has long been waiting, perhaps for a unit that is not served.
// If that write were given up, no login would succeed until its unit had the fence.
func (e *guarded) hasLateSharedWrite() bool {
	if !e.volume.Shared || !e.hasWrites() {
		return false
	}
	e.dispatcher.mu.Lock()
	defer e.dispatcher.mu.Unlock()
	for p := range e.dispatcher.pieces.all() {
		if p.givenUp == &e.ended && p.io.Op.Writes() && time.Since(p.began) >= lateWrite {
			return true
		}
	}
	return false
}

// mayLogInAgain returns those of some sessions whose next login would succeed. A shared writer's waits until every
// unit has fenced this session. So it stays while any server of its volume is silent, even one that it never uses.
func (g *Gateway) mayLogInAgain(sessions []*guarded) []*guarded {
	needsFence := func(e *guarded) bool { return e.volume.Shared && e.writer != nil }
	servers, all := map[cluster.VolumeID]map[*link.Peer]bool{}, map[*link.Peer]bool{}
	for _, e := range sessions {
		if needsFence(e) && servers[e.volume.ID] == nil {
			servers[e.volume.ID] = g.serversOf(e.volume.ID)
			maps.Copy(all, servers[e.volume.ID])
		}
	}
	ctx, cancel := context.WithTimeout(g.pipeline.ctx, detourWait)
	defer cancel()
	silent := make(chan *link.Peer, len(all))
	var asking sync.WaitGroup
	for server := range all {
		asking.Go(func() {
			if !server.Reach(ctx) {
				silent <- server
			}
		})
	}
	asking.Wait()
	close(silent)
	for server := range silent {
		sessions = slices.DeleteFunc(sessions, func(e *guarded) bool { return needsFence(e) && servers[e.volume.ID][server] })
	}
	return sessions
}

// serversOf returns those that have a current copy of any of a volume's units.
func (g *Gateway) serversOf(id cluster.VolumeID) map[*link.Peer]bool {
	servers, v := map[*link.Peer]bool{}, g.volume(id)
	if v == nil {
		return servers
	}
	g.dispatcher.mu.Lock()
	defer g.dispatcher.mu.Unlock()
	var space [cluster.MaxCopies]*link.Peer
	for i := range v.Units() {
		if unit := g.routes.units[cluster.UnitOf(id, i)]; unit != nil {
			for _, server := range g.routes.appendPeers(space[:0], unit.currentCopies()) {
				servers[server] = true
			}
		}
	}
	return servers
}

// standstill is when a session was first seen waiting, and how many pieces it had been served by then.
type standstill struct {
	since  time.Time
	served uint64
}

// sendSessionsAway runs until the gateway stops. A gateway that is cut off keeps the sessions that are idle or are
// being served, since they might not be able to log in anywhere.
func (g *Gateway) sendSessionsAway() {
	var waiting map[*guarded]standstill
	g.pipeline.every(sessionsReviewedEvery, func() {
		before, stuck := waiting, []*guarded(nil)
		waiting = map[*guarded]standstill{}
		draining := g.self().Draining && g.member.HearsLeader()
		for _, e := range g.connections.all() {
			if !e.mayMove() || !draining && e.Unfinished() == 0 || draining && e.hasLateSharedWrite() {
				continue
			}
			still, known := before[e]
			if !known || still.served != e.served.Load() {
				still = standstill{time.Now(), e.served.Load()}
			}
			if waiting[e] = still; draining || time.Since(still.since) >= stuckFor {
				stuck = append(stuck, e)
			}
		}
		if len(stuck) == 0 || len(g.elsewhere()) == 0 || !draining && g.lostLeaderFirst() {
			return
		}
		if draining {
			if stuck = g.mayLogInAgain(stuck); len(stuck) == 0 {
				return
			}
		}
		g.pipeline.log.Info("sending iSCSI sessions to other gateways", "sessions", len(stuck), "draining", draining)
		for _, e := range stuck {
			e.session.(frontend.Movable).SendAway()
		}
	})
}
