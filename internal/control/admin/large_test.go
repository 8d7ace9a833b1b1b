package admin

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"
)

func TestThoseWhoWaitShareALargeAnswerThatIsNoOlderThanTheirQuestion(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		leader, _ := f.roles()
		s, composed, slow := f.services[leader], 0, make(chan struct{})
		handleLarge(s, opPlacement, func(ctx context.Context, c Call, n named) ([]Unit, error) {
			composed++
			defer func() { <-slow }()
			return inspecting(s, listUnits)(ctx, c, n)
		})
		var operators sync.WaitGroup
		for _, name := range []string{"a", "b"} {
			f.create(name)
			for range 16 {
				operators.Go(func() {
					units, err := f.Placement(t.Context(), "")
					if !slices.ContainsFunc(units, func(u Unit) bool { return u.Volume == name }) {
						t.Errorf("the answer lacks volume %s (%v)", name, err)
					}
				})
			}
			time.Sleep(time.Second)
		}
		close(slow)
		operators.Wait()
		if composed != 2 {
			t.Errorf("the units were listed %d times", composed)
		}
	})
}

func TestOnlyUnitsInTroubleAreNotable(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		f.create("v")
		if units := must(f.NotableUnits(t.Context(), "v"))(t); len(units) > 0 {
			t.Fatalf("a healthy volume has %v", units)
		}
		must(f.SetCopies(t.Context(), "v", 3))(t)
		all, notable := must(f.Placement(t.Context(), "v"))(t), must(f.NotableUnits(t.Context(), "v"))(t)
		if len(notable) != len(all) {
			t.Fatalf("%d of %d units that lack a copy are notable", len(notable), len(all))
		}
	})
}
