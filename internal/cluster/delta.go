package cluster

// Delta brings a node's picture of the cluster up to Epoch. Each record
// replaces the one with the same ID. A gateway gets every volume and unit; a
// server gets no volumes, and the units that it holds, has just stopped holding or may delete.
type Delta struct {
	// Cluster is drawn at random when the log begins.
	Cluster Nonce
	Epoch   Epoch
	Level   Level
	// GapEnd is the epoch that followed the log's last gap, or zero.
	GapEnd Epoch `cbor:"Leap,omitempty"`
	// Gaps goes only to servers, to keep on disk. It has them all if Full, or if there is a new one.
	Gaps []Gap `cbor:",omitempty"`
	// Key checks the log's signatures. Only a server gets Signatures, which are of Units.
	Key        []byte   `cbor:",omitempty"`
	Signatures [][]byte `cbor:",omitempty"`
	// ReceiptKey, which only a gateway gets, is a wire.ReceiptKey.
	ReceiptKey []byte `cbor:",omitempty"`
	// Restored, which only a gateway gets, is the last epoch before the last restore, or zero.
	Restored Epoch `cbor:",omitempty"`
	// Reached, which only a server gets, is the signature of Epoch: see wire.Reached.
	Reached []byte `cbor:",omitempty"`
	// Full means that whatever is not listed does not exist, or is not held. That is no reason to delete it.
	Full     bool
	Settings *Settings // nil if unchanged
	Managers []Address // nil if unchanged
	// Revoked is the whole list; nil if unchanged.
	Revoked        *Revocations
	Nodes          []Node
	Volumes        []Volume
	Units          []Unit
	DeletedVolumes []VolumeID
	// Routes goes only to gateways, from level 8, in place of Units.
	Routes []Route `cbor:",omitempty" json:",omitempty"`
	// Sets, from level 8, has archives' sets: for a gateway those that are checked, and for a server those that it holds or has just stopped holding.
	Sets []*ShardSet `cbor:",omitempty" json:",omitempty"`
	// Trashed goes only to gateways: those of DeletedVolumes that are in the trash, and so may come back.
	Trashed []VolumeID `cbor:",omitempty"`
	// Ended goes only to gateways. For each of Volumes that is shared, it has the fence's horizon as of the last release, restore or the like.
	Ended map[VolumeID]Generation `cbor:",omitempty"`
	// Tenures goes only to gateways, from level 8. It has those that have begun.
	Tenures map[VolumeID]Tenure `cbor:",omitempty" json:",omitempty"`
	// Described goes only to servers: the volumes of the units that they hold, to keep on disk.
	Described []Description `cbor:",omitempty"`
	// Entrusted lists those of them whose own servers are all down. The catalog keeps these even if nothing of them is held.
	Entrusted []VolumeID `cbor:",omitempty"`
	// Done is for a server's catalog too.
	Done []Done `cbor:",omitempty"`
	// Groups is for a server's catalog too. It has them all, or is nil if none has changed.
	Groups *AccessGroups `cbor:",omitempty" json:",omitempty"`
	// Upkeep is for a server's catalog too. From level 7 it comes with Settings.
	Upkeep *Upkeep `cbor:",omitempty" json:",omitempty"`
	// Accepted goes only to servers, and only if Full. It is the last epoch in which a loss was accepted for any unit.
	Accepted Epoch `cbor:",omitempty" json:",omitempty"`
	// Vacated is for a server's catalog too: names that volumes have given up, and by which clients may return. A full delta has them all.
	Vacated []string `cbor:",omitempty"`
	// Destroyed goes only to servers, to keep on disk, and only if Full. DeletedVolumes adds to it.
	Destroyed *Destroyed `cbor:",omitempty"`
	// DestroyedIn is the whole list if it comes with Destroyed, and otherwise has the spans of DeletedVolumes.
	DestroyedIn SeriesSpans `cbor:",omitempty"`
	// Fences goes only to servers. One never takes the place of a higher one.
	Fences map[VolumeID]Fence `cbor:",omitempty"`
}
