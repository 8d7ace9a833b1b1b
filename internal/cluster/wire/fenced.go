package wire

import "causeway/internal/cluster"

// NeverLanded, from level 7, is the header of a Displaced for a write to a shared volume of which no attempt has taken effect, or ever will.
const NeverLanded = "n"

// OrderedFence is the Detail of an ApplyFence.
type OrderedFence struct {
	cluster.Fence
	// KeepsNumbers, from level 7, has each copy keep the numbers of the writers that it shuts out.
	KeepsNumbers bool `cbor:",omitempty"`
}
