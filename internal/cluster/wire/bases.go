package wire

import "causeway/internal/cluster"

// Calls by which the leader has a volume's units shed their blocks to an archive, from level 9. Each may be repeated, or come late.
const (
	KindShed      Kind = 167 // manager to primary, with a Shed
	KindCloseBase Kind = 168 // manager to primary, with a CloseBase
)

// Shed has a unit take an archive as its base, and drop some blocks of its layer 0.
// The code is Denied if it never will, and Busy if it cannot now.
type Shed struct {
	Archive cluster.ArchiveOrigin
	Unit    cluster.UnitID
	// Reach is how far the archive reaches into the unit.
	Reach int64
	// Runs are whole blocks of the unit. A gateway has just compared them with every shard.
	// With none, the unit only gives up any earlier base for this one.
	Runs []Run
	// Staged is the epoch in which the log began to count the archive as a base. Since is one from before that comparison.
	Staged, Since cluster.Epoch
}

// Valid reports whether the call keeps its rules.
func (q *Shed) Valid() bool {
	for _, run := range q.Runs {
		if run.From < 0 || run.To <= run.From || run.To > q.Reach || (run.From|run.To)%cluster.BlockSize != 0 {
			return false
		}
	}
	a := &q.Archive
	return a.Replaces && a.Key != 0 && a.Volume == q.Unit.Volume() && q.Reach > 0 && q.Reach%cluster.BlockSize == 0
}

// CloseBase has a unit promise to shed nothing more to an archive, or to an earlier one.
type CloseBase struct {
	Unit    cluster.UnitID
	Archive cluster.VolumeID
}

// AppendBase encodes the header of a NeedsParent: the key of the unit's base. That of a clone's is empty.
func AppendBase(b []byte, key cluster.Nonce) []byte {
	if key == 0 {
		return b
	}
	return le.AppendUint64(b, uint64(key))
}

// ParseBase decodes it.
func ParseBase(header []byte) cluster.Nonce {
	if len(header) != baseSize {
		return 0
	}
	return cluster.Nonce(le.Uint64(header))
}

const baseSize = 8

// FillFrom names the base that a Fill's data is from, or with zero a clone's parent. A Fill has no writer, so the key takes the place of its number.
func (m *IO) FillFrom(key cluster.Nonce) { m.Writer.Seq = uint64(key) }

// FilledFrom returns what FillFrom was given.
func (m *IO) FilledFrom() cluster.Nonce { return cluster.Nonce(m.Writer.Seq) }

// BaseOf returns the key of the archive to which a Map's answer leaves some extents, or zero.
func BaseOf(extents []Extent) cluster.Nonce {
	for _, e := range extents {
		if e.Inherited {
			return e.Base
		}
	}
	return 0
}
