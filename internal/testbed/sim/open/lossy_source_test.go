package open

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAResyncEndsThoughItsSourceLosesMostPackets(t *testing.T) {
	known.Mostly(t, func(t *testing.T, report known.Report) {
		sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
			c := s.Connect("w1", "g1")
			s.Must(s.Kill(s.B))
			s.Fill(c, 1, '1')
			s.Net.Lose(s.A, 0.8)
			s.Must(s.Start(s.B))
			time.Sleep(2 * time.Minute)
			report(s.Decided("rejoin") == 0, "one MiB has not been copied in two minutes")
			s.Net.Lose(s.A, 0)
			s.Whole()
			s.Expect(c, '1')
		})
	})
}
