package gateway

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Workstations that attach can keep a unit busy for ever.
func TestForwardedPiecesTakeNoRoomFromTheGatewaysOwn(t *testing.T) {
	d := newDispatcher(nowhere{})
	read := func(forwarded bool) *piece {
		p := &piece{io: wire.IO{Op: wire.Read, Length: cluster.ChunkSize}, forwarded: forwarded}
		d.submit(p)
		return p
	}
	const window = flowBytes / cluster.ChunkSize
	for range 2 * window {
		read(true)
	}
	first := read(false)
	for range window {
		read(false)
	}
	if len(d.pieces) != 3*window {
		t.Fatalf("%d pieces are under way, want %d", len(d.pieces), 3*window)
	}
	if d.remove(first); len(first.turn.flow.queue) > 0 {
		t.Error("the room that a piece left went to nobody")
	}
}

// The piece is turned away all along, while others of its flow are answered for a time.
func TestAnInstantOfServiceStartsNoDeadlineAfresh(t *testing.T) {
	const deadline = 15 * time.Second
	for _, c := range []struct{ answersFrom, answersUntil, fails time.Duration }{
		{12 * time.Second, 12100 * time.Millisecond, deadline},
		{0, time.Minute, time.Minute + deadline},
	} {
		d, began := newDispatcher(nowhere{}), time.Now()
		p := &piece{began: began, deadline: began.Add(deadline), attempt: manyAttempts}
		d.submit(p)
		var age time.Duration
		for ; !d.overdue(p, began.Add(age)); age += reviewEvery {
			p.turn.flow.answered = c.answersFrom <= age && age < c.answersUntil
		}
		if age < c.fails || age > c.fails+2*reviewEvery {
			t.Errorf("%+v: the piece failed at %v", c, age)
		}
	}
}
