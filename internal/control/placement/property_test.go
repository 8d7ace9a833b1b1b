package placement

import (
	"bytes"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// model proposes commands at random, right or wrong, and commits them late and
// out of order. Beside the state it tracks what each disk really holds.
type model struct {
	*fixture
	rand *rand.Rand
	// replica applies the same entries, and is now and then restored from a snapshot.
	replica  *State
	inFlight []Command
	// now is real time, and elected when the leader took office.
	now, elected time.Duration
	lastMoved    map[cluster.UnitID]time.Duration
	lastStarted  map[cluster.UnitID]MoveCause
	// acked counts each unit's acknowledged writes, and has how many a copy holds.
	acked map[cluster.UnitID]int
	has   map[copyOf]int
	// following has the copies that a primary says are caught up, and so writes to, with the epoch of its claim.
	following map[copyOf]cluster.Epoch
	mirrors   map[cluster.NodeID]*mirror
	seen      map[Action]int
	// mixed has volumes of three copies too.
	mixed bool
	// frozen must give snapshot, whatever has been applied since.
	frozen   func() []byte
	snapshot []byte
}

type copyOf struct {
	unit   cluster.UnitID
	server cluster.NodeID
}

// mirror is a node's picture, built from deltas alone.
type mirror struct {
	epoch    cluster.Epoch
	settings cluster.Settings
	nodes    map[cluster.NodeID]cluster.Node
	volumes  map[cluster.VolumeID]cluster.Volume
	units    map[cluster.UnitID]cluster.Unit
}

func (m *mirror) apply(d *cluster.Delta, self *Node) {
	if d.Full {
		*m = mirror{nodes: map[cluster.NodeID]cluster.Node{}, volumes: map[cluster.VolumeID]cluster.Volume{}, units: map[cluster.UnitID]cluster.Unit{}}
	}
	m.epoch = d.Epoch
	if d.Settings != nil {
		m.settings = *d.Settings
	}
	for _, n := range d.Nodes {
		m.nodes[n.ID] = n
	}
	for _, v := range d.Volumes {
		m.volumes[v.ID] = v
	}
	for _, u := range d.Units {
		m.units[u.ID] = u
	}
	for _, id := range d.DeletedVolumes {
		delete(m.volumes, id)
	}
	maps.DeleteFunc(m.units, func(id cluster.UnitID, u cluster.Unit) bool {
		return slices.Contains(d.DeletedVolumes, id.Volume()) || self.Role == cluster.Server && !u.Holds(self.ID)
	})
}

func TestInvariantsHoldWhateverIsProposed(t *testing.T) {
	t.Parallel()
	seenWithTwo, seenMixed := map[Action]int{}, map[Action]int{}
	for seed := range uint64(120) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			m := &model{fixture: newFixture(t, 3+int(seed/40%2), 7, 2), rand: rand.New(rand.NewPCG(seed, 0)), replica: New(), seen: seenWithTwo,
				lastMoved: map[cluster.UnitID]time.Duration{}, lastStarted: map[cluster.UnitID]MoveCause{},
				acked: map[cluster.UnitID]int{}, has: map[copyOf]int{},
				following: map[copyOf]cluster.Epoch{}, mirrors: map[cluster.NodeID]*mirror{}}
			m.must(create("base", 4))
			if m.mixed = seed >= 40; m.mixed {
				m.seen = seenMixed
				three := create("three", 4)
				three.CreateVolume.Copies = 3
				m.must(three)
			}
			m.resnapshot()
			for range 1500 {
				m.step()
			}
			m.resnapshot()
		})
	}
	expectReached := func(kind string, seen map[Action]int, actions ...Action) {
		for _, action := range actions {
			if seen[action] == 0 && !t.Failed() {
				t.Errorf("no run with %s reached %s", kind, action)
			}
		}
	}
	both := []Action{ActionDegrade, ActionRejoin, ActionStartMove, ActionFinishMove, ActionOldDisk, ActionAccept, ActionRemove, ActionDelete}
	expectReached("two copies", seenWithTwo, both...)
	expectReached("both kinds", seenMixed, append(both, ActionDrop, ActionSwap, ActionRemoveCopy)...)
}

func pick[T any](m *model, from ...T) T { return from[m.rand.IntN(len(from))] }

func (m *model) resnapshot() {
	if m.frozen != nil && !bytes.Equal(m.frozen(), m.snapshot) {
		m.t.Fatal("a frozen state has changed")
	}
	m.frozen, m.snapshot = m.Freeze(), m.Snapshot()
	snapshot := m.Snapshot()
	if m.replica.Epoch() > 0 && !bytes.Equal(snapshot, m.replica.Snapshot()) {
		m.t.Fatal("two managers' states differ")
	}
	if err := m.replica.Restore(snapshot); err != nil {
		m.t.Fatal(err)
	}
	if !reflect.DeepEqual(m.index, m.replica.index) {
		m.t.Fatal("the index differs from one built afresh")
	}
}

