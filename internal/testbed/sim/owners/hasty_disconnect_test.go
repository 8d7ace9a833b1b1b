package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// A program that has had two connections sends a write, and closes at once. Its first write must also wait for the log.
func TestAWriteBeforeAHastyCloseLandsOnlyIfAGoodbyeFollows(t *testing.T) {
	t.Parallel()
	for _, owns := range []bool{false, true} {
		for _, cleanDisconnect := range []bool{false, true} {
			t.Run(fmt.Sprintf("owns %v, goodbye %v", owns, cleanDisconnect), func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
					dial, detach := s.Socket("w1")
					defer detach()
					conn, err := dial(s.Context())
					s.Must(err)
					c, err := nbdclient.Connect(s.Context(), conn, "v", nbdclient.Options{})
					s.Must(err)
					if owns {
						s.Write(c, 0)
					}
					s.Open(dial).Disconnect(s.Context())

					sent, want := append(proto.Header{Command: proto.CmdWrite, Length: 4096}.Append(nil), sim.BlockOf('1')...), byte(0)
					if cleanDisconnect {
						sent, want = proto.Header{Command: proto.CmdDisconnect}.Append(sent), '1'
					}
					_, err = conn.Write(sent)
					s.Must(err)
					c.Close()
					time.Sleep(5 * time.Second)
					s.Expect(s.Connect("w2", "g2"), want)
					s.Write(s.Open(dial), '2') // so no write is left waiting
				})
			})
		}
	}
}
