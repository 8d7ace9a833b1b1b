package wire

import (
	"slices"
	"time"

	"causeway/internal/cluster"
)

// KindRound goes from a gateway or a server to each manager, with a Round. manager/receipts.go has the rules.
const KindRound Kind = 212

// Round is an exchange of receipts. A busy fleet sends many, so it has a fixed layout.
type Round struct {
	// Joined names the caller's process.
	Joined cluster.Epoch
	// Limits come only from servers, and take effect before the Receipts.
	Limits   []Limit
	Receipts []UnitReceipt
}

// UnitReceipt leaves a receipt with a manager, and asks for the manager's own. A zero Receipt only asks.
type UnitReceipt struct {
	Unit    cluster.UnitID
	Receipt Receipt
	// Follows is for gateways. It is the head of the request's Seen, if most managers were known to have that very receipt.
	Follows cluster.Head
}

// Limit is a primary's word that it goes on in an epoch with what it Inherited, and without some copy that may have more.
type Limit struct {
	Unit      cluster.UnitID
	Epoch     cluster.Epoch
	Inherited cluster.Head
}

// RoundReply is the answer to a Round.
type RoundReply struct {
	// LogLag is how long the manager has held a floor that the log still lacks. It is zero with no leader.
	LogLag time.Duration
	// Kept has one for each of the Receipts, in their order.
	Kept []KeptReceipt
}

// KeptReceipt answers one UnitReceipt.
type KeptReceipt struct {
	// Receipt is the one that the manager had before, or zero. A server must weigh it, even if its own is higher.
	Receipt Receipt
	// Refused means that the reply which had the caller's receipt must not be passed on. Its request is to be repeated.
	Refused bool
	// PastLimit is set with it if the unit has gone on without that write. Otherwise only a copy can judge the receipt.
	PastLimit bool
}

const (
	roundFixedSize  = 8 + 4
	limitSize       = 8 + 8 + HeadSize
	unitReceiptSize = 8 + ReceiptSize + HeadSize
	keptSize        = 2 + ReceiptSize
)

// Append encodes the message.
func (m *Round) Append(b []byte) []byte {
	b = le.AppendUint32(le.AppendUint64(b, uint64(m.Joined)), uint32(len(m.Limits)))
	for _, l := range m.Limits {
		b = AppendHead(le.AppendUint64(le.AppendUint64(b, uint64(l.Unit)), uint64(l.Epoch)), l.Inherited)
	}
	for _, r := range m.Receipts {
		b = AppendHead(r.Receipt.Append(le.AppendUint64(b, uint64(r.Unit))), r.Follows)
	}
	return b
}

// Parse decodes the message into the space of its lists.
func (m *Round) Parse(b []byte) Code {
	if len(b) < roundFixedSize {
		return Invalid
	}
	limitBytes, lists := int64(le.Uint32(b[8:]))*limitSize, b[roundFixedSize:]
	if rest := int64(len(lists)) - limitBytes; rest < 0 || rest%unitReceiptSize != 0 {
		return Invalid
	}
	*m = Round{cluster.Epoch(le.Uint64(b)), m.Limits[:0], m.Receipts[:0]}
	for l := range slices.Chunk(lists[:limitBytes], limitSize) {
		m.Limits = append(m.Limits, Limit{cluster.UnitID(le.Uint64(l)), cluster.Epoch(le.Uint64(l[8:])), ParseHead(l[16:])})
	}
	for r := range slices.Chunk(lists[limitBytes:], unitReceiptSize) {
		receipt, follows := r[8:8+ReceiptSize], r[8+ReceiptSize:]
		m.Receipts = append(m.Receipts, UnitReceipt{cluster.UnitID(le.Uint64(r)), ParseReceipt(receipt), ParseHead(follows)})
	}
	return OK
}

// Append encodes the message.
func (m *RoundReply) Append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(m.LogLag))
	for _, k := range m.Kept {
		b = k.Receipt.Append(appendBool(appendBool(b, k.Refused), k.PastLimit))
	}
	return b
}

// Parse decodes the answer to so many receipts, into the space of Kept.
func (m *RoundReply) Parse(b []byte, receipts int) Code {
	if len(b) != 8+receipts*keptSize {
		return Invalid
	}
	*m = RoundReply{time.Duration(le.Uint64(b)), m.Kept[:0]}
	for k := range slices.Chunk(b[8:], keptSize) {
		m.Kept = append(m.Kept, KeptReceipt{ParseReceipt(k), k[0] != 0, k[1] != 0})
	}
	return OK
}
