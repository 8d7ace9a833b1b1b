package wire

import (
	"crypto/ed25519"
	"crypto/sha256"

	"causeway/internal/cluster"
)

// ReceiptKey signs the receipts that gateways give to workstations. A made-up receipt would stop its unit, so
// a gateway takes back only those with a MAC. All gateways have the same key, and it outlasts a restore.
type ReceiptKey [sha256.Size]byte

// NewReceiptKey derives the key from the log's own, which it does not reveal.
func NewReceiptKey(key ed25519.PrivateKey) ReceiptKey {
	return sha256.Sum256(append([]byte("receipts"), key...))
}

// Sign returns a unit's receipt with its MAC. That is a keyed hash, which cannot be extended: its input has a fixed length, and it is cut short.
func (k *ReceiptKey) Sign(id cluster.UnitID, r Receipt) Receipt {
	var room [sha256.Size + 8 + ReceiptSize]byte
	r.Tag = 0
	sum := sha256.Sum256(r.Append(le.AppendUint64(append(room[:0], k[:]...), uint64(id))))
	r.Tag = le.Uint64(sum[:])
	return r
}

// Open returns a unit's receipt without its MAC, or the zero Receipt if that is wrong.
func (k *ReceiptKey) Open(id cluster.UnitID, r Receipt) Receipt {
	if k.Sign(id, r).Tag != r.Tag {
		return Receipt{}
	}
	r.Tag = 0
	return r
}
