package cluster

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
)

func TestCopiesFollowEachChange(t *testing.T) {
	u := Unit{Primary: 1, Secondary: 2}
	for _, step := range []struct {
		change func()
		want   string
	}{
		{func() { u.Replace(0, 3) }, "[1 2 3] []"},
		{func() { u.Drop(3) }, "[1 2] [3]"},
		{func() { u.Rejoin(3) }, "[1 2 3] []"},
		{func() { u.Promote(3) }, "[3 1 2] []"},
		{func() { u.Drop(3) }, "[1 2] [3]"},
		{func() { u.Drop(2) }, "[1] [2 3]"},
		{func() { u.Rejoin(3) }, "[1 3] [2]"},
		{func() { u.Replace(1, 4) }, "[4 3] [2]"},
		{func() { u.Replace(2, 5) }, "[4 3 5] []"},
		{func() { u.Replace(3, 1) }, "[4 5 1] []"},
		{func() { u.RemoveCopy(4) }, "[5 1] []"},
	} {
		before := u
		listed := before.Copies()
		step.change()
		current := u.CurrentCopies()
		if got := fmt.Sprint(current, u.StaleCopies()); got != step.want {
			t.Fatalf("after %v: current and stale are %s, want %s", listed, got, step.want)
		}
		if !slices.Equal(before.Copies(), listed) {
			t.Errorf("%s: the earlier record changed from %v to %v", step.want, listed, before.Copies())
		}
		if u.Degraded != (len(current) == 1) || u.CanSpareOne() != (len(current) == 3) {
			t.Errorf("%s: Degraded is %v, and CanSpareOne %v", step.want, u.Degraded, u.CanSpareOne())
		}
		for id := NodeID(1); id <= 5; id++ {
			if u.Current(id) != slices.Contains(current, id) || u.Holds(id) != slices.Contains(u.Copies(), id) {
				t.Errorf("%s: for %d, Current is %v and Holds %v", step.want, id, u.Current(id), u.Holds(id))
			}
		}
	}
	// Records are signed and replayed, so one with two copies must be exactly what it always was.
	if want := (Unit{Primary: 5, Secondary: 1}); !reflect.DeepEqual(u, want) {
		t.Errorf("back at two copies, the record is %+v", u)
	}
}
