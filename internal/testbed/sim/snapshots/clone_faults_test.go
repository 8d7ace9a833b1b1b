package snapshots

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

func (f *family) firstCopies(volume string) []string {
	units, err := f.Admin().Placement(f.Context(), volume)
	f.Must(err)
	return units[0].Copies
}

// acceptOldCopy has a volume's first unit go back to a copy that missed something, and returns the server of the newer.
func (f *family) acceptOldCopy(volume string, missed func()) (quarantined string) {
	f.FailDeputies()
	copies := f.firstCopies(volume)
	f.Must(f.Kill(copies[1]))
	missed()
	f.Must(errors.Join(f.Kill(copies[0]), f.Start(copies[1])))
	time.Sleep(10 * time.Second)
	f.AcceptLoss(copies[1])
	f.Must(f.Start(copies[0]))
	time.Sleep(10 * time.Second)
	f.Whole()
	return copies[0]
}

// The leader gives each of the 24 units to a gateway at random.
func TestAFencedGatewayFlattensAllThatItIsGiven(t *testing.T) {
	sim.Tell(t, sim.Spread, func(s *sim.Story) {
		f, snapshot, clone := withClone(s)
		s.CutBetween(true, []string{"g1"}, s.Named("s"))
		s.Await("the fence", func() bool { return s.Decided(string(placement.ActionFence)) > 0 })
		s.Must(f.tryFlatten(clone))
		s.Must(f.tryDelete(snapshot))
		f.check(clone)
	})
}

func TestACloneOnOneCopyKeepsItsParent(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot, clone := withClone(s)
		away := f.firstCopies(clone)[1]
		s.Must(s.Kill(away))
		s.ExpectRefusal(f.tryFlatten(clone), "one copy")
		s.ExpectRefusal(f.tryDelete(snapshot), clone)
		s.Must(s.Start(away))
		s.Whole()
		s.Must(f.tryFlatten(clone))
		f.check(clone)
	})
}

func TestFlatteningOutwaitsACopyThatAHiccupHasHadDropped(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot, clone := withClone(s)
		late := f.firstCopies(clone)[1]
		s.Must(s.Pause(late, true))
		time.AfterFunc(time.Second, func() { _ = s.Pause(late, false) })
		s.Must(f.tryFlatten(clone))
		if s.Decided(string(placement.ActionDrop)) == 0 {
			s.Fatal("the hiccup cost no copy")
		}
		s.Must(f.tryDelete(snapshot))
		f.check(clone)
	})
}

func TestACloneKeepsItsParentForACopyThatIsSetAside(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, _, clone := withClone(s)
		f.edit(clone, change{0, block, 'c'})
		quarantined := f.acceptOldCopy(clone, func() { f.edit(clone, change{0, block, 'd'}) })
		s.ExpectRefusal(f.tryFlatten(clone), "set aside")
		s.Must(s.UseAside(quarantined))
		f.check(clone)
	})
}

func TestARollbackDestroysNothingInACopyThatIsSetAside(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		quarantined := f.acceptOldCopy("v", func() { f.edit("v", change{0, block, 'c'}) })
		s.ExpectRefusal(f.tryRollBack(snapshot), "set aside")
		s.Must(s.UseAside(quarantined))
		f.check("v")
	})
}

func TestNoCommandGivesUpTheLastCopyOfAParent(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, clone := newFamily(s), ""
		f.edit("v", change{0, block, 'a'})
		quarantined := f.acceptOldCopy("v", func() {
			f.edit("v", change{0, block, 'b'})
			time.Sleep(10 * time.Second)
			clone = f.clone(f.snapshot("v"))
		})
		risks, err := s.Admin().Aside(s.Context(), quarantined)
		s.Must(err)
		if !strings.Contains(risks[0].Loss, clone) {
			s.Errorf("the operator is told only: %s", risks[0].Loss)
		}
		s.ExpectRefusal(discardAside(s, quarantined), clone)
		s.Must(s.UseAside(quarantined))
		s.Whole()
		risks, err = s.Admin().Aside(s.Context(), s.B)
		s.ExpectRisk(risks, err, "cloned snapshots would give I/O errors")
		s.Must(s.UseAside(s.B))
		s.ExpectRefusal(discardAside(s, quarantined), clone)
		s.Must(s.UseAside(quarantined))
		s.Must(discardAside(s, s.B))
		f.check(clone)
	})
}

// Only a backup of the managers knows the rollback. The cluster went on from an earlier one, and then lost its catalogs.
func TestARestoreFinishesNoRollbackOverLaterWrites(t *testing.T) {
	sim.Tell(t, twoUnits, func(s *sim.Story) {
		f, snapshot := overwritten(s)
		earlier, managers, others := s.BackUp(), s.Named("m"), slices.Concat(s.Named("s"), s.Named("g"))
		s.CutBetween(true, managers, others)
		f.rollBackInLog(snapshot)
		later := s.BackUp()
		earlier(true)
		s.CutBetween(false, managers, others)
		time.Sleep(15 * time.Second)
		s.FinishRestore()
		c, detach := s.ConnectByAttach("w3")
		s.Write(c, 'c')
		c.Disconnect(s.Context())
		detach()

		later(false)
		said, err := s.Admin().FinishRestore(s.Context(), nil)
		s.Must(err)
		if !strings.Contains(fmt.Sprint(said), "partly rolled back") {
			s.Errorf("the restore said %v", said)
		}
		time.Sleep(10 * time.Second)
		_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"::/0", "0.0.0.0/0"}})
		s.Must(err)
		s.ExpectIn("v", map[int64]byte{0: 'c', block: 'b', 5 * sim.MiB: 'b'})
	})
}

func TestACloneIsSaidToBeUnavailableWithItsParent(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		f, _, clone := withClone(s)
		s.Must(errors.Join(s.Kill(s.A), s.Kill(s.B)))
		s.Await("the parent's outage", func() bool { return s.Volume().Units.Unavailable > 0 })
		time.Sleep(10 * time.Second)
		v, err := f.Admin().Volume(s.Context(), clone)
		s.Must(err)
		if v.Units.Unavailable != 1 || v.Units.Unknown != 0 {
			s.Errorf("the clone's units are %+v", v.Units)
		}
		for _, verdict := range s.Status().Verdicts {
			if !slices.Contains(verdict.Volumes, clone) {
				s.Errorf("a verdict names only %v", verdict.Volumes)
			}
		}
		incidents, err := s.Admin().Incidents(s.Context(), admin.IncidentFilter{Search: "volume=" + clone, Harmful: true})
		if s.Must(err); len(incidents) != 1 {
			s.Errorf("the clone's incidents are %+v", incidents)
		}
	})
}
