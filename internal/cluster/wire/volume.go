package wire

import (
	"math/rand/v2"

	"causeway/internal/cluster"
)

// Clients asks a gateway who has a volume open there. The answer lists
// their identities, with those that are looking its name up.
type Clients struct {
	Volume cluster.VolumeID
	Name   string
}

// Usage asks a server how many bytes it stores of some units. The answer has a number for each.
type Usage struct {
	Units []cluster.UnitID
	// Snapshot, from level 8, counts only its layers.
	Snapshot cluster.SnapshotID `cbor:",omitempty"`
	// Missing, from level 9, counts the bytes that a copy lacks, since nobody could read them.
	Missing bool `cbor:",omitempty"`
	// Rows, from level 9, asks instead for the numbers of the sampled rows in which any of the units has data, in any layer.
	Rows *RowSample `cbor:",omitempty"`
}

// RowSample cuts a volume into rows of Size bytes, and picks one of each OneIn adjacent rows.
type RowSample struct {
	Layout      cluster.Layout
	Size, OneIn int64
}

// Has reports whether a row is picked. The choice is scrambled, so that no stride of the data is in step with it.
func (s RowSample) Has(row int64) bool {
	return int64(rand.NewPCG(uint64(row/s.OneIn), 0).Uint64()%uint64(s.OneIn)) == row%s.OneIn
}

// LookUp asks the leader for the volume that has a name. The answer is a cluster.Volume. The code
// is NotFound if there is none, and Denied if the client's credential is revoked.
type LookUp struct {
	Cluster    cluster.Nonce
	Joined     cluster.Epoch // names the gateway's process
	Name       string
	Credential cluster.Credential `cbor:",omitzero"`
	// Snapshot, if set, names one of that volume's.
	Snapshot string `cbor:",omitempty"`
}

// LookedUp answers a LookUp. Snapshot is zero unless the volume has a ready one of that name.
type LookedUp struct {
	cluster.Volume
	Snapshot cluster.Snapshot `cbor:",omitzero"`
	// Earlier has the ready snapshots from before that one.
	Earlier []cluster.Snapshot `cbor:",omitempty"`
}
