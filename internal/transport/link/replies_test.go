package link_test

import (
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestASmallReplyPassesLargeOnes(t *testing.T) {
	simulate(t, 1, 1, func(t *testing.T, f *fleet) {
		const large = 12
		film := buf.Buf{B: make([]byte, 1<<20)}
		f.nodes["s1"].Handle(wire.KindVouch, func(r *link.Request) { r.Reply(wire.OK, nil, film) })
		f.Throttle("s1", 100<<20)
		p := f.peer("g1", "s1")
		_ = call(p, wire.KindIO, nil, buf.Buf{})
		var arrived atomic.Int32
		for range large {
			p.Call(wire.KindVouch, nil, buf.Buf{}, func(wire.Code, []byte, buf.Buf) { arrived.Add(1) })
		}
		time.Sleep(2 * ms)
		_ = call(p, wire.KindIO, nil, buf.Buf{B: make([]byte, 4<<10)})
		if first := arrived.Load(); first > 1 {
			t.Errorf("the small reply waited for %d large ones", first)
		}
		if time.Sleep(time.Second); arrived.Load() != large {
			t.Errorf("%d large replies arrived", arrived.Load())
		}
	})
}
