package manager

import (
	"math"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// noteHeard tells the log of the reports that it waits for: servers' since a gap in the epochs, and
// every node's since a server joined while its last process may still have been running. A report's age does
// not matter, since no node goes back on an epoch that it has applied.
func (l *leader) noteHeard() error {
	var h placement.Heard
	l.withEvidence(func(s *placement.State) {
		if s.Restoring() {
			return
		}
		h.GapEnd = s.GapEnd()
		contest := cluster.Epoch(math.MaxUint64) // the oldest that stands
		for _, n := range s.Nodes() {
			if n.Unheard && l.clerk.Applied(n) >= max(h.GapEnd, 1) {
				h.Servers = append(h.Servers, n.ID)
			}
			if n.Contests {
				contest = min(contest, n.Overlap)
			}
			h.Overlap = max(h.Overlap, n.Overlap)
		}
		for _, n := range s.Nodes() {
			if n.Role == cluster.Server && n.Knows() < h.Overlap && l.clerk.Applied(n) >= h.Overlap {
				h.Informed = append(h.Informed, n.ID)
			}
		}
		if contest > s.Epoch() {
			return
		}
		all := s.Epoch()
		for _, g := range s.Gateways() {
			all = min(all, l.clerk.Applied(g))
		}
		if all >= contest {
			h.Gateways = all
		}
	})
	if len(h.Servers) == 0 && len(h.Informed) == 0 && h.Gateways == 0 {
		return nil
	}
	_, err := l.propose(l.ctx, &placement.Command{Heard: &h})
	return err
}
