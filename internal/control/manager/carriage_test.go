package manager

import "testing"

func TestOnlyAServerWithTimeToSpareOutcarriesItsPartner(t *testing.T) {
	for outcome, want := range map[carried]bool{carriedInTime: false, carriedBriskly: true} {
		var c carriage
		for range unfitAfter {
			c.of(1).note(outcome)
			c.of(2).note(carriedNothing)
		}
		if got := c.outcarries(1, 2); got != want {
			t.Errorf("after outcome %d, the partner is dropped: %v", outcome, got)
		}
	}
}
