// Package vector says which wide instructions the cipher and the block checksum may use.
//
// The build tag purego and FIPS mode allow none. So does GODEBUG=cpu.avx2=off, and cpu.avx512f=off allows 256 bits.
// Those switches are off because they only cost CPU (journal/design/vector-cipher.md). Turn one on to run Go's own
// code, where a policy demands it or a node refuses to start because the two differ.
package vector

import (
	"crypto/fips140"
	"fmt"
)

// Width is the size in bytes of a register that AES and carry-less products work on.
type Width int

const (
	None    Width = 0  // the standard library does the work
	Bits256 Width = 32 // VAES and VPCLMULQDQ, with AVX2
	Bits512 Width = 64 // the same, with AVX-512
)

var best = choose()

func choose() Width {
	if fips140.Enabled() { // only the standard library's cipher is validated
		return None
	}
	return widest()
}

// Best returns the width that this process uses.
func Best() Width { return best }

// Usable returns every width that this process can run, from None to Best.
func Usable() []Width {
	usable := []Width{None}
	for width := Bits256; width <= best; width *= 2 {
		usable = append(usable, width)
	}
	return usable
}

func (w Width) String() string {
	if w == None {
		return "standard"
	}
	return fmt.Sprintf("%d-bit", 8*int(w))
}
