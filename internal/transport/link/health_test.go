package link_test

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// In a fleet most calls have their link to themselves, so each that is a little slow could cost a ping and a pong.
func TestHealthyLinksCostFewPings(t *testing.T) {
	for _, c := range []struct{ oneWay, jitter, disk time.Duration }{
		{ms / 10, ms / 10, ms}, {ms, 3 * ms / 2, ms}, {ms / 10, ms / 10, 8 * ms}, {ms, 3 * ms / 2, 4 * ms},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			simulate(t, 2, 30, func(t *testing.T, f *fleet) {
				conditions := simnet.DefaultConditions()
				conditions.Latency, conditions.Jitter = c.oneWay, c.jitter
				f.SetConditions(conditions)
				for _, s := range f.servers {
					f.nodes[s].Handle(wire.KindIO, func(r *link.Request) { time.AfterFunc(rand.N(c.disk), func() { echo(r) }) })
				}
				f.linkUp()
				for _, n := range f.nodes {
					n.Monitor(nil)
				}
				gateway := f.nodes["g1"]
				const calls, lasting = 2000, 4 * time.Second
				start := gateway.Stats()
				time.Sleep(lasting)
				idle := gateway.Stats()
				for i := range calls {
					f.peer("g1", f.servers[i%len(f.servers)]).Call(wire.KindIO, nil, buf.Buf{}, nil)
					time.Sleep(rand.N(2 * lasting / calls))
				}
				end := gateway.Stats()
				extra := int(end.Frames-idle.Frames) - int(idle.Frames-start.Frames) - calls
				t.Logf("%d more frames for %d calls, %d searches", extra, calls, end.Searches-idle.Searches)
				if extra > calls/8 || end.Searches-idle.Searches > calls/200 || end.Detours > idle.Detours { // a ping brings a pong, and often an acknowledgement
					t.Errorf("a healthy network cost too much: %+v", end)
				}
			})
		})
	}
}
