package placement

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Rebuild ended a restore until format 5.
type Rebuild struct {
	Servers []Inventory
	// Gone names the servers whose data the operator gives up.
	Gone []string
	// Catalog merges those of Servers, whose own are then left empty.
	// Entries of formats 1 and 2 have none, and go by the backup and the heads alone.
	Catalog *catalog5 `cbor:",omitempty"`
	// Spread is a random number of further volume IDs to skip, since another restore may have had the same backup
	// and none of these disks. Entries before format 5 lack it.
	Spread uint16 `cbor:",omitempty"`
	// Leap is the same for epochs. It is needed only if servers are gone.
	Leap cluster.Epoch `cbor:",omitempty"`
}

// plainRebuild has the default encoding, which entries before format 4 use.
type plainRebuild Rebuild

// MarshalCBOR deflates a Rebuild. The largest cluster's would otherwise not fit in an entry.
func (r *Rebuild) MarshalCBOR() ([]byte, error) {
	return wire.Marshal(wire.Deflate((*plainRebuild)(r))), nil
}

// UnmarshalCBOR reads either encoding.
func (r *Rebuild) UnmarshalCBOR(b []byte) error {
	var deflated []byte
	if wire.Unmarshal(b, &deflated) != nil {
		return wire.Unmarshal(b, (*plainRebuild)(r))
	}
	return wire.Inflate(deflated, (*plainRebuild)(r))
}

// catalog5 is all the servers' catalogs, as the leader merged them.
type catalog5 struct {
	wire.Catalog
	Choices []choice5 `cbor:",omitempty"`
	// Forked is set only if the log had two histories. It is the last epoch
	// that they share, and Branches has the descriptions from after it that the backup lacks.
	Forked   cluster.Epoch    `cbor:",omitempty"`
	Branches []wire.Described `cbor:",omitempty"`
	// Replaced goes with Forked. It has the volumes that the backup's own history has described again in Branches.
	Replaced []cluster.VolumeID `cbor:",omitempty"`
	// Returned has the descriptions from before the last restore, oldest first.
	Returned []wire.Described `cbor:",omitempty"`
	// Spared has the volumes that share an ID with a destroyed one or that Rivals keep, and Clash names two that both exist.
	Spared []cluster.VolumeID `cbor:",omitempty"`
	Clash  string             `cbor:",omitempty"`
	// Rivals names the servers that ran under a restore of which the last one knew nothing.
	Rivals []string `cbor:",omitempty"`
	// RanUnder has the last restore that each server's disk knows of, by the server's name.
	RanUnder map[string]cluster.Epoch `cbor:",omitempty"`
	// Opposed is set if there are Rivals or the backup is of such a restore. Disputed then has the volumes that only one side has destroyed.
	Opposed  bool               `cbor:",omitempty"`
	Disputed []cluster.VolumeID `cbor:",omitempty"`
	// Contested is as in cluster.Contested.
	Contested []cluster.RevokedName `cbor:",omitempty"`
}
