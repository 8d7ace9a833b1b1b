package wire

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"causeway/internal/cluster"
)

// A record can make a server discard its copy, and tells a gateway whom to
// believe, so it counts only if it comes from the log. Yet servers must pass
// records on: a partner or a gateway may be behind, or out of the managers'
// reach. So the managers sign what they send to servers, with a key that no
// server has, and a record that is passed on travels with its signature.

// signedTogether is how many records share a signature. More would make signing
// cheaper, and each message that passes a record on longer.
const signedTogether = 16

// Signed is some records of the log, with the proof of that.
type Signed struct {
	Units []cluster.Unit
	// GapEnd is the log's cluster.Delta.GapEnd when they were signed.
	GapEnd    cluster.Epoch `cbor:"Leap"`
	Signature []byte
}

func (s *Signed) message() []byte { return Marshal(Signed{Units: s.Units, GapEnd: s.GapEnd}) }

// Sign returns the signatures that Records takes. Without a key there are none.
func Sign(key ed25519.PrivateKey, gapEnd cluster.Epoch, units []cluster.Unit) (signatures [][]byte) {
	if len(key) != ed25519.PrivateKeySize {
		return nil
	}
	for batch := range slices.Chunk(units, signedTogether) {
		signatures = append(signatures, ed25519.Sign(key, (&Signed{Units: batch, GapEnd: gapEnd}).message()))
	}
	return signatures
}

// Records yields each of a manager's records, with what proves it to another node.
func Records(units []cluster.Unit, gapEnd cluster.Epoch, signatures [][]byte) iter.Seq2[cluster.Unit, *Signed] {
	return func(yield func(cluster.Unit, *Signed) bool) {
		for batch := range slices.Chunk(units, signedTogether) {
			signed := &Signed{Units: slices.Clone(batch), GapEnd: gapEnd} // a clone, so that it keeps no other batch alive
			if len(signatures) > 0 {
				signed.Signature, signatures = signatures[0], signatures[1:]
			}
			for _, u := range batch {
				if !yield(u, signed) {
					return
				}
			}
		}
	}
}

// By reports whether the holder of the key signed the records.
func (s *Signed) By(key ed25519.PublicKey) bool {
	return s != nil && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, s.message(), s.Signature)
}

// Newer returns the unit's record, if it is of a later epoch than known and the
// holder of the key signed it. Only such a record costs a check of the signature.
func (s *Signed) Newer(key ed25519.PublicKey, id cluster.UnitID, known cluster.Epoch) (cluster.Unit, bool) {
	if s == nil {
		return cluster.Unit{}, false
	}
	i := slices.IndexFunc(s.Units, func(u cluster.Unit) bool { return u.ID == id && u.Epoch > known })
	if i < 0 || !s.By(key) {
		return cluster.Unit{}, false
	}
	return s.Units[i], true
}
