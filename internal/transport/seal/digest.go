package seal

import (
	"crypto/aes"
	"crypto/cipher"
)

const nonceSize = 12

// digester makes a record's nonce from its number and its text, so that no two texts share a nonce, whatever the process has
// forgotten. A random nonce would not do: a snapshot of memory has the generator's state, and may have the clock's.
//
// A digest is the text's GMAC, encrypted under a second key. GMACs with one number would give away their hash key, so none is shown.
// A universal hash that is encrypted is a pseudorandom function, and AES-GCM-SIV makes its tag likewise.
// Two of a key's recordsPerKey nonces are equal with a chance of about 2^-57.
type digester struct {
	hash   cipher.AEAD
	cipher cipher.Block
	last   [aes.BlockSize]byte
}

func newDigester(keys []byte) *digester {
	return &digester{hash: newGCM(keys), cipher: newAES(keys[keySize:])}
}

// digest returns bytes that are valid until the next call.
func (d *digester) digest(number, text []byte) []byte {
	d.cipher.Encrypt(d.last[:], d.hash.Seal(d.last[:0], number, nil, text))
	return d.last[:]
}
