package placement

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
)

// expectUnknown repeats a command, which must change nothing and say that its effect is not known.
func (f *fixture) expectUnknown(c Command) {
	f.t.Helper()
	before := f.Epoch()
	if err := f.do(c).Err; err == nil || !strings.Contains(err.Error(), "not known") || f.Epoch() != before {
		f.t.Errorf("the repeat gives %v, and takes %d epochs", err, f.Epoch()-before)
	}
}

// expectFirstAnswer repeats a command, which must change nothing and succeed.
func (f *fixture) expectFirstAnswer(c Command, first Result) {
	f.t.Helper()
	before := f.Epoch()
	if again := f.do(c); again.Err != nil || again.Epoch != first.Epoch || f.Epoch() != before {
		f.t.Errorf("first %+v, then %+v", first, again)
	}
}

// decisionsAboutCopies each prepare a unit, and return a command and the server that it names.
var decisionsAboutCopies = map[string]func(*fixture, *Unit) (Command, string){
	"disk-lost": func(f *fixture, u *Unit) (Command, string) {
		return Command{Request: 7, DiskLost: f.Name(u.Primary)}, f.Name(u.Primary)
	},
	"accept-loss": func(f *fixture, u *Unit) (Command, string) { return f.acceptance(u, u.Secondary), f.Name(u.Secondary) },
	"use-aside": func(f *fixture, u *Unit) (Command, string) {
		quarantined := f.quarantinePrimary(u)
		return f.acceptance(u, quarantined), f.Name(quarantined)
	},
	"discard-aside": func(f *fixture, u *Unit) (Command, string) {
		quarantined := f.Name(f.quarantinePrimary(u))
		return Command{Request: 7, Discard: &Discard{Server: quarantined, Units: []Ref{u.Ref()}}}, quarantined
	},
	"give-up": func(f *fixture, u *Unit) (Command, string) {
		source := f.neighbour(u.Primary)
		tx := &txn{State: f.State, cmd: &Command{format: Format}}
		tx.edit(u, func() { u.Sources = []cluster.NodeID{source.ID} })
		tx.close()
		return Command{Request: 7, GiveUp: &GiveUp{Server: source.Name, Units: []Ref{u.Ref()}}}, source.Name
	},
}

func (f *fixture) acceptance(u *Unit, server cluster.NodeID) Command {
	return Command{Request: 7, Accept: &Accept{Server: f.Name(server), Units: []Ref{u.Ref()}, Copies: f.disks()[f.Name(server)].Holdings}}
}

func (f *fixture) quarantinePrimary(u *Unit) cluster.NodeID {
	primary, c := u.Primary, f.acceptance(u, u.Secondary)
	c.Request = 0
	f.must(c)
	return primary
}

func TestARepeatedDecisionAboutCopiesSucceedsOnlyIfItsServersSavedIt(t *testing.T) {
	for name, prepare := range decisionsAboutCopies {
		for _, unsaved := range []string{"nobody", "a bystander", "its server", "its server, though the backup has it"} {
			t.Run(name+" unsaved by "+unsaved, func(t *testing.T) {
				f := newFixture(t, 2, 8, 0)
				f.must(create("v", 1))
				c, server := prepare(f, f.UnitsOf(1)[0])
				backup, before := f.Snapshot(), f.disks()
				first := f.must(c)
				d := f.disks()
				if strings.HasSuffix(unsaved, "has it") {
					backup = f.Snapshot()
				}
				for name := range d {
					bystander := len(before[name].Holdings)+len(d[name].Holdings) == 0
					if unsaved == "a bystander" && bystander || strings.HasPrefix(unsaved, "its server") && name == server {
						d[name] = before[name]
					}
				}
				for range 2 {
					f.restore(backup, d)
					if strings.HasPrefix(unsaved, "its server") {
						f.expectUnknown(c)
					} else {
						f.expectFirstAnswer(c, first)
					}
					d = f.disks()
				}
			})
		}
	}
}

func TestARepeatedDeclarationSucceedsIfTheDiskStaysGone(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, c := f.Snapshot(), Command{Request: 7, DiskLost: f.holders()[0]}
	first := f.must(c)
	f.restore(backup, f.disks(), c.DiskLost)
	f.expectFirstAnswer(c, first)
}

