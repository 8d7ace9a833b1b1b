package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The third rack would be preferred. The dropped copy's rack has a server that is fit.
func TestAServerThatIsAboutToGoIsNotChosenAsADeputy(t *testing.T) {
	t.Parallel()
	for name, unfit := range map[string]func(s *sim.Story, server string){
		"its disk is declared lost": (*sim.Story).GiveUpDisk,
		"it is in maintenance": func(s *sim.Story, server string) {
			_, err := s.Admin().Maintenance(s.Context(), server, true)
			s.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 6, Gateways: 2}, sim.OneUnit, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				third := s.Besides("s", slices.Concat(s.SameRack(s.A), s.SameRack(s.B), []string{s.A, s.B})...)
				for _, server := range third {
					unfit(s, server)
				}
				time.Sleep(5 * time.Second)
				s.Isolate(true, s.B)
				s.Write(c, '2')
				if deputy := s.Deputy(); len(third) != 2 || slices.Contains(third, deputy) {
					s.Errorf("the deputy is %s, and %v are about to go", deputy, third)
				}
				s.ExpectNoWriteOnOneDisk()
			})
		})
	}
}

// The only server that could be the deputy is slow to answer the leader just as the idle units ask.
func TestIdleUnitsAskAgainForADeputyThatWasLate(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, admin.NewVolume{Size: 2400 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		loseServer(s, "s1")
		time.Sleep(20 * time.Second)
		for began := time.Now(); time.Since(began) < 45*time.Second; time.Sleep(10 * time.Millisecond) {
			s.PauseFor("s3", 150*time.Millisecond)
		}
		time.Sleep(20 * time.Second)
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		with, without := 0, 0
		for _, u := range units {
			if slices.Contains(u.Copies, "s3") {
				continue
			} else if u.Deputy == "s3" {
				with++
			} else {
				without++
			}
		}
		if with == 0 || without > 0 {
			s.Errorf("%d units have a deputy, and %d have none", with, without)
		}
	})
}

// The only possible deputy pauses as the other copy's server dies, so there is no quick drop, and it misses the leader's ping too.
func TestAUnitThatAClientWaitsForAsksAgainForADeputyThatWasLate(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		deputy := s.Bystander()
		s.Must(s.Pause(deputy, true))
		s.Must(s.Pause(s.B, true))
		written := s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(500 * time.Millisecond)
		s.Must(s.Pause(deputy, false))
		s.Must(written())
		if u := s.Unit(); u.Deputy != deputy {
			s.Errorf("the unit has no deputy: %+v", u)
		}
		s.ExpectNoWriteOnOneDisk()
	})
}
