package fair_test

import (
	"testing"
	"time"
)

// meanPiece plays a greedy client beside a quiet one, on wide ports, once slow has changed the world.
func meanPiece(seed uint64, writes bool, slow func(*world)) int64 {
	w := newWorld(seed, 6, 2)
	quiet := &client{gateway: w.gateways[0], size: 4 * kib, depth: 4, unit: 4 * mib, rate: 200 * kib, random: true}
	greedy := &client{gateway: w.gateways[1], size: mib, depth: 16, unit: 4 * mib, random: true}
	quiet.Writes, greedy.Writes = writes, writes
	w.place(quiet, 6)
	w.place(greedy, 12)
	w.setPorts(3000 * mib)
	slow(w)
	w.start(quiet)
	w.start(greedy)
	w.run(10 * time.Second)
	greedy.got, greedy.pieces = 0, 0
	w.run(10 * time.Second)
	return greedy.got / greedy.pieces
}

func TestBusyProcessorsAndSlowSyncsAreNotGivenShortPieces(t *testing.T) {
	t.Parallel()
	for name, slow := range map[string]func(*world){
		"processors": func(w *world) { w.starved = 6 * ms },
		"syncs":      func(w *world) { w.sync = 50 * ms },
	} {
		for seed := range uint64(6) {
			writes := seed%2 == 0
			if piece := meanPiece(seed, writes, slow); piece < 200*kib {
				t.Errorf("%s, seed %d: pieces have %d KiB", name, seed, piece/kib)
			}
		}
	}
}
