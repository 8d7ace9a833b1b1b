//go:build !purego

package gcm

import (
	"crypto/cipher"
	"crypto/subtle"
	"encoding/binary"
	"errors"
	"slices"
	"unsafe"

	"causeway/internal/base/vector"
)

// This file is GCM (NIST SP 800-38D, section 7), on top of the loops in kernels_amd64.h. Those read and write only
// whole vectors, so the last bytes of a text go through a buffer here.

const (
	blockSize = 16
	// widest is the size of the widest vector, and so a multiple of each.
	widest = int(vector.Bits512)
	// A stride is as many vectors as go through AES side by side, and are hashed with one reduction.
	strideVectors = 8
	maxPowers     = strideVectors * widest / blockSize
	// padding is how far a vector that starts at the last power reaches beyond it, in blocks, rounded up to a vector.
	padding = widest / blockSize
	// longest keeps the 32-bit counter from wrapping.
	longest = (1<<32 - 2) * blockSize
)

// element is a number in POLYVAL's field, low half first. GHASH is POLYVAL of
// byte-reversed blocks, under a key that is multiplied by x (RFC 8452, appendix A).
type element [2]uint64

// wide never changes once it is made. It has no pointers, so Go aligns it to a cache line, which helps only speed.
type wide struct {
	// powers are those of the hash key, falling to the first at maxPowers-1. Only a stride of them is set.
	powers [maxPowers + padding]element
	// halves has the XOR of each power's halves in its low half, for Karatsuba's middle product.
	halves [maxPowers + padding]element
	keys   [11][blockSize]byte //nolint:unused // AES's round keys, which only the assembly uses
	width  vector.Width
}

func newCipher(width vector.Width, key *[KeySize]byte) cipher.AEAD {
	if width == vector.None {
		return standard(key)
	}
	w := &wide{width: width}
	expand(w, key)

	var zeroCounter [blockSize]byte
	var h [widest]byte // its first block becomes the hash key
	w.countVectors(&zeroCounter, h[:], h[:])
	low, high := binary.BigEndian.Uint64(h[8:]), binary.BigEndian.Uint64(h[:])
	carry := -(high >> 63) // all ones if multiplying by x overflows
	power := func(n int) *element { return &w.powers[maxPowers-n] }
	*power(1) = element{low<<1 ^ carry&1, (high<<1 | low>>63) ^ carry&(0xc2<<56)}
	for n := 2; n <= w.stride()/blockSize; n++ {
		multiply(power(n), power(n/2), power(n-n/2))
	}
	for i := range w.powers {
		w.halves[i][0] = w.powers[i][0] ^ w.powers[i][1]
	}
	return w
}

func (w *wide) stride() int { return strideVectors * int(w.width) }

func (*wide) NonceSize() int { return nonceSize }
func (*wide) Overhead() int  { return tagSize }

// Seal implements cipher.AEAD.
func (w *wide) Seal(dst, nonce, plain, additional []byte) []byte {
	n, stride := len(plain), w.stride()
	if n > longest {
		panic("gcm: the message is too long")
	}
	m := w.begin(nonce, additional)
	all, out := extend(dst, n+tagSize, plain)
	counted, hashed := 0, 0
	if n >= 2*stride { // the hash is of the output, so it runs a stride behind
		counted = n &^ (stride - 1)
		hashed = counted - stride
		m.count(0, out[:stride], plain[:stride])
		w.countAndHash(m.counterAt(stride), &m.sum, out[stride:counted], plain[stride:counted], out[:hashed])
	}
	m.count(counted, out[counted:n], plain[counted:])
	m.hash(out[hashed:n])
	tag := m.tag(len(additional), n)
	copy(out[n:], tag[:])
	return all
}

var errOpen = errors.New("gcm: message authentication failed")

// Open implements cipher.AEAD. If it fails, it leaves zeros where the text would be.
func (w *wide) Open(dst, nonce, sealed, additional []byte) ([]byte, error) {
	m := w.begin(nonce, additional)
	n := len(sealed) - tagSize
	if n < 0 || n > longest {
		return nil, errOpen
	}
	all, out := extend(dst, n, sealed)
	whole := n &^ (w.stride() - 1)
	if whole > 0 {
		w.countAndHash(m.counterAt(0), &m.sum, out[:whole], sealed[:whole], sealed[:whole])
	}
	m.hash(sealed[whole:n]) // before out overwrites it
	m.count(whole, out[whole:], sealed[whole:n])
	tag := m.tag(len(additional), n)
	if subtle.ConstantTimeCompare(tag[:], sealed[n:]) != 1 {
		clear(out)
		return nil, errOpen
	}
	return all, nil
}

// extend returns dst with n more bytes, and those bytes. They must start where the input does, or lie apart from it.
func extend(dst []byte, n int, in []byte) (all, out []byte) {
	all = slices.Grow(dst, n)[:len(dst)+n]
	out = all[len(dst):]
	if len(out) == 0 || len(in) == 0 || &out[0] == &in[0] {
		return all, out
	}
	overlap := uintptr(unsafe.Pointer(&out[0])) <= uintptr(unsafe.Pointer(&in[len(in)-1])) &&
		uintptr(unsafe.Pointer(&in[0])) <= uintptr(unsafe.Pointer(&out[len(out)-1]))
	if overlap {
		panic("gcm: the output overlaps the input")
	}
	return all, out
}

// message is the state of one Seal or Open.
type message struct {
	cipher  *wide
	counter [blockSize]byte
	sum     element
}

func (w *wide) begin(nonce, additional []byte) message {
	if len(nonce) != nonceSize {
		panic("gcm: the nonce has the wrong length")
	}
	m := message{cipher: w}
	copy(m.counter[:], nonce)
	m.hash(additional)
	return m
}

// counterAt returns the counter block for an offset of the text. The tag's is the one before the first.
func (m *message) counterAt(offset int) *[blockSize]byte {
	binary.BigEndian.PutUint32(m.counter[nonceSize:], uint32(2+offset/blockSize))
	return &m.counter
}

// count XORs src with the key stream from an offset, which is a whole number of blocks.
func (m *message) count(offset int, dst, src []byte) {
	whole := len(src) &^ (widest - 1)
	if whole > 0 {
		m.cipher.countVectors(m.counterAt(offset), dst[:whole], src[:whole])
	}
	if whole < len(src) {
		var last [widest]byte
		n := copy(last[:], src[whole:])
		m.cipher.countVectors(m.counterAt(offset+whole), last[:], last[:])
		copy(dst[whole:], last[:n])
	}
}

// hash adds p to the sum, with zeros up to a whole block.
func (m *message) hash(p []byte) {
	for len(p) >= widest {
		n := min(len(p)&^(widest-1), m.cipher.stride())
		m.cipher.hashVectors(&m.sum, p[:n], n)
		p = p[n:]
	}
	if len(p) > 0 {
		var last [widest]byte
		n := copy(last[:], p)
		m.cipher.hashVectors(&m.sum, last[:], n)
	}
}

// tag ends the message, given the lengths of its two parts.
func (m *message) tag(additional, text int) [tagSize]byte {
	var b [widest]byte
	binary.BigEndian.PutUint64(b[:], uint64(additional)*8)
	binary.BigEndian.PutUint64(b[8:], uint64(text)*8)
	m.cipher.hashVectors(&m.sum, b[:], blockSize)
	binary.BigEndian.PutUint64(b[:], m.sum[1])
	binary.BigEndian.PutUint64(b[8:], m.sum[0])
	m.cipher.countVectors(m.counterAt(-blockSize), b[:], b[:])
	return [tagSize]byte(b[:])
}
