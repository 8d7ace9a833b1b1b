package three

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

var largePacketsLost = simnet.Damage{MaxPacket: 1400}

func losesLargePackets(s *sim.Story, server string) (end func()) {
	impair := func(d simnet.Damage) {
		for _, other := range s.Names {
			s.Net.Impair(server, other, d)
		}
	}
	impair(largePacketsLost)
	return func() { impair(simnet.Damage{}) }
}

// The primary forks and hiccups, and is dropped. Its successor fails some time later, before or after it has logged anything.
func TestAHiccupDoesNotLeaveAUnitOnACopyThatCannotWrite(t *testing.T) {
	t.Parallel()
	for name, strike := range map[string]fault{"loses large packets": losesLargePackets, "is killed": stopped(false)} {
		for _, after := range []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 4 * time.Millisecond} {
			t.Run(fmt.Sprint("the successor ", name, " after ", after), func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					w := startWriters(s)
					s.Net.Impair(s.A, s.B, largePacketsLost)
					time.Sleep(3 * time.Millisecond)
					s.Must(s.Pause(s.A, true))
					for began := time.Now(); !s.Record().Degraded; time.Sleep(100 * time.Microsecond) {
						if time.Since(began) > time.Second {
							s.Fatal("the primary was not dropped")
						}
					}
					time.Sleep(after)
					end := strike(s, s.B)
					s.Must(s.Pause(s.A, false))
					time.Sleep(time.Second)
					w.end(sim.Deadline / 3)
					end()
					s.Net.Impair(s.A, s.B, simnet.Damage{})
					s.Whole()
					w.expectAcked()
				})
			})
		}
	}
}

// Their links have yet to notice, so they answer small pings as promptly as any server. With three copies no asker tests its own port.
func TestAServerThatGetsNoLargePacketWinsNoRace(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		c, secondaries := s.Connect("w1", "g1"), s.Unit().Copies[1:]
		s.Write(c, '1')
		for _, name := range secondaries {
			defer losesLargePackets(s, name)()
		}
		s.Must(s.Pause(s.A, true))
		s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(60 * time.Millisecond)
		if record := s.Record(); record.CurrentCount() < 3 {
			s.Errorf("the only copy that could take a write was dropped: %+v", record)
		}
		s.Must(s.Pause(s.A, false))
	})
}
