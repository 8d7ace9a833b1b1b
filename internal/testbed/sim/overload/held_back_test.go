package overload

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The leader answers, but can commit nothing. So nobody ends the wait of the changes for which the secondary has no room.
func TestAFullSecondaryStopsNoOtherUnitWhileTheLogHangs(t *testing.T) {
	const units, unitSize, stored, perClient = 42, 8 * sim.MiB, 7, 7
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: units * unitSize, UnitSize: unitSize, Shared: true}, func(s *sim.Story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.Must(err)
		bystander, data := s.Connect("w1", "g1"), make([]byte, stored*sim.MiB)
		s.Write(bystander, '1')
		writerOf := map[int64]*nbdclient.Client{}
		var c *nbdclient.Client
		for _, u := range placed[1:] {
			if u.Copies[0] != s.A {
				continue
			}
			if len(writerOf)%perClient == 0 {
				c = s.Connect(fmt.Sprint("w", len(writerOf)+2), "g1")
			}
			at := int64(u.Index) * unitSize
			s.Must(c.Write(data, at))
			writerOf[at] = c
		}
		time.Sleep(5 * time.Second)
		leader := s.Leader()
		hang := func(on bool) {
			for _, name := range s.Besides("m", leader) {
				s.Must(s.BreakDisk(name, chaos.HangDisk, on))
			}
		}
		hang(true)
		defer hang(false)
		time.Sleep(time.Second)
		s.Write(bystander, '2')
		s.Must(s.Pause(s.B, true)) // so that all the writes are ordered before the primary knows
		s.Must(s.BreakDisk(s.B, chaos.FullDisk, true))
		for at, c := range writerOf {
			s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at + stored*sim.MiB, Data: data[:sim.MiB], Done: func(error) {}}))
			s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at, Data: data, Done: func(error) {}}))
		}
		time.Sleep(100 * time.Millisecond)
		s.Must(s.Pause(s.B, false))
		time.Sleep(5 * time.Second)
		s.Within(time.Second, "requests for a unit that took no part", func() {
			s.Write(bystander, '3')
			s.Expect(bystander, '3')
		})
		s.Must(s.BreakDisk(s.B, chaos.FullDisk, false))
	})
}
