package wire

import (
	"time"

	"causeway/internal/cluster"
)

// Nudge tells a secondary that requests are waiting on its units' primaries.
// It is only a hint to look: the secondary and the managers judge.
type Nudge struct {
	// Silent units' primaries do not answer the gateway.
	Silent []cluster.UnitID
	// Stalled units' primaries answer, but have served nothing for StallAfter.
	Stalled []cluster.UnitID
}

// Seen asks a gateway for the highest Receipt that it has for each unit.
// The answer is a map[cluster.UnitID]Receipt.
type Seen struct {
	Units []cluster.UnitID
}

// Attach asks a gateway about a volume, for a workstation.
type Attach struct {
	Volume string
	// NewWriter also asks for a generation.
	NewWriter bool
}

// Attached answers Attach.
type Attached struct {
	Volume     cluster.Volume
	ReadOnly   bool
	Generation cluster.Generation
	Deadline   time.Duration
}
