package links

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// tellOfAClone starts a story with six gateways, and a clone that inherits 24 MiB.
func tellOfAClone(t *testing.T, script func(s *sim.Story, flatten func() error)) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 6}, sim.Spread, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 24, '1')
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "s"})
		s.Must(err)
		_, err = s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: "v", Snapshot: "s", Name: "clone"})
		s.Must(err)
		script(s, func() error {
			_, err := s.Admin().FlattenVolume(s.Context(), "clone", func(admin.Flattening) {})
			return err
		})
	})
}

func TestFlatteningGoesOnBesideLossyGateways(t *testing.T) {
	tellOfAClone(t, func(s *sim.Story, flatten func() error) {
		for _, name := range s.Besides("g", "g1") {
			s.Net.Lose(name, 0.6)
		}
		s.Within(time.Minute, "flattening", func() { s.Must(flatten()) })
		c, err := s.TryExport("w2", "g1", "clone")
		s.Must(err)
		defer c.Close()
		s.Expect(c, '1')
	})
}

func TestFlatteningEndsOnceEveryGatewayHasFailed(t *testing.T) {
	tellOfAClone(t, func(s *sim.Story, flatten func() error) {
		s.Isolate(true, s.Named("s")...)
		s.Within(time.Minute, "giving up", func() { s.ExpectRefusal(flatten(), "no gateway could copy") })
		s.Isolate(false, s.Named("s")...)
		time.Sleep(sim.Recovery)
		s.Must(flatten())
	})
}
