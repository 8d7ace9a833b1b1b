package member

import (
	"crypto/ed25519"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestServerCrossesAGapOnlyByADeltaThatKnewItsEpochs(t *testing.T) {
	const gapEnd, lost = 2 << 20, 12
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	m := &Member{cfg: Config{Self: cluster.Identity{Role: cluster.Server}}}
	m.view.Store(&View{Epoch: 10, key: public})
	m.see(10)
	takes := func(epoch, gapEnd cluster.Epoch) bool {
		units := []cluster.Unit{{ID: 1, Epoch: epoch}}
		_, ok := m.FromPartner(&wire.Signed{Units: units, GapEnd: gapEnd, Signature: wire.Sign(key, gapEnd, units)[0][:ed25519.SignatureSize]}, 1, 10)
		return ok
	}

	if !takes(lost, 0) {
		t.Error("a partner's record from before the gap was refused")
	}
	if takes(gapEnd+1, gapEnd) {
		t.Error("a partner's record from after the gap was taken")
	}
	if changed := m.fromLeader(wire.Changed{Units: []cluster.Unit{{ID: 1, Epoch: gapEnd + 1}}, GapEnd: gapEnd}); len(changed.Units) > 0 {
		t.Error("the leader's answer from after the gap was taken")
	}
	delta := &cluster.Delta{Epoch: gapEnd, GapEnd: gapEnd, Key: public}
	if m.mayCross(offer{delta: delta, shown: 10}) || !m.mayCross(offer{delta: delta, shown: lost}) {
		t.Error("only a delta whose manager was shown the partner's epoch may cross the gap")
	}

	m.view.Store(m.View().after(delta, nil))
	if takes(lost+1, 0) || !takes(gapEnd+1, gapEnd) {
		t.Error("after the gap, only a partner's record from after it may be taken")
	}
}

func TestTheNewestRecordFromOutsideTheDeltasIsKeptAsProof(t *testing.T) {
	public, key, err := ed25519.GenerateKey(nil)
	if err != nil {
		t.Fatal(err)
	}
	m := &Member{}
	m.view.Store(&View{Epoch: 5, key: public})
	for _, e := range []cluster.Epoch{7, 6} {
		units := []cluster.Unit{{ID: 1, Epoch: e}}
		m.fromLeader(wire.Changed{Units: units, Signatures: wire.Sign(key, 0, units)})
	}
	if _, proven := m.ProofAfter(5).Newer(public, 1, 6); !proven {
		t.Error("nothing proves epoch 7")
	}
	if m.ProofAfter(7) != nil {
		t.Error("a watch still carries the record after a delta has passed it")
	}
}
