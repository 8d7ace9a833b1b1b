package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func (f *fixture) declareLost(id cluster.NodeID) {
	f.t.Helper()
	confirmed := &Confirmed{KeepCopies: true}
	for _, r := range f.OnlyCopies(id, nil) {
		confirmed.Units = append(confirmed.Units, r.Ref)
	}
	f.must(Command{DiskLost: f.Name(id), Confirmed: confirmed})
}

// onAnotherDisk returns the Join of a disk that the log has never seen.
func (f *fixture) onAnotherDisk(id cluster.NodeID, strays ...Stray) Command {
	f.boots[f.Name(id)] = nil
	c := f.restart(id)
	c.Join.Strays = strays
	return c
}

func (f *fixture) acceptCopy(id cluster.NodeID, u *Unit) {
	f.t.Helper()
	f.must(Command{Accept: &Accept{Server: f.Name(id), Units: []Ref{u.Ref()}, Copies: []wire.Holding{{Unit: u.ID, Head: cluster.Head{Epoch: 1, Seq: 1}}}}})
}

func TestSecondDeclarationForgetsNoCopyFromBeforeAnAcceptedLoss(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	away := u.Secondary
	f.declareLost(away)
	f.acceptCopy(u.Primary, u)
	f.must(f.onAnotherDisk(away))
	f.declareLost(away)
	f.refuse(Command{Remove: f.Name(away)}, "set aside")
}

func TestAnotherDisksCopyIsNotTakenForTheOneSetAside(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	passed := u.Secondary
	f.acceptCopy(u.Primary, u)
	discard := Command{Discard: &Discard{Server: f.Name(passed), Units: []Ref{u.Ref()}}}
	f.must(f.onAnotherDisk(passed, Stray{Unit: u.ID, Incomplete: true}))
	if !u.QuarantinedOn(passed).Incomplete {
		t.Error("the copy would serve zeros for what it lacks")
	}
	f.refuse(discard, "has changed")
	discard.Discard.Units[0] = u.Ref()
	f.must(discard)
}

func TestStaleCopyThatIsKeptForItsBlocksIsNotWeighed(t *testing.T) {
	f := newFixture(t, 3, 6, 1)
	u := f.UnitsOf(f.must(create("v", 1)).Volume.ID)[0]
	stale := u.Secondary
	f.must(f.ask(u.Primary, wire.Degrade, u, 1))
	f.declareLost(stale)
	f.must(f.move(u, stale, MoveLost))
	finish := f.ask(u.Primary, wire.FinishMove, u, 2)
	finish.Changes[0].Claims[0].Lacks = true
	f.must(finish)
	f.must(f.restart(stale))
	f.must(f.ask(stale, wire.ShowHead, u, 3))
	if quarantined := u.QuarantinedOn(stale); quarantined == nil || quarantined.Declared || quarantined.Head != (cluster.Head{}) {
		t.Errorf("the copy is kept as %+v", quarantined)
	}
}
