package wire

import (
	"hash/crc32"

	"causeway/internal/cluster"
)

// MaxReported bounds ReachabilityReport.Stuck and Users, and so the size of a report.
const MaxReported = 512

// User is a client of a volume, by a checksum of its identity.
type User struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Client uint32
	// Process is an attach's own. It is zero for a plain connection, whose return looks like a second client of its identity.
	Process cluster.Nonce
}

// UserOf returns an identity's User.
func UserOf(v cluster.VolumeID, identity string) User {
	return User{Volume: v, Client: crc32.ChecksumIEEE([]byte(identity))}
}

// ReachabilityReport is what a gateway cannot serve, and whom it would strand. Only `status` reads it.
type ReachabilityReport struct {
	// Users are its clients, apart from the connections that the log lists as its writers.
	Users []User `cbor:",omitempty"`
	// Silent are the connections that may write, and whose hosts have stopped answering, and the idle attaches among Users.
	Silent []User `cbor:",omitempty"`
	// Stuck units have requests that have waited for seconds with no answer.
	Stuck []cluster.UnitID `cbor:",omitempty"`
}
