package wire

import (
	"crypto/ed25519"

	"causeway/internal/cluster"
)

// A workstation stamps its own pieces, and may send them through any gateway, with or without a leader. If gateways
// took its word, one that is barred could write under the owner's generation, or fence the owner with a higher one.
// So the leader signs what it has given to each workstation, and the signature travels with the pieces.

// Pass is the leader's word on the numbers that one workstation may use on one volume.
type Pass struct {
	// Generation is the one that it may write under, or zero.
	Generation cluster.Generation
	// Fence is the highest that it may name.
	Fence     cluster.Generation
	Signature [ed25519.SignatureSize]byte
}

// Bearer is whom a Pass is for, by the name in its certificate, and where.
type Bearer struct {
	Name   string
	Volume cluster.VolumeID
}

// NewPass signs a pass.
func NewPass(key ed25519.PrivateKey, b Bearer, generation, fence cluster.Generation) *Pass {
	p := &Pass{Generation: generation, Fence: fence}
	copy(p.Signature[:], ed25519.Sign(key, p.message(b)))
	return p
}

func (p *Pass) message(b Bearer) []byte {
	return Marshal([]any{"pass", b.Name, b.Volume, p.Generation, p.Fence})
}

// By reports whether the holder of the key signed the pass for this bearer.
func (p *Pass) By(key ed25519.PublicKey, b Bearer) bool {
	return len(key) == ed25519.PublicKeySize && ed25519.Verify(key, p.message(b), p.Signature[:])
}

// NeedsPass reports whether the request could change a unit, or whom it lets write.
func (m *IO) NeedsPass() bool { return m.Op.Writes() || m.Fence != 0 }

// Covers reports whether a request keeps to the pass.
func (p *Pass) Covers(io *IO) bool {
	return io.Fence <= p.Fence && (!io.Op.Writes() || p.Generation != 0 && io.Writer.Generation == p.Generation)
}
