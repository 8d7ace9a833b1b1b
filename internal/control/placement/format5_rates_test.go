package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func TestAnUpgradeLiftsTheCopyRatesUnlessOneWasChanged(t *testing.T) {
	for setting, want := range map[[2]string]int64{{"window", "3s"}: cluster.MaxCopyRate, {"copy-rate-server", "50MiB"}: 8 << 30} {
		s := New()
		s.Apply(&Command{format: 5, Init: &Init{Cluster: 1}})
		s.Apply(&Command{format: 5, Set: map[string]string{setting[0]: setting[1]}})
		released := s.Settings().CopyRateCluster
		s.Apply(&Command{format: 6})
		if now := s.Settings().CopyRateCluster; released != 8<<30 || now != want {
			t.Errorf("with %v, the cluster's rate was %d and is %d", setting, released, now)
		}
	}
}
