package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// Each call to s1 fills its connection, and waits for a call to s2 that can go only through the caller.
func TestAFullConnectionDoesNotHoldUpTheDetourThatItWaitsFor(t *testing.T) {
	for name, dialFirst := range map[string]bool{"the server has no connection": false, "its connection is the older": true} {
		t.Run(name, func(t *testing.T) {
			simulate(t, 1, 2, func(t *testing.T, f *fleet) {
				const calls = 20
				f.cut("s1", "s2")
				if dialFirst {
					f.peer("s1", "g1").Probe()
					time.Sleep(time.Second)
				}
				f.peer("g1", "s1").Probe()
				f.linkUp()
				f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
					r.Expect(1 << 30)
					f.peer("s1", "s2").Call(wire.KindApply, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { echo(r) })
				})
				f.nodes["s2"].Handle(wire.KindApply, echo)
				var answered atomic.Int32
				for round := range int32(3) { // the pauses outlast all that the links remember
					for range calls {
						f.peer("g1", "s1").Call(wire.KindIO, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { answered.Add(1) })
					}
					time.Sleep(time.Second)
					if got, want := answered.Load(), (round+1)*calls; got != want {
						t.Fatalf("%d of %d calls were answered", got, want)
					}
					time.Sleep(30 * time.Second)
				}
			})
		})
	}
}
