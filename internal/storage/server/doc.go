// Package server keeps copies of units, and replicates them.
//
// # Sessions
//
// A unit's primary puts its writes in one order, and streams them to each
// follower in a session. A follower applies a session's changes in that order,
// once each, so its copy is always a prefix of the stream. The primary
// acknowledges a write when it and every required follower have it on disk. It
// answers a read when every required follower has confirmed, after the read
// arrived, that the session is still open. For a small read the gateway may get
// that confirmation instead: see wire.ReadBeside.
//
// # Why a deposed primary is harmless
//
// The log only ever makes a new primary of a current copy, and every current
// copy is a required follower of the old primary. A server closes the session
// that it follows before it leads. So from the moment that a new primary can
// serve, the old one can neither acknowledge nor confirm anything, whether or
// not it has heard of the change. No clock takes part.
//
// # Why copies cannot diverge
//
// Between two current copies a session opens only if their heads are equal.
// If they differ, nothing is mended in place: the higher copy asks the log to
// make it the only current one, and the other is resynced like any stale copy.
// Either would do as far as acknowledged writes go, unless the lower one is on
// an old disk; and nobody has read the writes between the two heads, since a
// read waits for the writes that overlap it.
//
// # Why a copy is never counted too early
//
// A stale copy or a move's target becomes a required follower before the
// primary asks the log to count it, and stays one until the unit's epoch has
// moved on, after which that request cannot commit. A restart forgets this, so
// the log takes requests only from a server's latest process. The primary asks
// only in the epoch in which it opened the session, and only just after the
// copy has confirmed it.
//
// # Old disks
//
// A restarted server trusts none of its copies. It asks to be a unit's only
// copy, and serves as one, only once it has compared that copy with the other
// or, where there is no other, with every witness. See trust.go.
//
// # Locks
//
// Each unit has one mutex, and all of its state changes under it, driven by
// events. Nothing waits while holding it. Server.mu and the mutexes of partner
// and asker may be taken under a unit's, never the other way round.
package server
