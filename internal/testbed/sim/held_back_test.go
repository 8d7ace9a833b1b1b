package sim

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// The leader answers, but can commit nothing. So nobody ends the wait of the changes for which the secondary has no room.
func TestAFullSecondaryStopsNoOtherUnitWhileTheLogHangs(t *testing.T) {
	const units, unitSize, stored, perClient = 42, 8 * mib, 7, 7
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: units * unitSize, UnitSize: unitSize, Shared: true}, func(s *story) {
		placed, err := s.Admin().Placement(s.Context(), "v")
		s.must(err)
		bystander, data := s.connect("w1", "g1"), make([]byte, stored*mib)
		s.write(bystander, '1')
		writerOf := map[int64]*nbdclient.Client{}
		var c *nbdclient.Client
		for _, u := range placed[1:] {
			if u.Copies[0] != s.a {
				continue
			}
			if len(writerOf)%perClient == 0 {
				c = s.connect(fmt.Sprint("w", len(writerOf)+2), "g1")
			}
			at := int64(u.Index) * unitSize
			s.must(c.Write(data, at))
			writerOf[at] = c
		}
		time.Sleep(5 * time.Second)
		leader := s.Leader()
		hang := func(on bool) {
			for _, name := range s.besides("m", leader) {
				s.must(s.BreakDisk(name, chaos.HangDisk, on))
			}
		}
		hang(true)
		defer hang(false)
		time.Sleep(time.Second)
		s.write(bystander, '2')
		s.must(s.Pause(s.b, true)) // so that all the writes are ordered before the primary knows
		s.must(s.BreakDisk(s.b, chaos.FullDisk, true))
		for at, c := range writerOf {
			s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at + stored*mib, Data: data[:mib], Done: func(error) {}}))
			s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: at, Data: data, Done: func(error) {}}))
		}
		time.Sleep(100 * ms)
		s.must(s.Pause(s.b, false))
		time.Sleep(5 * time.Second)
		s.within(time.Second, "requests for a unit that took no part", func() {
			s.write(bystander, '3')
			s.expect(bystander, '3')
		})
		s.must(s.BreakDisk(s.b, chaos.FullDisk, false))
	})
}
