package placement

import "causeway/internal/cluster"

// firstSettings are those of a log with no entry. Up to format 5 copying had fixed rates, and such a log must replay as it was.
func firstSettings() cluster.Settings {
	s := cluster.DefaultSettings()
	s.CopyRateServer, s.CopyRateRack, s.CopyRateCluster = 200<<20, 1<<30, 8<<30
	return s
}

// liftCopyRates ends those fixed rates. An operator who has changed one may count on the others, so they then all stay.
func (t *txn) liftCopyRates() {
	s, first := &t.p.Settings, firstSettings()
	untouched := s.CopyRateServer == first.CopyRateServer && s.CopyRateRack == first.CopyRateRack &&
		s.CopyRateCluster == first.CopyRateCluster
	if untouched {
		s.CopyRateServer, s.CopyRateRack, s.CopyRateCluster = cluster.MaxCopyRate, cluster.MaxCopyRate, cluster.MaxCopyRate
	}
}
