// Package cluster is the vocabulary that every node shares: identifiers and
// the records that the managers' log hands out. It has no behaviour beyond
// questions about those records, and the checking of settings.
package cluster

import (
	"fmt"
	"math/rand/v2"
)

const (
	// BlockSize is the range that is checksummed, never torn and linearizable.
	BlockSize = 4 << 10
	// ChunkSize is the range that carries a version. No read or write between
	// nodes crosses a chunk boundary, counted from the start of its unit.
	ChunkSize = 1 << 20
	// MaxUnitSize bounds a unit.
	MaxUnitSize = 2 << 40
)

type (
	// Epoch numbers the changes that the log commits. It only grows.
	Epoch uint64
	// NodeID is given to a server or gateway when it first joins. IDs are
	// dense, start at 1 and are never reused. Zero means no node.
	NodeID uint32
	// VolumeID is never reused, even for a volume of the same name.
	VolumeID uint32
	// UnitID is a volume's ID in the upper half and the unit's index in the lower.
	UnitID uint64
	// Generation names a writer. The log issues each once, in rising order.
	Generation uint64
	// Nonce is a random, non-zero name: for one start of one process, a cluster, a log or a command.
	Nonce uint64
)

// NewNonce draws a nonce.
func NewNonce() Nonce { return Nonce(rand.Uint64() | 1) }

// UnitOf names a volume's unit.
func UnitOf(v VolumeID, index int) UnitID { return UnitID(v)<<32 | UnitID(uint32(index)) }

// Volume returns the volume that the unit is part of.
func (u UnitID) Volume() VolumeID { return VolumeID(u >> 32) }

// Index returns the unit's position in its volume.
func (u UnitID) Index() int { return int(uint32(u)) }

func (u UnitID) String() string { return fmt.Sprintf("%d/%d", u.Volume(), u.Index()) }
