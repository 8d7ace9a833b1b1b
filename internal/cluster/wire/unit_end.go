package wire

import "causeway/internal/cluster"

// KindUnitEnd, from level 7, takes a server's UnitEnd to the leader.
const KindUnitEnd Kind = 190

// UnitEnd asks how far a unit's volume reaches into it. The answer is a number of bytes.
type UnitEnd struct {
	Cluster cluster.Nonce
	// Seen is the last epoch that the server has heard of.
	Seen cluster.Epoch
	Unit cluster.UnitID
}
