package cluster

import "testing"

func TestARevocationCoversAnEarlierClustersCredentialOfTheSameEpoch(t *testing.T) {
	earlier, later := RevokedName{Name: "edit1", Epoch: 20, Cluster: 1}, RevokedName{Name: "edit1", Epoch: 20, Cluster: 2}
	if !later.Covers(earlier.Shown()) {
		t.Error("the earlier cluster's credential still works")
	}
	if later.Covers(later.Shown()) {
		t.Error("one that was issued afterwards does not")
	}
}
