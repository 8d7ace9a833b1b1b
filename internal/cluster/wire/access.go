package wire

import "causeway/internal/cluster"

// Judged says how new the access lists and revocations were by which a request was let in.
//
// A plain client's writes need none. Its address and certificate are those in the log, which fences it by them.
// An attach's can change under one generation, while no leader is in reach.
type Judged struct {
	Epoch cluster.Epoch
	// Revoked is the revocations' Extent.
	Revoked uint64
}

// Access is the header of a Rejudge. It has what the server knows, and the request's Judged does not cover.
type Access struct {
	// Judged is for the request's next attempt.
	Judged           Judged
	Readers, Writers []string            `cbor:",omitempty"`
	Revoked          cluster.Revocations `cbor:",omitzero"`
	// Deleted is set if the volume is in the trash.
	Deleted bool `cbor:",omitempty"`
}

// Admits reports whether the news leaves a caller its request.
func (a *Access) Admits(who cluster.Caller, op IOOp) bool {
	read, write := (&cluster.Volume{Readers: a.Readers, Writers: a.Writers}).Grants(who, a.Revoked)
	return !a.Deleted && (write || read && !op.Writes())
}
