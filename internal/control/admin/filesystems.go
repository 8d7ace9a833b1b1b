package admin

import (
	"fmt"
	"maps"
	"slices"
	"strings"
)

// noteFileSystems names the servers whose stores lie where a new one would be refused.
func (s *Status) noteFileSystems(e evidence) {
	on := map[string][]string{}
	for _, n := range e.State.Nodes() {
		if report, _ := e.Matrix.Latest(n.ID); report != nil && report.Status.Unfit != "" && !n.Removed {
			on[report.Status.Unfit] = append(on[report.Status.Unfit], n.Name)
		}
	}
	for _, unfit := range slices.Sorted(maps.Keys(on)) {
		s.Notes = append(s.Notes, fmt.Sprintf("The data of %s is on %s. Such servers are drained while two racks have fit ones. Start each on ext4 or XFS once it is empty; with fewer racks, go one at a time, starting with `causeway node drain`.",
			strings.Join(slices.SortedFunc(slices.Values(on[unfit]), compareNames), ", "), unfit))
	}
}
