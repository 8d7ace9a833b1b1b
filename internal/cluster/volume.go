package cluster

// Volume is one NBD export.
type Volume struct {
	ID       VolumeID
	Name     string
	Size     int64
	UnitSize int64 // a multiple of BlockSize; never changes once it is known
	// Stripe is known whenever UnitSize is, and never changes either. See Layout.
	Stripe Stripe `cbor:",omitzero" json:",omitzero"`
	// Shared lets several clients write at once. It is off because two mounts of an ordinary file system destroy it
	// (journal/design/owners.md). Turn it on for live migration or a cluster file system. It is not for speed, and no gain was measured.
	Shared bool
	// SharedAt is the fence's horizon as of the last change of Shared or Name, or swap of data. A process behind an attach may not write from a cache older than that.
	SharedAt Generation `cbor:",omitempty"`
	// Readers and Writers hold certificate names and networks (CIDR) that may
	// use the volume. With both empty, every admitted client may write.
	Readers, Writers []string
	// Given is set if the lists name groups. Readers and Writers then have those groups' members in their place.
	Given *GivenLists `cbor:",omitempty" json:",omitempty"`
	// SizesUnknown is set on a volume that a restore found on disks which do not
	// describe it. It stays closed until an operator has stated Size and UnitSize.
	SizesUnknown bool `cbor:",omitempty"`
	// Swapped is the last epoch in which an operator replaced some of its data, by accepting a copy or rolling back.
	Swapped Epoch `cbor:",omitempty"`
	// Copies is how many each unit should have, or zero for MinCopies. The units follow a change of it one by one.
	Copies int `cbor:",omitempty" json:",omitempty"`
	// Limits are sorted by client, so the whole volume's is first.
	Limits []Limit `cbor:",omitempty" json:",omitempty"`
	// Parent is set in a clone until it is flattened. Inherited is the size that it began with, and never changes.
	Parent    Parent `cbor:",omitzero" json:",omitzero"`
	Inherited int64  `cbor:",omitempty" json:",omitempty"`
	// Flattened is set once it has been, from level 7.
	Flattened Flattening `cbor:",omitzero" json:",omitzero"`
	// Rollback is its last.
	Rollback Rollback `cbor:",omitzero" json:",omitzero"`
	// Archives, from level 8, is never changed in place.
	Archives []Archive `cbor:",omitempty" json:",omitempty"`
}

// CopyCount returns how many copies each unit should have.
func (v *Volume) CopyCount() int { return max(v.Copies, MinCopies) }

// Description is what a server keeps on disk about a volume.
type Description struct {
	Volume
	InTrash bool     `cbor:",omitempty"`
	Owner   *Writer  `cbor:",omitempty"`
	Barred  []string `cbor:",omitempty"`
	// Trashed is the epoch that put it in the trash, and TrashedAt the time of day in Unix nanoseconds.
	Trashed   Epoch `cbor:",omitempty"`
	TrashedAt int64 `cbor:",omitempty"`
	// LastWriter is the last owner's identity. A unit that knows a generation above Accounted has had a later writer.
	LastWriter string     `cbor:",omitempty"`
	Accounted  Generation `cbor:",omitempty"`
	// GuestsOnly means that an earlier restore has left the volume to LastWriter's guests, and not to its other clients.
	GuestsOnly bool    `cbor:",omitempty"`
	Dates      Dates   `cbor:",omitzero"`
	Clients    Clients `cbor:",omitzero"`
	Series     Series  `cbor:",omitempty"`
	// FormerNames are those by which its clients from before a rename may return.
	FormerNames []string `cbor:",omitempty" json:",omitempty"`
	// Retired, from level 7, has the snapshots' names by which readers of what has gone may return. An empty one stands for any.
	Retired []string `cbor:",omitempty" json:",omitempty"`

	// Processes, from level 9, has the latest that may have cached a volume of this name through an attach's socket.
	Processes []SocketProcess `cbor:",omitempty" json:",omitempty"`

	Snapshots Snapshots `cbor:",omitzero" json:",omitzero"`
}

// SocketProcess is a process as the log lists it. The fields are those of wire.HostProcess and wire.FileCopy.
type SocketProcess struct {
	Name, Token, Place, Attach Nonce
	OwnsAs                     Nonce `cbor:",omitempty" json:",omitempty"`
	Number                     uint64
	Local                      string `cbor:",omitempty" json:",omitempty"`
	Generation                 Generation
	Volume                     VolumeID
}

// Clients is what a restore must know of a volume's plain clients and guests, besides its last writer.
type Clients struct {
	// Listed has a shared volume's outdated clients, and the guests that have taken their places.
	// Of any other volume it has the guests. Complete means that none is missing, but for outdated ones that an earlier restore did not know.
	Listed   []Remembered `cbor:",omitempty"`
	Complete bool         `cbor:",omitempty"`
	// Restricted means that a restore has left a shared volume only to the identities in Vouched.
	// Of any other volume, from level 7, it means that there are outdated clients, and no last writer.
	Restricted bool     `cbor:",omitempty"`
	Vouched    []string `cbor:",omitempty"`
	// Released is the last generation from which an attach's socket may then not go on either.
	Released Generation `cbor:",omitempty"`
	// Hashed dates the last outdated tag that the log kept only as a hash. Listed lacks those.
	// It is zero if a restore would keep them all out anyway: the volume is not shared, and none has its last writer's identity.
	Hashed Generation `cbor:",omitempty"`
	// NamesGuests means, from level 8, that Listed has every outdated guest: none is hashed, or was lost in an earlier restore.
	NamesGuests bool `cbor:",omitempty" json:",omitempty"`
}

// Remembered is a client that may return with its cache, as the log lists it.
type Remembered struct {
	Identity    string
	Start, Boot Nonce `cbor:",omitempty"`
	Generation  Generation
	// Volume is the one that it opened. Outdated means that another has written there since, and Replaced says that of a later one of its name.
	Volume          VolumeID
	Outdated        bool     `cbor:",omitempty"`
	Replaced        VolumeID `cbor:",omitempty"`
	Guest, Untagged bool     `cbor:",omitempty"`
	// Departed means that it has no tag and has disconnected cleanly, so that it shuts out no other address.
	Departed bool `cbor:",omitempty" json:",omitempty"`
}

// Units returns how many units the volume has.
func (v *Volume) Units() int {
	if v.Size == 0 { // only its ID is known
		return 0
	}
	return v.Layout().Units(v.Size)
}
