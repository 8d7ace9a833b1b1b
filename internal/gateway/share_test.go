package gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func readOf(unit int, done outcome) *piece {
	now := time.Now()
	return &piece{io: wire.IO{Op: wire.Read, Unit: cluster.UnitOf(1, unit), Length: 512}, terms: terms{}.lasting(now, 15*time.Second), done: done}
}

func TestDeepQueuesWaitInTheirFlows(t *testing.T) {
	const units, each = 1000, 250
	d, served := newDispatcher(nowhere{}), 0
	count := func(wire.Code, []byte, buf.Buf) { served++ }
	for i := range units * each {
		d.submit(readOf(i%units, count))
	}
	if d.pieces.len > sharedPieces+units {
		t.Errorf("%d pieces are under way", d.pieces.len)
	}
	before := d.pieces.len
	for range sharedPieces / (units + 1) {
		d.submit(readOf(units, count))
		if before++; d.pieces.len != before {
			t.Fatal("a read of another unit waits for those that stand still")
		}
	}
	for !d.pieces.empty() {
		d.answer(d.pieces.first, d.pieces.first.attempt, preamble{}, wire.OK, nil, buf.Buf{})
	}
	if want := units*each + sharedPieces/(units+1); served != want || d.flows.busy != 0 {
		t.Errorf("%d of %d were served, and %d flows are busy", served, want, d.flows.busy)
	}
}

// counting is nowhere, and counts how often it is asked.
type counting struct {
	nowhere
	asked int
}

func (c *counting) route(*piece) (hop, wire.Code) {
	c.asked++
	return hop{}, wire.OK
}

// Each unit may have a piece under way, so their number has no useful bound.
func TestReviewsOfVeryManyPiecesLeaveTimeForAnswers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const units = 100_000
		router := &counting{}
		d, began := newDispatcher(router), time.Now()
		var failed time.Duration
		for i := range units {
			p := readOf(i, func(wire.Code, []byte, buf.Buf) { failed = time.Since(began) })
			p.deadline = began.Add(time.Second)
			d.submit(p)
		}
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		d.run(ctx)
		if router.asked > 10*units || failed < time.Second || failed > 1500*time.Millisecond {
			t.Errorf("each piece was looked at %d times, and the last failed after %v", router.asked/units, failed)
		}
	})
}

func TestSlowReviewsLeaveTimeForAnswers(t *testing.T) {
	const took = 15 * time.Millisecond
	if rest := restAfterReview(sharedPieces, took); rest < 4*took {
		t.Errorf("a review of %v is followed by a rest of %v", took, rest)
	}
	if rest := restAfterReview(100, time.Minute); rest > reviewEvery {
		t.Errorf("a paused review of a few pieces is followed by a rest of %v", rest)
	}
}
