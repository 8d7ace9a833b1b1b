package open

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestAnOnlyCopyThatLosesMostPacketsAnswersInTime(t *testing.T) {
	known.Mostly(t, func(t *testing.T, report known.Report) {
		sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
			c := s.Connect("w1", "g1")
			s.Must(s.Kill(s.B))
			s.Write(c, '1')
			s.Net.Lose(s.A, 0.8)
			for range 5 {
				began := time.Now()
				err := c.Write(bytes.Repeat([]byte{'1'}, 64<<10), 0)
				report(s.GaveEIO(err) || time.Since(began) > 30*time.Second, fmt.Sprintf("a write gave %v after %v", err, time.Since(began)))
			}
			s.Net.Lose(s.A, 0)
			time.Sleep(30 * time.Second)
			s.Expect(c, '1')
		})
	})
}

// Writes that the store has accepted wait for space, and the unit's later changes wait behind them.
func TestAnOnlyCopyServesThoughAnotherProgramKeepsItsDiskFull(t *testing.T) {
	known.Mostly(t, func(t *testing.T, report known.Report) {
		sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
			c := s.Connect("w1", "g1")
			s.Must(s.Kill(s.B))
			s.Fill(c, 1, '1')
			s.Disk(s.A).SetLatency(time.Millisecond)
			for i := range int64(24) {
				s.BeginWrite(c, (i+1)*sim.MiB, 64<<10, '2')
			}
			time.Sleep(2200 * time.Microsecond) // some are in the journal, and have yet to reach their blocks
			s.Disk(s.A).SetCapacity(1)
			time.Sleep(10 * time.Second)
			report(s.GaveEIO(c.Zero(512<<10, 4096)), "a trim gave EIO")
			s.Must(c.Read(make([]byte, 4096), 0))
			s.Disk(s.A).SetCapacity(1 << 40)
			time.Sleep(30 * time.Second)
			s.Expect(c, '1')
		})
	})
}
