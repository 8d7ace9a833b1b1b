package sim

import (
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

func TestARestoreLeavesAVolumeToItsLastWriter(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		open := func(workstation string) *nbdclient.Client {
			conn, err := s.Dial(workstation, "g1")(s.Context())
			s.must(err)
			c, err := nbdclient.Connect(s.Context(), conn, "v/"+workstation, nbdclient.Options{})
			s.must(err)
			s.Cleanup(c.Close)
			return c
		}
		restore := s.backUp()
		open("w2").Close() // without a goodbye, so it may keep its cache
		last := open("w1")
		s.write(last, '1')
		last.Close()
		restore(true)
		s.finishRestore()
		last = open("w1")
		s.write(last, '2')
		last.Disconnect(s.Context())
		s.expectError("the outdated client's write", open("w2").Write(blockOf('x'), 0), nbd.EPERM)
	})
}
