package wire

import "causeway/internal/cluster"

// MaxStuck bounds Survey.Stuck, and so the size of a report.
const MaxStuck = 512

// Survey is what a gateway cannot serve. It is empty while all is well, and only `status` reads it.
type Survey struct {
	// Stuck units have requests that have waited for seconds with no answer.
	Stuck []cluster.UnitID `cbor:",omitempty"`
	// Unreached lists the servers whose direct link is cut, and to which a test has found no detour.
	Unreached []cluster.NodeID `cbor:",omitempty"`
	// Fenced is set if the gateway hands all its requests over, and so has tested no server.
	Fenced bool `cbor:",omitempty"`
	// Via lists gateways that could take its requests, if it is Fenced or has Unreached servers.
	Via []cluster.NodeID `cbor:",omitempty"`
}
