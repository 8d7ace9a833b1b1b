package placement

import (
	"math"
	"reflect"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func oneUnit(t *testing.T) (*fixture, *Unit) {
	f := newFixture(t, 3, 6, 2)
	return f, f.UnitsOf(f.must(create("a", 1)).Volume.ID)[0]
}

func TestOneOfTwoAskersWinsInOneEntry(t *testing.T) {
	f, u := oneUnit(t)
	p, s := u.Primary, u.Secondary
	c := react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{p}}})
	c.Changes = slices.Concat(f.ask(s, wire.Degrade, u, 5).Changes, f.ask(p, wire.Degrade, u, 9).Changes)
	r := f.must(c)
	if !u.Degraded || u.Primary != s || u.Secondary != p || u.Floor.Seq != 5 || !f.Node(p).Down {
		t.Errorf("unit is %+v", u)
	}
	if len(r.Decisions) != 2 || r.Decisions[1].Verdict != cluster.VerdictDown || !reflect.DeepEqual(r.Changed[1].Units[0], u.Unit) {
		t.Errorf("result is %+v", r)
	}
	if epoch := f.Epoch(); f.must(f.ask(p, wire.Degrade, u, 9)).Epoch != epoch {
		t.Error("a stale copy was promoted")
	}
}

func TestRejoinInFlightIsVoided(t *testing.T) {
	for name, void := range map[string]func(*fixture, *Unit) Command{
		"renew":           func(f *fixture, u *Unit) Command { return f.ask(u.Primary, wire.Renew, u, 2) },
		"primary restart": func(f *fixture, u *Unit) Command { return f.restart(u.Primary) },
		"secondary wiped": func(f *fixture, u *Unit) Command { clear(f.boots); return f.restart(u.Secondary) },
		"secondary lost":  func(f *fixture, u *Unit) Command { return Command{DiskLost: f.Name(u.Secondary)} },
	} {
		f, u := oneUnit(t)
		f.must(f.ask(u.Primary, wire.Degrade, u, 1))
		rejoin := f.ask(u.Primary, wire.Rejoin, u, 1)
		f.must(void(f, u))
		if f.must(rejoin); !u.Degraded {
			t.Errorf("%s: the late rejoin committed", name)
		}
	}
}

func TestFinishMoveOnDegradedUnit(t *testing.T) {
	for _, primaryLeaves := range []bool{false, true} {
		f, u := oneUnit(t)
		leaving, stays := u.Primary, u.Secondary
		f.must(f.move(u, leaving, MoveEvacuate))
		survivor, target := stays, u.Target
		want := cluster.Unit{Primary: stays, Secondary: target}
		if primaryLeaves {
			survivor, want = leaving, cluster.Unit{Primary: target, Secondary: stays, Degraded: true}
		}
		f.must(f.ask(survivor, wire.Degrade, u, 1))
		f.must(f.ask(survivor, wire.FinishMove, u, 8))
		if u.Primary != want.Primary || u.Secondary != want.Secondary || u.Degraded != want.Degraded || u.Target != 0 || u.Floor.Seq != 8 {
			t.Errorf("unit is %+v, want %+v", u.Unit, want)
		}
		if f.Totals() != (Totals{BytesMoved: 100, Moves: 1}) {
			t.Errorf("totals are %+v", f.Totals())
		}
	}
}

func TestOnlyCopyIsLostUntilItsDiskReturns(t *testing.T) {
	f, u := oneUnit(t)
	name := f.Name(u.Primary)
	f.must(f.ask(u.Primary, wire.Degrade, u, 1))
	disk := f.boots[name]
	delete(f.boots, name)
	f.must(f.restart(u.Primary))
	f.must(f.restart(u.Primary))
	if f.must(f.ask(u.Primary, wire.Rejoin, u, 0)); !u.Lost || !u.Degraded {
		t.Fatalf("on an empty disk the unit is %+v", u)
	}
	f.boots[name] = disk
	if f.must(f.restart(u.Primary)); u.Lost || f.Name(u.Primary) != name {
		t.Errorf("with its disk back the unit is %+v", u)
	}
}

func TestAcceptAfterBothDisksAreLost(t *testing.T) {
	f, u := oneUnit(t)
	f.must(Command{DiskLost: f.Name(u.Primary)})
	last := Command{DiskLost: f.Name(u.Primary), Confirmed: &Confirmed{}}
	f.refuse(last, "has changed")
	last.Confirmed.Units = []Ref{f.OnlyCopies(u.Primary, nil)[0].Ref}
	f.must(last)
	f.refuse(Command{Accept: &Accept{Server: f.Name(u.Secondary), Units: []Ref{u.Ref()}}}, "disk is lost")
	fresh := f.Nodes()[slices.IndexFunc(f.Nodes(), (*Node).Takes)]
	f.refuse(Command{Accept: &Accept{Server: fresh.Name, Units: []Ref{{u.ID, 1}}}}, "has changed")
	f.must(Command{Accept: &Accept{Server: fresh.Name, Units: []Ref{f.Risks(fresh.ID, []cluster.UnitID{u.ID}, nil)[0].Ref}}})
	if err := f.Check(); err != nil || !u.Current(fresh.ID) || u.Accepted != f.Epoch() || u.Floor != (cluster.Head{}) {
		t.Errorf("unit is %+v: %v", u, err)
	}
}

