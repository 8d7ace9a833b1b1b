package placement

import (
	"bytes"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// deferred is a fixture whose one unit's secondary holds a deferred drop of the primary.
type deferred struct {
	*fixture
	u               *Unit
	holder, dropped cluster.NodeID
	lent            cluster.Unit
}

func newDeferred(t *testing.T) *deferred {
	f := newFixture(t, 3, 3, 1)
	f.must(Command{Level: cluster.NewestLevel})
	u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	d := &deferred{fixture: f, u: u, holder: u.Secondary, dropped: u.Primary}
	lent := f.must(d.askToDefer(d.holder)).Changed[0].Lent
	if len(lent) != 1 {
		t.Fatalf("the holder was lent %+v", lent)
	}
	d.lent = lent[0]
	return d
}

func (d *deferred) askToDefer(from cluster.NodeID) Command {
	c := d.ask(from, wire.Degrade, d.u, 5)
	c.Changes[0].Claims[0].Defer, c.Changes[0].Claims[0].Deputy = true, 1+2+3-d.holder-d.dropped
	return c
}

func (d *deferred) end(from cluster.NodeID, kind wire.ChangeKind) Command {
	c := d.ask(from, kind, d.u, 0)
	c.Changes[0].Claims[0].Epoch = d.lent.Epoch
	return c
}

func (d *deferred) leaveGap() {
	d.must(Command{Resume: &Resume{Processes: []cluster.Nonce{1}, Skip: MinSkip, Await: true}})
}

func (d *deferred) expectEnacted(when string) {
	d.t.Helper()
	if u := d.u; u.Deferred != nil || !u.Degraded || u.Primary != d.holder || u.Epoch <= d.lent.Epoch || !u.HasDeputy() || u.Deputy.Named != d.lent.Epoch {
		d.t.Errorf("%s, the record is %+v", when, *u)
	}
	if err := d.Check(); err != nil {
		d.t.Error(err)
	}
}

func TestADeferredDropIsToldToItsHolderAlone(t *testing.T) {
	d := newDeferred(t)
	if l := d.lent; !l.Lent || l.Primary != d.holder || !l.Degraded || l.Epoch != d.Epoch() || l.Deputy.PrimaryFloor.Seq != 5 {
		t.Errorf("the lent record is %+v", l)
	}
	for _, n := range d.Nodes() {
		if delta, news := d.Delta(n.ID, d.lent.Epoch-1); news {
			t.Errorf("%s is told %+v", n.Name, delta)
		}
	}
	if d.Stands(wire.UnitAt{Unit: d.u.ID, Epoch: d.u.Epoch}) {
		t.Error("the old record stands, so the dropped copy could answer reads")
	}
	if d.Lacks(d.u.ID, d.lent.Epoch) {
		t.Error("a write under the lent record would pass for a lost end of the log")
	}
	if again := d.must(d.askToDefer(d.holder)).Changed[0].Lent; !bytes.Equal(wire.Marshal(again), wire.Marshal([]cluster.Unit{d.lent})) {
		t.Errorf("a repeat is lent %+v", again)
	}
	if rival := d.must(d.askToDefer(d.dropped)).Changed[0].Lent; len(rival) > 0 {
		t.Errorf("the dropped copy is lent %+v", rival)
	}
}

func TestADeferredDropIsEnactedBeforeItsUnitIsJudged(t *testing.T) {
	for name, command := range map[string]func(*deferred) Command{
		"at the holder's word":          func(d *deferred) Command { return d.end(d.holder, wire.Enact) },
		"at the leader's":               func(d *deferred) Command { return Command{Enact: []Ref{d.u.Ref()}} },
		"as the dropped copy asks":      func(d *deferred) Command { return d.ask(d.dropped, wire.Degrade, d.u, 9) },
		"as the holder restarts":        func(d *deferred) Command { return d.restart(d.holder) },
		"before a swap":                 func(d *deferred) Command { return react(Reaction{Swap: []Copy{{Ref: d.u.Ref()}}}) },
		"before the holder's disk goes": func(d *deferred) Command { return Command{DiskLost: d.Name(d.holder)} },
		"as the dropped copy is wiped": func(d *deferred) Command {
			d.boots[d.Name(d.dropped)] = nil
			return d.restart(d.dropped)
		},
		"as the holder is found down": func(d *deferred) Command {
			return react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{d.holder}}})
		},
	} {
		d := newDeferred(t)
		if err := d.Restore(d.Snapshot()); err != nil {
			t.Fatal(err)
		}
		d.u = d.Unit(d.u.ID)
		d.must(command(d))
		d.expectEnacted(name)
	}
}

