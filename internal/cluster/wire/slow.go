package wire

import (
	"time"

	"causeway/internal/cluster"
)

// Work is what a disk or a link finished in a time for which it was kept busy.
type Work struct {
	// Steps each waited for the last: a disk's syncs, or a link's round trips.
	Steps int64
	// Ops are the reads and writes of a disk, which share its syncs.
	Ops, Bytes int64
	Took       time.Duration
}

// Slowness is a server's finding that it is far slower than its partners.
type Slowness struct {
	// Link is set if it is the server's network that is slow, and not its disk.
	Link bool `cbor:",omitempty"`
	Work
	// Quicker lists the servers that did SlowTimes as much. It is empty if an earlier process made the finding.
	Quicker []cluster.NodeID
}

const (
	// SlowTimes is how many times slower than its partners a slow server is.
	SlowTimes = 10
	// A Trial has TrialSteps steps of up to MaxTrialSize bytes, and lasts for MaxTrialTime at most.
	TrialSteps, MaxTrialSize, MaxTrialTime = 64, 256 << 10, 2 * time.Second
)

// Trial asks a server whether it can do a burst of work in time: synced writes, or
// with Link, round trips to a third server. The answer is a bool, or Busy if it cannot tell.
type Trial struct {
	Link   bool
	Size   int
	Within time.Duration
	// Calm fails a server whose own disk or process has lately paused for longer. It is zero if the asker is slow already.
	Calm time.Duration
}
