package wire

import "causeway/internal/cluster"

// MaxSurveyed bounds Survey.Stuck and Survey.Users, and so the size of a report.
const MaxSurveyed = 512

// User is a client of a volume, by a checksum of its identity.
type User struct {
	_      struct{} `cbor:",toarray"`
	Volume cluster.VolumeID
	Client uint32
}

// Survey is what a gateway cannot serve, and whom it would strand. Only `status` reads it.
type Survey struct {
	// Users are its clients, apart from the connections that the log lists as its writers.
	Users []User `cbor:",omitempty"`
	// Stuck units have requests that have waited for seconds with no answer.
	Stuck []cluster.UnitID `cbor:",omitempty"`
}
