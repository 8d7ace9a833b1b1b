package wire

import (
	"encoding/binary"
	"time"
)

// A primary whose copies are in step, but slow, refuses requests so that they do not fill its links. The header of such
// a Busy is its standstill: how long the slowest copy has had work and finished none. A gateway passes that on.

const standstillSize = 8

// AppendStandstill makes that header.
func AppendStandstill(b []byte, standstill time.Duration) []byte {
	return binary.LittleEndian.AppendUint64(b, uint64(standstill))
}

// ParseStandstill takes the header of any Busy, and reports whether it is of that kind.
func ParseStandstill(header []byte) (_ time.Duration, ok bool) {
	if len(header) != standstillSize {
		return 0, false
	}
	return max(time.Duration(binary.LittleEndian.Uint64(header)), 0), true
}
