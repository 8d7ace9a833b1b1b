package placement

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A process asks to join and dies. Its successor, on a disk that never knew it,
// joins first. The late request must change nothing.
func TestLateJoinCannotUnseatItsSuccessor(t *testing.T) {
	for _, role := range []cluster.Role{cluster.Server, cluster.Gateway} {
		s := New()
		s.Apply(&Command{Init: &Init{Cluster: 1}})
		join := func(boot cluster.Nonce, replaces cluster.Epoch) wire.Joined {
			from := cluster.Identity{Name: "n1", Role: role}
			return s.Apply(&Command{Join: &Join{From: from, Join: wire.Join{Rack: "r1", Boot: boot, Replaces: replaces}}}).Joined
		}
		first := join(1, 0).Epoch
		if got := s.Named("n1").WouldReplace(&wire.Join{Boot: 2}); got != first {
			t.Fatalf("%s: a new process is told to replace %d, want %d", role, got, first)
		}
		live := join(3, first).Epoch
		if late := join(2, first); late.Replace != live || s.Named("n1").Joined != live || live <= first {
			t.Errorf("%s: the late join got %+v, and the node's process is %d, want %d", role, late, s.Named("n1").Joined, live)
		}
		if again := join(3, first); again.Epoch != live {
			t.Errorf("%s: a repeat of the live join got %+v", role, again)
		}
	}
}
