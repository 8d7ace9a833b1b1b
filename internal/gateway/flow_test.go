package gateway

import (
	"slices"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Workstations that attach can keep a unit busy for ever.
func TestForwardedPiecesTakeNoRoomFromTheGatewaysOwn(t *testing.T) {
	d := newDispatcher(nowhere{})
	read := func(from source) *piece {
		p := &piece{io: wire.IO{Op: wire.Read, Length: cluster.ChunkSize}, source: from}
		d.submit(p)
		return p
	}
	const window = flowBytes / cluster.ChunkSize
	for range 2 * window {
		read(forwarder)
	}
	first := read(thisProcess)
	for range window {
		read(thisProcess)
	}
	if n := len(slices.Collect(d.pieces.all())); n != 3*window {
		t.Fatalf("%d pieces are under way, want %d", n, 3*window)
	}
	if d.remove(first); len(first.flow.queue) > 0 {
		t.Error("the room that a piece left went to nobody")
	}
}
