// Package aegis is AEGIS-128X2 with tags of 128 bits (RFC 10032), for processors with AES instructions of 256 bits.
// There it takes a third of AES-GCM's time. See journal/design/a-cheaper-cipher.md.
package aegis

import (
	"crypto/subtle"
	"encoding/binary"
	"unsafe"

	"causeway/internal/base/vector"
)

const (
	// TagSize is how much longer sealing makes a text.
	TagSize = 16
	// rate is how many bytes each update of the state takes in. The kernels take only whole multiples of it.
	rate = 64
	// StreamAlignment is what Stream needs of an address, to pass the cache by.
	StreamAlignment = 16
)

// Key is secret, and uniformly random.
type Key [16]byte

// Nonce may seal only one text under each key.
type Nonce [16]byte

// state has the RFC's V[i,0] and V[i,1] in each row.
type state [8][32]byte

// Usable reports whether this process may call the rest of the package.
func Usable() bool { return vector.Best() != vector.None }

// Seal fills sealed, which is TagSize longer than plain. The two begin at one address, or lie apart.
func (k *Key) Seal(sealed []byte, nonce *Nonce, plain, additional []byte) {
	var s state
	s.begin(k, nonce, additional)
	s.encrypt(sealed[:len(plain)], plain)
	finish(&s, (*[TagSize]byte)(sealed[len(plain):]), lengthsOf(additional, plain))
}

// Stream is Seal for memory that this processor has not used lately, and will not read. It writes past the cache,
// and so does not first fetch what it overwrites. See journal/design/sealing-past-the-cache.md.
func (k *Key) Stream(sealed []byte, nonce *Nonce, plain []byte) {
	sealed = sealed[:len(plain)+TagSize]
	aligned := uintptr(unsafe.Pointer(&sealed[0]))%StreamAlignment == 0
	if !aligned || len(plain) == 0 || len(plain)%rate != 0 {
		k.Seal(sealed, nonce, plain, nil)
		return
	}
	var s state
	var tag [TagSize]byte
	s.begin(k, nonce, nil)
	streamBlocks(&s, &sealed[0], &plain[0], len(plain))
	finish(&s, &tag, lengthsOf(nil, plain))
	endStream(&sealed[len(plain)], &tag) // an ordinary store would wait for its line, a fifth of the whole
}

// Open fills plain, which is TagSize shorter than sealed. The two begin at one address, or lie apart.
// If it fails, it leaves zeros.
func (k *Key) Open(plain []byte, nonce *Nonce, sealed, additional []byte) (ok bool) {
	var s state
	var tag [TagSize]byte
	s.begin(k, nonce, additional)
	s.decrypt(plain, sealed[:len(plain)])
	finish(&s, &tag, lengthsOf(additional, plain))
	if subtle.ConstantTimeCompare(tag[:], sealed[len(plain):]) != 1 {
		clear(plain)
		return false
	}
	return true
}

// Digest returns the tag of an empty message that has the text as its additional data. It makes no key stream, so it is
// quicker than Seal. To whoever knows neither the key nor a tag, two texts have one digest only by a forgery's chance.
func (k *Key) Digest(nonce *Nonce, text []byte) (tag [TagSize]byte) {
	k.Seal(tag[:], nonce, nil, text)
	return tag
}

func lengthsOf(additional, plain []byte) (bits [16]byte) {
	binary.LittleEndian.PutUint64(bits[:], 8*uint64(len(additional)))
	binary.LittleEndian.PutUint64(bits[8:], 8*uint64(len(plain)))
	return bits
}

func (s *state) begin(key *Key, nonce *Nonce, additional []byte) {
	initialize(s, key, nonce)
	whole := len(additional) &^ (rate - 1)
	if whole > 0 {
		absorbBlocks(s, &additional[0], whole)
	}
	if whole < len(additional) {
		s.absorb(additional[whole:])
	}
}

// absorb takes in at most rate bytes, padded with zeros, and returns what they would be encrypted to.
func (s *state) absorb(text []byte) (block [rate]byte) {
	copy(block[:], text)
	encryptBlocks(s, &block[0], &block[0], rate)
	return block
}

func (s *state) encrypt(dst, src []byte) {
	whole := len(src) &^ (rate - 1)
	if whole > 0 {
		encryptBlocks(s, &dst[0], &src[0], whole)
	}
	if whole < len(src) {
		last := s.absorb(src[whole:])
		copy(dst[whole:], last[:])
	}
}

func (s *state) decrypt(dst, src []byte) {
	whole := len(src) &^ (rate - 1)
	if whole > 0 {
		decryptBlocks(s, &dst[0], &src[0], whole)
	}
	if whole < len(src) { // the state must take in zeros after the text, so a copy of it decrypts
		spare := *s
		last := spare.absorb(src[whole:])
		copy(dst[whole:], last[:])
		s.absorb(dst[whole:])
	}
}
