package wire

import "causeway/internal/cluster"

// Receipt is a primary's word that every current copy has reached a head. It ends
// the header of each good reply to a Read, ReadParallel, Write or Zero. The sender
// keeps the highest for each unit, and shows it with its later requests, which
// exposes copies that have since been reverted to an earlier state.
type Receipt struct {
	Head cluster.Head
	// Since names the term in which this copy has been primary. A later term, on any server, has a higher one.
	Since cluster.Epoch
	// Tag is the salt of the change at Head, or zero if that is not known: see replica/salts.go.
	// Between a gateway and a workstation a MAC takes its place: see ReceiptKey.
	Tag uint64 `cbor:"Seal,omitempty" json:"Seal"`
}

// ReceiptSize is the length of an encoded Receipt.
const ReceiptSize = HeadSize + 16

// Append encodes the receipt.
func (r Receipt) Append(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(AppendHead(b, r.Head), uint64(r.Since)), r.Tag)
}

// ParseReceipt decodes the last ReceiptSize bytes of b. Too few give the zero Receipt.
func ParseReceipt(b []byte) Receipt {
	if len(b) < ReceiptSize {
		return Receipt{}
	}
	b = b[len(b)-ReceiptSize:]
	return Receipt{ParseHead(b), cluster.Epoch(le.Uint64(b[HeadSize:])), le.Uint64(b[HeadSize+8:])}
}

// HasReceipt reports whether a good reply to the operation carries a Receipt.
func (op IOOp) HasReceipt() bool { return op.Writes() || op == Read || op == ReadParallel }

// Receipts holds the highest Receipt of each unit.
type Receipts map[cluster.UnitID]Receipt

// Raise keeps a receipt if it is higher than the unit's.
func (rs Receipts) Raise(id cluster.UnitID, r Receipt) {
	if r.Head.Compare(rs[id].Head) > 0 {
		rs[id] = r
	}
}

// Floor is a head that every current copy of a unit has reached. A busy fleet
// reports and logs thousands a second, so it is encoded without field names.
type Floor struct {
	_     struct{} `cbor:",toarray"`
	Unit  cluster.UnitID
	Epoch cluster.Epoch
	Seq   uint64
}

// Head returns the floor's head.
func (f Floor) Head() cluster.Head { return cluster.Head{Epoch: f.Epoch, Seq: f.Seq} }

// AllFloors answers KindFloors. It has either the managers that have yet to give their floors, or the floors.
type AllFloors struct {
	Awaited []string `cbor:",omitempty"`
	Floors  []Floor  `cbor:",omitempty"`
}
