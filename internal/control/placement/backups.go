package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/cluster"
)

// A backup host that has died cannot complain, so the log keeps when each volume was last backed up, and how soon the next is due.
// That only raises alarms, so it takes no epoch and goes by the time of day.

// maxBackupPlaces bounds the places that are remembered for one volume.
const maxBackupPlaces = 8

// BackupPlace is what the log knows of a volume's backups to one place. Its times are in Unix nanoseconds.
type BackupPlace struct {
	// Place is empty for an expectation that a backup to any place meets.
	Place string `cbor:",omitempty"`
	// Within, unless zero, is how old the latest backup may be. Expected is when that was first asked for.
	Within   time.Duration `cbor:",omitempty"`
	Expected int64         `cbor:",omitempty"`
	// Taken is the time of the latest whole backup's snapshot.
	Taken int64 `cbor:",omitempty"`
	// Failure is why the last attempt failed, if it did, and Failed is when.
	Failure string `cbor:",omitempty"`
	Failed  int64  `cbor:",omitempty"`
	// Damaged, from level 9, counts the backups there that are known not to restore in full.
	Damaged int `cbor:",omitempty" json:",omitempty"`
}

// BackupNews changes what the log knows of a volume's backups to one place. It has Within, Taken, Failure or Damaged.
type BackupNews struct {
	Volume cluster.VolumeID
	Place  string `cbor:",omitempty"`
	// Within sets the expectation. Zero forgets the place, or with no Place, every place.
	Within  *time.Duration `cbor:",omitempty"`
	Taken   int64          `cbor:",omitempty"`
	Failure string         `cbor:",omitempty"`
	// Damaged, from level 9, makes this a survey of the place. Taken then replaces the latest backup's time, even if it is zero.
	Damaged *int `cbor:",omitempty"`
}

// Backups returns the places of a volume's backups, sorted.
func (s *State) Backups(id cluster.VolumeID) []BackupPlace {
	if v := s.volumes[id]; v != nil {
		return v.Backups
	}
	return nil
}

func (t *txn) noteBackups(news []BackupNews) error {
	if t.before(8) {
		return errors.New("the cluster keeps track of backups only from level 8: run `causeway upgrade finish` first")
	}
	changed := map[*volume][]BackupPlace{}
	for _, n := range news {
		v := t.volumes[n.Volume]
		if v == nil {
			return errors.New("the volume has been destroyed meanwhile")
		}
		if n.Damaged != nil && t.before(9) {
			return errors.New("the cluster keeps track of damaged backups only from level 9: run `causeway upgrade finish` first")
		}
		places, err := withBackupNews(v.Backups, n, t.cmd.Stamp.Wall)
		if err != nil {
			return fmt.Errorf("volume %s %w", v.Name, err)
		}
		changed[v] = places
	}
	for v, places := range changed {
		v.Backups = places
	}
	return nil
}

func withBackupNews(old []BackupPlace, n BackupNews, now int64) ([]BackupPlace, error) {
	isThePlace := func(p BackupPlace) bool { return p.Place == n.Place }
	p := BackupPlace{Place: n.Place}
	if at := slices.IndexFunc(old, isThePlace); at >= 0 {
		p = old[at]
	}
	others := slices.DeleteFunc(slices.Clone(old), isThePlace)
	switch {
	case n.Within != nil && *n.Within == 0 && (n.Place == "" || len(others) == 0):
		return nil, nil
	case n.Within != nil && *n.Within == 0:
		return others, nil
	case n.Within != nil:
		p.Within, p.Expected = *n.Within, cmp.Or(p.Expected, now) // a timer may repeat it each night
	case n.Damaged != nil:
		p.Taken, p.Damaged = n.Taken, *n.Damaged
	case n.Failure != "":
		p.Failure, p.Failed = n.Failure, now
	default:
		p.Taken, p.Failure, p.Failed = max(p.Taken, n.Taken), "", 0
	}
	if len(others) >= maxBackupPlaces {
		oldest := slices.MinFunc(others, func(a, b BackupPlace) int {
			return cmp.Or(cmp.Compare(min(a.Within, 1), min(b.Within, 1)), cmp.Compare(max(a.Taken, a.Failed), max(b.Taken, b.Failed)))
		})
		if oldest.Within != 0 {
			return nil, fmt.Errorf("is expected at %d places, which is the most: end one with `causeway backup expect --none`", maxBackupPlaces)
		}
		others = slices.DeleteFunc(others, func(o BackupPlace) bool { return o == oldest })
	}
	return slices.SortedFunc(slices.Values(append(others, p)), func(a, b BackupPlace) int { return cmp.Compare(a.Place, b.Place) }), nil
}
