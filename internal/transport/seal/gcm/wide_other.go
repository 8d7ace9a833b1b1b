//go:build !amd64 || purego

package gcm

import (
	"crypto/cipher"

	"causeway/internal/base/vector"
)

func newCipher(_ vector.Width, key *[KeySize]byte) cipher.AEAD { return standard(key) }
