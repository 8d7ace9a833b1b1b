package gateway

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// maxExtents is as many as any front end passes on.
const maxExtents = 8192

// weave puts the maps of one group's units into the volume's order. They are in the order of Layout.Extents.
// Each may be only a prefix of what was asked for, or missing, so the result ends at the first byte that none describes.
func weave(l cluster.Layout, offset, length int64, maps [][]wire.Extent) (woven []frontend.Extent) {
	for turn, end := 0, offset+length; offset < end; turn++ {
		rest := &maps[turn%len(maps)]
		for runEnd := min(offset+l.Locate(offset).Length, end); offset < runEnd; {
			if len(*rest) == 0 {
				return woven
			}
			next := &(*rest)[0]
			part := frontend.Extent{Length: min(next.Length, runEnd-offset), Hole: next.Hole, Dirty: next.Dirty}
			var fits bool
			woven, fits = frontend.AppendExtent(woven, part, maxExtents)
			if !fits {
				return woven
			}
			offset += part.Length
			next.Length -= part.Length
			if next.Length == 0 {
				*rest = (*rest)[1:]
			}
		}
	}
	return woven
}
