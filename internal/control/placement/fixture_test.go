package placement

import (
	"bytes"
	"fmt"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// fixture is a state whose servers are s1… with IDs 1…, dealt to racks in turn, followed by gateways g1….
type fixture struct {
	*State
	t     testing.TB
	stamp Stamp
	boots map[string][]cluster.Nonce
	nonce cluster.Nonce
}

func newFixture(t testing.TB, racks, servers, gateways int) *fixture {
	f := &fixture{State: New(), t: t, stamp: Stamp{Term: 1}, boots: map[string][]cluster.Nonce{}}
	f.must(Command{Init: &Init{Cluster: 7}})
	for i := range servers {
		f.must(f.start(fmt.Sprintf("s%d", i+1), fmt.Sprintf("r%d", i%racks+1)))
	}
	for i := range gateways {
		f.must(f.start(fmt.Sprintf("g%d", i+1), ""))
	}
	return f
}

// start returns the Join of a new process on the node's disk.
func (f *fixture) start(name, rack string) Command {
	role := cluster.Server
	if rack == "" {
		role = cluster.Gateway
	}
	f.nonce++
	j := &Join{From: cluster.Identity{Name: name, Role: role}, Join: wire.Join{Rack: rack, Boot: f.nonce, Earlier: f.boots[name], Capacity: 6 << 40}}
	f.boots[name] = append(j.Earlier[:len(j.Earlier):len(j.Earlier)], f.nonce)
	return Command{Join: j}
}

func (f *fixture) restart(id cluster.NodeID) Command { return f.start(f.Name(id), f.Node(id).Rack) }

func (f *fixture) do(c Command) Result {
	c.Stamp = f.stamp
	c.Stamp.Seen = f.Epoch()
	return f.Apply(f.placed(c))
}

// placed chooses the servers as a leader does, unless the test has.
func (f *fixture) placed(c Command) *Command {
	if c.Places() && c.Placed == nil {
		c.Placed = f.NewAllocator(c.Hints).Place(&c)
	}
	return &c
}

func (f *fixture) must(c Command) Result {
	f.t.Helper()
	r := f.do(c)
	if r.Err != nil {
		f.t.Fatal(r.Err)
	}
	return r
}

// refuse checks that a command is refused with these words, and changes nothing.
func (f *fixture) refuse(c Command, words string) {
	f.t.Helper()
	before := f.Snapshot()
	if r := f.do(c); r.Err == nil || !strings.Contains(r.Err.Error(), words) {
		f.t.Errorf("got %v, want a refusal with %q", r.Err, words)
	}
	if !bytes.Equal(before, f.Snapshot()) {
		f.t.Errorf("the command refused with %q changed the state", words)
	}
}

func create(name string, units int) Command {
	return Command{CreateVolume: &CreateVolume{Name: name, Size: int64(units) << 30, UnitSize: 1 << 30}}
}

func react(r Reaction) Command { return Command{Reactions: []Reaction{r}} }

func (f *fixture) ask(from cluster.NodeID, kind wire.ChangeKind, u *Unit, seq uint64) Command {
	claim := wire.Claim{Unit: u.ID, Epoch: u.Epoch, Head: cluster.Head{Epoch: u.Epoch, Seq: seq}, Bytes: 100}
	return Command{Changes: []Change{{From: from, Change: wire.Change{Joined: f.Node(from).Joined, Kind: kind, Partner: u.Other(from), Claims: []wire.Claim{claim}}}}}
}

// move returns a command that moves a copy to the first server that could take it.
func (f *fixture) move(u *Unit, leaving cluster.NodeID, cause MoveCause) Command {
	for _, n := range f.Nodes() {
		if f.Movable(u, leaving, n.ID) {
			return react(Reaction{Start: []Move{{u.Ref(), n.ID, leaving, cause}}})
		}
	}
	f.t.Fatal("nowhere to move to")
	return Command{}
}
