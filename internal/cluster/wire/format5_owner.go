package wire

import "causeway/internal/cluster"

// Register5 is the part of a Register that only the log's entries up to format 5 have.
type Register5 struct {
	// Silent lists the writers that showed no life, and that this one may not be the return of. They are not fenced.
	Silent []cluster.Generation `cbor:",omitempty"`
	// Unheard lists those of the latter whose gateway or attach did not answer.
	Unheard []cluster.Generation `cbor:",omitempty"`
	// Open lists connections of the same identity that their gateway or attach still had as this one opened.
	Open []cluster.Generation `cbor:",omitempty"`
	// Alive lists the outdated connections that showed life. From format 5 on, only those at other addresses count.
	Alive []cluster.Generation `cbor:",omitempty"`
}
