package placement

import (
	"crypto/ed25519"
	"errors"
)

// setKey gives the log the key that signs its records (wire.Signed), unless it has one.
func (t *txn) setKey(key ed25519.PrivateKey) error {
	if len(key) != ed25519.PrivateKeySize {
		return errors.New("the signing key has the wrong length")
	}
	if t.p.Key == nil {
		t.p.Key = key
	}
	return nil
}

// Key returns the key that signs records, or nil before a leader has drawn it. Only managers may have it.
func (s *State) Key() ed25519.PrivateKey { return s.p.Key }

// PublicKey returns the key that checks the signatures, or nil.
func (s *State) PublicKey() ed25519.PublicKey {
	if len(s.p.Key) != ed25519.PrivateKeySize {
		return nil
	}
	return s.Key().Public().(ed25519.PublicKey)
}
