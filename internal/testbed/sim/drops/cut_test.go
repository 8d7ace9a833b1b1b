package drops

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// In a fleet, three racks' hiccups excuse any server's silence. They must not put off the ping that finds a cut.
func TestACutJustAfterOtherRacksHiccupsIsFoundSoon(t *testing.T) {
	const units = 24
	fleet := sim.Shape{Managers: 3, Racks: 12, Servers: 36, Gateways: 2}
	sim.TellOn(t, fleet, admin.NewVolume{Size: units * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		write := func(unit int) error { return c.Write(sim.BlockOf('1'), int64(unit)*sim.MiB) }
		for unit := range units {
			s.Must(write(unit))
		}
		time.Sleep(time.Second)
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		spared := slices.Concat(s.SameRack(s.A), s.SameRack(s.B))
		for unit, hiccups := 0, 0; hiccups < 3; unit++ {
			if primary := placed[unit].Copies[0]; !slices.Contains(spared, primary) {
				spared, hiccups = append(spared, s.SameRack(primary)...), hiccups+1
				s.Must(s.Pause(primary, true))
				time.AfterFunc(100*time.Millisecond, func() { _ = s.Pause(primary, false) })
				s.BeginWrite(c, int64(unit)*sim.MiB, 4096, '1')
			}
		}
		time.Sleep(120 * time.Millisecond)

		s.CutBetween(true, []string{"g1"}, []string{s.A})
		s.Within(120*time.Millisecond, "a write across the cut", func() { s.Write(c, '2') })
		s.Expect(c, '2')
	})
}
