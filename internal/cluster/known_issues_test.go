package cluster

import (
	"testing"

	"causeway/internal/testbed/known"
)

func TestARevocationCoversAnEarlierClustersCredentialOfTheSameEpoch(t *testing.T) {
	earlier, later := RevokedName{Name: "edit1", Epoch: 20, Cluster: 1}, RevokedName{Name: "edit1", Epoch: 20, Cluster: 2}
	known.Bug(t, known.Always, !later.Covers(earlier.Shown()), "the credential still works")
}
