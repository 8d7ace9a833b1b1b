package copies

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// takeBackAWrite has a client write '2' on one copy, and accepts the other, which has '1'.
func takeBackAWrite(s *sim.Story, c *nbdclient.Client, meanwhile func()) {
	s.FailDeputies()
	s.Write(c, '1')
	s.Must(s.Kill(s.B))
	s.Write(c, '2')
	meanwhile()
	s.Must(s.Kill(s.A))
	s.Must(s.Start(s.B))
	time.Sleep(10 * time.Second)
	s.AcceptLoss(s.B)
}

// expectShutOut tries the unit that went back, and one that did not.
func expectShutOut(s *sim.Story, c *nbdclient.Client) {
	s.Helper()
	for _, offset := range []int64{0, sim.MiB} {
		s.ExpectError("a read", c.Read(sim.BlockOf(0), offset), nbd.EIO)
		if c.Write(sim.BlockOf('x'), offset) == nil {
			s.Errorf("a write at %d was taken from a cache that has lost writes", offset)
		}
	}
}

func TestAnAcceptedLossShutsOutTheClientsThatSawIt(t *testing.T) {
	t.Parallel()
	ways := map[string]func(*sim.Story) (load.Dialer, func()){
		"plain":  func(s *sim.Story) (load.Dialer, func()) { return s.Dial("w1", "g1"), func() {} },
		"attach": func(s *sim.Story) (load.Dialer, func()) { return s.Socket("w1") },
	}
	for way, connect := range ways {
		for _, shared := range []bool{false, true} {
			t.Run(fmt.Sprint(way, ", shared=", shared), func(t *testing.T) {
				sim.Tell(t, admin.NewVolume{Size: 2 * sim.MiB, UnitSize: sim.MiB, Shared: shared}, func(s *sim.Story) {
					dial, detach := connect(s)
					defer detach()
					writer := s.Open(dial)
					var reader *nbdclient.Client
					takeBackAWrite(s, writer, func() {
						reader = s.Connect("w2", "g2")
						s.Expect(reader, '2')
					})
					expectShutOut(s, writer)
					expectShutOut(s, reader)

					writer.Close() // with no clean disconnect, as a client that keeps its cache
					time.Sleep(5 * time.Second)
					if s.Open(dial).Write(sim.BlockOf('x'), 0) == nil {
						s.Error("the writer has reconnected, and writes on")
					}

					fresh := s.Connect("w3", "g3")
					s.ExpectAt(fresh, map[int64]byte{0: '1', sim.MiB: 0})
					s.Write(fresh, '3')
				})
			})
		}
	}
}

func TestAnAcceptedLossShutsOutAnAttachThatIsCutOff(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 2 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		s.FailDeputies()
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		takeBackAWrite(s, c, func() { s.Unplug(true, "w1") })
		s.Unplug(false, "w1")
		expectShutOut(s, c)
		s.ExpectAt(s.Connect("w2", "g2"), map[int64]byte{0: '1', sim.MiB: 0})
	})
}
