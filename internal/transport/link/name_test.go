package link_test

import (
	"testing"

	"causeway/internal/base/buf"
	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

func TestACallKeepsItsNameOnADetour(t *testing.T) {
	simulate(t, 1, 2, func(t *testing.T, f *fleet) {
		f.linkUp()
		arrived := make(chan *link.Request, 64)
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) { arrived <- r })
		f.peer("g1", "s1").Call(wire.KindIO, nil, buf.Buf{}, nil)
		first := <-arrived
		f.cut("g1", "s1")
		second := <-arrived
		if first.Name() == nil || first.Name() != second.Name() {
			t.Errorf("it is called %v, and then %v", first.Name(), second.Name())
		}
		echo(first)
		echo(second)
	})
}

func TestNoTwoCallsShareAName(t *testing.T) {
	simulate(t, 2, 1, func(t *testing.T, f *fleet) {
		names := make(chan any, 64)
		f.nodes["s1"].Handle(wire.KindIO, func(r *link.Request) {
			names <- r.Name()
			echo(r)
		})
		f.mustCall(f.peer("g1", "s1"), wire.KindIO)
		f.mustCall(f.peer("g1", "s1"), wire.KindIO)
		f.mustCall(f.peer("g1", "s1").On(link.Bulk), wire.KindIO)
		f.mustCall(f.peer("g2", "s1"), wire.KindIO)
		f.nodes["g1"].Close()
		f.mustCall(f.start("g1").Peer("s1", link.Main), wire.KindIO)
		distinct := map[any]bool{}
		for len(names) > 0 {
			distinct[<-names] = true
		}
		if len(distinct) != 5 {
			t.Errorf("five calls have %d names", len(distinct))
		}
	})
}
