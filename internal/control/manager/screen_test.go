package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestTheLeadersOwnLookChangesNoVerdictsTime(t *testing.T) {
	convictedAfter := func(screened, noise time.Duration) time.Duration {
		said := testimony{panel: 1, livePatience: 2 * wire.WitnessWait, screened: screened, probers: map[cluster.NodeID]account{}}
		age := screened
		for ; !said.convicts(noise); age += wire.WitnessProbe {
			said.add(1, wire.Witnessed{Machine: wire.MachineAccepts}, wire.WitnessProbe)
		}
		return age
	}
	for _, noise := range []time.Duration{0, 150 * time.Millisecond, time.Second} {
		if got, want := convictedAfter(wire.WitnessWait, noise), convictedAfter(0, noise); got != want {
			t.Errorf("where hiccups have earned %v, a verdict takes %v after that look, and %v without it", noise, got, want)
		}
	}
}

func TestTheLeadersOwnLookConvictsNobody(t *testing.T) {
	said := testimony{panel: 1, livePatience: 2 * wire.WitnessWait, screened: wire.WitnessWait, probers: map[cluster.NodeID]account{}}
	said.add(1, wire.Witnessed{Late: true}, wire.WitnessProbe)
	if said.convicts(0) {
		t.Error("a server that no witness has missed is convicted")
	}
}
