package wire

import "time"

// Hiccup is just over the longest for which a sound virtual machine commonly pauses.
const Hiccup = 80 * time.Millisecond

const (
	// Lead makes the asker, a current copy, the primary, and drops nobody. Only a unit with more than two copies asks that.
	Lead ChangeKind = ShowHead + 1
	// Overdue is a cause to Degrade: the partner is well behind both other copies, or from level 9 behind the deputy that is
	// to take its place. The log grants it without probers, and only while two disks are left for the writes.
	Overdue Cause = NoRoom + 1
	// MissedPing is a cause to Degrade from level 8: the partner has missed a ping. The leader grants it without probers,
	// if the partner is late for the leader too, and the two servers that would take the writes answer. One may be a deputy.
	MissedPing Cause = Overdue + 1
)

// Quick reports whether a drop for this cause needs no probers.
func (c Cause) Quick() bool { return c == Overdue || c == MissedPing }

// Silence is what a server says of a partner that has missed a ping.
type Silence struct {
	// For is how long the asker has missed it.
	For time.Duration
	// Patience, if the asker is early, is how long that must have lasted before the drop.
	Patience time.Duration `cbor:",omitempty"`
	// Refuses is set if the partner's port has just refused a connection, which is no hiccup.
	Refuses bool `cbor:",omitempty"`
}