func TestJoin(t *testing.T) {
	f, u := oneUnit(t)
	name := f.Name(u.Primary)
	first := f.restart(u.Primary)
	if a, b := f.must(first), f.must(first); a.Joined != b.Joined || len(b.Decisions) != 0 {
		t.Errorf("a repeat got %+v after %+v", b, a)
	}
	neverCommitted := f.restart(u.Primary)
	f.must(f.restart(u.Primary))
	f.refuse(first, "started again")
	f.refuse(neverCommitted, "started again")
	f.refuse(f.start(name, f.Node(u.Secondary).Rack), "share a rack")
	f.refuse(f.start(name, ""), "already the name of a server")
	foreign := f.restart(u.Primary)
	foreign.Join.Cluster = 8
	f.refuse(foreign, "another cluster")
	if f.must(f.start(name, "r9")); u.Degraded {
		t.Error("a restart on the same disk degraded the unit")
	}
}

func TestCooldownRunsOnlyOnMeasuredTime(t *testing.T) {
	f, u := oneUnit(t)
	starts := func(cause MoveCause) bool { return len(f.must(f.move(u, u.Secondary, cause)).Decisions) > 0 }
	if f.stamp.Elapsed = time.Hour; f.WantsStamp(f.stamp) || !starts(MoveEvacuate) {
		t.Fatal("a unit that never moved has a cooldown")
	}
	// For all the log knows, the move committed just before this stamp.
	f.stamp.Elapsed += time.Hour
	if starts(MoveEvacuate) {
		t.Fatal("time before the move was seen applied ran its cooldown down")
	}
	f.stamp.Elapsed += 4 * time.Minute
	f.must(Command{})
	f.stamp = Stamp{Term: 2, Elapsed: 6*time.Minute - 1, Wall: math.MaxInt64}
	for _, cause := range []MoveCause{MoveEvacuate, MoveRebuild, MoveLost, MoveDrain, MoveApproved, MoveRebalance, "other"} {
		if starts(cause) {
			t.Fatalf("%s started inside the cooldown", cause)
		}
	}
	if f.stamp.Elapsed++; !starts(MoveEvacuate) {
		t.Fatal("the cooldown did not end")
	}
	if f.must(Command{Drain: &Switch{f.Name(u.Secondary), true}}); !starts(MoveDrain) {
		t.Error("the cooldown held up a drain")
	}
}

// A stamp read before a move committed says nothing of when it did, even if it follows the move in the log.
func TestEarlyStampDoesNotStartCooldown(t *testing.T) {
	for name, early := range map[string]func(seen cluster.Epoch) Stamp{
		"before the move":  func(seen cluster.Epoch) Stamp { return Stamp{Term: 2, Elapsed: time.Second, Seen: seen - 1} },
		"of an older term": func(seen cluster.Epoch) Stamp { return Stamp{Term: 1, Elapsed: time.Hour, Seen: seen} },
	} {
		f, u := oneUnit(t)
		f.stamp.Term = 2
		f.Apply(&Command{Stamp: early(f.must(f.move(u, u.Secondary, MoveEvacuate)).Epoch)})
		if left := f.Cooling(u, Stamp{Term: 2, Elapsed: time.Hour}); left != f.Settings().Cooldown {
			t.Errorf("after a stamp %s, %s is left", name, left)
		}
	}
}

func TestLastGatewayIsNeverFenced(t *testing.T) {
	f := newFixture(t, 2, 2, 2)
	settle := func(kind cluster.VerdictKind, g cluster.NodeID) {
		f.must(react(Reaction{Settle: &cluster.Verdict{Kind: kind, Gateways: []cluster.NodeID{g}}}))
	}
	settle(cluster.VerdictGateway, 3)
	settle(cluster.VerdictGateway, 4)
	if f.Node(3).Fenced == 0 || f.Node(4).Fenced != 0 {
		t.Errorf("fences are %d and %d", f.Node(3).Fenced, f.Node(4).Fenced)
	}
	if settle(cluster.VerdictDown, 4); f.Node(3).Fenced != 0 {
		t.Error("the only gateway left is fenced")
	}
}

func TestOldTermsReactionIsIgnored(t *testing.T) {
	f, u := oneUnit(t)
	f.stamp.Term = 3
	f.must(Command{})
	f.stamp.Term = 2
	if r := f.must(react(Reaction{Swap: []Copy{{Ref: u.Ref()}}})); len(r.Decisions) > 0 {
		t.Error("it was applied")
	}
}

func TestRetriedRequestAppliesOnce(t *testing.T) {
	f, _ := oneUnit(t)
	remove := Command{DeleteVolume: "a", Request: 5}
	first := f.must(remove)
	f.must(create("a", 1))
	if again := f.must(remove); again.Epoch != first.Epoch || f.VolumeNamed("a") == nil {
		t.Error("the retry deleted the new volume")
	}
}

