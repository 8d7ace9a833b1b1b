package placement

import (
	"slices"

	"causeway/internal/cluster"
)

// A server deletes the copies of a destroyed volume unasked. So the log lists the volumes that it knows
// to have been destroyed, and does not infer that from their absence: after a restore, a volume
// may be absent only because all its disks were.

// Destroyed reports whether a volume is known to have been destroyed.
func (s *State) Destroyed(id cluster.VolumeID) bool {
	return (&cluster.Destroyed{Spans: s.p.Destroyed}).Has(id)
}

// destroyed returns the set for a server's catalog.
func (s *State) destroyed() *cluster.Destroyed {
	return &cluster.Destroyed{Restored: s.p.Restored, Issued: s.p.LastVolume, Spans: slices.Clone(s.p.Destroyed), RestoreHistories: s.p.RestoreHistories}
}

func (t *txn) noteDestroyed(v *volume) {
	if v.Series != 0 {
		t.p.DestroyedIn = t.p.DestroyedIn.With(cluster.SeriesSpan{Series: v.Series, First: v.ID, Last: v.ID})
	}
	if !t.before(5) {
		d := cluster.Destroyed{Spans: t.p.Destroyed}
		d.Add(v.ID)
		t.p.Destroyed = d.Spans
	}
}

// inferDestroyed makes the list for the state of an earlier release, which kept none.
func (t *txn) inferDestroyed() {
	absent, next := &cluster.Destroyed{Restored: t.p.Restored}, cluster.VolumeID(1)
	for _, v := range t.p.Volumes {
		if v.ID > next {
			absent.Spans = append(absent.Spans, cluster.VolumeSpan{First: next, Last: v.ID - 1})
		}
		next = v.ID + 1
	}
	if t.p.LastVolume >= next {
		absent.Spans = append(absent.Spans, cluster.VolumeSpan{First: next, Last: t.p.LastVolume})
	}
	t.p.Destroyed = certain(absent)
}

// mixed reports whether a set is an earlier release's, and has skipped IDs among the destroyed.
func mixed(d *cluster.Destroyed) bool { return d.Restored != 0 && d.Issued == 0 }

// certain returns the spans that have no skipped ID. In a mixed set, those are the ones after the last restore's skip.
func certain(d *cluster.Destroyed) (spans []cluster.VolumeSpan) {
	for _, span := range d.Spans {
		spans = append(spans, span)
		if mixed(d) && span.Last-span.First+1 >= volumeSkip {
			spans = nil
		}
	}
	return spans
}
