package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestTheLeadersOwnLookChangesNoVerdictsTime(t *testing.T) {
	convictedAfter := func(screened, noise time.Duration) time.Duration {
		said := testimony{panel: 1, livePatience: 2 * wire.ProbersWait, screened: screened, probers: map[cluster.NodeID]account{}}
		age := screened
		for ; !said.convicts(noise); age += wire.ProbeTime {
			said.add(1, wire.Probed{Machine: wire.MachineAccepts}, wire.ProbeTime)
		}
		return age
	}
	for _, noise := range []time.Duration{0, 150 * time.Millisecond, time.Second} {
		if got, want := convictedAfter(wire.ProbersWait, noise), convictedAfter(0, noise); got != want {
			t.Errorf("where hiccups have earned %v, a verdict takes %v after that look, and %v without it", noise, got, want)
		}
	}
}

func TestTheLeadersOwnLookConvictsNobody(t *testing.T) {
	said := testimony{panel: 1, livePatience: 2 * wire.ProbersWait, screened: wire.ProbersWait, probers: map[cluster.NodeID]account{}}
	said.add(1, wire.Probed{Late: true}, wire.ProbeTime)
	if said.convicts(0) {
		t.Error("a server that no witness has missed is convicted")
	}
}
