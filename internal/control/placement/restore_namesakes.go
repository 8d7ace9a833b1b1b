package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// An early release could give one ID to two volumes with no series, one name and one layout. Only their copies tell those apart:
// each history has its own servers for every unit. A single volume can look the same, if all the servers that a unit has left
// come back unaware of that. So a restore serves neither side unasked, in either case.

// holder is a disk that takes itself for one of a unit's servers.
type holder struct {
	server  string
	heard   cluster.Epoch
	current bool
}

// checkNamesakes refuses a line in which a unit of a volume with no series has two whole sets of servers.
func (l *line) checkNamesakes(claims map[cluster.VolumeID][]claim) error {
	withoutSeries := map[cluster.VolumeID]bool{}
	for id, all := range claims {
		withoutSeries[id] = slices.ContainsFunc(all, func(c claim) bool { return c.series == 0 })
	}
	holders := map[cluster.UnitID][]holder{}
	for _, p := range l.pasts {
		if p.isBackup() {
			continue
		}
		server := p.disk.From.Name
		for _, h := range p.disk.Holdings {
			placed := h.Standing != nil && !h.Standing.Quarantined
			beyondPair := h.Doubts != nil && (h.Doubts.Target == server || slices.Index(h.Doubts.Copies, server) >= 2)
			if withoutSeries[h.Unit.Volume()] && placed && !beyondPair {
				holders[h.Unit] = append(holders[h.Unit], holder{server, h.Standing.Epoch, h.Standing.Current})
			}
		}
	}
	for _, unit := range slices.Sorted(maps.Keys(holders)) {
		if sets := wholeSets(holders[unit]); len(sets) > 1 {
			on := func(servers []string) string {
				return fmt.Sprintf("%s (its unit %d is on %s)", claims[unit.Volume()][0].name, unit.Index(), strings.Join(distinct(servers), ","))
			}
			return fmt.Errorf("unless one side's disks are merely old, %w", errClash(on(sets[0]), on(sets[1])))
		}
	}
	return nil
}

// wholeSets returns the servers of each of a unit's records that two holders have, one of them a current one.
func wholeSets(all []holder) (sets [][]string) {
	servers, hasCurrent := map[cluster.Epoch][]string{}, map[cluster.Epoch]bool{}
	for _, h := range all {
		servers[h.heard], hasCurrent[h.heard] = append(servers[h.heard], h.server), hasCurrent[h.heard] || h.current
	}
	for _, e := range slices.Sorted(maps.Keys(servers)) {
		if len(servers[e]) >= 2 && hasCurrent[e] {
			sets = append(sets, servers[e])
		}
	}
	return sets
}

// mayBeOfNamesakes is for the units that checkNamesakes has passed, as only part of a side is found, or both sides' records have one epoch.
//
// A disk has followed this history if it has a later release's catalog, and is on the branch of the others.
// Failing that, its copy is served only if no server is missing, and no other copy contests it.
func (r *restoration) mayBeOfNamesakes(u *Unit, copies []found) bool {
	v, best := r.volumes[u.ID.Volume()], copies[0]
	onTwoBranches := slices.ContainsFunc(copies, func(c found) bool { return c.parted != best.parted })
	return v.Series == 0 && (best.early || onTwoBranches) && (len(r.gone) > 0 || isContested(copies, v.CopyCount()))
}

// isContested reports whether a unit has surplus copies, and its newest is not plainly one of its own. Either that one's
// record has too many current copies, or no other has it, and more speaks against it than one server that was away.
func isContested(copies []found, wanted int) bool {
	var alike, apart []found
	current := 0
	for _, c := range copies {
		if c.heard() != copies[0].heard() {
			apart = append(apart, c)
			continue
		}
		alike = append(alike, c)
		if c.current() {
			current++
		}
	}
	opposed := len(alike) == 1 && (paired(apart) || slices.ContainsFunc(apart, found.inTouch))
	return len(copies) > wanted && (opposed || current > wanted)
}
