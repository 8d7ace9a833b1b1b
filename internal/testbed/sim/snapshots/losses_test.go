package snapshots

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/control/snapshots"
	"causeway/internal/frontend/nbd"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

func TestAnAcceptedOlderCopyHasExactlyItsOwnSnapshots(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		revert, err := s.CopyDisk(s.B)
		s.Must(err)
		o.delete("s2")
		s.Must(s.Kill(s.B))
		s.Must(revert())
		newest := e.edit(change{0, block, 'x'})
		s.Must(o.create("locked", 3600))
		e.c.Close()
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		o.expectRefusal(o.create("none", 0), "units on "+s.A)
		s.AcceptLoss(s.B)
		time.Sleep(10 * time.Second)

		s.Await("the deleted snapshot to go again", o.pruned)
		o.expectNoStrayLayers()
		o.expect("s1", images["s1"])
		o.expect("s3", images["s3"])
		reader := o.open("locked")
		s.Within(time.Second, "a read", func() { s.ExpectError("a read", reader.Read(make([]byte, block), 0), nbd.EIO) })
		if list := o.list(); len(list) != 3 || list[1].LostUnits != 0 || list[2].LostUnits != 1 {
			s.Fatalf("the list is %+v", list)
		}

		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		risks, err := s.Admin().Aside(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiscardAside(s.Context(), s.A, risks)
		o.expectRefusal(err, "v@locked is locked")
		reader.Close()
		s.Must(s.UseAside(s.A))
		o.expect("locked", newest)
		s.Whole()
		expectOnlyHiddenByB(o, "locked", newest)
	})
}

// Here the accepted copy has the top layer, and little or nothing below it.
func TestAHalfFilledCopyServesWhatItHasAndTakesNewSnapshots(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		e.edit(change{0, volumeSize, 'a'})
		o.snapshot()
		later := []change{{5 * sim.MiB, sim.MiB, 'b'}, {4*sim.MiB + block, block, 'c'}}
		e.edit(later...)
		e.c.Close()
		s.CopyRate("1MiB")
		s.Must(s.Kill(s.B))
		s.Must(s.Wipe(s.B))
		s.Must(s.Start(s.B))
		time.Sleep(3 * time.Second)
		s.Must(s.Stop(s.A, true))
		time.Sleep(10 * time.Second)
		s.CopyRate("1GiB")
		s.AcceptLoss(s.B)
		s.ExpectError("a read of the snapshot", o.open("s1").Read(make([]byte, block), 0), nbd.EIO)

		e.c = s.Connect("w3", "g1")
		afresh := []change{{4*sim.MiB + 3*block, block, 'd'}, {4*sim.MiB + block + 5, 9, 'e'}, {3 * sim.MiB, sim.MiB, 0}}
		image := e.edit(afresh...)
		check := func(export string, image []byte) {
			s.Helper()
			c, err := s.TryExport("w2", "g2", export)
			s.Must(err)
			defer c.Close()
			for _, known := range slices.Concat(later, afresh) {
				got := make([]byte, known.size)
				if err := c.Read(got, known.at); err != nil || !bytes.Equal(got, image[known.at:][:known.size]) {
					s.Fatalf("%s has other data for %+v, or gave %v", export, known, err)
				}
			}
			s.ExpectError("a read of what was lost", c.Read(make([]byte, 2*block), 4*sim.MiB), nbd.EIO)
		}
		check("v", image)
		o.snapshot()
		now := e.edit(change{5 * sim.MiB, sim.MiB, 0}, change{4*sim.MiB + block, block, 'f'})
		check("v@s2", image)
		o.delete("s1")
		check("v@s2", image)
		o.delete("s2")
		check("v", now)
		s.Must(s.Kill(s.B))
		check("v", now)
	})
}

