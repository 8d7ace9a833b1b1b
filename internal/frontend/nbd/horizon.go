package nbd

import (
	"sync/atomic"

	"causeway/internal/frontend"
)

// horizon bounds how far a connection looks for an answer of one extent. QEMU asks for each extent in turn, about all the
// rest of the volume, and mapping that costs as much as listing every extent. A shorter answer is a whole one.
type horizon struct{ bytes atomic.Int64 } // zero means no bound

// horizonExtents is about how many extents lie within the horizon.
const horizonExtents = 16

func (h *horizon) limit(length int64) int64 {
	if bytes := h.bytes.Load(); bytes > 0 {
		return min(length, bytes)
	}
	return length
}

// learn takes the first extents that were found, merged.
func (h *horizon) learn(extents []frontend.Extent) {
	const longestRequest = 1 << 32
	switch {
	case len(extents) > horizonExtents:
		var span int64
		for _, e := range extents[:horizonExtents] {
			span += e.Length
		}
		h.bytes.Store(span - span%frontend.BlockSize) // an answer must keep the request's alignment
	case len(extents) == 1:
		h.bytes.Store(min(h.bytes.Load()*horizonExtents, longestRequest))
	}
}