func TestOnlyTheHoldersProcessWaivesADrop(t *testing.T) {
	d := newDeferred(t)
	d.must(d.restart(d.dropped))
	d.must(d.end(d.dropped, wire.Waive))
	earlier, late := d.end(d.holder, wire.Waive), d.end(d.holder, wire.Waive)
	earlier.Changes[0].Joined--
	if d.must(earlier); d.u.Deferred == nil {
		t.Fatal("another process has ended the drop")
	}
	before := d.u.Epoch
	if d.must(d.end(d.holder, wire.Waive)); d.u.Deferred != nil || d.u.Epoch != before || !d.Stands(wire.UnitAt{Unit: d.u.ID, Epoch: before}) {
		t.Fatalf("after the waiver the record is %+v", *d.u)
	}
	d.must(d.askToDefer(d.holder))
	if d.must(late); d.u.Deferred == nil {
		t.Error("a repeat of the waiver has ended a later drop")
	}
}

func TestAfterAGapOnlyTheHolderCanSayThatItWaivedNothing(t *testing.T) {
	d := newDeferred(t)
	d.leaveGap()
	d.must(d.end(d.holder, wire.Enact))
	if d.expectEnacted("at the holder's word"); d.u.Unconfirmed != nil {
		t.Error("the holder's word has left a doubt")
	}

	d = newDeferred(t)
	d.leaveGap()
	d.must(d.restart(d.holder))
	if d.expectEnacted("after the holder's restart"); d.u.Unconfirmed == nil || d.u.Unconfirmed.Dropped != d.dropped {
		t.Errorf("the unit does not wait for the dropped copy: %+v", d.u.Unconfirmed)
	}

	d = newDeferred(t)
	d.leaveGap()
	d.must(d.ask(d.holder, wire.Degrade, d.u, 9))
	if d.u.Unconfirmed == nil {
		t.Error("a new claim has passed for that word")
	}
	if d.must(d.end(d.holder, wire.Enact)); d.u.Unconfirmed != nil {
		t.Error("the holder's late word has not ended the doubt")
	}
}

func TestARestoreForgetsDeferredDrops(t *testing.T) {
	d := newDeferred(t)
	if d.BeginRestore(); d.u.Deferred != nil || d.u.Degraded || len(d.index.deferred) > 0 {
		t.Errorf("the record is %+v", *d.u)
	}
}

// BenchmarkAPairsDrops times the log's part in a thousand idle units' going and coming back.
func BenchmarkAPairsDrops(b *testing.B) {
	for name, defers := range map[string]bool{"at once": false, "deferred": true} {
		b.Run(name, func(b *testing.B) {
			f := newFixture(b, 2, 2, 1)
			units := f.UnitsOf(f.must(create("v", 1000)).Volume.ID)
			ask := func(kind wire.ChangeKind) {
				c := f.ask(1, kind, units[0], 0)
				c.Changes[0].Claims = nil
				for _, u := range units {
					c.Changes[0].Claims = append(c.Changes[0].Claims, wire.Claim{Unit: u.ID, Epoch: u.lastEpoch(), Defer: defers})
				}
				f.must(c)
			}
			for b.Loop() {
				ask(wire.Degrade)
				ask(map[bool]wire.ChangeKind{false: wire.Rejoin, true: wire.Waive}[defers])
			}
		})
	}
}