func TestARestoreKeepsSnapshotsLocksAndSchedules(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		backup := s.BackUpManagers()
		o.delete("s2")
		delete(images, "s2")
		_, err := s.Admin().ScheduleSnapshots(s.Context(), admin.Retention{Volume: "v", Weekly: 2})
		s.Must(err)
		time.Sleep(2 * time.Second)
		images["locked"] = e.edit(change{0, block, 'x'})
		s.Must(o.create("locked", 120))
		s.CrashAndRestore(backup)

		for name, image := range images {
			o.expect(name, image)
		}
		schedule, err := s.Admin().SnapshotSchedule(s.Context(), "v")
		s.Must(err)
		if names := o.names(); len(names) != 4 || schedule.Weekly != 2 {
			s.Fatalf("the snapshots are %v, and the schedule is %+v", names, schedule)
		}
		o.expectRefusal(o.beginDelete("locked"), "is locked")
		o.expect(o.snapshot(), images["locked"])
		time.Sleep(2 * time.Minute)
		o.delete("locked")
	})
}

func TestARestoreWithNoCatalogsFindsSnapshotsOnTheDisks(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		restore := s.BackUp()
		images := history(o, e)
		restore(false)
		s.FinishRestore()
		names := o.names()
		if len(names) != 3 || !strings.HasPrefix(names[0], "recovered-") {
			s.Fatalf("the snapshots are %v", names)
		}
		for i, was := range []string{"s1", "s2", "s3"} {
			o.expect(names[i], images[was])
			o.delete(names[i])
		}
		o.expectNoStrayLayers()
	})
}

func TestAFullDiskRefusesASnapshotAndADeletionFreesIt(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		time.Sleep(5 * time.Second)
		before, err := s.Admin().Usage(s.Context(), "v")
		s.Must(err)
		s.Must(s.BreakDisk(s.A, chaos.FullDisk, true))
		s.Must(s.BreakDisk(s.B, chaos.FullDisk, true))
		time.Sleep(3 * time.Second)
		o.expectRefusal(o.create("more", 0), "full-percent")
		s.ExpectError("an overwrite", change{4 * sim.MiB, sim.MiB, 'x'}.send(e.c), nbd.ENOSPC)
		for _, name := range []string{"s2", "s1", "s3"} {
			expectAll(o, e, images)
			o.delete(name)
			delete(images, name)
		}
		e.edit(change{4 * sim.MiB, block, 'x'})
		after, err := s.Admin().Usage(s.Context(), "v")
		s.Must(err)
		if after.Used > before.Used-3*sim.MiB {
			s.Fatalf("the deletions left %d of %d bytes", after.Used, before.Used)
		}
	})
}

func TestADeletionWaitsForAStaleCopyAndSaysSo(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		s.Must(s.Kill(s.B))
		images := history(o, e)
		for _, name := range []string{"s3", "s1"} {
			s.Must(o.beginDelete(name))
			delete(images, name)
			s.Await("a note", func() bool { return s.Noted("until all their copies are current") })
		}
		s.Restart(s.Leader())
		s.Must(s.Start(s.B))
		s.Await("the deletions", o.pruned)
		expectAll(o, e, images)
		if s.Noted("Deleted snapshots") {
			s.Fatal("the note stays")
		}
	})
}

// The managers go back to before the snapshot was ready. Only the first unit's servers have heard that it is, and they are away.
func TestALogThatHasLostItsEndDeletesNoSnapshot(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		image := e.edit(change{0, volumeSize, 'a'})
		second, managers := o.units()[1].Copies, s.Named("m")
		if slices.Contains(second, s.A) || slices.Contains(second, s.B) {
			s.Fatalf("the units share a server: %+v", o.units())
		}
		id := o.begin()
		time.Sleep(5 * time.Millisecond)
		rewind := s.CopyDisks(managers...)
		for index := range 2 {
			if code := o.cut(id, index); code != wire.OK {
				s.Fatal(code)
			}
		}
		ignorant := slices.Concat(s.Besides("s", s.A, s.B), s.Named("g"))
		s.CutBetween(true, ignorant, slices.Concat(managers, []string{s.A, s.B}))
		ready := &snapshots.Ready{Request: snapshots.Request{Name: "a"}, ID: id}
		s.Command(placement.Command{Snapshots: &snapshots.Command{Volume: s.Record().ID.Volume(), Ready: ready}})
		time.Sleep(time.Second)
		s.Isolate(true, s.A, s.B)
		rewind()
		s.CutBetween(false, ignorant, managers)
		time.Sleep(20 * time.Second)
		s.Isolate(false, s.A, s.B)
		time.Sleep(10 * time.Second)
		s.Restart(slices.Concat(s.Named("s"), s.Named("g"))...)
		time.Sleep(10 * time.Second)
		s.FinishRestore()
		o.expect("a", image)
	})
}

