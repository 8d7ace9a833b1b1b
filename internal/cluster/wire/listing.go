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
	// ListProcesses, from level 9, is a socket's token file. Register.Process, if set, is refused if another socket has it as outdated.
	ListProcesses
)

// TokenFile is what an attach remembers of the processes that have used its socket.
type TokenFile struct {
	FileCopy
	// Processes leaves out those that have exited. Newest is the highest generation in the file, theirs included.
	Processes []HostProcess
	Newest    cluster.Generation
	// Exited has those of earlier answers' Neighbours that are known to have ended.
	Exited []cluster.Nonce `cbor:",omitempty" json:",omitempty"`
}

// FileCopy names one reading of a token file.
type FileCopy struct {
	// Place names the socket, and Attach the process that serves it. Number is higher for each later reading by that process.
	Place, Attach cluster.Nonce
	Number        uint64
	// Host names this start of the socket's host.
	Host cluster.Nonce `cbor:",omitempty" json:",omitempty"`
}

// HostProcess is a process and its token.
type HostProcess struct {
	// Name is the same at every attach of its host.
	Name, Token cluster.Nonce
	// Generation is zero if the process has cached another volume.
	Generation cluster.Generation
	// Local is the frontend.Process, by which another attach of that host can see whether it has exited.
	Local string `cbor:",omitempty" json:",omitempty"`
}

// NamedSnapshot is what a snapshot's name meant as a client opened it.
type NamedSnapshot struct {
	Name string
	ID   cluster.SnapshotID
}
