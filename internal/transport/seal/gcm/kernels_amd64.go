//go:build !purego

package gcm

import "causeway/internal/base/vector"

// countVectors XORs src with the key stream that starts at a counter block.
// The two slices have one length, a positive multiple of widest.
func (w *wide) countVectors(counter *[blockSize]byte, dst, src []byte) {
	if w.width == vector.Bits512 {
		count512(w, counter, &dst[0], &src[0], len(src))
	} else {
		count256(w, counter, &dst[0], &src[0], len(src))
	}
}

// hashVectors adds the first n bytes of src to sum: at least 1, and at most a stride.
// Zeros must follow them in src, up to a multiple of widest.
func (w *wide) hashVectors(sum *element, src []byte, n int) {
	if w.width == vector.Bits512 {
		hash512(w, sum, &src[0], n)
	} else {
		hash256(w, sum, &src[0], n)
	}
}

// countAndHash is countVectors from src to dst, and adds hashed to sum. The three have one length, a positive
// multiple of the stride. Each stride of hashed is read after the stride before of dst is written, and before its own.
func (w *wide) countAndHash(counter *[blockSize]byte, sum *element, dst, src, hashed []byte) {
	if w.width == vector.Bits512 {
		countAndHash512(w, counter, sum, &dst[0], &src[0], &hashed[0], len(src))
	} else {
		countAndHash256(w, counter, sum, &dst[0], &src[0], &hashed[0], len(src))
	}
}

// expand fills w.keys.
//
//go:noescape
func expand(w *wide, key *[KeySize]byte)

// multiply is POLYVAL's product: a times b, divided by x^128.
//
//go:noescape
func multiply(product, a, b *element)

//go:noescape
func count256(w *wide, counter *[blockSize]byte, dst, src *byte, n int)

//go:noescape
func count512(w *wide, counter *[blockSize]byte, dst, src *byte, n int)

//go:noescape
func hash256(w *wide, sum *element, src *byte, n int)

//go:noescape
func hash512(w *wide, sum *element, src *byte, n int)

//go:noescape
func countAndHash256(w *wide, counter *[blockSize]byte, sum *element, dst, src, hashed *byte, n int)

//go:noescape
func countAndHash512(w *wide, counter *[blockSize]byte, sum *element, dst, src, hashed *byte, n int)
