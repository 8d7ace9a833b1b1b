package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A displaced write may have landed. Its repeat is safe only because no other write to its bytes was open beside it.
func TestNoWriteIsOpenBesideAnotherToItsBytes(t *testing.T) {
	var resume func(wire.Code, time.Time)
	d := newDispatcher(nowhere{})
	n := numbering{dispatcher: d, units: map[cluster.UnitID]*sequence{}, displaced: func(_ *piece, repeatable bool, r func(wire.Code, time.Time)) {
		if resume = r; !repeatable {
			t.Error("a displaced write may not be repeated")
		}
	}}
	connection := new(atomic.Bool)
	write := func(offset int64) *piece {
		p := &piece{io: wire.IO{Op: wire.Write, Offset: offset, Length: 4096}, terms: terms{givenUp: connection}, done: func(wire.Code, []byte, buf.Buf) {}}
		n.submit(p)
		return p
	}
	end := func(p *piece, code wire.Code) { d.answer(p, p.attempt, preamble{}, code, nil, buf.Buf{}) }
	expect := func(when string, want ...int64) (underWay []*piece) {
		t.Helper()
		var offsets []int64
		for p := range d.pieces.all() {
			underWay, offsets = append(underWay, p), append(offsets, p.io.Offset)
		}
		if !slices.Equal(offsets, want) {
			t.Fatalf("%s, the writes under way are at %v, want %v", when, offsets, want)
		}
		return underWay
	}

	first, neighbour, _ := write(4096), write(8192), write(1)
	expect("at first", 4096, 8192)
	end(neighbour, wire.OK)
	end(first, wire.Displaced)
	expect("while one is displaced")
	resume(wire.OK, time.Now())
	end(expect("while it is repeated", 4096)[0], wire.OK)
	expect("once it is answered", 1)
}

func TestAWritersOpenTrimsFitItsWindow(t *testing.T) {
	n := numbering{dispatcher: newDispatcher(nowhere{}), generation: 1, units: map[cluster.UnitID]*sequence{}}
	var trims []*piece
	for at := range int64(4) {
		p := &piece{io: wire.IO{Op: wire.Zero, Offset: at * 3 << 30, Length: 3 << 30}, done: func(wire.Code, []byte, buf.Buf) {}}
		n.submit(p)
		trims = append(trims, p)
	}
	for i, p := range trims {
		if held := i + 2; held < len(trims) && trims[held].io.Writer.Seq != 0 {
			t.Fatalf("trim %d was sent beside two others", held)
		}
		if stamp := p.io.Writer; !stamp.Valid() || stamp.Seq != uint64(i+1)*p.io.Numbers() || stamp.Seq+1-p.io.Numbers() < stamp.LowWater {
			t.Fatalf("trim %d has the stamp %+v", i, stamp)
		}
		p.done(wire.OK, nil, buf.Buf{})
	}
}

func TestAHeldWriteIsReplacedOnlyByOneJustLikeIt(t *testing.T) {
	d := newDispatcher(nowhere{})
	n := numbering{dispatcher: d, units: map[cluster.UnitID]*sequence{}}
	one, another := new(atomic.Bool), new(atomic.Bool)
	var sent, answered []byte
	write := func(name byte, length int64, connection *atomic.Bool) {
		n.submit(&piece{io: wire.IO{Op: wire.Write, Length: length}, body: buf.Buf{B: []byte{name}}, terms: terms{givenUp: connection},
			done: func(wire.Code, []byte, buf.Buf) { answered = append(answered, name) }})
	}
	for _, name := range []byte("abcd") {
		write(name, 4096, one)
	}
	write('e', 512, one)
	write('f', 4096, one)
	write('g', 4096, another)
	write('h', 4096, one)
	for p := d.pieces.first; p != nil; p = d.pieces.first {
		sent = append(sent, p.body.B...)
		d.answer(p, p.attempt, preamble{}, wire.OK, nil, buf.Buf{})
	}
	if string(sent) != "adefgh" || string(answered) != "abcdefgh" {
		t.Errorf("%s were sent, and %s answered", sent, answered)
	}
}

func TestWritesToOneBlockWithNoRouteEachFailAtTheirOwnDeadline(t *testing.T) {
	const deadline, writes = 15 * time.Second, 4
	synctest.Test(t, func(t *testing.T) {
		d := newDispatcher(nowhere{})
		n := numbering{dispatcher: d, units: map[cluster.UnitID]*sequence{}}
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		defer running.Wait()
		defer stop()
		running.Go(func() { d.run(ctx) })
		took := make(chan time.Duration, writes)
		for range writes {
			began := time.Now()
			n.submit(&piece{io: wire.IO{Op: wire.Write, Length: 4096}, terms: terms{}.lasting(began, deadline),
				done: func(wire.Code, []byte, buf.Buf) { took <- time.Since(began) }})
			time.Sleep(2 * time.Second)
		}
		for i := range writes {
			if took := <-took; took < deadline || took > deadline+2*reviewEvery {
				t.Errorf("write %d failed after %v", i, took)
			}
		}
	})
}
