package policy

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/storage/resync"
	"causeway/internal/testbed/bays"
)

const (
	diskSize = 1 << 40
	// A move or resync takes copyTime, and as long again as its data takes at copyRate.
	copyTime = 3 * time.Second
	copyRate = 1 << 30
)

// world is a model of a cluster around the real planner, classifier, matrix and
// log. Its nodes report the links as they are, and its servers ask for the
// changes that real ones would.
type world struct {
	t       testing.TB
	rand    *rand.Rand
	state   *placement.State
	matrix  *matrix.Matrix
	planner *Planner // nil during an election
	term    uint64
	now     time.Duration

	layout            bays.Layout
	servers, gateways []cluster.NodeID
	nodes             []*modelNode // by ID
	cuts              [][]bool
	mail              []letter
	copied            map[job]time.Duration
	// sizes has the bytes of the units that hold any.
	sizes map[cluster.UnitID]int64

	// timesStalls has the servers report those, as they do from level 7.
	timesStalls bool

	// entries counts the commands, and log has every decision. Wall is the world's time.
	entries int
	log     []*placement.Decision
	// guess, if set, supplies the reports that a new leader lacks.
	guess func(id cluster.NodeID) wire.Report
}

type modelNode struct {
	dead, muted bool
	smallOnly   bool
	// A server that refuses copies says nothing of it. Its partners send it the same chunks again and again.
	refuses bool
	// A server that is narrow takes one copy at a time.
	narrow bool
	// The stale copies of a server that was emptied hold only what it has been sent since.
	emptied bool
	// behind nodes apply no deltas.
	behind  bool
	applied cluster.Epoch
	delay   time.Duration
	due     time.Duration
	seq     uint64
	boots   []cluster.Nonce
	status  wire.Status
	stalls  resync.Stalls
}

type letter struct {
	at     time.Duration
	from   cluster.NodeID
	report wire.Report
}

type job struct {
	unit cluster.UnitID
	to   cluster.NodeID
}

func newWorld(t testing.TB, seed uint64, racks, servers, gateways int) *world {
	return newWorldOf(t, seed, bays.Layout{Servers: servers, Racks: racks}, gateways)
}

func newWorldOf(t testing.TB, seed uint64, layout bays.Layout, gateways int) *world {
	w := &world{t: t, layout: layout, rand: rand.New(rand.NewPCG(seed, 1)), state: placement.New(), nodes: []*modelNode{nil}, copied: map[job]time.Duration{}, sizes: map[cluster.UnitID]int64{}}
	w.elect()
	w.must(&placement.Command{Init: &placement.Init{Cluster: 1}})
	for i := range layout.Servers {
		rack, _ := layout.Place(i)
		w.add(fmt.Sprintf("s%d", i+1), rack)
	}
	for i := range gateways {
		w.add(fmt.Sprintf("g%d", i+1), "")
	}
	return w
}

func (w *world) add(name, rack string) {
	id, role := cluster.NodeID(len(w.nodes)), cluster.Server
	if rack == "" {
		role, w.gateways = cluster.Gateway, append(w.gateways, id)
	} else {
		w.servers = append(w.servers, id)
	}
	w.nodes = append(w.nodes, &modelNode{status: wire.Status{Capacity: diskSize}, due: w.now + w.upTo(time.Second)})
	for len(w.cuts) < len(w.nodes) {
		w.cuts = append(w.cuts, nil)
	}
	for i := range w.cuts {
		w.cuts[i] = append(w.cuts[i], make([]bool, len(w.nodes)-len(w.cuts[i]))...)
	}
	w.boot(id, cluster.Identity{Name: name, Role: role}, rack)
}

