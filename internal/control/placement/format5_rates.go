package placement

import "causeway/internal/cluster"

// firstSettings are those of a log with no entry. Up to format 5 copying had fixed rates, and such a log must replay as it was.
func firstSettings() cluster.Settings {
	s := cluster.DefaultSettings()
	s.CopyRateServer, s.CopyRateRack, s.CopyRateCluster = 200<<20, 1<<30, 8<<30
	return s
}

// liftCopyRates ends those fixed rates. Any that an operator has changed stays.
func (t *txn) liftCopyRates() {
	s, first := &t.p.Settings, firstSettings()
	lift := func(rate *int64, fixed int64) {
		if *rate == fixed {
			*rate = cluster.MaxCopyRate
		}
	}
	lift(&s.CopyRateServer, first.CopyRateServer)
	lift(&s.CopyRateRack, first.CopyRateRack)
	lift(&s.CopyRateCluster, first.CopyRateCluster)
}
