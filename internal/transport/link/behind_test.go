package link_test

import (
	"testing"
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// holdReader keeps a handler busy, but only until g1 takes a detour. The detour's reader would
// wait for the handler on a mutex, which stops virtual time, and the test would hang and not fail.
func (f *fleet) holdReader(d time.Duration) {
	const step = 50 * time.Microsecond // less than a detour's first frame takes to arrive
	for end := time.Now().Add(d); time.Now().Before(end) && f.nodes["g1"].Stats().Detours == 0; {
		time.Sleep(min(step, time.Until(end)))
	}
}

// While its ping is in flight, the peer cannot say that all it sent has arrived.
func TestAPingInFlightFromAPeerThatIsBehindCausesNoDetour(t *testing.T) {
	for pingAt := 9 * ms; pingAt < 22*ms; pingAt += 100 * time.Microsecond {
		simulate(t, 2, 2, func(t *testing.T, f *fleet) {
			f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
				f.holdReader(pingAt)
				f.nodes["s1"].Sweep("g1")
				f.holdReader(50*ms - pingAt)
				echo(r)
			})
			f.linkUp()
			tr := drive(t, f.peer("g1", "s1"), 200*ms, 512)
			time.Sleep(ms)
			tr.finish(55 * ms)
			if s := f.nodes["g1"].Stats(); s.Searches == 0 || s.Detours > 0 {
				t.Fatalf("with a ping after %v, want searches, and no detour: %+v", pingAt, s)
			}
		})
	}
}
