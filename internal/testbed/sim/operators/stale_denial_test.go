package operators

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAManagerWithNoLeaderDeniesNoVolume(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		leader := s.Leader()
		behind := slices.DeleteFunc(s.Named("m"), func(name string) bool { return name == leader })[0]
		s.Isolate(true, behind)
		s.Create(admin.NewVolume{Name: "new", Size: sim.MiB})
		time.Sleep(5 * time.Second)
		s.ExpectCode(s.AsBob(behind, "snapshots", `{"volume": "new"}`), admin.Unavailable)
	})
}
