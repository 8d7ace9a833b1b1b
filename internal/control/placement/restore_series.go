package placement

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// Two histories of a log cannot agree on who gives out which volume ID, and 32 bits are too few to leave that to chance.
// So each volume also has the series of its ID, which is 64 bits. A restore never takes volumes of two series for one.
// Copies are stored under the ID, so no cluster can have the two at once, and their disks are rivals (restore_history.go).

// startSeries is called wherever another history may begin. At least one of the numbers is random.
func (t *txn) startSeries(numbers ...cluster.Nonce) {
	if t.before(5) {
		return
	}
	t.p.Series = cluster.Series(t.p.Epoch) << 1
	for _, n := range numbers {
		t.p.Series ^= cluster.Series(n)
	}
}

// series returns that of a new volume.
func (t *txn) series() cluster.Series {
	if t.before(5) {
		return 0
	}
	return t.p.Series | 1
}

// claim is one past's word on what a volume ID stands for.
type claim struct {
	series cluster.Series
	name   string
	layout cluster.Layout // zero if it is not known
	from   *past
}

// differs reports whether two claims are of different volumes. A volume of an earlier release has no series, so there
// the names and layouts decide. That is left to the disks, as a backup may well be from before a volume was undeleted under a new name.
func (c claim) differs(o claim) bool {
	if c.series != 0 && o.series != 0 {
		return c.series != o.series
	}
	otherLayout := c.layout.Valid() && o.layout.Valid() && c.layout != o.layout
	return (otherLayout || c.name != o.name) && !c.from.isBackup() && !o.from.isBackup()
}

// claims lists a past's claims. A disk makes them only for the volumes of which it has a copy, and not for what a restore made up.
func (p *past) claims() (all map[cluster.VolumeID]claim) {
	all, held := map[cluster.VolumeID]claim{}, map[cluster.VolumeID]bool{}
	if !p.isBackup() {
		for _, h := range p.disk.Holdings {
			held[h.Unit.Volume()] = true
		}
	}
	for _, d := range p.catalog.Volumes {
		madeUp := d.Series == 0 && strings.HasPrefix(d.Name, recoveredPrefix)
		if (p.isBackup() || held[d.ID]) && !d.Gone && !madeUp {
			c := claim{series: d.Series, name: d.Name, from: p}
			if !d.SizesUnknown {
				c.layout = d.Layout()
			}
			all[d.ID] = c
		}
	}
	return all
}

// checkIDs refuses a line in which one ID stands for two volumes, even if one of them was destroyed.
func (l *line) checkIDs() error {
	claims := map[cluster.VolumeID][]claim{}
	for _, p := range l.pasts {
		for id, c := range p.claims() {
			claims[id] = append(claims[id], c)
		}
	}
	followed := l.followed.catalog
	for _, id := range slices.Sorted(maps.Keys(claims)) {
		all := claims[id]
		for _, c := range all {
			destroyed := followed.Destroyed != nil && followed.Destroyed.Has(id)
			if destroyed && followed.DestroyedIn.HasOther(id, c.series) && !followed.DestroyedIn.Has(id, c.series) {
				return errClash(claimants(all, c), "a volume that was destroyed")
			}
			if other := slices.IndexFunc(all, c.differs); other >= 0 {
				return errClash(claimants(all, c), claimants(all, all[other]))
			}
		}
	}
	return l.checkNamesakes(claims)
}

func claimants(all []claim, of claim) string {
	var names []string
	for _, c := range all {
		if !c.from.isBackup() && !c.differs(of) {
			names = append(names, c.from.disk.From.Name)
		}
	}
	return fmt.Sprintf("%s (on %s)", of.name, strings.Join(distinct(names), ","))
}

func errClash(one, other string) error {
	return fmt.Errorf("two histories of the log gave one ID to %s and to %s, and a restore follows only one: "+
		"name the servers of one of these with `--gone`; their disks stay as they are, for a restore of their own", one, other)
}
