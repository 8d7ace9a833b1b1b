package cluster

import (
	"cmp"

	"github.com/dustin/go-humanize"

	"causeway/internal/base/quantity"
)

// DeputyLevel is the first at which the log names deputies.
const DeputyLevel Level = 8

// LateCopyLevel is the first at which a deputy takes the place of a copy that is late, and not only of one that is silent.
const LateCopyLevel Level = 9

// SilenceLevel is the first at which a request for a quick drop says how long the partner has been silent.
const SilenceLevel Level = 9

// ClosedLogsLevel is the first at which a log serves repairs and restores, and is shown to the leader once its term is over.
const ClosedLogsLevel Level = 9

// DeputyChoiceLevel is the first at which servers are told whom the log would refuse as a deputy, and idle units ask again for one.
const DeputyChoiceLevel Level = 9

// Deputy is a server that logs a unit's changes while the unit has one current copy, so that every write is still on two disks.
// It is named by the entry that drops the unit's Secondary, and that copy and the log together have every acknowledged write.
// A value is never changed once it is in a record. replica/deputy.go has the rules.
type Deputy struct {
	// Server is in another rack than the primary. Joined names the only one of its processes that takes changes.
	Server NodeID
	Joined Epoch
	// Named is the epoch of that entry.
	Named Epoch
	// PrimaryFloor is the head that the primary had on its disk as it asked for that entry. It is a floor for that copy alone, since the
	// dropped one may never get the writes that were in flight. Until the log has the primary's next change, nothing else shows an old disk.
	PrimaryFloor Head
	// WasDeferred is set if the drop was granted for an idle unit, ahead of any need.
	WasDeferred bool `cbor:",omitempty" json:",omitempty"`
	// MayBeShort is set if the primary may have dismissed the deputy and gone on, so that the log gives no relief. A restore or an
	// OfferLog names such a deputy while the primary is gone. The stale copy applies the log, and an operator may then accept that copy.
	MayBeShort bool `cbor:",omitempty" json:",omitempty"`
	// OnlyRepairs, from level 9, is set before the dropped copy is refilled. No copy can take the log then, so the unit has an approval
	// to write on one disk. The deputy is still required, since its log repairs blocks, and shows an old disk.
	OnlyRepairs bool `cbor:",omitempty" json:",omitempty"`
	// GivenUp is set from an operator's word that this server's disk is lost, until that disk turns up.
	// A restarted primary then does not wait for it.
	GivenUp bool `cbor:",omitempty" json:",omitempty"`
	// PrimaryGivenUp is the same for the primary's disk. The log then counts even if this server has restarted.
	PrimaryGivenUp bool `cbor:",omitempty" json:",omitempty"`
}

// FormerDeputy is a deputy whose term ended while its dropped copy was away. Server and Named are as in Deputy.
type FormerDeputy struct {
	Server NodeID
	Named  Epoch
}

// HasDeputy reports whether the unit's only current copy needs a deputy's consent, and so is not approved to write alone.
func (u *Unit) HasDeputy() bool { return u.Deputy != nil }

// DeputyIs reports whether a server is the unit's deputy.
func (u *Unit) DeputyIs(id NodeID) bool { return u.Deputy != nil && u.Deputy.Server == id }

// MayRelieve reports whether a server's stale copy may take the primary's place, once it has applied the deputy's log.
func (u *Unit) MayRelieve(id NodeID) bool {
	return u.Deputy != nil && id == u.Secondary && u.QuarantinedOn(id) == nil
}

// MayLackLogged reports whether accepting a server's copy may leave out writes that a log has.
// A primary has them all, unless its disk is known to be old. A floor from another history does not show that.
func (u *Unit) MayLackLogged(server NodeID) bool {
	return server != u.Primary || u.Lost || u.Lacking && u.Outrun() == 0 && !u.Forked()
}

// defaultDeputyLog holds about five minutes of one partner's share, if a server with forty took 100 MB/s.
const defaultDeputyLog = 1 << 30

// DeputyLogSize returns the most that one server logs as a deputy. It is zero if no deputies are to be named.
func (s *Settings) DeputyLogSize() int64 { return max(cmp.Or(s.DeputyLog, defaultDeputyLog), 0) }

func (s *Settings) deputyLog() field {
	format := func(n int64) string { return humanize.IBytes(uint64(n)) }
	f := bounded("deputy-log", &s.DeputyLog, 1<<20, 16<<30, "the most that one server logs for other servers' absent copies, besides as much again of closed logs; "+
		"when off, one of two copies is dropped only after suspect-after, and writes then go to one disk",
		"a size", quantity.ParseSize, quantity.ParseSize, format)
	return orOff(-1, &s.DeputyLog, zeroMeans(defaultDeputyLog, &s.DeputyLog, f, format))
}
