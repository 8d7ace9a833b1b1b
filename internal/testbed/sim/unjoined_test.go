package sim

import (
	"slices"
	"testing"

	"causeway/internal/control/admin"
)

// The server's process is a link and nothing more, as one is that has the wrong managers in its settings.
func TestTheUnitsOfAServerThatCannotJoinAreRebuilt(t *testing.T) {
	tell(t, admin.NewVolume{Size: 6 * mib, UnitSize: mib}, func(s *story) {
		blocks := map[int64]byte{0: '1', mib: '1', 2 * mib: '1', 3 * mib: '1', 4 * mib: '1', 5 * mib: '1'}
		s.writeTo("v", blocks)
		_, err := s.Admin().Set(s.Context(), map[string]string{"rebuild-after": "20s"})
		s.must(err)
		s.must(s.kill(s.a))
		self, host := s.nodes[s.a].Address, s.Net.Host(s.a)
		unjoined := s.link(self.Identity, host, s.log)
		defer unjoined.Close()
		unjoined.Serve(host.Listen(self.Addr))
		s.await("the rebuild", func() bool {
			units, err := s.Admin().Placement(s.Context(), "v")
			s.must(err)
			return !slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, s.a) })
		})
		s.expectIn("v", blocks)
	})
}
