package restore

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The power fails before the copy that has taken over has saved its catalog.
func TestARestoreServesACopyThatHadOnlyJustRelievedItsPrimary(t *testing.T) {
	tellOfADeputy(t, func(s *sim.Story, c *nbdclient.Client, restore func(bool, ...string)) {
		s.Isolate(false, s.B)
		s.Must(s.Stop(s.B, true))
		s.Must(s.Stop(s.A, true))
		s.Must(s.Cut([][2]string{{s.B, s.Deputy()}}, true))
		s.Must(s.Pause(s.Deputy(), true))
		s.Must(s.Start(s.B))
		time.Sleep(3 * time.Second)
		putBack := s.KeepFile(s.B, "catalog")
		s.Must(s.Cut([][2]string{{s.B, s.Deputy()}}, false))
		s.Must(s.Pause(s.Deputy(), false))
		s.AwaitRelief(s.B)
		s.Write(c, '3')
		s.Must(s.Stop(s.B, true))
		putBack()
		restore(true)
		s.FinishRestore()
		s.ExpectIn("v", map[int64]byte{0: '3'})
	})
}

// A server deletes a copy that has moved away only some time later.
func TestARestoreQuarantinesNoCopyThatHadMovedAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		restore := s.BackUp()
		_, err := s.Admin().Drain(s.Context(), s.B, true)
		s.Must(err)
		for len(s.Record().Dropped) == 0 {
			time.Sleep(time.Millisecond)
		}
		if s.Must(s.Stop(s.B, false)); !s.HasData(s.B) {
			s.Fatal("the old copy has already gone")
		}
		s.WriteTo("v", map[int64]byte{0: '2'})
		restore(true)
		s.FinishRestore()
		s.Whole()
		if u := s.Unit(); len(u.Aside) > 0 {
			s.Fatalf("the unit is %+v", u)
		}
		s.Await("the old copy to go", func() bool { return !s.HasData(s.B) })
		s.ExpectIn("v", map[int64]byte{0: '2'})
	})
}

func TestARestoreKeepsARollbackThatOnlyADeputysLogHas(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1', 4096: '1'})
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "gold"})
		s.Must(err)
		s.WriteTo("v", map[int64]byte{0: '2', 4096: '2'})
		s.Must(s.Stop(s.B, true))
		s.WriteTo("v", map[int64]byte{0: '3'})
		_, err = s.Admin().RollBackVolume(s.Context(), admin.Rollback{SnapshotRef: admin.SnapshotRef{Volume: "v", Name: "gold"}})
		s.Must(err)
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{0: '4'})
		restore := s.BackUp()
		restore(true, s.A)
		s.FinishRestore(s.A)
		s.AcceptLoss(s.B)
		s.ExpectIn("v", map[int64]byte{0: '4', 4096: '1'})
	})
}
