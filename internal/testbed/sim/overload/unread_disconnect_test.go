package overload

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/sim"
)

const blocksBeforeDisconnect = 24

// leaveUnreadWrites has a client close behind its clean disconnect, while its writes wait in the socket behind one that waits for its limit.
func leaveUnreadWrites(s *sim.Story, dial load.Dialer) {
	for _, host := range []string{"", "w1"} {
		setLimit(s, admin.Limit{Client: host + "/backup", Rate: 64 << 10})
		setLimit(s, admin.Limit{Client: host + "/editor", IOPS: 3})
	}
	old := s.Tagged(dial, "editor")
	s.Write(old, '0')
	for range 5 {
		c := s.Tagged(dial, "backup")
		defer c.Close()
		s.BeginRead(c, 0, 32*sim.MiB)
		time.Sleep(time.Second)
	}
	for i := range int64(blocksBeforeDisconnect) {
		s.BeginWrite(old, i*4096, 4096, '1')
	}
	leaveInHaste(s, old)
}

func TestUnreadWritesBeforeAGoodbyeComeBeforeTheNextConnections(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{Size: 32 * sim.MiB}, func(s *sim.Story, dial load.Dialer) {
		leaveUnreadWrites(s, dial)
		next, got := s.Tagged(dial, "editor"), make([]byte, 2*4096)
		s.Must(next.Write(sim.BlockOf('2'), (blocksBeforeDisconnect-1)*4096))
		time.Sleep(15 * time.Second)
		s.Must(next.Read(got, (blocksBeforeDisconnect-2)*4096))
		if got[0] != '1' || got[4096] != '2' {
			s.Fatalf("the last two blocks have %q and %q", got[0], got[4096])
		}
	})
}
