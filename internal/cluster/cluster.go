// Package cluster is the vocabulary that every node shares: identifiers and
// the records that the managers' log hands out. It has no behaviour beyond
// questions about those records, and the checking of settings.
package cluster

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
)

const (
	// BlockSize is the range that is checksummed, never torn and linearizable.
	BlockSize = 4 << 10
	// ChunkSize is the range that carries a version. No read or write between
	// nodes crosses a chunk boundary, counted from the start of its unit.
	ChunkSize = 1 << 20
	// MaxUnitSize bounds a unit.
	MaxUnitSize = 2 << 40
)

type (
	// Epoch numbers the changes that the log commits. It only grows.
	Epoch uint64
	// NodeID is given to a server or gateway when it first joins. IDs are
	// dense, start at 1 and are never reused. Zero means no node.
	NodeID uint32
	// VolumeID is never reused, even for a volume of the same name.
	VolumeID uint32
	// UnitID is a volume's ID in the upper half and the unit's index in the lower.
	UnitID uint64
	// Generation names a writer. The log issues each once, in rising order.
	Generation uint64
	// Nonce is a random, non-zero name: for one start of one process, a cluster, a log or a command.
	Nonce uint64
)

// NewNonce draws a nonce.
func NewNonce() Nonce { return Nonce(rand.Uint64() | 1) }

// UnitOf names a volume's unit.
func UnitOf(v VolumeID, index int) UnitID { return UnitID(v)<<32 | UnitID(uint32(index)) }

// Volume returns the volume that the unit is part of.
func (u UnitID) Volume() VolumeID { return VolumeID(u >> 32) }

// Index returns the unit's position in its volume.
func (u UnitID) Index() int { return int(uint32(u)) }

func (u UnitID) String() string { return fmt.Sprintf("%d/%d", u.Volume(), u.Index()) }

// Role is what a certificate entitles its holder to do.
type Role string

// The roles. A client is a workstation; an admin is an operator.
const (
	Manager Role = "manager"
	Server  Role = "server"
	Gateway Role = "gateway"
	Client  Role = "client"
	Admin   Role = "admin"
)

// Identity is what a certificate proves.
type Identity struct {
	Name string
	Role Role
}

// Address says where a node listens for links.
type Address struct {
	Identity
	Rack string // servers only
	Addr string // host:port
}

// Node is the log's record of a server or gateway.
type Node struct {
	Address
	ID NodeID
	// Joined is the epoch at which the node's running process joined. The log
	// takes a server's requests only from that process.
	Joined Epoch
	// Boot is that process.
	Boot Nonce
	// Down is set while a committed verdict says that nobody reaches the node.
	Down bool
	// Slow is set while a committed verdict says that the server is far slower than its partners.
	Slow bool `cbor:",omitempty"`
	// Failed is set from a server's report that its disk has stopped, until it next joins.
	Failed bool
	// Fenced is the epoch that fenced this gateway, or zero. Servers refuse a
	// fenced gateway, and it hands its clients' requests to another.
	Fenced Epoch
	// Draining is set by an operator: a server gives up its units, and a
	// gateway fails its health check and takes no new clients.
	Draining bool
	// Avoid lists the servers that this gateway must reach by a detour.
	Avoid []NodeID
	// Removed nodes keep their ID and take no further part.
	Removed bool
}

// Volume is one NBD export.
type Volume struct {
	ID       VolumeID
	Name     string
	Size     int64
	UnitSize int64 // a multiple of BlockSize; never changes once it is known
	// Shared lets several clients write at once. It is off because two mounts of an ordinary file system destroy it
	// (journal/design/owners.md). Turn it on for live migration or a cluster file system. It is not for speed, and no gain was measured.
	Shared bool
	// SharedAt is the fence's horizon as of the last change of Shared, or swap of data. A process behind an attach may not write from a cache older than that.
	SharedAt Generation `cbor:",omitempty"`
	// Readers and Writers hold certificate names and networks (CIDR) that may
	// use the volume. With both empty, every admitted client may write.
	Readers, Writers []string
	// SizesUnknown is set on a volume that a restore found on disks which do not
	// describe it. It stays closed until an operator has stated Size and UnitSize.
	SizesUnknown bool `cbor:",omitempty"`
	// Swapped is the last epoch in which an operator replaced some of its data with a copy that was set aside.
	Swapped Epoch `cbor:",omitempty"`
}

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
}

