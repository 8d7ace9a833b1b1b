package server

import (
	"sync/atomic"

	"causeway/internal/storage/store"
)

// While the managers are late, a primary takes writes with no sight of their receipt. If it was reverted with its memory, those writes
// take the heads of forgotten ones, and after a crash only their salts can show that (replica/salts.go). So the store keeps those
// salts, as it does for changes that are not agreed. journal/design/salts-of-unheard-writes.md has the choices.

// A unit keeps the salts of its last mostUnheard such changes. All of a server's keep mostUnheardInAll, which take up to 28 MiB.
const mostUnheard, mostUnheardInAll = 1 << 10, 1 << 18

// unheard is a unit's part in that. The unit's lock guards it.
type unheard struct {
	// isLate is set if the last request was admitted without the managers' answer.
	isLate bool
	// kept counts the changes since then that the store has been told to keep.
	kept  uint32
	inAll *atomic.Int64
}

// keepSalts takes a change on its way to the store.
func (h *unheard) keepSalts(op *store.Op) {
	switch {
	case !h.isLate:
		h.forget()
	case h.kept < mostUnheard && h.inAll.Load() < mostUnheardInAll:
		h.kept++
		h.inAll.Add(1)
	}
	op.Unagreed = max(op.Unagreed, h.kept)
}

func (h *unheard) forget() {
	if h.kept > 0 {
		h.inAll.Add(-int64(h.kept))
		h.kept = 0
	}
}
