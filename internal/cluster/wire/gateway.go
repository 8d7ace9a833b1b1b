package wire

import (
	"time"

	"causeway/internal/cluster"
)

// FailoverHint tells a secondary that requests are waiting on its units' primaries.
// It is only a hint to look: the secondary and the managers judge.
type FailoverHint struct {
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

// Attach is a workstation's call to a gateway about a volume. With none of
// Register, Own, Leave and Answer, it is a heartbeat.
type Attach struct {
	// Volume is the name to look up while ID is zero.
	Volume string
	ID     cluster.VolumeID
	// Since is an epoch in which the volume existed. A gateway that is behind it says Busy, and not NotFound.
	Since cluster.Epoch
	// Process names this start of the attach, and Stopping is set in its last call.
	Process  cluster.Nonce
	Stopping bool `cbor:",omitempty"`
	// The gateway passes these on to the leader. For Register it also settles the earlier writers.
	Register *Register `cbor:",omitempty"`
	Own      *Own      `cbor:",omitempty"`
	Leave    *Leave    `cbor:",omitempty"`
	Answer   *Question `cbor:",omitempty"`
	// Receipts are for the gateway to keep, as if it had been given them itself.
	Receipts map[cluster.UnitID]Receipt `cbor:",omitempty"`
	// Stuck is for the gateway to add to its Survey.
	Stuck []cluster.UnitID `cbor:",omitempty"`
}

// Attached answers Attach.
type Attached struct {
	Cluster  cluster.Nonce
	Epoch    cluster.Epoch
	Joined   cluster.Epoch // names the gateway's process
	Volume   cluster.Volume
	ReadOnly bool
	Deadline time.Duration
	// Questions are about writers of the caller's identity, which may be its own.
	Questions  []Question `cbor:",omitempty"`
	Registered Registered
	Owning     Owning
}
