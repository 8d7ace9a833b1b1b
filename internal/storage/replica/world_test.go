package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// The servers are A to D, with the IDs 1 to 4.
const (
	servers                = 4
	gateway cluster.NodeID = 5
	theLog  cluster.NodeID = 6
)

var (
	names  = []string{"none", "A", "B", "C", "D", "gateway", "log"}
	unitID = cluster.UnitOf(1, 0)
)

// world is one unit with all that is around it, on one goroutine. Nothing
// happens until the test delivers a message, syncs a disk or ticks.
type world struct {
	// leaderless is whether the servers know that no leader answers. A cut from the log alone leaves them believing in one.
	leaderless bool
	// quorums is whether they answer by messages and not at once, and quorumTook how long the servers expect one to take.
	quorums bool
	// limits, unless nil, keeps each server's last limit for the test to answer.
	limits     map[cluster.NodeID]replica.NameLimit
	quorumTook time.Duration
	// confirmsInOrder has no confirmation overtake its session's changes on the main connection, as on a link. Only service rests on that, and no answer.
	confirmsInOrder bool
	// patience, unless zero, replaces StallAfter as every server's.
	patience time.Duration
	// busy has primaries ask their heirs about a small change only at the next tick.
	busy bool
	// logLimit is how many changes a deputy takes. With none, no deputy is named.
	logLimit int

	now      time.Time
	settings cluster.Settings
	log      managers
	servers  [servers + 1]*server
	receipt  wire.Receipt // the gateway's highest
	agreed   cluster.Head // the same

	messages []*message
	calls    []*call                         // unanswered
	cuts     map[[2]cluster.NodeID]time.Time // since when

	versions store.Version
	sessions uint64

	// out has what clients and operators would see, and with verbose, every message and sync.
	out     strings.Builder
	verbose bool
}

// message is on its way between two nodes, or is a task that a server will run.
type message struct {
	from, to cluster.NodeID
	text     string
	deliver  func()
}

// call is a request that arrives at least once, until it is answered or given up.
type call struct {
	message
	session wire.Session
	bulk    bool // it is on the other connection
	over    bool
	done    func(wire.Code, *wire.Opened)
}

// newWorld creates a unit on the first servers.
func newWorld(copies int) *world {
	w := &world{now: time.Unix(1e9, 0), settings: cluster.DefaultSettings(), cuts: map[[2]cluster.NodeID]time.Time{}}
	w.log = managers{w: w, signed: map[*wire.Signed]*replica.Record{}, epoch: 1}
	for id := cluster.NodeID(1); id <= gateway; id++ {
		w.log.nodes[id] = &cluster.Node{ID: id, Joined: 1, Address: cluster.Address{Identity: cluster.Identity{Name: names[id]}}}
	}
	for id := cluster.NodeID(1); id <= servers; id++ {
		w.servers[id] = &server{w: w, id: id, deputyLog: &memoryLog{}}
		w.servers[id].process = &process{server: w.servers[id], joined: 1}
	}
	w.log.record = &replica.Record{Unit: cluster.Unit{ID: unitID, Size: (chunks + 1) * cluster.ChunkSize, Born: 2}}
	w.log.commit("created", func(r *replica.Record) { r.InSync = []cluster.NodeID{1, 2, 3}[:copies] })
	return w
}

func (w *world) printf(format string, args ...any) { fmt.Fprintf(&w.out, format+"\n", args...) }

func (w *world) tracef(format string, args ...any) {
	if w.verbose {
		w.printf("  "+format, args...)
	}
}

func (w *world) send(from, to cluster.NodeID, text string, deliver func()) {
	w.messages = append(w.messages, &message{from, to, text, deliver})
}

// call sends a request to whichever process the server is running when it arrives.
func (w *world) call(from, to cluster.NodeID, text string, handle func(*process, *call), done func(wire.Code, *wire.Opened)) *call {
	c := &call{done: done}
	c.message = message{from, to, text, func() { handle(w.servers[to].process, c) }}
	w.messages, w.calls = append(w.messages, &c.message), append(w.calls, c)
	return c
}

