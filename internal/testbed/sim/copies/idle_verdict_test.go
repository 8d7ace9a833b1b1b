package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// A unit whose survivor restarts before it has gone on alone must wait for the dead server. So none may put that off.
func TestIdleUnitsGoOnAloneAsSoonAsTheyHearTheVerdict(t *testing.T) {
	v := admin.NewVolume{Size: 200 * sim.MiB, UnitSize: sim.MiB}
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 36, Gateways: 3}, v, func(s *sim.Story) {
		time.Sleep(time.Second)
		dead := s.SameRack(s.B)
		for _, name := range dead {
			s.Must(s.Stop(name, true))
		}
		// The news takes up to 2 ms for each node.
		const look, allowed = 5 * time.Millisecond, 120 * time.Millisecond
		late := map[string]time.Duration{}
		for began := time.Now(); len(dead) > 0 && time.Since(began) < sim.Recovery; time.Sleep(look) {
			s.View(func(state *placement.State) {
				dead = slices.DeleteFunc(dead, func(name string) bool { return !isCountedOn(state, name) })
				for _, name := range dead {
					if state.Named(name).Down {
						late[name] += look
					}
				}
			})
		}
		if len(dead) > 0 {
			s.Errorf("some units still count on %v", dead)
		}
		for name, by := range late {
			if by > allowed {
				s.Errorf("some units counted on %s until %v after its verdict", name, by)
			}
		}
	})
}

func isCountedOn(state *placement.State, server string) bool {
	id := state.Named(server).ID
	return slices.ContainsFunc(state.Held(id), func(u *placement.Unit) bool { return u.Current(id) })
}
