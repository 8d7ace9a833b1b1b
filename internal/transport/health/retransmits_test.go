package health

import (
	"testing"
	"time"
)

func TestOnlyFrequentLossesMakeACarrierLossy(t *testing.T) {
	for name, c := range map[string]struct {
		step  Counters
		every time.Duration
		want  bool
	}{
		"no loss":                 {Counters{Segments: 10}, 20 * time.Millisecond, false},
		"a tenth of ours":         {Counters{Segments: 10, Lost: 1}, 20 * time.Millisecond, true},
		"a tenth of theirs":       {Counters{Segments: 10, OutOfOrder: 1}, 20 * time.Millisecond, true},
		"one in a thousand":       {Counters{Segments: 1000, Lost: 1}, 20 * time.Millisecond, false},
		"one hole, many after it": {Counters{Segments: 1000, OutOfOrder: 500}, 20 * time.Millisecond, false},
		"far apart":               {Counters{Segments: 10, Lost: 1}, 2 * time.Second, false},
	} {
		var g retransmits
		var now Counters
		lossy := false
		for i := range time.Duration(20) {
			now = Counters{now.Segments + c.step.Segments, now.Lost + c.step.Lost, now.OutOfOrder + c.step.OutOfOrder}
			lossy = g.note(now, (i+1)*c.every) || lossy
		}
		if lossy != c.want {
			t.Errorf("%s: lossy is %v", name, lossy)
		}
	}
}

// What TCP sent again during a cut must not make the connection lossy when it next has work.
func TestAnOutageIsNoLoss(t *testing.T) {
	c := &Conn{Socket: &kernel{}}
	c.retransmits = newRetransmits(Counters{Lost: -lossyAfter}, 0) // this kernel's counts are all zero
	c.forgetLosses(time.Second)
	if c.retransmits.note(c.Socket.Counters(), 2*time.Second) {
		t.Error("it is lossy")
	}
}
