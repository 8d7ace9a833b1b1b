package gateway

import (
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestWhichDisplacedWritesMayBeRepeated(t *testing.T) {
	var repeatable []bool
	n := numbering{dispatcher: newDispatcher(nowhere{}), units: map[cluster.UnitID]*sequence{},
		displaced: func(_ *piece, yes bool, _ func(wire.Code, time.Time)) { repeatable = append(repeatable, yes) }}
	connection := new(atomic.Bool)
	write := func(block int64) *piece {
		p := &piece{io: wire.IO{Op: wire.Write, Offset: block * 4096, Length: 4096}, givenUp: connection, done: func(wire.Code, []byte, buf.Buf) {}}
		n.submit(p)
		return p
	}
	end := func(p *piece, code wire.Code) { p.done(code, nil, buf.Buf{}) }

	alone := write(0)
	end(write(1), wire.OK)
	afterAnother := write(1)
	overtaken := write(2)
	end(write(2), wire.OK)
	earlier, overtaking := write(3), write(3)
	end(earlier, wire.OK)
	besideAnother, _ := write(4), write(4)
	for _, p := range []*piece{alone, afterAnother, overtaken, overtaking, besideAnother} {
		end(p, wire.Displaced)
	}
	if want := []bool{true, true, false, false, false}; !slices.Equal(repeatable, want) {
		t.Errorf("they were repeatable: %v, want %v", repeatable, want)
	}
	if write(0).io.Writer.Seq != 0 {
		t.Error("a write did not wait for a displaced one to its block")
	}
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
