// Package replica is the replica protocol: the rules by which the copies of a
// unit order writes, answer reads, take over from each other and catch up.
//
// A Replica is one copy, as a state machine. It has no locks, goroutines, clocks,
// sockets or disks. Its caller gives it an event, and then calls Next until that
// returns nil, doing what each Output says. The same events always give the same
// outputs. What it needs to know of the server around it, it asks a Host and a Store.
//
// # Words
//
// The managers' log keeps a Record of each unit, and every change to that takes a
// new epoch. A copy is current if the record counts it as holding every acknowledged
// write, and otherwise stale. One current copy is the primary, and the others are
// secondaries. A learner is a copy that the primary is filling: a stale one, or the
// target of a move. Secondaries and learners are the primary's followers. A copy's
// head is its position in the unit's order of writes.
//
// # Writes and reads
//
// The primary puts writes in one order, and streams them to each follower in a
// session. A follower applies a session's changes in that order, once each, so its
// copy is always a prefix of the stream.
//
// Every secondary is a required follower. The primary acknowledges a write when it
// and every required follower have it on disk. It answers a read when every required
// follower has confirmed, after the read arrived, that its session is still open. A
// read also waits for the writes that overlap it, so it never returns one that a
// failover could take back. See clients.go and primary.go.
//
// While another copy is slow, most managers may confirm a read in its place, and a
// secondary may answer one. See hedge.go.
//
// # Why a deposed primary is harmless
//
// The log makes a new primary only of a current copy, and every current copy is a
// required follower of the old primary. A copy closes the session that it follows
// before it leads. So once a new primary can serve, the old one can neither
// acknowledge a write nor answer a read, whether or not it has heard the news.
// No clock takes part.
//
// # Why copies cannot diverge
//
// A session between two current copies opens only if their heads are equal. If
// they differ, nothing is undone in place. The higher copy asks the log to drop
// the lower, which is then filled like any stale copy. The writes between the two
// heads were neither acknowledged nor read, unless the lower copy is on an old
// disk, and then the higher is the right one to keep. See failover.go. In a unit with
// more than two copies, it first tries to send the lower those writes. See tail.go.
//
// A stale copy that has kept running, and is a prefix of the primary's, gets only the
// changes that it missed. See catchup.go.
//
// # Why a copy may be dropped in a moment
//
// While one of two copies is away, a deputy logs the changes, and is required in its
// place. That copy may then take the log, and relieve the primary. It is the one stale copy
// that the log makes a primary. See deputy.go and relief.go. It can do so at any moment,
// since no primary stores a change before its heir has it (gate.go), and since that copy
// returns by way of the log, and not by a refill (return.go).
//
// # Why a copy is never counted too early
//
// A learner becomes a required follower before the primary asks the log to count
// it. It stays one until the epoch has moved on, after which that request cannot
// commit. A restart forgets this, so the log takes requests only from a server's
// latest process. See learner.go. The log may forget too, if the managers' disks are
// reverted, so every current copy first stores the learner's name. See pending_replicas.go.
//
// # Why an old disk serves nothing
//
// A disk may have been reverted to an earlier state while its server was down. So
// a restarted copy serves, or takes over, only once it has compared its head with
// the evidence that others hold. See trust.go.
//
// # Why a fenced writer cannot land a write
//
// A fence takes a place in the order of writes, and the writer that follows it
// gets no answer until every required copy has it. See fence.go.
//
// # Whose word counts
//
// Only a record from the log says who is primary, and whether a copy may be
// overwritten or deleted. The caller checks a record's signature before it passes
// it in. A gateway's complaint about the primary is a hint, which a secondary checks
// for itself. Time-outs decide only when to ask the log, so a wrong one costs time
// and never data.
package replica
