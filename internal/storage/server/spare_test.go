package server

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestALagExcusesItsOwnServerOnlyOnceItIsUsual(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var sp spares
		sp.init()
		expect := func(when string, first, second time.Duration) {
			t.Helper()
			if a, b := sp.lags.excuse(1), sp.lags.excuse(2); a != first || b != second {
				t.Errorf("%s, the excuses are %v and %v", when, a, b)
			}
		}
		sp.lags.note(1, 20)
		sp.lags.note(1, 60)
		expect("while one queue grows", 0, 60)
		sp.lags.note(2, 40)
		expect("once another has one", 40, 60)
		time.Sleep(lagsLast)
		expect("once it has lasted", 60, 60)
		time.Sleep(2 * lagsLast)
		expect("long after", 0, 0)
	})
}