func (m *model) step() {
	m.now += time.Duration(m.rand.IntN(20)) * time.Second
	if m.rand.IntN(40) == 0 {
		m.stamp.Term++
		m.elected = m.now
	}
	if m.rand.IntN(100) == 0 {
		m.resnapshot()
	}
	m.write()
	m.inFlight = append(m.inFlight, m.stamped(m.invent()))
	for len(m.inFlight) > 0 && m.rand.IntN(3) > 0 {
		i := m.rand.IntN(len(m.inFlight))
		c := m.inFlight[i]
		if m.rand.IntN(10) > 0 { // or else it commits twice
			m.inFlight = slices.Delete(m.inFlight, i, i+1)
		}
		m.commit(c)
	}
	m.checkDelta(pick(m, m.Nodes()...))
}

func (m *model) stamped(c Command) Command {
	c.Stamp = Stamp{Term: m.stamp.Term, Elapsed: m.now - m.elected, Seen: m.Epoch(), Wall: m.rand.Int64()}
	return *m.placed(c)
}

func (m *model) write() {
	for u := range m.Units() {
		if u.Lost {
			continue
		}
		m.acked[u.ID]++
		for _, id := range holdersOf(&u.Unit) {
			if c := (copyOf{u.ID, id}); u.Current(id) || m.following[c] == u.Epoch {
				m.has[c]++
			}
		}
	}
}

func (m *model) invent() Command {
	u, n := pick(m, slices.Collect(m.Units())...), pick(m, m.Nodes()...)
	holder, on := pick(m, holdersOf(&u.Unit)...), m.rand.IntN(4) == 0
	catchUp := func(id cluster.NodeID, kind wire.ChangeKind) Command {
		if holder == u.Primary && id != 0 && !u.Lost {
			m.has[copyOf{u.ID, id}], m.following[copyOf{u.ID, id}] = m.has[copyOf{u.ID, holder}], u.Epoch
		}
		c := m.ask(holder, kind, u, 1)
		c.Changes[0].Partner = id
		return c
	}
	refs := []Ref{u.Ref()}
	if m.mixed && m.rand.IntN(3) == 0 {
		switch m.rand.IntN(6) {
		case 0, 1:
			return catchUp(pick(m, u.Copies()[1:]...), wire.Rejoin)
		case 2:
			c := m.ask(pick(m, holder, n.ID), pick(m, wire.Degrade, wire.Lead), u, 1)
			c.Changes[0].Partner, c.Changes[0].Cause = pick(m, append(u.Holders(), n.ID)...), pick(m, wire.Overdue, wire.Differs, wire.Unreachable)
			return c
		case 3:
			return react(Reaction{Action: ActionStartMove, Start: []Move{{u.Ref(), n.ID, pick(m, 0, 0, holder), MoveAdd}}})
		case 4:
			copies := []Copy{{u.Ref(), pick(m, holder, n.ID)}}
			return react(pick(m, Reaction{Action: ActionRemoveCopy, Remove: copies}, Reaction{Swap: copies}))
		}
		return Command{SetCopies: &SetCopies{Name: pick(m, "base", "three", "a"), Copies: pick(m, 2, 3, 3, 3)}}
	}
	switch m.rand.IntN(24) {
	case 0, 1:
		return m.ask(pick(m, holder, n.ID), pick(m, wire.Degrade, wire.Degrade, wire.Renew, 9), u, 1)
	case 2, 3, 4, 5:
		return catchUp(u.Secondary, wire.Rejoin)
	case 6, 7, 8, 9:
		return catchUp(u.Target, wire.FinishMove)
	case 10, 11, 12, 13:
		cause := pick(m, MoveEvacuate, MoveEvacuate, MoveRebuild, MoveLost, MoveDrain, MoveApproved, MoveRebalance)
		return react(Reaction{Action: ActionStartMove, Start: []Move{{u.Ref(), n.ID, pick(m, holder, holder, 0), cause}}})
	case 14:
		return react(pick(m, Reaction{Swap: []Copy{{Ref: u.Ref()}}}, Reaction{Pause: refs}, Reaction{Resume: refs}, Reaction{Cancel: refs}))
	case 15:
		kind := pick(m, cluster.VerdictLink, cluster.VerdictServer, cluster.VerdictGateway, cluster.VerdictAmbiguous, cluster.VerdictDown)
		return react(Reaction{Settle: &cluster.Verdict{Kind: kind, Servers: []cluster.NodeID{n.ID}, Gateways: pick(m, nil, []cluster.NodeID{8})}})
	case 16, 17:
		var r Reaction
		for _, v := range m.Verdicts() {
			r.Lift = append(r.Lift, v.Epoch)
		}
		return react(r)
	case 18, 19:
		// A restart, perhaps on an empty disk or in another rack. It commits at once: until then the server takes no part.
		name, rack := n.Name, n.Rack
		if rack != "" && m.rand.IntN(5) == 0 {
			rack = pick(m, "r1", "r2", "r3")
		} else if live := m.Named(name); on && live != nil {
			rack = live.Rack
			delete(m.boots, name)
			maps.DeleteFunc(m.has, func(c copyOf, _ int) bool { return c.server == live.ID })
		}
		c := m.stamped(m.start(name, rack))
		if m.commit(c).Err != nil {
			return Command{}
		}
		return c
	case 20:
		return Command{Accept: &Accept{Server: m.Name(pick(m, holder, n.ID)), Units: refs}}
	case 21:
		name := pick(m, "a", "b")
		return pick(m, create(name, 2), Command{DeleteVolume: name}, Command{ResizeVolume: &ResizeVolume{name, 3 << 30}})
	}
	return pick(m, Command{Drain: &Switch{n.Name, on}}, Command{Maintenance: &Switch{n.Name, on}}, Command{PauseMoves: &Switch{On: on}},
		Command{Rebalance: &Switch{On: on}}, Command{ApproveRack: &Switch{n.Rack, on}}, Command{Remove: n.Name}, Command{DiskLost: n.Name},
		Command{Set: map[string]string{"many-max": pick(m, "7", "8")}}, Command{Generation: 1})
}

