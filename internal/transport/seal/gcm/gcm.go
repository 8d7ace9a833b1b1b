// Package gcm is AES-128-GCM in 256-bit and 512-bit instructions, which the standard library does not use.
// Its bytes are exactly the standard library's, so processors of all kinds talk to each other.
// See journal/design/vector-cipher.md.
package gcm

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"fmt"
	"math/rand/v2"

	"causeway/internal/base/vector"
)

const (
	// KeySize is the length of a key.
	KeySize   = 16
	nonceSize = 12
	tagSize   = 16
)

// New returns the fastest cipher that this process may use.
func New(key *[KeySize]byte) cipher.AEAD { return newCipher(vector.Best(), key) }

func standard(key *[KeySize]byte) cipher.AEAD {
	block, err := aes.NewCipher(key[:])
	if err != nil {
		panic(err) // only for a key of another size
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // only for a cipher other than AES
	}
	return aead
}

// Check compares New's cipher with the standard library's, on this processor.
// Two nodes with the same fault would understand each other, so nothing else would show it.
func Check() error { return check(New) }

func check(newAEAD func(*[KeySize]byte) cipher.AEAD) error {
	source := rand.NewChaCha8([32]byte{})
	random := func(n int) []byte {
		p := make([]byte, n)
		_, _ = source.Read(p) // it never fails
		return p
	}
	for _, n := range []int{0, 1, 64, 333, 1024, 5000, 16 << 10} { // these reach every loop, at either width
		key, nonce, plain, additional := (*[KeySize]byte)(random(KeySize)), random(nonceSize), random(n), random(n%100)
		aead, want := newAEAD(key), standard(key).Seal(nil, nonce, plain, additional)
		if !bytes.Equal(aead.Seal(nil, nonce, plain, additional), want) {
			return fmt.Errorf("AES-GCM seals %d bytes wrongly", n)
		}
		opened, err := aead.Open(nil, nonce, want, additional)
		if err != nil || !bytes.Equal(opened, plain) {
			return fmt.Errorf("AES-GCM opens %d bytes wrongly", n)
		}
		want[n/2] ^= 1
		_, err = aead.Open(nil, nonce, want, additional)
		if err == nil {
			return fmt.Errorf("AES-GCM opens %d bytes that were changed", n)
		}
	}
	return nil
}