// reply answers a call. Only the first answer to arrive counts.
func (w *world) reply(c *call, code wire.Code, opened *wire.Opened) {
	text := fmt.Sprintf("%s to %s", codeText(code), c.text)
	if opened != nil && code == wire.OK {
		text += fmt.Sprintf("; own head %s%s", headText(opened.Head), unless(opened.Trusted, ", untrusted"))
	}
	w.send(c.to, c.from, text, func() {
		if !c.over {
			w.giveUp(func(o *call) bool { return o == c })
			c.done(code, opened)
		}
	})
}

func (w *world) giveUp(which func(*call) bool) {
	w.calls = slices.DeleteFunc(w.calls, func(c *call) bool {
		c.over = which(c)
		return c.over
	})
}

func pair(a, b cluster.NodeID) [2]cluster.NodeID { return [2]cluster.NodeID{min(a, b), max(a, b)} }

func (w *world) cut(a, b cluster.NodeID) {
	if _, already := w.cuts[pair(a, b)]; !already && a != b {
		w.cuts[pair(a, b)] = w.now
	}
}

// outage reports whether one node cannot reach another, and since when.
func (w *world) outage(from, to cluster.NodeID) (time.Time, bool) {
	if to <= servers && w.servers[to].process == nil {
		return w.servers[to].crashedAt, true
	}
	since, cut := w.cuts[pair(from, to)]
	return since, cut
}

// deliver delivers the first message that can arrive, counting from a place in the list.
func (w *world) deliver(from int) bool {
	for n := range w.messages {
		i := (from + n) % len(w.messages)
		m := w.messages[i]
		if _, out := w.outage(m.from, m.to); out || m.from == m.to && w.servers[m.to].paused || w.overtakes(m) {
			continue
		}
		w.messages = slices.Delete(w.messages, i, i+1)
		if m.text != "" {
			w.tracef("%s -> %s: %s", names[m.from], names[m.to], m.text)
		}
		m.deliver()
		return true
	}
	return false
}

// overtakes reports whether a message is a confirmation that must wait for an earlier call of its session.
func (w *world) overtakes(m *message) bool {
	if !w.confirmsInOrder || m.text != "confirm" {
		return false
	}
	i := slices.IndexFunc(w.calls, func(c *call) bool { return &c.message == m })
	return i >= 0 && slices.ContainsFunc(w.calls[:i], func(c *call) bool {
		return c.session == w.calls[i].session && !c.bulk && slices.Contains(w.messages, &c.message)
	})
}

// settle delivers and syncs in order, until nothing more can happen without time.
func (w *world) settle() {
	for n := 0; w.deliver(0) || slices.ContainsFunc(w.servers[1:], (*server).sync); n++ {
		if n > 100_000 {
			panic("the servers never fall quiet")
		}
	}
}

func (w *world) tick() {
	w.now = w.now.Add(replica.TickEvery)
	for _, s := range w.servers[1:] {
		if p := s.process; p != nil && p.wantsTick {
			p.wantsTick = false
			var waited time.Duration
			if s.hung && len(s.disk.pending) > 0 {
				waited = time.Hour
			}
			p.do(func(r *replica.Replica) { r.Tick(w.now, waited) })
		}
	}
}

// request sends a gateway's request, with the receipt that it holds.
func (w *world) request(to cluster.NodeID, io wire.IO, data []byte, done func(*request)) {
	io.Unit, io.Seen = unitID, w.receipt
	w.send(gateway, to, "", func() {
		q := &request{done: done}
		q.IO, q.Gateway, q.Data.B, q.Call = io, names[gateway], data, q
		w.servers[to].process.do(func(r *replica.Replica) { r.Request(&q.Request) })
	})
}

type request struct {
	replica.Request
	read    value
	answers int
	done    func(*request)
}

func headText(h cluster.Head) string {
	if (&cluster.Unit{Floor: h}).Forked() {
		return "forked"
	}
	return fmt.Sprintf("%d.%d", h.Epoch, h.Seq)
}

func codeText(code wire.Code) string { return code.Error() }

func listText(ids []cluster.NodeID) (text string) {
	for _, id := range ids {
		text += " " + names[id]
	}
	return text
}

func unless(condition bool, text string) string {
	if condition {
		return ""
	}
	return text
}
