package store

// A clone's unit has one more layer below its layer 0, up to LayerTable.Inherited: its parent's snapshot, which is
// in other stores. So there a hole in layer 0 is not zeros, and that layer has zeroed blocks like any other.

// Inherited returns the blocks of a chunk that are the parent's, given the table's Inherited and those that some layer covers.
func Inherited(end, chunk int64, covered Mask) Mask {
	reach := min(end-chunk*chunkSize, chunkSize)
	if reach <= 0 {
		return Mask{}
	}
	return Span(0, int(reach/blockSize)).Without(covered)
}

// overParent reports whether a chunk, in any layer, has a parent's below it.
func (u *unit) overParent(number int64) bool {
	return u != nil && u.stack != nil && number%layerChunks*chunkSize < u.stack.table.Inherited
}
