package writes

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The random runs compare the disks with no write in flight. Here a client goes
// away at each stage of its last write, and nothing is written after that.
func TestAnAbandonedWriteEndsOnBothCopiesOrNeither(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Name: "v", Size: 4 << 20}, func(s *sim.Story) {
		var landed, lost int
		for i := range 24 {
			c, data := s.Connect("w1", "g1"), bytes.Repeat([]byte{byte(2 + i)}, 2<<20)
			s.Write(c, 1)
			s.Must(c.Start(&nbdclient.Request{Command: load.Write, Data: data, Done: func(error) {}}))
			time.Sleep(time.Duration(i*i) * 20 * time.Microsecond)
			c.Close()
			time.Sleep(time.Second)
			s.Must(s.CompareCopies())

			c, got := s.Connect("w1", "g1"), sim.BlockOf(0)
			s.Must(c.Read(got, 0))
			if got[0] == data[0] {
				landed++
			} else {
				lost++
			}
			c.Disconnect(s.Context())
		}
		if landed == 0 || lost == 0 {
			s.Errorf("%d writes landed and %d did not, so the client did not leave at every stage", landed, lost)
		}
	})
}
