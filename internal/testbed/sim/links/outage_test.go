package links

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAnAttachWithALongDeadlineOutwaitsAnOutage(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]func(s *sim.Story) []string{
		"its cable":   func(*sim.Story) []string { return []string{"w1"} },
		"both copies": func(s *sim.Story) []string { return []string{s.A, s.B} },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, log, detach := s.AttachWatched(time.Hour)
				defer detach()
				s.Write(c, '1')
				const outage = 3 * time.Minute
				s.Isolate(true, lost(s)...)
				time.AfterFunc(outage, func() { s.Isolate(false, lost(s)...) })
				s.Within(outage+5*time.Second, "the write", func() { s.Write(c, '2') })
				s.Expect(c, '2')
				s.ExpectWarned(log, 1, "waiting for a route")
				s.ExpectWarned(log, 0, "a request failed")
			})
		})
	}
}

func TestAnAttachLogsARunOfErrorsOnce(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, log, detach := s.AttachWatched(2 * time.Second)
		defer detach()
		for outage := 1; outage <= 2; outage++ {
			s.Isolate(true, "w1")
			for range 5 {
				s.Within(3*time.Second, "the error", func() { s.ExpectUnavailable(c) })
			}
			s.ExpectWarned(log, outage, "no safe route before the deadline")
			s.Isolate(false, "w1")
			time.Sleep(2 * time.Minute)
		}
	})
}

func TestAnAttachLeavesALostGatewayWithinAFrame(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story, gateway string){
		"killed":   func(s *sim.Story, g string) { s.Must(s.Kill(g)) },
		"paused":   func(s *sim.Story, g string) { s.Must(s.Pause(g, true)) },
		"isolated": func(s *sim.Story, g string) { s.Isolate(true, g) },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c, log, detach := s.AttachWatched(0)
				defer detach()
				s.Write(c, '1')
				for _, gateway := range []string{"g1", "g2"} {
					time.Sleep(3 * time.Second)
					lose(s, gateway)
					s.Within(42*time.Millisecond, "the write after "+gateway, func() { s.Write(c, '2') })
				}
				time.Sleep(5 * time.Second)
				if name != "isolated" {
					s.ExpectWarned(log, 2, "lost a gateway")
				}
			})
		})
	}
}

func TestAnAttachDoesNotWarnOfAGatewayThatWasOnlyLate(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, log, detach := s.AttachWatched(0)
		defer detach()
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		s.Must(s.Pause("g1", true))
		for range 50 {
			s.Write(c, '2')
			time.Sleep(10 * time.Millisecond)
		}
		s.Must(s.Pause("g1", false))
		time.Sleep(5 * time.Second)
		s.ExpectWarned(log, 0, "a gateway")
	})
}

// talkedTo counts the gateways that w1 sends anything to while something happens.
func talkedTo(s *sim.Story, while func()) (n int) {
	before := map[string]int64{}
	for _, g := range s.Named("g") {
		before[g] = s.Net.Sent("w1", g)
	}
	while()
	for g, sent := range before {
		if s.Net.Sent("w1", g) > sent {
			n++
		}
	}
	return n
}

func TestAnOutageLinksAnAttachToFewGateways(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 20}, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, s.A, s.B)
		time.AfterFunc(5*time.Second, func() { s.Isolate(false, s.A, s.B) })
		during := talkedTo(s, func() { s.Write(c, '2') })
		time.Sleep(10 * time.Second)
		after := talkedTo(s, func() { time.Sleep(10 * time.Second) })
		if during > 12 || after != 2 {
			s.Errorf("the attach talked to %d gateways during the outage, and to %d after it", during, after)
		}
	})
}

// It tries each in turn, and the one that it reaches comes last.
func TestAnAttachFindsTheLastOfManyGateways(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 40}, admin.NewVolume{}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Minute)
		defer detach()
		s.Write(c, '1')
		s.CutBetween(true, []string{"w1"}, s.Besides("g", "g40"))
		s.Within(sim.Recovery, "the write", func() { s.Write(c, '2') })
	})
}

// The dead unit makes the attach try one gateway after another, and one of them can serve nothing at all.
func TestADeadUnitDoesNotStallAnAttachsOtherUnits(t *testing.T) {
	const unit = 1 << 20
	sim.Tell(t, admin.NewVolume{Size: 16 * unit, UnitSize: unit}, func(s *sim.Story) {
		units, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		dead := slices.IndexFunc(units, func(u admin.Unit) bool { return !slices.Contains(u.Copies, s.A) && !slices.Contains(u.Copies, s.B) })
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "g3")
		for _, name := range units[dead].Copies {
			s.Must(s.Kill(name))
		}
		s.Must(c.Start(&nbdclient.Request{Command: load.Read, Offset: int64(dead) * unit, Data: sim.BlockOf(0), Done: func(error) {}}))
		for range 1000 {
			s.Within(100*time.Millisecond, "a write to a healthy unit", func() { s.Write(c, '2') })
			time.Sleep(10 * time.Millisecond)
		}
	})
}
