package wire

import "causeway/internal/cluster"

// Listing is a kind of cache that has no writer of its own. The log remembers it all the same, since its client may return with it.
type Listing uint8

const (
	// ListViewer is an iSCSI initiator with a write-protected disk. Its Leave ends the listing.
	ListViewer Listing = iota + 1
	// ListTag is the tag of a process on an attach's socket. It is refused as a plain client with that tag would be.
	ListTag
	// ListSnapshotReader is a connection to a snapshot. Its Leave ends the listing.
	ListSnapshotReader
)

// NamedSnapshot is what a snapshot's name meant as a client opened it.
type NamedSnapshot struct {
	Name string
	ID   cluster.SnapshotID
}
