package copies

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// acknowledgeWrites has a primary's fork answer each write with the receipt after the one that it is shown.
func acknowledgeWrites(fork *link.Node) {
	fork.Handle(wire.KindIO, func(r *link.Request) { r.Reply(wire.OK, sim.AcknowledgeWrite(r.Header), buf.Buf{}) })
}

func TestCopiesThatArePutBackWithTheirMemoryServeNoOldData(t *testing.T) {
	t.Parallel()
	for name, witnesses := range map[string][]string{
		"the reader's gateway remembers": {"g2"},
		"everybody remembers":            {"g2", "g3", "m1", "m2", "m3"},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				writer, reader := s.Connect("w1", "g1"), s.Connect("w2", "g2")
				s.Write(writer, '1')
				s.Expect(reader, '1')

				primary, revertPrimary := s.SnapshotMemory(s.A)
				secondary, revertSecondary := s.SnapshotMemory(s.B)
				acknowledgeWrites(primary)
				s.Write(writer, '2')
				sim.BeSeenBy(primary, witnesses...)
				sim.BeSeenBy(secondary, witnesses...)
				s.Must(s.Pause("g1", true)) // so that its receipt is not what stops them
				revertPrimary()
				revertSecondary()
				time.AfterFunc(3*time.Second, func() { _ = s.Pause("g1", false) })

				s.ExpectUnavailable(reader)
			})
		})
	}
}

func TestAServerThatIsPutBackWithItsMemoryRestartsAndCatchesUp(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		old := s.Server(s.A)
		fork, revert := s.SnapshotMemory(s.A)
		sim.BeSeenBy(fork, s.B)
		s.Write(c, '2')
		revert()

		s.Expect(c, '2')
		s.Await("a restart", func() bool { return s.Server(s.A) != nil && s.Server(s.A) != old })
		s.Whole()
		s.Must(s.Stop(s.B, true))
		s.Expect(c, '2')
	})
}
