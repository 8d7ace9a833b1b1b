package copies

import (
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

var manyPairs = admin.NewVolume{Size: 96 * sim.MiB, UnitSize: sim.MiB}

// Where CPU is short, probers for each late server would make the next one late.
func TestManyLateServersCostFewWitnesses(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 4, Servers: 24, Gateways: 3}, manyPairs, func(s *sim.Story) {
		s.WithoutDeputies()
		c := s.Connect("w1", "g1")
		writeAll := func() time.Duration {
			began := time.Now()
			_, errs := sim.Flood(96, func(i int) error { return c.Write(sim.BlockOf(1), int64(i)*sim.MiB) })
			for _, err := range errs {
				s.Must(err)
			}
			return time.Since(began)
		}
		writeAll()
		time.Sleep(3 * time.Second)
		servers := s.Fleet().Servers
		for _, server := range servers {
			var pause sync.WaitGroup
			pause.Go(func() { s.PauseFor(server, 70*time.Millisecond) })
			time.Sleep(time.Millisecond)
			writeAll()
			pause.Wait()
			time.Sleep(30 * time.Millisecond)
		}
		if rounds := s.ProbeRounds(); rounds == 0 || rounds > 12 {
			s.Errorf("%d late servers cost %d rounds of witnesses", len(servers), rounds)
		}
		if n := s.Decided("degrade"); n > 0 {
			s.Errorf("they cost %d approvals", n)
		}

		s.Must(s.Pause(servers[0], true))
		if took := writeAll(); took < 260*time.Millisecond || took > 330*time.Millisecond {
			s.Errorf("a server that stays paused was given up after %v", took)
		}
		s.Must(s.Pause(servers[0], false))
	})
}

// Only one pair has a write. The others go by the verdict. It is made to come late, since in a small fleet idle links are probed often.
func TestIdlePartnersDoNotSearchForALostServer(t *testing.T) {
	v := admin.NewVolume{Size: 600 * sim.MiB, UnitSize: sim.MiB}
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 12, Servers: 24, Gateways: 3}, v, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, 1)
		s.Set("suspect-after", "1s")
		time.Sleep(5 * time.Second)
		survivors := slices.DeleteFunc(s.Named("s"), func(name string) bool { return name == s.B })
		searches := func() (n uint64) {
			for _, name := range survivors {
				n += s.Process(name).Links.Stats().Searches
			}
			return n
		}
		before := searches()
		s.Must(s.Pause(s.B, true))
		defer func() { s.Must(s.Pause(s.B, false)) }()
		s.Write(c, 2)
		time.Sleep(400 * time.Millisecond)
		var alone []string
		s.View(func(state *placement.State) {
			for _, d := range state.Decisions(0) {
				if d.Action == placement.ActionDegrade {
					alone = append(alone, d.Fact.Names...)
				}
			}
		})
		if len(alone) < 20 {
			s.Errorf("only %v went on alone", alone)
		}
		if searched := searches() - before; searched > 6 {
			s.Errorf("its partners made %d searches, but only one waits and three are witnesses", searched)
		}
	})
}
