package wire

import (
	"encoding/binary"
	"time"

	"causeway/internal/cluster"
)

// Stall is the header of a Busy from a primary whose copies are in step, but slow.
// It refuses requests so that they do not fill its links. A gateway passes the header on.
type Stall struct {
	// For is how long the slowest copy has had work and finished none.
	For time.Duration
	// Primary has seen Ended earlier stalls of the unit end in finished work. Both are zero below level 7.
	Primary cluster.NodeID
	Ended   uint32
	// AfterWork is set if the primary's disk, having stood still too, finished something as this one began. It needs level 7.
	AfterWork bool
}

const stallSize, countedStallSize = 8, 17

// Append makes the header, in the form that a level allows.
func (s Stall) Append(b []byte, level cluster.Level) []byte {
	b = binary.LittleEndian.AppendUint64(b, uint64(s.For))
	if level < 7 || s.Primary == 0 {
		return b
	}
	b = binary.LittleEndian.AppendUint32(b, uint32(s.Primary))
	b = binary.LittleEndian.AppendUint32(b, s.Ended)
	if s.AfterWork {
		return append(b, 1)
	}
	return append(b, 0)
}

// ParseStall takes the header of any Busy, and reports whether it is of that kind.
func ParseStall(header []byte) (s Stall, ok bool) {
	switch len(header) {
	case countedStallSize:
		s.Primary = cluster.NodeID(binary.LittleEndian.Uint32(header[8:]))
		s.Ended = binary.LittleEndian.Uint32(header[12:])
		s.AfterWork = header[16] != 0
	case stallSize:
	default:
		return s, false
	}
	s.For = max(time.Duration(binary.LittleEndian.Uint64(header)), 0)
	return s, true
}

// MayFollow reports whether an earlier stall can have ended in work before this one.
// Their durations cannot show that: a pause of the primary shortens one, and so does a late delivery.
// Another primary's count says nothing, so it must vouch for the work itself.
func (s Stall) MayFollow(earlier Stall) bool {
	uncounted := s.Primary == 0
	if s.Primary != earlier.Primary {
		return uncounted || s.AfterWork
	}
	return uncounted || s.Ended > earlier.Ended
}