// A learner gets the table first. So a half-filled copy may still have chunks of a layer that was merged while it was away.
func TestANewLayerShowsNothingThatAnUnfinishedResyncLeft(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 16 * sim.MiB, UnitSize: 16 * sim.MiB}, func(s *sim.Story) {
		o := &operator{Story: s}
		s.LoseDuringRefill()
		s.Must(s.Kill(s.B))
		half, err := store.Open(s.Disk(s.B), store.Options{})
		s.Must(err)
		stored := make(chan error, 1)
		s.Must(half.Submit(store.Op{Kind: store.Write, Unit: s.Record().ID, Offset: cluster.LayerNumber(1).At(0), Version: 2,
			Data: buf.Buf{B: sim.BlockOf('a')}, Done: func(err error) { stored <- err }}))
		s.Must(errors.Join(<-stored, half.Close(), s.Start(s.B)))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)

		c := s.Connect("w3", "g1")
		s.Write(c, 'c')
		s.Expect(o.open(o.snapshot()), 'c')
		s.Expect(c, 'c')
	})
}

// The unit stays Incomplete for good, though all of it has been written again.
func TestASecondAcceptedLossKeepsTheSnapshotsThatItsCopyHas(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		o, e := &operator{Story: s}, newEditor(s)
		backup := s.BackUpManagers()
		acceptHalfFilled(o, e, 0)
		e.c = s.Connect("w3", "g1")
		image := e.edit(change{0, volumeSize, 'b'})
		s.Must(o.create("after", 3600))
		s.Await("a second copy", func() bool { return !o.units()[0].Degraded })
		copies := o.units()[0].Copies
		s.Must(s.Kill(copies[1]))
		e.edit(change{0, block, 'c'})
		e.c.Close()
		s.Must(errors.Join(s.Kill(copies[0]), s.Start(copies[1])))
		time.Sleep(10 * time.Second)
		check := func() {
			s.Helper()
			o.expect("after", image)
			lost := o.open("before")
			defer lost.Close()
			s.ExpectError("a read of the earlier snapshot", lost.Read(make([]byte, block), 0), nbd.EIO)
		}
		s.AcceptLoss(copies[1])
		check()
		s.Must(errors.Join(s.Start(copies[0]), s.Start(s.A)))
		time.Sleep(10 * time.Second)
		s.Must(s.UseAside(copies[0]))
		check()
		s.CrashAndRestore(backup)
		check()
		s.Must(s.UseAside(copies[1]))
		check()
	})
}

// A half-filled copy has the whole layer table, so that does not show it to have a snapshot.
func TestALockedSnapshotOutlastsGoingBackToAHalfFilledCopy(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		image := acceptHalfFilled(o, e, 3600)
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		o.expectRefusal(discardAside(s, s.A), "v@before is locked")
		s.Must(s.UseAside(s.A))
		s.Whole()
		expectOnlyHiddenByB(o, "before", image)
	})
}

// acceptHalfFilled takes the snapshot "before" and returns its image. A then dies as it refills B, whose copy is accepted.
func acceptHalfFilled(o *operator, e *editor, lockSeconds float64) []byte {
	image := e.edit(change{0, volumeSize, 'a'})
	o.Must(o.create("before", lockSeconds))
	e.c.Close()
	o.CopyRate("1MiB")
	o.Must(errors.Join(o.Kill(o.B), o.Wipe(o.B), o.Start(o.B)))
	time.Sleep(3 * time.Second)
	o.Must(o.Stop(o.A, true))
	time.Sleep(10 * time.Second)
	o.CopyRate("1GiB")
	o.AcceptLoss(o.B)
	return image
}

