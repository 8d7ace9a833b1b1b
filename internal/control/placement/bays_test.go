package placement

import "testing"

func TestTheNameOfAProcessLeadsToOnePlace(t *testing.T) {
	f := newFixture(t, 1, 0, 0)
	f.must(f.startAt("a", "r1", "10.0.0.1:1"))
	f.refuse(f.startAt("a:1", "r1", "10.0.0.1:1"), "already the name of a server")
	f.must(f.startAt("b:1", "r1", "10.0.0.2:1"))
	f.must(f.startAt("b:2", "r1", "10.0.0.2:1"))
	f.refuse(f.startAt("b", "r1", "10.0.0.2:1"), "list its disks")
	f.refuse(f.startAt("b:3", "r2", "10.0.0.2:1"), "set its rack to r1")

	before := f.Epoch()
	f.must(f.startAt("b:1", "r1", "10.0.0.9:1"))
	if other := f.Named("b:2"); other.Addr != "10.0.0.9:1" || f.Epoch() != before+1 {
		t.Errorf("b:2 is at %s after %d epochs", other.Addr, f.Epoch()-before)
	}
}
