package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func TestAnUpgradeGivesEffectToAPaddedSerial(t *testing.T) {
	held, s := cluster.Credential{Serial: "55fea5c13998a575fb20eb08519101fefb09963"}, New()
	s.Apply(&Command{format: 4, Init: &Init{Cluster: 1}})
	s.Apply(&Command{format: 4, Revoke: []string{"0" + held.Serial, "zz"}})
	if s.Revoked().Covers(held) {
		t.Fatal("an old entry has a new outcome")
	}
	s.Apply(&Command{})
	if !s.Revoked().Covers(held) {
		t.Errorf("revoked: %q", s.Revoked().Serials)
	}
}
