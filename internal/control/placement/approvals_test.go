package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func TestARacksApprovalEndsWhenItsLastTroubledServerIsRemoved(t *testing.T) {
	f := newFixture(t, 2, 4, 0)
	f.must(react(Reaction{Settle: &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{1}}}))
	f.must(Command{ApproveRack: &Switch{Name: "r1", On: true}})
	f.must(Command{Remove: "s1"})
	if racks := f.Switches().ApprovedRacks; len(racks) > 0 {
		t.Errorf("%v may still evacuate", racks)
	}
}
