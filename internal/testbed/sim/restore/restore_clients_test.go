package restore

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestARestoreLeavesAVolumeToItsLastWriter(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		open := func(workstation string) *nbdclient.Client {
			conn, err := s.Dial(workstation, "g1")(s.Context())
			s.Must(err)
			c, err := nbdclient.Connect(s.Context(), conn, "v/"+workstation, nbdclient.Options{})
			s.Must(err)
			s.Cleanup(c.Close)
			return c
		}
		restore := s.BackUp()
		open("w2").Close() // without a clean disconnect, so it may keep its cache
		last := open("w1")
		s.Write(last, '1')
		last.Close()
		restore(true)
		s.FinishRestore()
		last = open("w1")
		s.Write(last, '2')
		last.Disconnect(s.Context())
		s.ExpectError("the outdated client's write", open("w2").Write(sim.BlockOf('x'), 0), nbd.EPERM)
	})
}
