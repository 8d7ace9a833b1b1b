package procs

const (
	// Small is the largest request that others give way to.
	Small = 64 << 10
	// Slice is about how much large work to do between two calls of GiveWay.
	Slice = 256 << 10
)
