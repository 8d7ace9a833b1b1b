package snapshots

import "causeway/internal/cluster"

// ForArchive returns the ready snapshot that the volume's policy for archives has taken.
func (s Set) ForArchive() (_ cluster.Snapshot, found bool) {
	for _, p := range s.List {
		if p.State == cluster.SnapshotReady && p.ForArchive {
			return p, true
		}
	}
	return cluster.Snapshot{}, false
}

// RequestForArchive asks for one.
func (s Set) RequestForArchive() Request {
	return Request{Name: s.freeName("to-archive"), OnlySpare: true, ForArchive: true}
}
