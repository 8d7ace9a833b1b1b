package wire

import "causeway/internal/cluster"

// Check is the question of KindCheckRack. Nothing is stored of it, and a release that reads only the Site just checks less.
type Check struct {
	Site
	// Disk is nil if the asker did not look.
	Disk *CheckedDisk `cbor:",omitempty"`
}

// CheckedDisk is whose a server's directory is, and the starts that were made on it. All is zero for an empty one.
type CheckedDisk struct {
	Cluster cluster.Nonce
	Starts  []cluster.Nonce
}
