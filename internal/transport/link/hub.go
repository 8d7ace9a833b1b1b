// Package link carries calls between nodes, at least once and in order, and
// keeps them flowing when the direct link is cut.
//
// A Node calls another through a Peer. All the Peers between two processes share a trunk, and all
// of a process's trunks meet in its hub. Only the servers of one machine share a process (bays.go).
//
// A trunk holds each call until it is answered. When the connection that carries
// them falls silent, the trunk probes paths through other nodes (steer.go, search.go,
// path_search.go), opens a sealed stream along the first that echoes (carry.go) and sends the
// unanswered calls again. Apart from that it keeps testing the direct link (direct.go, monitor.go),
// to say what state that is in and to go back when it has been calm. Package health
// judges the silences and the kernel's counters (health.go).
//
// Locks are taken in this order: trunk.delivering, trunk.mu, router.mu, hub.mu, then any other.
package link

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/crew"
	"causeway/internal/base/lend"
	"causeway/internal/base/procs"
	"causeway/internal/cluster"
	"causeway/internal/transport/carry"
	"causeway/internal/transport/health"
	"causeway/internal/transport/seal"
)

// Config is what a Node needs.
type Config struct {
	Self     cluster.Identity
	Network  Network
	Security Security
	// Memory, unless zero, is about the most that other nodes' calls and their replies may take.
	Memory int64
	// Bays is set for a process whose servers each have a bay. See OpenBay.
	Bays bool
	// Procs, if set, says when to wait for a fuller batch.
	Procs *procs.Governor
	// Release defaults to this program's, with no version.
	Release cluster.Release
	Log     *slog.Logger
}

// Lane picks one of the connections to a peer.
type Lane uint8

// The lanes. Bulk is for moves and resyncs, which must not queue ahead of clients' I/O.
// Gateways and workstations use it for the large reads that one connection cannot carry.
// Urgent is for a workstation's heartbeats, while its gateway leaves the pieces on the other two unread.
const (
	Main Lane = iota
	Bulk
	Urgent
)

type peerKey struct {
	name string
	lane Lane
}

// hub is one process's end of all its links.
type hub struct {
	// renewals counts its new certificates. A handshake that spans one may have shown the old, and is dropped.
	renewals atomic.Uint64

	self      cluster.Identity
	release   cluster.Release
	network   Network
	security  Security
	log       *slog.Logger
	born      time.Time
	clockID   uint64 // tells times since born from those of another process
	keyring   *seal.Keyring
	forwarder *carry.Forwarder
	carried   carry.Pool
	lendable  lend.Pool

	ctx      context.Context
	cancel   context.CancelFunc
	running  crew.Crew
	spawning sync.RWMutex // orders spawn against Close

	proven      sync.Once // that this process was reverted
	reverted    chan struct{}
	askFormerAt chan time.Duration // holds the earliest time for askFormerGateways, unless that is running

	own     *Node
	hasBays bool
	// nodes is own, and then those in the bays.
	nodes      atomic.Pointer[[]*Node]
	announcing sync.Mutex // orders the changes of nodes on each connection
	starts     uint32     // counts the bays' servers, under announcing
	monitoring sync.Mutex // orders calls of Monitor

	quotas    quotas
	outbox    outbox
	ticker    ticker
	pauses    pauseLog
	crowd     atomic.Pointer[health.Crowd]
	monitor   monitor
	router    router
	counts    counts
	probes    probeBudget
	allowance allowance
	// slowHandshakes runs out once none has been slow for a while. See noteHandshake.
	slowHandshakes allowance
	rto            rtoPolicy
	warnings       *rate.Limiter

	healingUntil atomic.Int64 // see mayMeet

	directories  chan []byte // an answer for AskAround
	packetLimits sync.Map    // a *packetLimit for each node's name
	pairedAt     sync.Map    // by name, the count of renewals before the last handshake with a node
	expiries     sync.Map    // of nodes' certificates, by serial number

	firstHandshakes, idleHandshakes, strangerHandshakes, broadcastDials, needlessPings budget

	mu        sync.RWMutex
	directory map[string]listing
	trunks    map[peerKey]*trunk
	conns     map[*conn]struct{}
	callers   map[string]*caller
	revoked   cluster.Revocations
}

func newHub(c Config) *hub {
	n := &hub{
		self: c.Self, network: c.Network, security: c.Security, log: c.Log, born: time.Now(), clockID: rand.Uint64(),
		reverted:  make(chan struct{}),
		callers:   map[string]*caller{},
		hasBays:   c.Bays,
		warnings:  rate.NewLimiter(rate.Every(10*time.Second), 5),
		directory: map[string]listing{},
		trunks:    map[peerKey]*trunk{},
		conns:     map[*conn]struct{}{},
	}
	n.keyring = seal.NewKeyring(c.Self.Name, n.stopAsReverted)
	n.release = cmp.Or(c.Release, cluster.ThisRelease(""))
	if c.Bays {
		n.release.Oldest = max(n.release.Oldest, cluster.BaysLevel)
	}
	n.askFormerAt = make(chan time.Duration, 1)
	n.askFormerAt <- 0
	if n.log == nil {
		n.log = slog.New(slog.DiscardHandler)
	}
	n.forwarder = carry.NewForwarder(c.Self.Name, host{n})
	n.ctx, n.cancel = context.WithCancel(context.Background())
	n.outbox.procs, n.outbox.kick = c.Procs, make(chan struct{}, 1)
	n.lendable.Most = int(Lendable(c.Memory) / lend.Size)
	n.initRouter()
	n.directories = make(chan []byte, 1)
	n.monitor.kick = make(chan struct{}, 1)
	n.ticker.timer = time.NewTimer(never)
	return n
}