// Clients is what a restore must know of a volume's plain clients and guests, besides its last writer.
type Clients struct {
	// Listed has a shared volume's outdated clients, and the guests that have taken their places.
	// Of any other volume it has the guests. Complete means that none is missing, but for outdated ones that an earlier restore did not know.
	Listed   []Remembered `cbor:",omitempty"`
	Complete bool         `cbor:",omitempty"`
	// Restricted means that a restore has left a shared volume only to the identities in Vouched.
	Restricted bool     `cbor:",omitempty"`
	Vouched    []string `cbor:",omitempty"`
	// Released is the last generation from which an attach's socket may then not go on either.
	Released Generation `cbor:",omitempty"`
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
}

// Units returns how many units the volume has.
func (v *Volume) Units() int {
	if v.Size == 0 { // only its ID is known
		return 0
	}
	return int((v.Size + v.UnitSize - 1) / v.UnitSize)
}

// Head is a position in a unit's history of writes. Of two current copies,
// the one with the higher head holds all that the other does.
type Head struct {
	Epoch Epoch
	Seq   uint64
}

// Compare orders heads like cmp.Compare.
func (h Head) Compare(o Head) int {
	return cmp.Or(cmp.Compare(h.Epoch, o.Epoch), cmp.Compare(h.Seq, o.Seq))
}

// Unit is the log's record of where a unit lives. Any change to it takes a new Epoch.
type Unit struct {
	ID     UnitID
	Epoch  Epoch
	Size   int64 // the volume's UnitSize
	Shared bool
	// Born is the epoch that created the unit.
	Born Epoch
	// Primary orders the unit's writes. Unless Lost, it holds every acknowledged write.
	Primary NodeID
	// Secondary is in another rack. Unless Degraded, it holds every
	// acknowledged write. It is never zero.
	Secondary NodeID
	// Degraded is the approval for Primary to acknowledge writes alone.
	Degraded bool
	// Floor is a head that each current copy is known to have reached, so a
	// restarted one that is below it is on an old disk. It alone can rise within an Epoch.
	Floor Head
	// Lost is set when the only current copy came back on an old or empty
	// disk. Nobody serves, copies or deletes the unit until that is resolved.
	Lost bool
	// Lacking is set while Primary, the only current copy, has said that its
	// disk lacks writes. It serves nothing until it has had this cleared.
	Lacking bool
	// Accepted is the epoch at which an operator last told Primary to serve what it has,
	// whatever writes the floor and the gateways' receipts show it to lack.
	Accepted Epoch
	// Swapped is the last of those that went back to a copy which was set aside. It is here, and not only on
	// the volume, so that a gateway which has the record from a server routes no earlier connection to that copy.
	Swapped Epoch `cbor:",omitempty"`
	// Incomplete is set once an operator has accepted a copy that was empty or
	// partly filled. A chunk that the unit does not have is then an error, not zeros.
	Incomplete bool `cbor:",omitempty"`
	// InUse, unless zero, is how much of an Incomplete unit its volume then reached into. Nothing beyond that was lost.
	InUse int64 `cbor:",omitempty"`
	// Aside lists the copies that an operator passed over in accepting another, or that the log cannot account for.
	// Nothing changes or deletes one, even on Secondary, until an operator says so.
	Aside []Aside `cbor:",omitempty"`
	// Awaited lists the servers whose copies were set aside by a `disk-lost`, and then forgotten.
	Awaited []Awaited `cbor:",omitempty"`
	// Side, while Lost, limits which copies are offered to an operator. It is set if two restores went on without each other's servers.
	Side *Side `cbor:",omitempty"`
	// Sources have left the unit, but keep their copies: those may have blocks that
	// could not be read for the copies that replaced them.
	Sources []NodeID `cbor:",omitempty"`
	// Dropped lists the last few servers whose copies a decision has made needless. No other may delete one.
	Dropped []NodeID `cbor:",omitempty"`
	// Rival is set when a current copy's server joins while its last process may still be running elsewhere.
	// It is the epoch of that join, and is cleared once every gateway has heard of it.
	Rival Epoch `cbor:",omitempty"`
	// Target is receiving the unit in order to replace Leaving, which is
	// Primary or Secondary. Target is not a current copy.
	Target, Leaving NodeID
	// Paused stops the copying to Target, which keeps what it has.
	Paused bool
}

