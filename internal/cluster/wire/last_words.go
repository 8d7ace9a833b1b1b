package wire

import (
	"math"
	"time"

	"causeway/internal/cluster"
)

// Opening counts the times that an attach's first client has come, or its last has gone.
// So of two that it has told to different gateways, the higher is the later.
type Opening uint64

// Stopped is the Opening of an attach that has ended.
const Stopped Opening = math.MaxUint64 - 1

// Open reports whether the attach had a client.
func (o Opening) Open() bool { return o%2 == 1 }

// LastWords asks a gateway, from level 7, for a LastWord of each credential that has attached a volume.
type LastWords struct {
	Volume cluster.VolumeID
	// Forget first drops those that had it open. An attach that lives says so again with its next heartbeat.
	Forget bool `cbor:",omitempty"`
	// Only, unless empty, limits that to some credentials.
	Only []string `cbor:",omitempty"`
}

// LastWord is the last that a gateway has heard from the attaches of one credential, and how long ago.
type LastWord struct {
	Identity string
	Process  cluster.Nonce
	Opening  Opening
	Age      time.Duration
	// Busy means that it was not Idle. That is all that an attach of c42e6f0d tells, which counts no Opening.
	Busy bool `cbor:",omitempty"`
}