func (w *world) boot(id cluster.NodeID, who cluster.Identity, rack string) {
	n, boot := w.nodes[id], cluster.Nonce(w.rand.Uint64()|1)
	join := wire.Join{Rack: rack, Boot: boot, Earlier: n.boots, Capacity: diskSize}
	_, join.MachineName = w.layout.Place(int(id) - 1)
	if last := w.state.Node(id); last != nil {
		join.Stopped = last.Boot // this world has no clones, and no leader's loop that would end a contest
	}
	w.must(&placement.Command{Join: &placement.Join{From: who, Join: join}})
	n.boots, n.dead, n.status.DiskFailed = append(n.boots, boot), false, false
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.rand.Int64N(int64(d))) }

// elect installs a leader that has heard nothing yet, and reads the log from a snapshot.
func (w *world) elect() {
	restored := placement.New()
	if err := restored.Restore(w.state.Snapshot()); err != nil {
		w.t.Fatal(err)
	}
	w.state, w.matrix, w.mail = restored, matrix.New(), nil
	w.term++
	w.planner = New(w.state, w.matrix, w.term, w.now)
	w.setNodes()
}

func (w *world) setNodes() {
	var nodes []cluster.Node
	for _, n := range w.state.Nodes() {
		nodes = append(nodes, n.Node)
	}
	w.matrix.SetNodes(nodes)
}

func (w *world) propose(c *placement.Command) placement.Result {
	w.planner.Prepare(w.now, time.Unix(0, int64(w.now)), c)
	if c.Places() {
		defer w.planner.Place(w.now, c)()
	}
	decoded, err := placement.Decode(c.Encode())
	if err != nil {
		w.t.Fatal(err)
	}
	r := w.state.Apply(decoded)
	w.entries++
	w.log = append(w.log, r.Decisions...)
	w.setNodes()
	return r
}

func (w *world) must(c *placement.Command) {
	w.t.Helper()
	if r := w.propose(c); r.Err != nil {
		w.t.Fatal(r.Err)
	}
}

func (w *world) volume(name string, units int) {
	w.must(&placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: int64(units) << 30, UnitSize: 1 << 30}})
}

// ids reads a list such as "s1,g2-4,r1,gateways".
func (w *world) ids(list string) []cluster.NodeID {
	var ids []cluster.NodeID
	for word := range strings.SplitSeq(list, ",") {
		before := len(ids)
		first, last, isRange := strings.Cut(word[1:], "-")
		lo, _ := strconv.Atoi(first)
		hi, _ := strconv.Atoi(last)
		for _, n := range w.state.Nodes() {
			k, _ := strconv.Atoi(n.Name[1:])
			if n.Name == word || n.Rack == word || n.MachineName == word || string(n.Role)+"s" == word || isRange && n.Name[0] == word[0] && lo <= k && k <= hi {
				ids = append(ids, n.ID)
			}
		}
		if len(ids) == before {
			w.t.Fatalf("no node is %q", word)
		}
	}
	return ids
}

func (w *world) setCut(as, bs []cluster.NodeID, cut bool) {
	for _, a := range as {
		for _, b := range bs {
			if a != b && w.cuts[a][b] != cut {
				w.cuts[a][b], w.cuts[b][a] = cut, cut
				w.nodes[a].due, w.nodes[b].due = w.now, w.now
			}
		}
	}
}

func (w *world) heal() {
	all := w.ids("servers,gateways")
	w.setCut(all, all, false)
}

func (w *world) direct(a, b cluster.NodeID) bool {
	return !w.cuts[a][b] && !w.nodes[a].dead && !w.nodes[b].dead
}

// route reports whether two nodes reach each other directly or through one other.
func (w *world) route(a, b cluster.NodeID) bool {
	if w.direct(a, b) {
		return true
	}
	for relay := cluster.NodeID(1); int(relay) < len(w.nodes); relay++ {
		if w.direct(a, relay) && w.direct(relay, b) {
			return true
		}
	}
	return false
}

