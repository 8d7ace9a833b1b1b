package sim

import (
	"fmt"
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
)

// These are stories of a writer that is put back to a snapshot of its memory. The simulation
// cannot copy a process, so an impostor makes the writes that the writer has forgotten.

// impersonateWriter takes the place of g3, and the generation of the volume's only writer.
func (s *story) impersonateWriter() *impostor {
	g := s.impersonate("g3")
	s.View(func(state *placement.State) { g.generation = state.Writers(g.io.Unit.Volume())[0].Generation })
	return g
}

func TestAWriterThatIsPutBackWithItsMemoryIsRefused(t *testing.T) {
	for _, front := range []string{"g1", "w1"} {
		for _, shared := range []bool{false, true} {
			for _, forgotten := range []uint64{1, 3} { // its next number is remembered, or below the low-water mark
				t.Run(fmt.Sprintf("through %s, shared %v, %d forgotten", front, shared, forgotten), func(t *testing.T) {
					tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
						_, detach := s.socket("w1")
						defer detach()
						c := s.connect("w1", front)
						s.write(c, '1')
						g := s.impersonateWriter()
						for i := range forgotten {
							g.send(s.a, '2', 2+i, 2+i, wire.OK)
						}
						for range forgotten + 2 { // on into numbers that are unused
							s.expectError("a write", c.Write(blockOf('x'), 0), nbd.EPERM)
						}
						s.expect(c, '2')

						c.Disconnect(s.Context())
						c = s.connect("w1+b", front)
						s.write(c, '3')
						s.expect(c, '3')
					})
				})
			}
		}
	}
}

func TestEveryCopyTellsARepeatFromAnotherWriteWithItsNumber(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		g := s.impersonateWriter()
		check := func() {
			s.Helper()
			s.expect(c, '3')
			u := s.unit()
			g.io.Epoch = u.Epoch
			g.sendMarked(u.Copies[0], '2', 2, 2, 22, wire.OK)
			g.sendMarked(u.Copies[0], 'x', 2, 2, 33, wire.Superseded)
			s.expect(c, '3')
		}
		g.sendMarked(s.a, '2', 2, 2, 22, wire.OK)
		s.must(s.Stop(s.a, true))
		s.expect(c, '2')
		g.io.Epoch = s.unit().Epoch
		g.sendMarked(s.b, '3', 3, 2, 33, wire.OK)
		check() // the secondary had it from the stream

		s.must(s.Start(s.a))
		s.whole()
		s.must(s.Stop(s.b, true))
		check() // the other has had its table replaced by a resync
	})
}

func TestAWriterThatIsPutBackWithItsMemoryIsRefusedByItsOtherUnits(t *testing.T) {
	const unit = 4 << 20
	tell(t, admin.NewVolume{Size: 2 * unit, UnitSize: unit}, func(s *story) {
		_, detach := s.socket("w1")
		defer detach()
		c := s.connect("w1", "w1")
		s.write(c, '1')
		s.impersonateWriter().send(s.a, '2', 2, 2, wire.OK)
		known.Bug(s, known.Always, c.Write(blockOf('x'), unit) == nil, "a write from the old cache is acknowledged by a unit that saw none of the forgotten ones")
		s.expect(c, '2')
	})
}
