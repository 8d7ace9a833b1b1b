package placement

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// inUse returns the InUse of a unit that will be Incomplete once a server's copy is accepted.
// Too high a figure gives errors for bytes that were never written, but too low a one would give zeros for lost data.
func (s *State) inUse(u *Unit, server cluster.NodeID, h wire.Holding) int64 {
	v := s.volumes[u.ID.Volume()]
	switch aside := u.AsideOn(server); {
	case v.SizesUnknown:
		return 0
	case u.incomplete(server, h):
	case aside == nil: // it is a whole copy of the present history, and lacks nothing new
		return u.InUse
	case aside.InUse != 0: // or of the history that it was set aside with
		return aside.InUse
	}
	return roundUp(v.Layout().Below(u.ID.Index(), v.Size), cluster.BlockSize)
}
