package snapshots

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// withClone gives v two runs of data, and clones it.
func withClone(s *sim.Story) (f *family, snapshot, clone string) {
	f = newFamily(s)
	f.edit("v", change{0, sim.MiB + block, 'a'}, change{4 * sim.MiB, block, 'b'})
	snapshot = f.snapshot("v")
	return f, snapshot, f.clone(snapshot)
}

func (f *family) used(volume string) int64 {
	usage, err := f.Admin().Usage(f.Context(), volume)
	f.Must(err)
	return usage.Used
}

func (f *family) checkHoles(volume string) {
	f.Helper()
	f.use(volume, func(c *nbdclient.Client) { (&editor{f.Story, c, f.images[volume]}).check(true) })
}

func TestACloneTakesRoomOnlyForWhatItWritesUntilItIsFlattened(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, _, clone := withClone(s)
		f.edit(clone, change{9, 10, 'c'}, change{2 * block, block, 0})
		f.edit("v", change{0, volumeSize, 'd'})
		f.checkHoles(clone)
		if used := f.used(clone); used != block {
			s.Errorf("the clone uses %d bytes", used)
		}
		s.Must(f.tryFlatten(clone))
		s.DeleteVolume("v", true)
		f.checkHoles(clone)
		if used := f.used(clone); used != sim.MiB+block {
			s.Errorf("flattened, it uses %d bytes", used)
		}
	})
}

func TestNothingDeletesAParent(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f := newFamily(s)
		earlier, snapshot := f.snapshot("v"), f.snapshot("v")
		clone := f.clone(snapshot)
		s.DeleteVolume(clone, false)
		s.ExpectRefusal(f.tryDelete(snapshot), clone)
		s.ExpectRefusal(f.tryRollBack(earlier), clone)
		_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{Force: true, Now: true})
		s.ExpectRefusal(err, clone)

		trash, err := s.Admin().Trash(s.Context())
		s.Must(err)
		_, err = s.Admin().EmptyTrash(s.Context(), trash)
		s.Must(err)
		s.Must(f.tryDelete(snapshot))
	})
}

func TestAChainOfClonesHasALimit(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, _, clone := withClone(s)
		for i := range int64(cluster.MaxAncestors - 1) {
			f.edit(clone, change{3*i*block + 1, block, byte('1' + i)})
			clone = f.clone(f.snapshot(clone))
		}
		f.checkHoles(clone)
		last := f.snapshot(clone)
		_, err := f.tryClone(last)
		s.ExpectRefusal(err, "flatten")
		s.Must(f.tryFlatten(clone))
		f.checkHoles(f.clone(last))
	})
}

func TestAClonesClientNeedsNoAccessToTheParent(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot, clone := withClone(s)
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"archivist"}})
		s.Must(err)
		for range 3 { // each way
			f.check(clone)
		}
		later, err := s.Admin().Volume(s.Context(), f.clone(snapshot))
		s.Must(err)
		if !slices.Equal(later.Readers, []string{"archivist"}) || len(later.Writers) > 0 || later.Parent != snapshot {
			s.Errorf("a new clone is %+v", later)
		}
	})
}

func TestARepairInACloneHidesNothingOfItsParent(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, _, clone := withClone(s)
		f.edit(clone, change{0, block, 'c'}, change{2 * block, block, 'c'})
		units, err := s.Admin().Placement(s.Context(), clone)
		s.Must(err)
		time.Sleep(time.Minute)
		s.Rot(units[0].Copies[0], sim.BlockOf('c'))
		f.check(clone)
		s.Whole()
		f.check(clone)
	})
}

func TestAFlatteningWithNoRoomLeavesAClone(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot, clone := withClone(s)
		fill := func(on bool) {
			for _, server := range s.Named("s") {
				s.Must(s.BreakDisk(server, chaos.FullDisk, on))
			}
			time.Sleep(3 * time.Second)
		}
		fill(true)
		s.ExpectRefusal(f.tryFlatten(clone), "no space")
		s.ExpectRefusal(f.tryDelete(snapshot), clone)
		f.check(clone)
		fill(false)
		s.Must(f.tryFlatten(clone))
		s.Must(f.tryDelete(snapshot))
		f.check(clone)
	})
}

func TestARestoreKeepsACloneAndItsParent(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		backup := s.BackUpManagers()
		f, snapshot, clone := withClone(s)
		f.edit(clone, change{5, 5, 'c'})
		s.CrashAndRestore(backup)
		s.ExpectRefusal(f.tryDelete(snapshot), clone)
		f.checkAll()
		s.Must(f.tryFlatten(clone))
		s.Must(f.tryDelete(snapshot))
		f.checkAll()
	})
}

func TestACloneThatHasLostItsDescriptionGivesErrorsAndNotZeros(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		restore := s.BackUp()
		f, _, clone := withClone(s)
		f.edit(clone, change{0, block, 'c'})
		restore(false)
		s.FinishRestore()
		s.Command(placement.Command{StateSizes: &placement.StateSizes{Name: "recovered-2", Size: volumeSize, UnitSize: volumeSize / 2}})
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "recovered-2", Readers: []string{"::/0", "0.0.0.0/0"}})
		s.Must(err)
		c, err := s.TryExport("w3", "g1", "recovered-2")
		s.Must(err)
		defer c.Close()
		s.Expect(c, 'c')
		for _, inherited := range []int64{block, 4 * sim.MiB} {
			s.ExpectError("a read of the parent's data", c.Read(make([]byte, block), inherited), nbd.EIO)
		}
	})
}
