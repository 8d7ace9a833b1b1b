package wire

import "causeway/internal/cluster"

// The lengths of an encoded Vouch and Vouched.
const (
	vouchSize   = 24
	VouchedSize = SessionSize + HeadSize
)

// Vouch is the header of KindVouch. It names the bytes of a ReadParallel.
type Vouch struct {
	Unit           cluster.UnitID
	Offset, Length int64
}

// Vouch returns the question that confirms this read.
func (m *IO) Vouch() Vouch { return Vouch{m.Unit, m.Offset, m.Length} }

// Append encodes the message.
func (m Vouch) Append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(m.Unit))
	return le.AppendUint64(le.AppendUint64(b, uint64(m.Offset)), uint64(m.Length))
}

// ParseVouch decodes the message. A wrong length gives the zero Vouch, which names no unit.
func ParseVouch(b []byte) Vouch {
	if len(b) != vouchSize {
		return Vouch{}
	}
	return Vouch{cluster.UnitID(le.Uint64(b)), int64(le.Uint64(b[8:])), int64(le.Uint64(b[16:]))}
}

// Vouched answers a Vouch. The zero Vouched confirms nothing.
type Vouched struct {
	// Session is the one that the secondary follows.
	Session Session
	// Changed is at or after the last change that the secondary has made to those bytes.
	Changed cluster.Head
}

// Append encodes the message.
func (m Vouched) Append(b []byte) []byte { return AppendHead(m.Session.Append(b), m.Changed) }

// ParseVouched decodes the message. A wrong length gives the zero Vouched.
func ParseVouched(b []byte) Vouched {
	if len(b) != VouchedSize {
		return Vouched{}
	}
	return Vouched{ParseSession(b), ParseHead(b[SessionSize:])}
}