func (w *world) report(id cluster.NodeID) wire.Report {
	n, record := w.nodes[id], w.state.Node(id)
	n.seq++
	if !n.behind {
		n.applied = w.state.Epoch()
	}
	r := wire.Report{Joined: record.Joined, Seq: n.seq, Applied: n.applied, Status: n.status, SmallOnly: n.smallOnly}
	far := w.servers
	if record.Role == cluster.Server {
		r.Status.Used, r.Status.Copies = w.used(id), w.copying(id)
		if w.timesStalls {
			r.Status.Stalls = n.stalls.Note(time.Unix(0, int64(w.now)), w.behind(id), r.Status.Copies, w.state.Settings().RebuildAfter)
		}
		far = append(w.state.Partners(id), w.gateways...)
	}
	for _, other := range far {
		if w.direct(id, other) {
			r.Cells.Set(other, cluster.Up)
		} else if r.Cells.Set(other, cluster.Cut); !w.route(id, other) {
			r.NoRoute = append(r.NoRoute, other)
		}
	}
	return r
}

// stored returns how much of a unit a server has.
func (w *world) stored(id cluster.UnitID, on cluster.NodeID) int64 {
	switch u := w.state.Unit(id); {
	case on == u.Target, u.Stale(on) && w.nodes[on].emptied:
		return w.sent(job{id, on})
	case u.HasCopy(on):
		return w.sizes[id]
	}
	return 0
}

func (w *world) sent(j job) int64 { return min(w.sizes[j.unit], int64(w.copied[j].Seconds()*copyRate)) }

func (w *world) used(server cluster.NodeID) int64 {
	used := w.nodes[server].status.Used
	for id := range w.sizes {
		used += w.stored(id, server)
	}
	return used
}

func (w *world) copying(from cluster.NodeID) (copies []wire.CopyProgress) {
	for j := range w.copied {
		if u := w.state.Unit(j.unit); u.Primary == from && w.learns(u, j.to) {
			c := wire.CopyProgress{Unit: j.unit, To: j.to, Joined: w.state.Node(j.to).Joined, Move: j.to == u.Target, Sent: w.sent(j), Left: w.sizes[j.unit] - w.sent(j)}
			if w.nodes[j.to].refuses { // each new session gets a few chunks on their way
				c.Sent = int64(w.nodes[from].seq%3) << 20
				c.Left += 8<<20 - c.Sent
			}
			c.Compared = c.Sent > 0
			copies = append(copies, c)
		}
	}
	return copies
}

func (w *world) behind(from cluster.NodeID) (copies []wire.CopyStall) {
	for _, u := range w.state.Held(from) {
		for _, to := range append([]cluster.NodeID{u.Target}, u.StaleCopies()...) {
			if to != 0 && u.Primary == from && w.learns(u, to) && !w.state.Node(to).Down {
				copies = append(copies, wire.CopyStall{Unit: u.ID, To: to})
			}
		}
	}
	return copies
}

func (w *world) learns(u *placement.Unit, id cluster.NodeID) bool {
	return u.Stale(id) || id == u.Target && !u.Paused
}

// measure answers the leader's questions about sizes.
func (w *world) measure() {
	for server, units := range w.planner.ToMeasure() {
		var bytes []int64
		for _, id := range units {
			bytes = append(bytes, w.stored(id, server))
		}
		if n := w.nodes[server]; !n.dead && !n.muted {
			w.planner.Measured(server, units, bytes)
		}
	}
}

func (w *world) run(d time.Duration) {
	for end := w.now + d; w.now < end; {
		w.tick()
	}
}

func (w *world) tick() {
	w.now += Tick
	for id := cluster.NodeID(1); int(id) < len(w.nodes); id++ {
		if n := w.nodes[id]; !n.dead && n.due <= w.now {
			n.due = w.now + wire.ReportEvery
			if !n.muted {
				w.mail = append(w.mail, letter{w.now + n.delay, id, w.report(id)})
			}
		}
	}
	if w.planner == nil {
		return
	}
	late := w.mail[:0]
	for _, l := range w.mail {
		if l.at > w.now {
			late = append(late, l)
		} else {
			w.matrix.Report(w.now, l.from, l.report)
		}
	}
	w.mail = late
	if w.guess != nil {
		w.fillIn()
	}
	if c := w.planner.Step(w.now); c != nil {
		w.propose(c)
	}
	w.measure()
	if w.now%(500*time.Millisecond) == 0 {
		w.serve()
	}
}

