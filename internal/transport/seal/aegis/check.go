package aegis

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
)

// knownAnswer is the SHA-256 of all that Check seals, as the RFC's reference code computes it.
const knownAnswer = "8090eb340de02fbf866c1758729ba41e8d9d3f45978931d3b2ea1ecc9c84bda8"

// Check compares the cipher on this processor with a known answer.
// Two nodes with the same fault would understand each other, so nothing else would show it.
func Check() error {
	if !Usable() {
		return nil
	}
	all := sha256.New()
	for _, n := range []int{0, 1, rate, 333, 16 << 10} {
		input := make([]byte, len(Key{})+len(Nonce{})+n)
		for i := range input {
			input[i] = byte(i*i>>3 + n)
		}
		key, nonce, plain := (*Key)(input), (*Nonce)(input[len(Key{}):]), input[len(input)-n:]
		sealed, opened := make([]byte, n+TagSize), make([]byte, n)
		key.Seal(sealed, nonce, plain, nil)
		all.Write(sealed)
		streamed := make([]byte, len(sealed)) // Go aligns the longest, at least
		if key.Stream(streamed, nonce, plain); !bytes.Equal(streamed, sealed) {
			return errors.New("AEGIS seals a text wrongly past the cache")
		}
		if !key.Open(opened, nonce, sealed, nil) || !bytes.Equal(opened, plain) {
			return errors.New("AEGIS opens a text wrongly")
		}
		if sealed[n/2] ^= 1; key.Open(opened, nonce, sealed, nil) {
			return errors.New("AEGIS opens a text that was changed")
		}
	}
	if hex.EncodeToString(all.Sum(nil)) != knownAnswer {
		return errors.New("AEGIS seals a text wrongly")
	}
	return nil
}
