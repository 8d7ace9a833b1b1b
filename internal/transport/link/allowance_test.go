package link_test

import (
	"testing"
	"time"
)

// A gateway that is cut from the distant server can only have the others' word. They all tell each other again and again.
func TestAnAllowanceReachesEveryNodeAndEndsOnTime(t *testing.T) {
	const oneWay, whole = 500 * ms, 4 * 2 * 500 * ms
	simulate(t, 3, 6, func(t *testing.T, f *fleet) {
		f.monitorAll()
		time.Sleep(3 * time.Second)
		f.cut("g1", "s1")
		time.Sleep(3 * time.Second)
		expect := func(least, most time.Duration) {
			t.Helper()
			for name, n := range f.nodes {
				if got := n.QueueAllowance(); got < least || got > most {
					t.Errorf("%s allows %v, want %v to %v", name, got, least, most)
				}
			}
		}
		expect(0, 0)
		f.Delay("s1", oneWay)
		time.Sleep(10 * time.Second)
		expect(whole/2, whole+100*ms)
		f.Delay("s1", 0)
		time.Sleep(whole + 4*oneWay)
		expect(0, 0)
	})
}
