package seal

import (
	"crypto/cipher"
	"encoding/binary"
)

// BodyKey seals one body, in numbered segments. It travels with the body's length inside the
// connection's own cipher, and the segments outside it. So only the other end can open them, and a
// segment that is changed, left out, moved or taken from another body does not open.
//
// It is an AES key and the start of each nonce. That start is random too, so that a guess at a key
// cannot be tried against many bodies at once.
type BodyKey [keySize + 8]byte

// NewBodyKey returns a key for this body, and no other. The body must not change until it has been sealed.
func NewBodyKey(body []byte) BodyKey {
	var drawn BodyKey
	draw(drawn[:])
	return drawn.forBody(body, processorWord)
}

// forBody gives different bodies different keys, even if a process that was reverted draws the same again. See fresh.go.
func (k *BodyKey) forBody(body []byte, processor generator) BodyKey {
	if bits, ok := processor.fresh(); ok {
		return BodyKey(derive(k[:], "fresh body", bits[:]))
	}
	return k.boundTo(body)
}

// boundTo takes a pass over the body. Its GMAC under the drawn key stands for it. Nobody sees either.
func (k *BodyKey) boundTo(body []byte) BodyKey {
	drawn := k.Cipher()
	return BodyKey(derive(k[:], "body", drawn.aead.Seal(nil, drawn.nonce[:], nil, body)))
}

// Body is the cipher of one body.
type Body struct {
	aead  cipher.AEAD
	nonce [12]byte
}

// Cipher returns the key's cipher.
func (k *BodyKey) Cipher() *Body {
	b := &Body{aead: newGCM(k[:])}
	copy(b.nonce[:], k[keySize:])
	return b
}

// Seal appends a sealed segment to dst. Each number may be sealed only once.
func (b *Body) Seal(dst []byte, number int, plain []byte) []byte {
	binary.BigEndian.PutUint32(b.nonce[8:], uint32(number))
	return b.aead.Seal(dst, b.nonce[:], plain, nil)
}

// Open fills plain from a segment that is Overhead longer.
func (b *Body) Open(plain []byte, number int, sealed []byte) error {
	if len(sealed) != len(plain)+Overhead {
		return ErrBroken
	}
	binary.BigEndian.PutUint32(b.nonce[8:], uint32(number))
	if _, err := b.aead.Open(plain[:0], b.nonce[:], sealed, nil); err != nil {
		return ErrBroken
	}
	return nil
}
