package links

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
)

// fourToARack has racks that are large enough to be given up as one. s1 is in the first, and s2 in the second.
var fourToARack = sim.Shape{Managers: 3, Racks: 3, Servers: 12, Gateways: 3}

// tellOfVerdicts has every failover wait for a verdict, as it does where no deputy can be named.
func tellOfVerdicts(t *testing.T, script func(*sim.Story)) {
	sim.TellOn(t, fourToARack, busyVolume, func(s *sim.Story) {
		s.WithoutDeputies()
		script(s)
	})
}

func pauseAll(s *sim.Story, servers []string, on bool) {
	for _, name := range servers {
		s.Must(s.Pause(name, on))
	}
}

// hiccups teaches the leader to be patient with one machine, and with one process.
func hiccups(s *sim.Story) {
	s.Isolate(true, "s2")
	time.Sleep(150 * time.Millisecond)
	s.Isolate(false, "s2")
	time.Sleep(4 * time.Second)
	s.PauseFor("s3", 150*time.Millisecond)
	time.Sleep(time.Second)
}

func TestALostRackIsGivenUpAsOne(t *testing.T) {
	t.Parallel()
	for name, lose := range map[string]func(s *sim.Story, rack []string){
		"isolated": func(s *sim.Story, rack []string) { s.Isolate(true, rack...) },
		"without power": func(s *sim.Story, rack []string) {
			for _, name := range rack {
				s.Must(s.Stop(name, true))
			}
		},
		"paused": func(s *sim.Story, rack []string) { pauseAll(s, rack, true) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfVerdicts(t, func(s *sim.Story) {
				rack := s.SameRack("s1")
				var before int
				stall := underLoadAfter(s, func() { hiccups(s); before = s.Decided("mark-down") }, func() {
					lose(s, rack)
					time.Sleep(2 * time.Second)
				})
				if s.Log("the longest request took", stall); stall > 100*time.Millisecond {
					s.Errorf("the longest request took %v", stall)
				}
				if downs := s.Decided("mark-down") - before; downs != len(rack) {
					s.Errorf("%d servers were given up, for a rack of %d", downs, len(rack))
				}
			})
		})
	}
}

func TestAKilledRackStallsNoLongerThanOneServer(t *testing.T) {
	tellOfVerdicts(t, func(s *sim.Story) {
		stall := underLoad(s, func() {
			for _, name := range s.SameRack("s1") {
				s.Must(s.Kill(name))
			}
			time.Sleep(2 * time.Second)
		})
		if s.Log("the longest request took", stall); stall > 48*time.Millisecond {
			s.Errorf("the longest request took %v", stall)
		}
	})
}

func TestARackThatAnybodyReachesIsNotDead(t *testing.T) {
	t.Parallel()
	for name, from := range map[string]func(s *sim.Story) []string{
		"the gateways":              func(s *sim.Story) []string { return s.Named("g") },
		"the gateways and managers": func(s *sim.Story) []string { return slices.Concat(s.Named("g"), s.Named("m")) },
		"the servers and managers": func(s *sim.Story) []string {
			return slices.Concat(s.SameRack("s2"), s.SameRack("s3"), s.Named("m"))
		},
		"all but one gateway": func(s *sim.Story) []string {
			return slices.Concat(s.SameRack("s2"), s.SameRack("s3"), s.Named("m"), []string{"g2", "g3"})
		},
	} {
		t.Run("cut from "+name, func(t *testing.T) {
			tellOfVerdicts(t, func(s *sim.Story) {
				underLoad(s, func() {
					s.CutBetween(true, s.SameRack("s1"), from(s))
					time.Sleep(3 * time.Second)
				})
				if downs := s.Decided("mark-down"); downs > 0 {
					s.Errorf("%d servers were given up", downs)
				}
			})
		})
	}
}

func TestARackWithOneLivingServerIsNotGivenUpAsOne(t *testing.T) {
	tellOfVerdicts(t, func(s *sim.Story) {
		dead := s.SameRack("s1")[1:]
		stall := underLoad(s, func() {
			s.Isolate(true, dead...)
			time.Sleep(2 * time.Second)
		})
		if downs := s.Decided("mark-down"); downs != len(dead) || stall > 120*time.Millisecond {
			s.Errorf("%d servers were given up for %d, and the longest request took %v", downs, len(dead), stall)
		}
	})
}

func TestARackThatDropsOutBrieflyEarnsPatience(t *testing.T) {
	tellOfVerdicts(t, func(s *sim.Story) {
		dropOut := func() {
			rack := s.SameRack("s1")
			pauseAll(s, rack, true)
			time.Sleep(130 * time.Millisecond)
			pauseAll(s, rack, false)
			time.Sleep(5 * time.Second)
		}
		underLoad(s, func() {
			dropOut()
			first := s.Decided("mark-down")
			dropOut()
			if all := s.Decided("mark-down"); first == 0 || all > first {
				s.Errorf("%d servers were given up the first time, and %d the second", first, all-first)
			}
		})
	})
}

func TestALostRackStallsNoLongerWithDeputies(t *testing.T) {
	sim.TellOn(t, fourToARack, busyVolume, func(s *sim.Story) {
		stall := underLoadAfter(s, func() { hiccups(s) }, func() {
			s.Isolate(true, s.SameRack("s1")...)
			time.Sleep(2 * time.Second)
		})
		if s.Log("the longest request took", stall); stall > 100*time.Millisecond {
			s.Errorf("the longest request took %v", stall)
		}
	})
}
