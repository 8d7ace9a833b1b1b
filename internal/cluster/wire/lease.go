package wire

import (
	"time"

	"causeway/internal/cluster"
)

// These are part of level 7, since a server and the leader must agree on them. See replica/lease.go.
const (
	// LeaseTerm is how long a server may serve its only copies after it sent a Lease that was granted.
	LeaseTerm = 5 * time.Second
	// LeaseWait outlasts LeaseTerm on a clock that runs up to a fifth faster.
	LeaseWait = 6 * time.Second
)

// Lease asks a manager or a gateway to agree that no later process has joined in a server's name.
// With no Receipts it renews the server's lease. Otherwise it renews nothing, and has those kept.
type Lease struct {
	Cluster  cluster.Nonce
	Joined   cluster.Epoch
	Receipts Receipts `cbor:",omitempty"`
}

// Granted answers a Lease. A manager that renews a lease says which voters it is one of, as in Stood.
// Any other answer is empty, and counts among those that the server has asked.
type Granted struct {
	Roster uint64 `cbor:",omitempty"`
	Voters int    `cbor:",omitempty"`
}
