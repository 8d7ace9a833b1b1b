package cluster

// Limit caps a volume's reads and writes together, at all gateways. Its snapshots count too.
type Limit struct {
	// Client, unless empty, is the only identity that it caps. A certificate's name stands for all its tags together.
	Client string `cbor:",omitempty"`
	// Rate is bytes a second, and IOPS requests a second. Zero caps nothing.
	Rate, IOPS int64 `cbor:",omitempty"`
}

// Covers reports whether a client's requests count against the limit.
func (l Limit) Covers(identity string) bool {
	return l.Client == "" || l.Client == identity || l.Client == Principal(identity)
}

// Concerns reports whether the limit covers any client with a certificate.
func (l Limit) Concerns(certificate string) bool {
	return l.Client == "" || Principal(l.Client) == certificate
}
