package consensus

import (
	"testing"

	pb "go.etcd.io/raft/v3/raftpb"
)

// After two changes, an entry may be committed by managers of which none is among most of the first voters.
func TestNothingIsSettledBehindTwoChangesOfMembership(t *testing.T) {
	n := &Node{cfg: Config{Subject: func([]byte) string { return "" }}}
	n.pending.advance(1, Quorum{Roster: 1, Voters: 3}, true)
	for i, want := range []bool{true, false} {
		n.notePending([]*pb.Entry{{Index: new(uint64(2 + i)), Type: pb.EntryConfChange.Enum()}})
		if _, settled := n.Settled("s1"); settled != want {
			t.Errorf("behind %d changes, settled is %v", i+1, settled)
		}
	}
}