func (n *hub) run() {
	n.spawn(func() { n.outbox.run(n.ctx) })
	n.spawn(n.runTicker)
	n.spawn(n.runMonitor)
	n.spawn(n.runPathSearch)
}

// close ends every connection and waits until no handler or callback is running.
func (n *hub) close() {
	n.stop()
	for _, p := range n.peersWhere(func(string) bool { return true }) {
		p.update(p.disconnect)
	}
	n.running.Wait()
	n.rto.restore()
	n.lendable.Close()
}

func (n *hub) stop() {
	n.spawning.Lock()
	n.cancel()
	n.spawning.Unlock()
	n.hangUp(func(*conn) bool { return true })
}

// spawn runs f on a goroutine that Close waits for, unless Close has begun.
func (n *hub) spawn(f func()) bool {
	n.spawning.RLock()
	defer n.spawning.RUnlock()
	if n.ctx.Err() != nil {
		return false
	}
	n.running.Go(f)
	return true
}

// trunkTo returns the way to a process, whose address may be learnt later.
func (n *hub) trunkTo(name string, lane Lane) *trunk {
	key := peerKey{name, lane}
	n.mu.RLock()
	p := n.trunks[key]
	n.mu.RUnlock()
	if p != nil {
		return p
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.trunks[key] == nil {
		n.trunks[key] = newTrunk(n, key)
	}
	return n.trunks[key]
}

func (n *hub) peersWhere(match func(name string) bool) (peers []*trunk) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for key, p := range n.trunks {
		if match(key.name) {
			peers = append(peers, p)
		}
	}
	return peers
}

// Revoke replaces the list of certificates to refuse, and hangs up on their holders.
func (n *hub) Revoke(revoked cluster.Revocations) {
	n.mu.Lock()
	n.revoked = revoked
	n.mu.Unlock()
	n.hangUp(func(c *conn) bool { return revoked.Covers(c.remote) })
}

func (n *hub) isRevoked(p Proof) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return n.revoked.Covers(p)
}

// enrol lists a connection so that Close and Revoke find it, unless it has just missed one of them.
func (n *hub) enrol(c *conn) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.ctx.Err() != nil || n.revoked.Covers(c.remote) || c.renewals != n.renewals.Load() {
		return false
	}
	if c.accepted && !isNode(c.remote.Role) {
		c.workstation = n.workstationOn(c)
	}
	n.conns[c] = struct{}{}
	return true
}

func (n *hub) discharge(c *conn) {
	n.mu.Lock()
	defer n.mu.Unlock()
	delete(n.conns, c)
}

func (n *hub) connsWhere(match func(*conn) bool) (conns []*conn) {
	n.mu.RLock()
	defer n.mu.RUnlock()
	for c := range n.conns {
		if match(c) {
			conns = append(conns, c)
		}
	}
	return conns
}

func (n *hub) hangUp(match func(*conn) bool) {
	for _, c := range n.connsWhere(match) {
		c.close()
	}
}

// Stats counts what a Node has done since it started.
type Stats struct {
	BytesSent     uint64 // frames, before encryption
	BytesReceived uint64 // the bodies of frames
	BytesResent   uint64 // calls that had been sent on an earlier connection
	BytesRelayed  uint64 // for other nodes
	Searches      uint64 // silences that set off a search for a detour
	Detours       uint64 // moves to a relayed connection
	Handshakes    uint64
	Frames        uint64 // received: calls, replies, pings and the rest

	Detoured int // peers that are on a detour now
}

type counts struct {
	sent, received, resent, searches, detours, handshakes, frames atomic.Uint64
	detoured, troubled                                            atomic.Int64
}

func (n *hub) stats() Stats {
	c := &n.counts
	return Stats{
		BytesSent: c.sent.Load(), BytesReceived: c.received.Load(), BytesResent: c.resent.Load(), BytesRelayed: n.forwarder.Relayed(),
		Searches: c.searches.Load(), Detours: c.detours.Load(), Handshakes: c.handshakes.Load(), Frames: c.frames.Load(),
		Detoured: int(c.detoured.Load()),
	}
}

func (n *hub) warn(msg string, args ...any) {
	if n.warnings.Allow() {
		n.log.Warn(msg, args...)
	}
}

func (n *hub) now() time.Duration { return time.Since(n.born) }

// jitter returns between three quarters and five quarters of d.
func jitter(d time.Duration) time.Duration { return d*3/4 + rand.N(d/2+1) }
