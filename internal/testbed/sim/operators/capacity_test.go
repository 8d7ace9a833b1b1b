package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func spaceOf(s *sim.Story) admin.Capacity {
	s.Helper()
	time.Sleep(3 * time.Second)
	c, err := s.Admin().Capacity(s.Context(), admin.CapacityOptions{Reclaimable: true})
	s.Must(err)
	return c
}

func TestCapacityCountsPromisesSnapshotsAndTheTrash(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(slices.Repeat(sim.BlockOf('1'), 256), 0))
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "first"})
		s.Must(err)
		s.Must(c.Write(slices.Repeat(sim.BlockOf('2'), 128), 0))
		got := spaceOf(s)
		if got.Promised != 8<<20 || got.Used < 3<<20 || got.Snapshots != 1 || *got.Reclaimable != (admin.Reclaimable{Snapshots: 1 << 20}) {
			s.Errorf("got %+v and %+v", got, got.Reclaimable)
		}
		if fullest := got.Servers[0].Name; !got.RackLossFits || fullest != s.A && fullest != s.B {
			s.Errorf("got %+v", got)
		}

		v, err := s.Admin().Volume(s.Context(), "v")
		s.Must(err)
		_, err = s.Admin().DeleteVolume(s.Context(), v, admin.DeleteOptions{Force: true})
		s.Must(err)
		got = spaceOf(s)
		if got.Promised != 0 || got.Volumes != 0 || got.Trashed != 1 || *got.Reclaimable != (admin.Reclaimable{Trash: 3 << 20}) {
			s.Errorf("got %+v and %+v", got, got.Reclaimable)
		}
	})
}

func TestARacksLossDoesNotFitWhereOnlyTheOtherCopysRackHasRoom(t *testing.T) {
	sim.TellOn(t, sim.Shapes[1], admin.NewVolume{}, func(s *sim.Story) {
		s.Must(s.Connect("w1", "g1").Write(slices.Repeat(sim.BlockOf('1'), 256), 0))
		third := s.Disk(s.Besides("s", s.A, s.B)[0])
		third.SetCapacity(third.Used())
		got := spaceOf(s)
		for _, r := range got.Racks {
			holdsCopy := r.Name[1:] == s.A[1:] || r.Name[1:] == s.B[1:]
			if got.RackLossFits || r.LossFits == holdsCopy || r.TooFewRacks || r.Short >= 1<<20 != holdsCopy || got.Spare < 1<<30 {
				s.Fatalf("got %+v", got)
			}
		}
	})
}

func TestAVolumeThatCanNeverBeFilledDrawsAWarning(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		half := spaceOf(s).Capacity / 2
		fits, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "fits", Size: half / 2 >> 20 << 20})
		s.Must(err)
		huge, err := s.Admin().CreateVolume(s.Context(), admin.NewVolume{Name: "huge", Size: fits.Size * 3})
		s.Must(err)
		grown, err := s.Admin().ResizeVolume(s.Context(), "fits", huge.Size)
		s.Must(err)
		if fits.Warning != "" || !strings.HasPrefix(huge.Warning, "huge can never be filled") || grown.Warning == "" {
			s.Errorf("the warnings are %q, %q and %q", fits.Warning, huge.Warning, grown.Warning)
		}
	})
}
