package archives

import (
	"bytes"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func (f *film) archives() []admin.Archive {
	f.Helper()
	all, err := f.Admin().Archives(f.Context(), "v")
	f.Must(err)
	return all
}

func (f *film) deleteFirstArchive() error {
	_, err := f.Admin().DeleteArchive(f.Context(), admin.ArchiveRef{Volume: "v", Name: f.archives()[0].Name}, true)
	return err
}

// tellEdited begins with a volume that has shed its copies, and has then been written in its first unit alone.
func tellEdited(t *testing.T, shape sim.Shape, v admin.NewVolume, script func(f *film)) {
	tell(t, shape, v, func(f *film) {
		f.shed()
		c := f.Connect("w1", "g1")
		f.editEveryWay(c, 0)
		c.Disconnect(f.Context())
		_, err := f.Admin().CreateArchive(f.Context(), admin.NewArchive{Volume: "v"})
		f.ExpectRefusal(err, "snapshot delete v@archived")
		f.merge("archived")
		script(f)
	})
}

func TestASecondArchiveReplacesTheFirstInEveryUnit(t *testing.T) {
	tellEdited(t, wide, reel, func(f *film) {
		first := f.listed()
		plan, err := f.Admin().PlanArchive(f.Context(), admin.NewArchive{Volume: "v"})
		if f.Must(err); plan.Data < first.Data || plan.Frees < first.Stored {
			f.Errorf("the plan is %+v", plan)
		}
		f.export = "v"
		f.play(f.shed, f.viewers()...)
		f.expectUsed(block, block)
		if all := f.archives(); all[0].State != admin.ArchiveDeleted || f.Status().Archives.Freed != 2*all[1].Data {
			f.Errorf("the archives are %+v", all)
		}
		f.Must(f.deleteFirstArchive())
		f.awaitNoSurplus()
		f.expectVolume()
		f.Whole()
	})
}

func TestLateCallsForAReplacedArchiveChangeNoRead(t *testing.T) {
	tell(t, tight, oneReel, func(f *film) {
		f.shed()
		late := f.keepCalls()
		f.edit(f.Connect("w1", "g1"), 0, "a write that only the second archive has")
		f.merge("archived")
		f.shed()
		late.deliverFill()
		late.deliverShed(wire.Denied)
		f.expectVolume()
	})
}

// The last unit has nothing to shed, and still names the first archive.
func TestTheFirstArchiveStaysWhileAUnitMayNameIt(t *testing.T) {
	tellEdited(t, wide, admin.NewVolume{Size: 20 * mib, UnitSize: 4 * mib}, func(f *film) {
		f.holdShedding()
		units, err := f.Admin().Placement(f.Context(), "v")
		f.Must(err)
		away := units[len(units)-1].Copies[1]
		f.kill(away)
		f.PauseMoves(false)
		time.Sleep(30 * time.Second)
		f.ExpectRefusal(f.deleteFirstArchive(), "volume flatten")
		f.start(away)
		f.awaitShed()
		f.Must(f.deleteFirstArchive())
		f.kill(units[len(units)-1].Copies[0])
		f.expectVolume()
	})
}

func TestAFlatteningOrARestoreInTheMidstOfAReplacement(t *testing.T) {
	t.Run("a flattening", func(t *testing.T) {
		tellEdited(t, wide, reel, func(f *film) {
			f.holdShedding()
			f.Must(f.flatten())
			f.Must(f.deleteFirstArchive())
			f.Must(f.destroyArchive())
			f.expectVolume()
		})
	})
	t.Run("a restore", func(t *testing.T) {
		tellEdited(t, wide, reel, func(f *film) {
			restore := f.BackUp()
			f.shed()
			restore(false)
			f.FinishRestore()
			f.expectExport("v/afresh", f.image)
			f.awaitShed()
			f.ExpectRefusal(f.destroyArchive(), "volume flatten")
			f.Must(f.deleteFirstArchive())
			f.expectExport("v/afresh", f.image)
		})
	})
}

func TestACloneKeepsAReplacedArchive(t *testing.T) {
	tell(t, wide, reel, func(f *film) {
		f.shed()
		f.clone("c")
		cloned := slices.Clone(f.image)
		f.editEveryWay(f.Connect("w1", "g1"), 0)
		f.merge("archived")
		f.shed()
		f.ExpectRefusal(f.deleteFirstArchive(), "1 clone (c)")
		f.expectExport("c", cloned)
		f.expectVolume()
	})
}

func (f *film) setPolicy(after time.Duration) error {
	_, err := f.Admin().SetArchivePolicy(f.Context(), admin.NewArchivePolicy{Volume: "v", AfterSeconds: after.Seconds()})
	return err
}

func (f *film) expectPolicyWaits(words string) {
	f.Helper()
	p, err := f.Admin().ArchivePolicy(f.Context(), "v")
	if f.Must(err); !strings.Contains(p.Waits, words) {
		f.Errorf("the policy waits because %q, want %q", p.Waits, words)
	}
}

func TestAPolicyArchivesAVolumeThatIsLeftAloneAndAgainAtAQuarter(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		f.ExpectRefusal(f.setPolicy(time.Second), "such as 30d")
		f.Must(f.setPolicy(time.Minute))
		c := f.Connect("w1", "g1")
		overwrite := func(chunk int, b byte) { f.edit(c, chunk*mib, string(bytes.Repeat([]byte{b}, mib))) }
		for i := range 3 {
			time.Sleep(40 * time.Second)
			overwrite(i, 'a')
		}
		time.Sleep(40 * time.Second)
		f.edit(c, 0, "as a mount writes")
		if f.expectPolicyWaits("left alone until"); len(f.archives()) > 0 {
			f.Fatal("a volume that is being written was archived")
		}
		f.Restart(f.Leader())
		f.AwaitWithin(time.Minute, "the archive", func() bool { v := f.Volume(); return v.Archive != nil && v.Snapshots == 0 })
		f.expectUsed(block, 2*block)

		for i := range 4 {
			overwrite(i, 'b')
		}
		time.Sleep(2 * time.Minute)
		f.expectPolicyWaits("less than a quarter")
		overwrite(4, 'b')
		f.AwaitWithin(2*time.Minute, "the second archive", func() bool { return len(f.archives()) == 2 && f.Volume().Snapshots == 0 })
		f.expectUsed(block, block)
		f.Must(f.deleteFirstArchive())
		f.expectAll(c)
	})
}

func TestAPolicyDeletesOnlyItsOwnSnapshot(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		f.snapshot("to-archive")
		f.Must(f.setPolicy(time.Minute))
		time.Sleep(90 * time.Second)
		f.expectPolicyWaits("v@to-archive is older")
		f.Must(f.setPolicy(0))
		time.Sleep(10 * time.Second)
		list, err := f.Admin().Snapshots(f.Context(), "v")
		if f.Must(err); len(list) != 1 || list[0].Name != "to-archive" || len(f.archives()) > 0 {
			f.Errorf("the snapshots are %+v, and the archives %+v", list, f.archives())
		}
	})
}
