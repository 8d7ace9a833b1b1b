package copies

import (
	"slices"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The server's process is a link and nothing more, as one is that has the wrong managers in its settings.
func TestTheUnitsOfAServerThatCannotJoinAreRebuilt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 6 * sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		blocks := map[int64]byte{0: '1', sim.MiB: '1', 2 * sim.MiB: '1', 3 * sim.MiB: '1', 4 * sim.MiB: '1', 5 * sim.MiB: '1'}
		s.WriteTo("v", blocks)
		_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "20s"})
		s.Must(err)
		s.Must(s.Kill(s.A))
		self, host := s.Address(s.A), s.Net.Host(s.A)
		unjoined := s.Link(self.Identity, host, s.Logger)
		defer unjoined.Close()
		unjoined.Serve(host.Listen(self.Addr))
		s.Await("the rebuild", func() bool {
			units, err := s.Admin().Placement(s.Context(), "v")
			s.Must(err)
			return !slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, s.A) })
		})
		s.ExpectIn("v", blocks)
	})
}
