package placement

import (
	"testing"

	"causeway/internal/cluster"
)

func TestBothCopiesOfAUnitAreNeverInMaintenance(t *testing.T) {
	f := newFixture(t, 3, 3, 1)
	f.must(create("v", 1))
	u := f.UnitsOf(f.VolumeNamed("v").ID)[0]
	a, b, third := u.Primary, u.Secondary, 6-u.Primary-u.Secondary
	maintain := func(on bool, servers ...cluster.NodeID) Command {
		return Command{Maintain: &Maintain{Servers: f.Names(servers), On: on}}
	}
	f.refuse(maintain(true), "empty")
	f.refuse(maintain(true, third, a, b), "may not be in maintenance together")
	f.refuse(Command{Maintain: &Maintain{Servers: []string{f.Name(a), "s9"}, On: true}}, "s9")
	f.must(maintain(true, a, third))
	f.must(maintain(true, a))
	f.refuse(maintain(true, b), f.Name(a))
	f.must(maintain(false, a, b, third))

	f.must(Command{Drain: &Switch{f.Name(a), true}})
	f.must(f.move(u, a, MoveDrain))
	f.must(Command{}) // the log's clock takes note of the move
	if u.Target != third {
		t.Fatalf("the unit is %+v", u)
	}
	f.refuse(maintain(true, b, third), "may not be in maintenance together")
	f.must(maintain(true, third))
	f.refuse(maintain(true, b), f.Name(third))
	f.must(maintain(true, a))
}
