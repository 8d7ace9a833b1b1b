package wire

import "causeway/internal/cluster"

// ForwardSize is the length of the header of KindForward and KindInsist: an IO, and then an Origin.
const ForwardSize = IOSize + originSize

const originSize = 16

// Origin is what the sender of a forwarded piece goes by.
type Origin struct {
	// Cluster is the one in which the piece's numbers were given. Every cluster counts its volumes and generations from 1.
	Cluster cluster.Nonce
	// Granted is an epoch in which a workstation had access. A gateway that has yet to pass it cannot know better.
	Granted cluster.Epoch
}

// Append encodes the origin, after an IO.
func (o *Origin) Append(b []byte) []byte {
	return le.AppendUint64(le.AppendUint64(b, uint64(o.Cluster)), uint64(o.Granted))
}

// ParseForward decodes the header of a forwarded piece.
func ParseForward(b []byte, io *IO) (Origin, Code) {
	if len(b) != ForwardSize {
		return Origin{}, Invalid
	}
	o := b[IOSize:]
	return Origin{Cluster: cluster.Nonce(le.Uint64(o)), Granted: cluster.Epoch(le.Uint64(o[8:]))}, io.Parse(b[:IOSize])
}
