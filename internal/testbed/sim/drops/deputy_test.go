package drops

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// The deputy's death is the only real fault, and the copy that was dropped for a hiccup is fit.
func TestADeputyThatDiesDuringAHiccupPutsNoWriteOnOneDisk(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 6, Servers: 6, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		c := startCrowd(s, 1, 2, 20*time.Millisecond)
		defer c.end()
		quiet.apply(s)
		time.Sleep(time.Second)
		late := c.units[0].copies[1]
		s.Must(s.Pause(late, true))
		time.Sleep(40 * time.Millisecond)
		s.Must(s.Kill(aDeputy(s)))
		time.Sleep(30 * time.Millisecond)
		s.Must(s.Pause(late, false))
		time.Sleep(time.Second)
		s.ExpectNoWriteOnOneDisk()
		if took := slices.Max(c.takeWaits(late)); took > wire.Hiccup {
			s.Errorf("a request took %v", took)
		}
	})
}

func aDeputy(s *sim.Story) (name string) {
	s.View(func(state *placement.State) {
		for _, n := range state.Nodes() {
			for u := range state.EachHeld(n.ID) {
				if u.HasDeputy() {
					name = state.Name(u.Deputy.Server)
				}
			}
		}
	})
	if name == "" {
		s.Fatal("no deputy has been named")
	}
	return name
}
