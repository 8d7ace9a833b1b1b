package wire

import (
	"crypto/ed25519"
	"iter"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"causeway/internal/cluster"
)

// A record can make a server discard its copy, and tells a gateway whom to
// believe, so it counts only if it comes from the log. Yet servers must pass
// records on: a partner or a gateway may be behind, or out of the managers'
// reach. So the managers sign what they send to servers, with a key that no
// server has, and a record that is passed on travels with its signature.

// What is signed, kept and passed on is the records' bytes, as the manager encoded them. A node that encoded them
// again would drop the fields that its release does not know, and so break the signature.

// signedTogether is how many records share a signature, and is part of the format. More
// would make signing cheaper, and each message that passes a record on longer.
const signedTogether = 16

// Signed is some records of the log, with the proof of that.
type Signed struct {
	Units []cluster.Unit
	// GapEnd is the log's cluster.Delta.GapEnd when they were signed.
	GapEnd    cluster.Epoch
	Signature []byte

	encoded cbor.RawMessage // Units, as they arrived
}

// signedBytes is a Signed as it is sent and stored. Without its Signature, it is the message that is signed.
type signedBytes struct {
	Units     cbor.RawMessage
	Leap      cluster.Epoch
	Signature []byte
}

func (s *Signed) with(signature []byte) []byte {
	encoded := s.encoded
	if encoded == nil {
		encoded = Marshal(s.Units)
	}
	return Marshal(signedBytes{encoded, s.GapEnd, signature})
}

// MarshalCBOR implements cbor.Marshaler.
func (s Signed) MarshalCBOR() ([]byte, error) { return s.with(s.Signature), nil }

// UnmarshalCBOR implements cbor.Unmarshaler.
func (s *Signed) UnmarshalCBOR(b []byte) error {
	var got signedBytes
	if err := Unmarshal(b, &got); err != nil {
		return err
	}
	*s = Signed{GapEnd: got.Leap, Signature: got.Signature, encoded: got.Units}
	return Unmarshal(got.Units, &s.Units)
}

// Sign returns the signatures that Records takes, each followed by its records' bytes. Without a key there are none.
func Sign(key ed25519.PrivateKey, gapEnd cluster.Epoch, units []cluster.Unit) (signatures [][]byte) {
	if len(key) != ed25519.PrivateKeySize {
		return nil
	}
	for batch := range slices.Chunk(units, signedTogether) {
		s := Signed{GapEnd: gapEnd, encoded: Marshal(batch)}
		signatures = append(signatures, append(ed25519.Sign(key, s.with(nil)), s.encoded...))
	}
	return signatures
}

// Records yields each of a manager's records, with what proves it to another node.
func Records(units []cluster.Unit, gapEnd cluster.Epoch, signatures [][]byte) iter.Seq2[cluster.Unit, *Signed] {
	return func(yield func(cluster.Unit, *Signed) bool) {
		for batch := range slices.Chunk(units, signedTogether) {
			signed := &Signed{Units: slices.Clone(batch), GapEnd: gapEnd} // a clone, so that it keeps no other batch alive
			if len(signatures) > 0 && len(signatures[0]) > ed25519.SignatureSize {
				signed.Signature, signed.encoded = signatures[0][:ed25519.SignatureSize], signatures[0][ed25519.SignatureSize:]
				signatures = signatures[1:]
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
	return s != nil && len(key) == ed25519.PublicKeySize && ed25519.Verify(key, s.with(nil), s.Signature)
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
