package seal

import (
	"crypto/cipher"
	"encoding/binary"
	"slices"

	"causeway/internal/transport/seal/aegis"
)

// Suite is the cipher of a body. The numbers are part of the wire format.
// A process that has one suite has all the lower ones, so two that talk use the lower of their best.
type Suite uint8

// Both have keys and tags of 128 bits, and both need only that no nonce is used twice under a key.
const (
	GCM   Suite = 0
	AEGIS Suite = 1
)

// BestSuite returns the cheapest that this process can run.
func BestSuite() Suite {
	if aegis.Usable() {
		return AEGIS
	}
	return GCM
}

// SetSuite takes the best that both processes have.
func (c *Contact) SetSuite(common Suite) { c.suite.Store(uint32(common)) }

// Suite returns what SetSuite took, or GCM.
func (c *Contact) Suite() Suite { return Suite(c.suite.Load()) }

// BodyKey seals one body, in numbered segments. It travels with the body's length and suite inside the
// connection's own cipher, and the segments outside it. So only the other end can open them, and a
// segment that is changed, left out, moved or taken from another body does not open.
//
// It is the cipher's key and the start of each nonce. That start is random too, so that a guess at a key
// cannot be tried against many bodies at once.
type BodyKey [keySize + 8]byte

// NewBodyKey returns a key for this body in this suite, and no other. The body must not change until it has been sealed.
func NewBodyKey(suite Suite, body []byte) BodyKey {
	var drawn BodyKey
	draw(drawn[:])
	return drawn.boundTo(suite, body)
}

// boundTo gives different bodies different keys, even if a process that was reverted draws the same again. No source of
// random bits would do that: a snapshot holds the kernel's generator, and a hypervisor can replay the processor's.
//
// It takes a pass over the body, whose digest under the drawn key stands for it. Nobody sees either, so whoever chooses
// two bodies cannot aim for one digest. No single pass would do: what a cipher sends first cannot depend on what it reads later.
func (k *BodyKey) boundTo(suite Suite, body []byte) BodyKey {
	digest := k.digest(body)
	return BodyKey(derive(k[:], "body", []byte{byte(suite)}, digest[:]))
}

// digest is in the cheapest suite that this process has, since no other process computes it.
func (k *BodyKey) digest(body []byte) [Overhead]byte {
	drawn := k.Cipher(BestSuite())
	if drawn.gcm == nil {
		return drawn.key.Digest(&drawn.nonce, body)
	}
	return [Overhead]byte(drawn.gcm.Seal(nil, drawn.nonce[:gcmNonceSize], nil, body))
}

const gcmNonceSize = 12

// Body is the cipher of one body.
type Body struct {
	gcm cipher.AEAD // nil for AEGIS
	key aegis.Key
	// nonce has the key's random bytes, a segment's number, and then zeros that GCM does not take.
	nonce aegis.Nonce
}

// Cipher returns the key's cipher in a suite, which is at most BestSuite.
func (k *BodyKey) Cipher(suite Suite) *Body {
	b := &Body{key: aegis.Key(k[:])}
	if suite == GCM {
		b.gcm = newGCM(k[:])
	}
	copy(b.nonce[:], k[keySize:])
	return b
}

// Seal appends a sealed segment to dst. Each number may be sealed only once.
func (b *Body) Seal(dst []byte, number int, plain []byte) []byte {
	return b.seal(dst, number, plain, false)
}

// StreamAlignment is what Stream needs of the address at which dst ends, to gain anything.
const StreamAlignment = aegis.StreamAlignment

// Stream is Seal for a dst that is in no cache, and that this process will not read.
func (b *Body) Stream(dst []byte, number int, plain []byte) []byte {
	return b.seal(dst, number, plain, true)
}

func (b *Body) seal(dst []byte, number int, plain []byte, streams bool) []byte {
	binary.BigEndian.PutUint32(b.nonce[8:], uint32(number))
	if b.gcm != nil {
		return b.gcm.Seal(dst, b.nonce[:gcmNonceSize], plain, nil)
	}
	all := slices.Grow(dst, len(plain)+Overhead)[:len(dst)+len(plain)+Overhead]
	if streams {
		b.key.Stream(all[len(dst):], &b.nonce, plain)
	} else {
		b.key.Seal(all[len(dst):], &b.nonce, plain, nil)
	}
	return all
}

// Open fills plain from a segment that is Overhead longer.
func (b *Body) Open(plain []byte, number int, sealed []byte) error {
	if len(sealed) != len(plain)+Overhead {
		return ErrBroken
	}
	binary.BigEndian.PutUint32(b.nonce[8:], uint32(number))
	if !b.open(plain, sealed) {
		return ErrBroken
	}
	return nil
}

func (b *Body) open(plain, sealed []byte) (ok bool) {
	if b.gcm == nil {
		return b.key.Open(plain, &b.nonce, sealed, nil)
	}
	_, err := b.gcm.Open(plain[:0], b.nonce[:gcmNonceSize], sealed, nil)
	return err == nil
}