// fillIn takes the defence against amnesia out: a node that has not been
// heard from is assumed to say what guess returns, instead of being unknown.
func (w *world) fillIn() {
	for id := cluster.NodeID(1); int(id) < len(w.nodes); id++ {
		if n := w.nodes[id]; n.muted || n.dead {
			r := w.guess(id)
			n.seq++
			r.Joined, r.Seq = w.state.Node(id).Joined, n.seq
			w.matrix.Report(w.now, id, r)
		}
	}
}

// serve plays the servers' part.
func (w *world) serve() {
	var changes []placement.Change
	ask := func(from, partner cluster.NodeID, kind wire.ChangeKind, u *placement.Unit) {
		changes = append(changes, placement.Change{From: from, Change: wire.Change{Joined: w.state.Node(from).Joined, Kind: kind,
			Partner: partner, Claims: []wire.Claim{{Unit: u.ID, Epoch: u.Epoch, Bytes: u.Size}}}})
	}
	taking := map[cluster.NodeID]bool{}
	copies := func(u *placement.Unit, to cluster.NodeID) bool {
		if n := w.state.Node(to); !w.route(u.Primary, to) || n.Down || n.DiskLost || taking[to] {
			return false
		}
		taking[to] = w.nodes[to].narrow
		j := job{u.ID, to}
		if n := w.nodes[to]; n.refuses || n.status.DiskHung || w.nodes[u.Primary].status.DiskHung || w.sizes[u.ID] > 0 && w.used(to) >= diskSize {
			w.copied[j] += 0
			return false
		}
		if w.copied[j] += 500 * time.Millisecond; w.copied[j] < copyTime+time.Duration(w.sizes[u.ID]/copyRate)*time.Second {
			return false
		}
		delete(w.copied, j)
		return true
	}
	rejoins := func(u *placement.Unit) bool {
		for _, id := range u.StaleCopies() {
			if copies(u, id) {
				ask(u.Primary, id, wire.Rejoin, u)
				return true
			}
		}
		return false
	}
	maps.DeleteFunc(w.copied, func(j job, _ time.Duration) bool { return !w.state.Unit(j.unit).Holds(j.to) })
	for u := range w.state.Units() {
		partners := u.OtherCurrent(u.Primary)
		failed := slices.IndexFunc(partners, func(id cluster.NodeID) bool { return w.state.Node(id).Failed })
		apart := slices.IndexFunc(partners, func(id cluster.NodeID) bool { return !w.route(u.Primary, id) })
		switch {
		case u.Lost:
		case !u.Degraded && w.state.Node(u.Primary).Failed:
			ask(u.Secondary, u.Primary, wire.Degrade, u)
		case failed >= 0:
			ask(u.Primary, partners[failed], wire.Degrade, u)
		case apart >= 0:
			if alive := slices.IndexFunc(partners, func(id cluster.NodeID) bool { return !w.nodes[id].dead }); w.nodes[u.Primary].dead {
				apart = max(alive, 0)
			}
			winner, loser := u.Primary, partners[apart]
			if better, _ := w.planner.Prefer(winner, loser); w.nodes[winner].dead || better == loser && !w.nodes[loser].dead {
				winner, loser = loser, winner
			}
			if n := w.nodes[winner]; !n.dead && len(n.status.Waits) == 0 {
				ask(winner, loser, wire.Degrade, u)
			}
		case rejoins(u):
		case u.Target != 0 && !u.Paused && copies(u, u.Target):
			ask(u.Primary, u.Target, wire.FinishMove, u)
		}
	}
	if len(changes) > 0 {
		w.propose(&placement.Command{Changes: changes})
	}
}
