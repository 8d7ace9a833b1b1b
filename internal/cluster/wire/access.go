package wire

import "causeway/internal/cluster"

// Judged says how new the access lists and revocations were by which a read was let in.
type Judged struct {
	Epoch cluster.Epoch
	// Revoked is the revocations' Extent.
	Revoked uint64
}

// Access is the header of a Rejudge. It has what the server knows, and the read's Judged does not cover.
type Access struct {
	// Judged is for the read's next attempt.
	Judged           Judged
	Readers, Writers []string            `cbor:",omitempty"`
	Revoked          cluster.Revocations `cbor:",omitzero"`
}

// Admits reports whether the news leaves a caller its read.
func (a *Access) Admits(who cluster.Caller) bool {
	read, _ := (&cluster.Volume{Readers: a.Readers, Writers: a.Writers}).Grants(who, a.Revoked)
	return read
}
