package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// B cannot compare its copy while it waits for a gateway's receipts, which stands for the turns that idle units take in a fleet.
func TestMaintenanceWaitsForAPartnerThatHasYetToCompareItsCopies(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.WriteTo("v", map[int64]byte{0: '1'})
		s.PowerCut("g3", func() {})
		unready, err := s.Admin().UnreadyPartners(s.Context(), []string{s.A})
		isUncompared := func(p admin.UnreadyPartner) bool { return strings.Contains(p.Reason, "has yet to compare") }
		if s.Must(err); !slices.ContainsFunc(unready, isUncompared) {
			s.Errorf("it waits for %+v", unready)
		}
		s.Must(s.Start("g3"))
		time.Sleep(10 * time.Second)
		unready, err = s.Admin().UnreadyPartners(s.Context(), []string{s.A})
		if s.Must(err); len(unready) > 0 {
			s.Errorf("it still waits for %+v", unready)
		}
	})
}