func TestAVolumeWhoseSizesAreUnknownIsNotSaidToHaveNoSnapshots(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, restore := &operator{Story: s}, s.BackUp()
		s.Create(admin.NewVolume{Name: "new", Size: sim.MiB})
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "new", Name: "a"})
		s.Must(err)
		restore(false)
		s.FinishRestore()
		_, err = s.Admin().Snapshots(s.Context(), "recovered-2")
		o.expectRefusal(err, "volume recover")
	})
}

func TestALockKeepsNoCopyAsideThatItsSnapshotDoesNotNeed(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		o, e := &operator{Story: s}, newEditor(s)
		image := e.edit(change{0, volumeSize, 'a'})
		s.Must(errors.Join(o.create("a", 3600), s.Kill(s.B)))
		e.edit(change{0, block, 'b'})
		e.c.Close()
		s.Must(errors.Join(s.Kill(s.A), s.Start(s.B)))
		time.Sleep(10 * time.Second)
		s.AcceptLoss(s.B)
		s.Must(discardAside(s, s.A))
		o.expect("a", image)
	})
}

func discardAside(s *sim.Story, server string) error {
	risks, err := s.Admin().Aside(s.Context(), server)
	s.Must(err)
	_, err = s.Admin().DiscardAside(s.Context(), server, risks)
	return err
}

// The merge moves the unreadable block down, and the next snapshot's layer has the number that the file names.
func TestAKeptFileStaysUntilItsBlockCanBeReadWhateverLayerHasThat(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		o, e := &operator{Story: s}, newEditor(s)
		o.snapshot()
		e.edit(change{0, sim.MiB, 'a'})
		s.Must(s.Kill(s.B))
		e.edit(change{0, block, 'x'})
		time.Sleep(time.Minute / 3) // for a checkpoint
		s.Rot(s.A, sim.BlockOf('x'))
		s.ResyncSecondary()
		s.Await("the note", func() bool { return s.Noted("kept-*") })
		o.delete("s1")
		o.snapshot()
		e.edit(change{block, block, 'b'})
		time.Sleep(time.Minute / 3)
		s.ExpectError("a read", e.c.Read(make([]byte, block), 0), nbd.EIO)
		s.ExpectKeptFile("while the volume cannot read the block")
		e.edit(change{0, block, 'c'})
		time.Sleep(time.Minute / 3)
		s.ExpectKeptFile("while a snapshot cannot read the block")
		o.delete("s2")
		s.Await("the file to go", func() bool { return len(s.KeptFiles(s.B)) == 0 })
	})
}

func TestAMergeWaitsUntilASourceThatWasGivenUpHasBeenSaved(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.FailDeputies()
		o, e := &operator{Story: s}, newEditor(s)
		o.snapshot()
		e.edit(change{0, sim.MiB, 'a'})
		s.Must(s.Kill(s.B))
		e.edit(change{0, block, 'x'})
		time.Sleep(time.Minute / 3)
		s.Rot(s.A, sim.BlockOf('x'))
		s.Set("rebuild-after", "3s")
		s.AwaitWithin(time.Minute, "the rebuild", func() bool { return !s.Unit().Degraded && s.Status().MissingBytes > 0 })
		s.Must(o.beginDelete("s1"))
		risks, err := s.Admin().Sources(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().GiveUp(s.Context(), s.B, risks)
		s.Must(err)
		time.Sleep(time.Minute / 3)
		s.Must(s.Start(s.B))
		s.AwaitWithin(2*time.Minute, "the deletion", func() bool { return o.pruned() && !s.HasData(s.B) })
		if files := s.KeptFiles(s.A); len(files) != 1 {
			s.Fatalf("the primary keeps %v", files)
		}
	})
}
