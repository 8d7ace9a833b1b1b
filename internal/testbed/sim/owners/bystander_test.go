package owners

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// In these stories a client moves between twins, while a bystander keeps the writer of one of their sockets open.

func TestAClientThatJoinsATwinFencesItsSilentAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		bystander, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		s.Write(s.Reopen(bystander), '3')
		s.Isolate(false, "w1")
		if !s.GaveEIO(outcome()) {
			s.Error("the write landed late")
		}
		s.Expect(bystander, '3')
	})
}

// The write may still be in the network, though its attach answers again.
func TestATwinFencesAWriteThatWasGivenUpBesideABystander(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		bystander, detach := s.ConnectByAttach("w1")
		defer detach()
		c := s.Reopen(bystander)
		s.Write(c, '1')
		used := s.Ownership().Writers[0].Generation
		s.Isolate(true, "w1")
		sim.StartWrite(s, c, '2')
		c.Close()
		time.Sleep(time.Second)
		s.Isolate(false, "w1")
		time.Sleep(5 * time.Second)
		twin, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		s.Write(twin, '3')
		expectFenced(s, used)
	})
}

func expectFenced(s *sim.Story, generation cluster.Generation) {
	s.Helper()
	o := s.Ownership()
	if o.Required < generation || o.Writers[0].Generation == generation {
		s.Errorf("a write of generation %d can still land", generation)
	}
}
