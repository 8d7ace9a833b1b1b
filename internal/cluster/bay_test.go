package cluster

import "testing"

func TestEachBayHasOneName(t *testing.T) {
	for number := range 256 {
		if process, bay := SplitName(Bay(number).In("store7")); process != "store7" || bay != Bay(number) {
			t.Errorf("bay %d comes back as %d of %q", number, bay, process)
		}
	}
	for _, name := range []string{"store7:", "store7:0", "store7:01", "store7:+1", "store7:256", "store7:1:2", "store7:a"} {
		if process, bay := SplitName(name); process != name || bay != 0 {
			t.Errorf("%q passes for bay %d of %q", name, bay, process)
		}
	}
}
