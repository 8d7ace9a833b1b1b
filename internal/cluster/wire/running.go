package wire

import "causeway/internal/cluster"

// Running answers KindRunning.
type Running struct {
	Release cluster.Release
	// Workstations has the names of those that are connected to a gateway, by what they run.
	Workstations map[cluster.Release][]string `cbor:",omitempty"`
}