func TestARepeatedAcceptanceDoesNotSucceedIfItsServersAreGone(t *testing.T) {
	f := newFixture(t, 2, 8, 0)
	f.must(create("v", 1))
	u := f.UnitsOf(1)[0]
	backup, gone, c := f.Snapshot(), f.holders(), f.acceptance(u, u.Secondary)
	f.must(c)
	f.restore(backup, f.disks(), append(gone, f.holders()...)...)
	f.expectUnknown(c)
}

func TestARepeatedDiscardDoesNotSucceedIfTheCopyIsSetAsideAgain(t *testing.T) {
	f := newFixture(t, 2, 8, 0)
	f.must(create("v", 1))
	u := f.UnitsOf(1)[0]
	head := cluster.Head{Epoch: u.Epoch, Seq: 1}
	c, server := decisionsAboutCopies["discard-aside"](f, u)
	backup := f.Snapshot()
	f.must(c)
	d := f.disks()
	d.write(server, u.ID, head)
	f.restore(backup, d)
	if len(f.QuarantinedUnits(f.named[server].ID)) == 0 {
		t.Fatal("the copy was not set aside again")
	}
	f.expectUnknown(c)
}

func TestASecondRestoreRevivesNoSuccessThatTheFirstLost(t *testing.T) {
	for name, c := range map[string]Command{
		"access":  {Request: 7, SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}},
		"setting": {Request: 7, Set: map[string]string{"trash-for": "1h"}},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, 2, 4, 0)
			f.must(create("v", 1))
			backup, before, bystander := f.Snapshot(), f.disks(), f.neighbour(f.UnitsOf(1)[0].Primary).Name
			f.must(c)
			returning := f.disks()[bystander]
			f.restore(backup, before, bystander)
			d := f.disks()
			d[bystander] = returning
			f.restore(backup, d)
			if len(f.VolumeNamed("v").Writers) > 0 || f.p.Settings != cluster.DefaultSettings() {
				t.Fatal("the change was not lost")
			}
			f.expectUnknown(c)
		})
	}
}

func TestAnotherHistorysDescriptionDoesNotShowThatAChangeWasKept(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, bystander := f.Snapshot(), f.neighbour(f.UnitsOf(1)[0].Primary).Name
	c := Command{Request: 7, SetAccess: &SetAccess{Name: "v", Writers: []string{"w1"}}}
	f.restartManagers(0)
	f.must(c)
	witness := f.disks()[bystander]
	if err := f.Restore(backup); err != nil {
		t.Fatal(err)
	}
	f.restartManagers(1000)
	d := f.disks()
	d[bystander] = witness
	f.restore(backup, d)
	if len(f.VolumeNamed("v").Writers) > 0 {
		t.Fatal("the change was not lost")
	}
	f.expectUnknown(c)
}

func TestARepeatedDestructionDoesNotSucceedWhileItsVolumeIsListedAgain(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	backup, before, u, c := f.Snapshot(), f.disks(), *f.UnitsOf(1)[0], destroy("v")
	c.Request = 7
	f.must(c)
	d, holder := f.disks(), f.Name(u.Primary)
	d[holder] = before[holder]
	d.write(holder, u.ID, cluster.Head{Epoch: u.Epoch, Seq: 1})
	f.restore(backup, d)
	if f.VolumeNamed("v") == nil {
		t.Fatal("the volume is not listed again")
	}
	f.expectUnknown(c)
}

func TestAServerThatSavesADescriptionHasTheKeysOfAllItsChanges(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(create("v", 1))
	bystander, since := f.neighbour(f.UnitsOf(1)[0].Primary).ID, f.Epoch()
	heardIn := map[cluster.Nonce]cluster.Epoch{}
	for i, writer := range []string{"w1", "w2", "w3"} {
		f.must(Command{Request: cluster.Nonce(7 + i), SetAccess: &SetAccess{Name: "v", Writers: []string{writer}}})
		delta, news := f.Delta(bystander, since)
		if since = delta.Epoch; news { // a watch passes over the others
			for _, d := range delta.Done {
				heardIn[d.Request] = delta.Epoch
			}
		}
	}
	saving := f.Saving(8)
	for _, request := range []cluster.Nonce{7, 9} {
		if at := heardIn[request]; at == 0 || at > saving.Epoch {
			t.Errorf("it saves epoch %d once it has %d, and hears of request %d in %d", saving.Volume.At, saving.Epoch, request, at)
		}
	}
}
