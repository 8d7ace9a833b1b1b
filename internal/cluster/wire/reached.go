package wire

import (
	"crypto/ed25519"

	"causeway/internal/cluster"
)

// Reached is the log's signed word that it once reached an epoch. With it a server can prove that the log has lost its end.
type Reached struct {
	Epoch     cluster.Epoch
	Signature []byte
}

func reachedMessage(e cluster.Epoch) []byte { return Marshal([]any{"reached", e}) }

// SignReached returns the Signature for an epoch. Without a key there is none.
func SignReached(key ed25519.PrivateKey, e cluster.Epoch) []byte {
	if len(key) != ed25519.PrivateKeySize {
		return nil
	}
	return ed25519.Sign(key, reachedMessage(e))
}

// By reports whether the key signed it.
func (r Reached) By(key ed25519.PrivateKey) bool {
	return len(key) == ed25519.PrivateKeySize && ed25519.Verify(key.Public().(ed25519.PublicKey), reachedMessage(r.Epoch), r.Signature)
}
