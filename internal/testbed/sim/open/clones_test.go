package open

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func cloneAs(s *sim.Story, name string) admin.Unit {
	_, err := s.Admin().CloneVolume(s.Context(), admin.NewClone{Volume: "v", Snapshot: "s", Name: name})
	s.Must(err)
	units, err := s.Admin().Placement(s.Context(), name)
	s.Must(err)
	return units[0]
}

func takeSnapshot(s *sim.Story) {
	_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "s"})
	s.Must(err)
}

func TestFlatteningGoesOnBesideLossyGateways(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 6}, sim.Spread, func(s *sim.Story) {
		s.Fill(s.Connect("w1", "g1"), 24, '1')
		takeSnapshot(s)
		cloneAs(s, "clone")
		for _, name := range s.Besides("g", "g1") {
			s.Net.Lose(name, 0.6)
		}
		_, err := s.Admin().FlattenVolume(s.Context(), "clone", func(admin.Flattening) {})
		if err != nil {
			s.ExpectRefusal(err, "no gateway could copy")
		}
		s.Expect(open(s, "w2", "g1", "clone"), '1')
		known.Bug(s, known.Always, err != nil, "it gave up beside a sound gateway")
	})
}
