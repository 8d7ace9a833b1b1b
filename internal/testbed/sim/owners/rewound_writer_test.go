package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

// These are stories of a writer that is reverted to a snapshot of its memory. The simulation
// cannot copy a process, so an impostor makes the writes that the writer has forgotten.

// impersonateWriter takes the place of g3, and the generation of the volume's only writer.
func impersonateWriter(s *sim.Story) *sim.Impostor {
	g := s.Impersonate("g3")
	s.View(func(state *placement.State) { g.Generation = state.Writers(g.IO.Unit.Volume())[0].Generation })
	return g
}

func TestAWriterThatIsPutBackWithItsMemoryIsRefused(t *testing.T) {
	t.Parallel()
	for _, front := range []string{"g1", "w1"} {
		for _, shared := range []bool{false, true} {
			for _, forgotten := range []uint64{1, 3} { // its next number is remembered, or below the low-water mark
				t.Run(fmt.Sprintf("through %s, shared %v, %d forgotten", front, shared, forgotten), func(t *testing.T) {
					sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
						_, detach := s.Socket("w1")
						defer detach()
						c := s.Connect("w1", front)
						s.Write(c, '1')
						g := impersonateWriter(s)
						for i := range forgotten {
							g.Send(s.A, '2', 2+i, 2+i, wire.OK)
						}
						for range forgotten + 2 { // on into numbers that are unused
							s.ExpectError("a write", c.Write(sim.BlockOf('x'), 0), nbd.EPERM)
						}
						s.Expect(c, '2')

						c.Disconnect(s.Context())
						s.Exited.Store(true)
						c = s.Connect("w1+b", front)
						s.Write(c, '3')
						s.Expect(c, '3')
					})
				})
			}
		}
	}
}

func TestEveryCopyTellsARepeatFromAnotherWriteWithItsNumber(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		g := impersonateWriter(s)
		s.View(func(state *placement.State) { // or no server could dial it, and it would be fenced before the story ends
			g.Links.Serve(s.Net.Host("g3").Listen(state.Named("g3").Addr))
		})
		check := func() {
			s.Helper()
			s.Expect(c, '3')
			u := s.Unit()
			g.IO.Epoch = u.Epoch
			g.SendMarked(u.Copies[0], '2', 2, 2, 22, wire.OK)
			g.SendMarked(u.Copies[0], 'x', 2, 2, 33, wire.Superseded)
			s.Expect(c, '3')
		}
		g.SendMarked(s.A, '2', 2, 2, 22, wire.OK)
		s.FailOver(s.A)
		s.Expect(c, '2')
		g.IO.Epoch = s.Unit().Epoch
		g.SendMarked(s.B, '3', 3, 2, 33, wire.OK)
		check() // the secondary had it from the stream

		s.Must(s.Start(s.A))
		s.Whole()
		s.FailOver(s.B)
		check() // the other has had its table replaced by a resync
	})
}

func TestAWriterThatIsPutBackWithItsMemoryIsRefusedByItsOtherUnits(t *testing.T) {
	t.Parallel()
	const unit = 4 << 20
	for name, meanwhile := range map[string]func(s *sim.Story){
		"its gateways remember":     func(*sim.Story) {},
		"its gateway has restarted": func(s *sim.Story) { s.Restart("g1") },
		"its gateway is dead":       func(s *sim.Story) { s.Must(s.Stop("g1", true)) },
		"its spare is dead":         func(s *sim.Story) { s.Must(s.Stop("g2", true)) },
	} {
		t.Run(name, func(t *testing.T) {
			shape := sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 5}
			sim.TellOn(t, shape, admin.NewVolume{Size: 2 * unit, UnitSize: unit}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				c := s.Connect("w1", "w1")
				s.Write(c, '1')
				time.Sleep(time.Second)

				fork, revert := s.SnapshotMemory("w1")
				sim.BeSeenBy(fork, "g1", "g2")
				impersonateWriter(s).Send(s.A, '2', 2, 2, wire.OK)
				meanwhile(s)
				revert()

				s.ExpectError("a write from the old cache", c.Write(sim.BlockOf('x'), unit), nbd.EIO)
				s.ExpectUnavailable(c)
				if _, err := s.OpenExport(dial, "v"); err == nil {
					s.Error("a client that reconnects is let in")
				}
				s.ExpectAt(s.Connect("w2", "g4"), map[int64]byte{0: '2', unit: 0})

				detach()
				_, detach = s.Socket("w1")
				defer detach()
				s.ExpectRefused(s.Connect("w1", "w1")) // the same program, with the same cache
				s.Exited.Store(true)
				c = s.Connect("w1+b", "w1")
				s.Write(c, '3')
				s.Expect(c, '3')
			})
		})
	}
}
