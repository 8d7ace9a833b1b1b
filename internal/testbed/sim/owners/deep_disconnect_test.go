package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Its first write needs a proof, and the front end can read no further until that write has ended.
func TestAGoodbyeBehindAFullQueueProvesAFirstWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		conn, err := s.Dial("w1", "g1")(s.Context())
		s.Must(err)
		c, err := nbdclient.Connect(s.Context(), conn, "v/editor", nbdclient.Options{})
		s.Must(err)
		defer c.Close()
		look := s.Connect("w2", "g2")
		s.EachManager(func(name string) error { return s.Pause(name, true) })
		for range 16_400 {
			s.Must(c.Start(&nbdclient.Request{Command: proto.CmdTrim, Offset: 4096, Length: 4096, Done: func(error) {}}))
		}
		sim.StartWrite(s, c, '1')
		_, err = conn.Write(proto.Header{Command: proto.CmdDisconnect}.Append(nil))
		s.Must(err)
		s.Must(conn.(interface{ CloseWrite() error }).CloseWrite())
		time.Sleep(time.Second)
		s.EachManager(func(name string) error { return s.Pause(name, false) })
		time.Sleep(30 * time.Second)
		s.Expect(look, '1')
	})
}
