//go:build !purego

package aegis

// initialize is the RFC's Init.
//
//go:noescape
func initialize(s *state, key *Key, nonce *Nonce)

// absorbBlocks is Absorb for n bytes, a positive multiple of rate.
//
//go:noescape
func absorbBlocks(s *state, src *byte, n int)

// encryptBlocks is Enc for n bytes, a positive multiple of rate.
//
//go:noescape
func encryptBlocks(s *state, dst, src *byte, n int)

// streamBlocks is encryptBlocks with non-temporal stores. dst is a multiple of StreamAlignment.
//
//go:noescape
func streamBlocks(s *state, dst, src *byte, n int)

// endStream stores a tag likewise, and then orders all those stores before any later one.
//
//go:noescape
func endStream(dst *byte, tag *[TagSize]byte)

// decryptBlocks is Dec for n bytes, a positive multiple of rate.
//
//go:noescape
func decryptBlocks(s *state, dst, src *byte, n int)

// finish is Finalize.
//
//go:noescape
func finish(s *state, tag *[TagSize]byte, lengths [16]byte)