func TestBadCommandsAreRefused(t *testing.T) {
	f, u := oneUnit(t)
	volume := func(v CreateVolume) Command { return Command{CreateVolume: &v} }
	set := func(name, value string) Command { return Command{Set: map[string]string{name: value, "steady": "1s"}} }
	f.refuse(create("a", 1), "already exists")
	f.refuse(create("<b>", 1), "cannot name")
	f.refuse(create("b", 0), "cannot have 0 bytes")
	f.refuse(volume(CreateVolume{Name: "b", Size: math.MaxInt64}), "a volume may have")
	f.refuse(volume(CreateVolume{Name: "b", Size: 1, UnitSize: 3 << 40}), "at most 2.0 TiB")
	f.refuse(volume(CreateVolume{Name: "b", Size: 1, Writers: []string{"10.0.0.0/33"}}), "neither")
	f.refuse(Command{SetAccess: &SetAccess{Name: "a", Readers: []string{"10.0.0.1"}}}, "as a network")
	f.refuse(Command{ResizeVolume: &ResizeVolume{"a", 4096}}, "cannot shrink")
	f.refuse(Command{DeleteVolume: "b"}, "no volume")
	f.refuse(Command{DeleteVolume: "a", Confirmed: &Confirmed{Volume: 9}}, "was replaced")
	f.refuse(Command{Generation: 9}, "does not exist")
	f.refuse(Command{Remove: f.Name(u.Primary)}, "still holds 1 unit")
	f.refuse(Command{DiskLost: "g1"}, "is a gateway")
	f.refuse(Command{Drain: &Switch{"s9", true}}, "no server or gateway")
	f.refuse(Command{ApproveRack: &Switch{"r9", true}}, "no server is in a rack")
	f.refuse(Command{Revoke: []string{""}}, "empty")
	f.refuse(set("windw", "1s"), "choose from window")
	f.refuse(set("window", "-1s"), "from 100ms to 1m0s")
	f.refuse(set("scrub-every", "65535d"), "cannot be")
	f.refuse(set("many-min", "9"), "above many-max")

	f = newFixture(t, 1, 2, 0)
	f.refuse(create("a", 1), "two racks")
	f.must(f.start("s3", "r2"))
	f.must(create("a", 1))
	f.refuse(Command{Drain: &Switch{"s3", true}}, "nowhere to go")
}

func TestSettingsReadBackWhatTheyShow(t *testing.T) {
	var s cluster.Settings
	for _, setting := range cluster.DefaultSettings().List() {
		if err := s.Set(setting.Name, setting.Value); err != nil {
			t.Error(err)
		}
	}
	if s != cluster.DefaultSettings() || s.Validate() != nil {
		t.Errorf("read back %+v", s)
	}
}

func TestDefaultUnitSize(t *testing.T) {
	for size, want := range map[int64]int64{1: 16 << 20, 256 << 20: 16 << 20, 256<<20 + 1: 32 << 20, 2e12: 128 << 30, math.MaxInt64: 2 << 40} {
		if got := defaultUnitSize5(size); got != want {
			t.Errorf("size %d: got %d, want %d", size, got, want)
		}
	}
}

func TestRetentionIsBounded(t *testing.T) {
	f := newFixture(t, 2, 2, 1)
	units := f.UnitsOf(f.must(create("a", 5000)).Volume.ID)
	since := f.Epoch()
	for range 60 {
		var r Reaction
		for _, u := range units {
			r.Swap = append(r.Swap, Copy{Ref: u.Ref()})
		}
		f.must(react(r))
	}
	if kept := f.Decisions(0); len(kept) != keptDecisionUnits/5000 || f.Decision(f.Epoch()) != kept[len(kept)-1] {
		t.Errorf("%d decisions are kept", len(kept))
	}
	if d, _ := f.Delta(1, since); !d.Full || len(d.Units) != 5000 {
		t.Errorf("a node far behind got full=%v with %d units", d.Full, len(d.Units))
	}
}

func FuzzDecode(f *testing.F) {
	seed := newFixture(f, 2, 2, 1)
	c := create("a", 2)
	seed.must(c)
	snapshot := seed.Snapshot()
	f.Add(snapshot)
	f.Add(c.Encode())
	move := react(Reaction{Start: []Move{{Ref{1 << 32, seed.Epoch()}, 3, 1, MoveDrain}}, Settle: &cluster.Verdict{Kind: "link", Servers: []cluster.NodeID{1}}})
	f.Add(move.Encode())
	f.Add([]byte{Format + 1})
	f.Fuzz(func(t *testing.T, b []byte) {
		s := New()
		if err := s.Restore(b); err != nil && s.Epoch() != 0 {
			t.Fatal("a refused snapshot changed the state")
		}
		if err := s.Restore(snapshot); err != nil {
			t.Fatal(err)
		}
		if c, err := Decode(b); err == nil {
			s.Apply(c)
		}
		if err := s.Check(); err != nil {
			t.Fatal(err)
		}
	})
}
