package placement

import (
	"errors"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A copy is dropped between the leader's check and its entry.
func TestAFlatteningThatMeetsADropCanBeProposedAgain(t *testing.T) {
	for _, mayRetry := range []bool{true, false} {
		f := withVolume(t, false, 1)
		f.must(cloneNamed("c", cluster.Parent{Volume: 1, Snapshot: f.takeLocked("s", 0)}))
		u := f.UnitsOf(2)[0]
		flatten := Command{Request: 7, Flattened: &Flattened{Volume: 2, Since: f.Epoch(), MayRetry: mayRetry}}
		f.must(f.ask(u.Primary, wire.Degrade, u, 1))
		if err := f.do(flatten).Err; !errors.Is(err, ErrFlattenedOnce) {
			t.Fatalf("the first entry gave %v", err)
		}
		f.must(f.ask(u.Primary, wire.Rejoin, u, 1))
		if err := f.do(flatten).Err; (err == nil) != mayRetry {
			t.Errorf("with MayRetry %v, the second entry gave %v", mayRetry, err)
		}
	}
}
