package wire

import "causeway/internal/cluster"

// Latest asks a manager or a gateway to agree that no later process has joined in a server's name,
// and to keep the Receipts of its only copies. See replica/quorum.go.
type Latest struct {
	Cluster  cluster.Nonce
	Joined   cluster.Epoch
	Receipts Receipts `cbor:",omitempty"`
}

// Granted answers Latest. A manager says which voters it is one of, as in Stood.
// A gateway's answer is empty, and counts among those that the server has asked.
type Granted struct {
	Roster uint64 `cbor:",omitempty"`
	Voters int    `cbor:",omitempty"`
}