// Aside is a copy that has been set aside. Incomplete is as its unit was until then.
type Aside struct {
	Server     NodeID
	Incomplete bool `cbor:",omitempty"`
	// InUse, unless zero, is as its unit's was too.
	InUse int64 `cbor:",omitempty"`
	// Declared is set if it was kept in case the server's disk, which an operator declared lost, turns up.
	Declared bool `cbor:",omitempty"`
	// Stale is set if the unit had already gone on without it, so that its head says nothing of acknowledged writes.
	Stale bool `cbor:",omitempty"`
	// Head and Since take its place once the disk has turned up. They are how far the copy had come, and in which term.
	Head  Head  `cbor:",omitzero"`
	Since Epoch `cbor:",omitempty"`
	// Shown is the epoch that recorded them.
	Shown Epoch `cbor:",omitempty"`
	// Spare is set if it was the only current copy until a move replaced it. The log frees it once two copies are current.
	Spare bool `cbor:",omitempty"`
	// Second is set if an operator went back to another copy, and this one was set aside beside the primary's.
	Second bool `cbor:",omitempty"`
	// Written is the epoch of its last write, if a Join or a restore has shown that.
	Written Epoch `cbor:",omitempty"`
}

// Side is the part of a cluster whose copies are offered for a whole volume. It never changes once it is in a record.
type Side struct {
	// Servers names those with its best copy of the unit. There are none if it has no copy.
	Servers []string `cbor:",omitempty"`
	// Head is that copy's, and Restored is the last restore of that side. By these a later restore knows a better copy on a disk that returns.
	Head     Head
	Restored Epoch `cbor:",omitempty"`
}

// Awaited goes by the name, which is on the disk: a server that was removed joins again under a new ID.
type Awaited struct {
	Server string
	// Declared is no earlier than the declaration.
	Declared Epoch
}

// AsideOn returns the copy that is set aside on a server, or nil.
func (u *Unit) AsideOn(id NodeID) *Aside {
	if i := slices.IndexFunc(u.Aside, func(a Aside) bool { return a.Server == id }); i >= 0 {
		return &u.Aside[i]
	}
	return nil
}

// Retained lists the servers that must keep a copy although it has no part in serving the unit.
func (u *Unit) Retained() (ids []NodeID) {
	for _, a := range u.Aside {
		ids = append(ids, a.Server)
	}
	return append(ids, u.Sources...)
}

// Current reports whether the log counts the server's copy as holding every acknowledged write.
func (u *Unit) Current(id NodeID) bool {
	return !u.Lost && (id == u.Primary || id == u.Secondary && !u.Degraded)
}

// Contested reports whether a server's earlier process may still be serving the unit. Nobody else serves it meanwhile.
func (u *Unit) Contested() bool { return u.Rival > u.Accepted }

// Holds reports whether the server keeps any copy of the unit, current or not.
func (u *Unit) Holds(id NodeID) bool {
	return id != 0 && (id == u.Primary || id == u.Secondary || id == u.Target || slices.Contains(u.Retained(), id))
}

// Covers reports whether the record can speak for a copy that one of an earlier epoch spoke for: no loss has been accepted since.
func (u *Unit) Covers(since Epoch) bool { return u.Accepted <= since }

// MayDelete reports whether the log has told the server to delete its copy.
func (u *Unit) MayDelete(id NodeID) bool { return slices.Contains(u.Dropped, id) }

// Delta brings a node's picture of the cluster up to Epoch. Each record
// replaces the one with the same ID. A gateway gets every volume and unit; a
// server gets no volumes, and the units that it holds, has just stopped holding or may delete.
type Delta struct {
	// Cluster is drawn at random when the log begins.
	Cluster Nonce
	Epoch   Epoch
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
	// Trashed goes only to gateways: those of DeletedVolumes that are in the trash, and so may come back.
	Trashed []VolumeID `cbor:",omitempty"`
	// Ended goes only to gateways. For each of Volumes that is shared, it has the fence's horizon as of the last release, restore or the like.
	Ended map[VolumeID]Generation `cbor:",omitempty"`
	// Described goes only to servers: the volumes of the units that they hold, to keep on disk.
	Described []Description `cbor:",omitempty"`
	// Entrusted lists those of them whose own servers are all down. The catalog keeps these even if nothing of them is held.
	Entrusted []VolumeID `cbor:",omitempty"`
	// Done is for a server's catalog too.
	Done []Done `cbor:",omitempty"`
	// Vacated is for a server's catalog too: names that volumes have given up, and by which clients may return. A full delta has them all.
	Vacated []string `cbor:",omitempty"`
	// Destroyed goes only to servers, to keep on disk, and only if Full. DeletedVolumes adds to it.
	Destroyed *Destroyed `cbor:",omitempty"`
	// DestroyedIn is the whole list if it comes with Destroyed, and otherwise has the spans of DeletedVolumes.
	DestroyedIn SeriesSpans `cbor:",omitempty"`
	// Choices is for a server's catalog too. A full delta has them all.
	Choices []Choice `cbor:",omitempty"`
	// Fences goes only to servers. One never takes the place of a higher one.
	Fences map[VolumeID]Fence `cbor:",omitempty"`
}
