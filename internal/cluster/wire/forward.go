package wire

import (
	"crypto/ed25519"

	"causeway/internal/cluster"
)

// ForwardSize is the length of the header of KindForward and KindInsist: an IO, and then an Origin.
const ForwardSize = IOSize + 41 + ed25519.SignatureSize

// Origin is what the sender of a forwarded piece goes by.
type Origin struct {
	// Cluster is the one in which the piece's numbers were given. Every cluster counts its volumes and generations from 1.
	Cluster cluster.Nonce
	// Granted is an epoch in which a workstation had access. A gateway that has yet to pass it cannot know better.
	Granted cluster.Epoch
	// Opened is one more than the volume's Swapped, as the piece's connection was given it, or zero if it has no connection. An attach
	// that is cut off is not known to have a volume open. After a swap, its connections would mix the new data with their caches.
	Opened cluster.Epoch
	// Pass is a workstation's, if the piece needs one.
	Pass Pass
	// Again is set once the piece has been given back. A gateway whose port is full then lets it queue.
	Again bool
}

// Append encodes the origin, after an IO.
func (o *Origin) Append(b []byte) []byte {
	b = le.AppendUint64(b, uint64(o.Cluster))
	b = le.AppendUint64(b, uint64(o.Granted))
	b = le.AppendUint64(b, uint64(o.Opened))
	b = le.AppendUint64(b, uint64(o.Pass.Generation))
	b = le.AppendUint64(b, uint64(o.Pass.Fence))
	b = append(b, o.Pass.Signature[:]...)
	if o.Again {
		return append(b, 1)
	}
	return append(b, 0)
}

// ParseForward decodes the header of a forwarded piece.
func ParseForward(b []byte, io *IO) (Origin, Code) {
	if len(b) != ForwardSize {
		return Origin{}, Invalid
	}
	o := b[IOSize:]
	pass := Pass{Generation: cluster.Generation(le.Uint64(o[24:])), Fence: cluster.Generation(le.Uint64(o[32:])), Signature: [ed25519.SignatureSize]byte(o[40:])}
	return Origin{Cluster: cluster.Nonce(le.Uint64(o)), Granted: cluster.Epoch(le.Uint64(o[8:])), Opened: cluster.Epoch(le.Uint64(o[16:])), Pass: pass, Again: b[ForwardSize-1] != 0}, io.Parse(b[:IOSize])
}
