package placement

import (
	"slices"

	"github.com/fxamacker/cbor/v2"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Stands reports whether, for all that this state can tell, every write of a unit has needed the current copies of a
// record. It has the doubts of MayDrop: a server that is Unheard may have gone on alone in a lost end of the log.
func (s *State) Stands(at wire.UnitAt) bool {
	u := s.Unit(at.Unit)
	return u != nil && u.Epoch == at.Epoch && u.Deferred == nil && !slices.ContainsFunc(u.CurrentCopies(), s.isUnheard)
}

// OnlyRaisesFloors reports whether an entry of the log is of the kind that a busy cluster
// makes all the time. No answer of Stands depends on one.
func OnlyRaisesFloors(entry []byte) bool {
	var c struct{ Floors cbor.RawMessage }
	return decode("log entry", entry, &c) == nil && c.Floors != nil
}

// Joiner returns the name of the node that joins by an entry of the log, or "".
func Joiner(entry []byte) string {
	var c struct {
		Join struct{ From cluster.Identity }
	}
	_ = decode("log entry", entry, &c) // applying such an entry stops the manager
	return c.Join.From.Name
}
