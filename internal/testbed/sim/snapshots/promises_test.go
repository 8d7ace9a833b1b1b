package snapshots

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// pairOrAlone gives a story the servers with the unit's current copies.
func pairOrAlone(t *testing.T, script func(s *sim.Story, current []string)) {
	t.Run("pair", func(t *testing.T) {
		sim.Tell(t, oneUnit, func(s *sim.Story) { script(s, []string{s.A, s.B}) })
	})
	t.Run("only copy", func(t *testing.T) {
		sim.Tell(t, oneUnit, func(s *sim.Story) {
			s.FailDeputies()
			s.Must(s.Kill(s.B))
			s.Await("the drop", func() bool { return s.Unit().Degraded })
			script(s, []string{s.A})
		})
	})
}

func expectFoundOut(s *sim.Story) {
	s.Helper()
	time.Sleep(10 * time.Second)
	if !s.Record().Lacking {
		s.Fatal("the old disk is trusted")
	}
	s.ExpectUnavailable(s.Connect("w3", "g1"))
}

// The servers stop before they can report anything.
func TestADiskFromBeforeASnapshotIsFoundOut(t *testing.T) {
	pairOrAlone(t, func(s *sim.Story, current []string) {
		f := newFamily(s)
		f.edit("v", change{0, block, 'a'})
		time.Sleep(3 * time.Second)
		revert := s.Snapshot(current...)
		f.snapshot("v")
		revert()
		expectFoundOut(s)
	})
}

func TestADiskFromBeforeARollbackIsFoundOut(t *testing.T) {
	pairOrAlone(t, func(s *sim.Story, current []string) {
		f, snapshot := overwritten(s)
		time.Sleep(3 * time.Second)
		revert := s.Snapshot(current...)
		s.Must(f.tryRollBack(snapshot))
		time.Sleep(3 * time.Second)
		revert()
		expectFoundOut(s)
	})
}

// The record has only the last rollback, so no copy could make up for the first.
func TestADiskFromBeforeTwoRollbacksIsFoundOut(t *testing.T) {
	pairOrAlone(t, func(s *sim.Story, current []string) {
		f, snapshot := overwritten(s)
		time.Sleep(3 * time.Second)
		revert := s.Snapshot(current...)
		s.Must(f.tryRollBack(snapshot))
		s.Must(f.tryRollBack(f.snapshot("v")))
		revert()
		expectFoundOut(s)
	})
}

func TestASnapshotIsTakenAtTheFirstTryWhileAnotherIsMerged(t *testing.T) {
	const chunks = 2048
	sim.Tell(t, admin.NewVolume{Size: chunks * sim.MiB, UnitSize: chunks * sim.MiB / 8}, func(s *sim.Story) {
		o, c := &operator{Story: s}, s.Connect("w1", "g1")
		name := o.snapshot()
		for i := range int64(chunks) {
			s.Must(c.Write(sim.BlockOf('a'), i*sim.MiB))
		}
		s.CopyRate("1MiB")
		s.Must(o.beginDelete(name))
		for taken := 1; taken <= 20; taken++ {
			time.Sleep(7 * time.Millisecond)
			o.snapshot()
			if list := o.list(); len(list) != 1+taken || list[0].Name != name {
				s.Fatalf("after %d snapshots beside the merge, the list is %+v", taken, list)
			}
		}
	})
}
