package hedging

import (
	"bytes"
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

const (
	frame = time.Second / 24

	hedged      = "causeway_gateway_hedged_reads_total"
	diverted    = "causeway_gateway_diverted_reads_total"
	rescued     = sim.RescuedReads
	byManagers  = "causeway_server_manager_confirmed_reads_total"
	quorumReads = "causeway_server_quorum_reads_total"
)

var oneUnit = admin.NewVolume{Size: 4 << 20, UnitSize: 4 << 20}

// play reads the start of the volume, which is filled with '1', at a steady pace. It returns how long each read took.
func play(s *sim.Story, c *nbdclient.Client, size, reads int, every time.Duration) []time.Duration {
	took, errs := sim.Flood(reads, func(i int) error {
		time.Sleep(time.Duration(i) * every)
		got := make([]byte, size)
		if err := c.Read(got, 0); err != nil {
			return err
		}
		if !bytes.Equal(got, bytes.Repeat([]byte{'1'}, size)) {
			return fmt.Errorf("read %d gave %q", i, got[0])
		}
		return nil
	})
	for i, err := range errs {
		s.Must(err)
		took[i] -= time.Duration(i) * every
	}
	return took
}

func TestAFilmHasNoLateFrame(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *sim.Story){
		"paused primary":      func(s *sim.Story) { s.Must(s.Pause(s.A, true)) },
		"paused secondary":    func(s *sim.Story) { s.Must(s.Pause(s.B, true)) },
		"unpowered primary":   func(s *sim.Story) { s.Must(s.Stop(s.A, true)) },
		"unpowered secondary": func(s *sim.Story) { s.Must(s.Stop(s.B, true)) },
		"narrow primary":      func(s *sim.Story) { s.Must(s.Throttle(s.A, 50<<10)) },
		"hung disk": func(s *sim.Story) {
			s.Disk(s.A).DropCache()
			until := time.Now().Add(2500 * time.Millisecond)
			s.Disk(s.A).InterceptReads(func(string, int64, int64) error {
				time.Sleep(time.Until(until))
				return nil
			})
		},
		"paused primary and leader": func(s *sim.Story) {
			s.Must(s.Pause(s.Leader(), true))
			s.Must(s.Pause(s.A, true))
		},
	} {
		for _, size := range []int{4 << 10, 512 << 10} {
			t.Run(fmt.Sprint(name, "/", size), func(t *testing.T) {
				sim.EitherWay(t, oneUnit, func(s *sim.Story, dial load.Dialer) {
					c := s.Open(dial)
					s.Fill(c, 1, '1')
					time.Sleep(5 * time.Second)
					play(s, c, size, 3, frame)
					fault(s)
					took := play(s, c, size, 48, frame)
					s.Logf("the longest read took %v", slices.Max(took))
					if slices.Max(took) >= frame {
						s.Errorf("the frames took %v", took)
					}
					if s.Total(byManagers) == 0 {
						s.Error("no read met the fault")
					}
					time.Sleep(time.Second)
				})
			})
		}
	}
}

// A pause that is too short for a failover.
func TestReadersStayAwayFromASlowCopyAndThenReturn(t *testing.T) {
	t.Parallel()
	for _, role := range []string{"primary", "secondary"} {
		t.Run(role, func(t *testing.T) {
			sim.Tell(t, oneUnit, func(s *sim.Story) {
				c, slow := s.Connect("w1", "g1"), map[string]string{"primary": s.A, "secondary": s.B}[role]
				s.Fill(c, 1, '1')
				time.Sleep(5 * time.Second)
				play(s, c, 4096, 100, time.Millisecond)
				if n := s.Total(quorumReads); n != 0 {
					s.Errorf("with no fault, the managers were asked %d times", n)
				}
				s.Must(s.Pause(slow, true))
				took := play(s, c, 4096, 150, time.Millisecond)
				s.Must(s.Pause(slow, false))
				if slices.Max(took) >= frame || slices.Max(took[30:]) >= 5*time.Millisecond {
					s.Errorf("the reads took %v", took)
				}
				if n := s.Total(hedged); n > 30 {
					s.Errorf("%d reads waited to be hedged", n)
				}
				play(s, c, 4096, 30, 10*time.Millisecond)
				before := s.Total(quorumReads)
				play(s, c, 4096, 30, 10*time.Millisecond)
				if n := s.Total(quorumReads) - before; n != 0 {
					s.Errorf("after the pause, the managers were asked %d more times", n)
				}
			})
		})
	}
}

// The primary has given the data by the time that the write comes, so the read need not wait for that.
func TestAReadIsNotOvertakenByAWriteThatItsSecondaryHoldsUp(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		s.WithoutDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(5 * time.Second)
		s.Must(s.Pause(s.B, true))
		time.AfterFunc(2*time.Millisecond, func() { sim.StartWrite(s, c, '2') })
		s.Within(frame, "the read", func() { s.Expect(c, '1') })
	})
}

// With a deputy the write is not held up, and may end first. The read may then show it.
func TestAReadBesideAWriteThatDropsItsSecondaryEndsWithinAFrame(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		c, got := s.Connect("w1", "g1"), make([]byte, 4096)
		s.Write(c, '1')
		time.Sleep(5 * time.Second)
		s.Must(s.Pause(s.B, true))
		time.AfterFunc(2*time.Millisecond, func() { sim.StartWrite(s, c, '2') })
		s.Within(frame, "the read", func() { s.Must(c.Read(got, 0)) })
		dropped := s.Decided("drop-copy") > 0
		if !slices.Equal(got, sim.BlockOf('1')) && (!dropped || !slices.Equal(got, sim.BlockOf('2'))) {
			s.Errorf("read %q, and the secondary has been dropped: %v", got[0], dropped)
		}
	})
}

func TestAnOverloadOfEveryServerStartsNoHedge(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 24 << 20, UnitSize: 1 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 24, '1')
		for _, server := range s.Named("s") {
			s.Must(s.Throttle(server, 4<<20))
		}
		_, errs := sim.Flood(480, func(i int) error { return c.Read(make([]byte, 128<<10), int64(i%24)<<20) })
		if n := s.CountEIO(errs); n != 0 {
			s.Errorf("%d reads failed", n)
		}
		if n := s.Total(hedged) + s.Total(diverted); n != 0 {
			s.Errorf("%d reads were hedged", n)
		}
	})
}
