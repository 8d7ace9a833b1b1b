package wire

import "causeway/internal/cluster"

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
	// From level 9, either of these asks for another number. Missing counts the bytes that a copy lacks, since nobody could read them.
	// RowChunks counts the rows of so many chunks that have any data, in any layer.
	Missing   bool `cbor:",omitempty"`
	RowChunks int  `cbor:",omitempty"`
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
