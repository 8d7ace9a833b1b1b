package coder

import "sync/atomic"

type counters struct{ reads, decoded, built atomic.Uint64 }

// Counts are since the gateway started.
type Counts struct {
	// Reads counts the reads of shards for clients, and Decoded those of them that were answered from the other shards.
	Reads, Decoded uint64
	// BuiltBytes counts what was written to shards.
	BuiltBytes uint64
}

// Counts returns them.
func (c *Coder) Counts() Counts {
	return Counts{c.counts.reads.Load(), c.counts.decoded.Load(), c.counts.built.Load()}
}