func (m *model) commit(c Command) Result {
	before := map[cluster.UnitID]cluster.Unit{}
	for u := range m.Units() {
		before[u.ID] = u.Unit
	}
	epoch := m.Epoch()
	entry, err := Decode(c.Encode())
	if err != nil {
		m.t.Fatal(err)
	}
	m.replica.Apply(entry)
	r := m.Apply(&c)
	if err := m.Check(); err != nil {
		m.t.Fatal(err)
	}
	if r.Err != nil && r.Epoch != epoch {
		m.t.Fatalf("a refused command took an epoch: %v", r.Err)
	}
	for _, d := range r.Decisions {
		m.seen[d.Action]++
		for _, u := range d.Units {
			last, moved := m.lastMoved[u.Unit]
			if moved && (u.Started == MoveEvacuate || u.Started == MoveRebuild) && m.now-last < m.Settings().Cooldown {
				m.t.Fatalf("P5: unit %s started a move %s after its last", u.Unit, m.now-last)
			}
			if u.Started != "" || u.Finished != "" {
				m.lastMoved[u.Unit] = m.now
			}
			target := m.Node(before[u.Unit].Target)
			targetGone := target != nil && (target.Down || target.Draining || target.DiskLost)
			rebuild := u.Degraded && m.lastStarted[u.Unit].Automatic()
			if rebuild && targetGone && len(c.Reactions) > 0 && m.Unit(u.Unit).Moved == 0 {
				delete(m.lastMoved, u.Unit) // a rebuild that has lost its target is no move
			}
			if u.Started != "" {
				m.lastStarted[u.Unit] = u.Started
			}
			approves := slices.Contains([]Action{ActionDegrade, ActionAccept, ActionOldDisk, ActionDiskLost}, d.Action)
			if u.Degraded && !before[u.Unit].Degraded && !approves {
				m.t.Fatalf("P1: %s left unit %s on one copy", d.Action, u.Unit)
			}
			if was := before[u.Unit]; u.Degraded && was.CanSpareOne() && d.Action != ActionAccept {
				m.t.Fatalf("%s took unit %s from three copies to one", d.Action, u.Unit)
			}
			if d.Action == ActionAccept {
				m.acked[u.Unit] = m.has[copyOf{u.Unit, u.Primary}]
			}
		}
	}
	for u := range m.Units() {
		if old, ok := before[u.ID]; ok && !reflect.DeepEqual(old, u.Unit) && u.Epoch <= epoch {
			m.t.Fatalf("unit %s changed without a new epoch", u.ID)
		}
		for _, id := range holdersOf(&u.Unit) {
			if has := m.has[copyOf{u.ID, id}]; u.Current(id) && has != m.acked[u.ID] {
				m.t.Fatalf("P1: %s counts as current for %+v with %d of %d writes", m.Name(id), u, has, m.acked[u.ID])
			}
		}
	}
	return r
}

func (m *model) checkDelta(n *Node) {
	if m.mirrors[n.ID] == nil {
		m.mirrors[n.ID] = &mirror{}
	}
	got, want := m.mirrors[n.ID], &mirror{}
	// Another manager may have brought the node forward since it asked.
	d, _ := m.Delta(n.ID, got.epoch-min(got.epoch, cluster.Epoch(m.rand.IntN(3))))
	got.apply(d, n)
	full, _ := m.Delta(n.ID, 0)
	want.apply(full, n)
	if !reflect.DeepEqual(got, want) {
		m.t.Fatalf("deltas left %s with\n%+v, want\n%+v", n.Name, got, want)
	}
}
