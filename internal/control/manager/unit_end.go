package manager

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// unitEnd answers as of every resize that had been committed when the server asked.
func (l *leader) unitEnd(ctx context.Context, from cluster.Identity, q wire.UnitEnd) (end int64, err error) {
	if err := l.log.Confirm(ctx, l.term); err != nil {
		return 0, err
	}
	l.View(func(s *placement.State) {
		n, code := caller(s, from)
		u, v := s.Unit(q.Unit), s.Volume(q.Unit.Volume())
		switch {
		case code != wire.OK:
			err = code
		case s.Restoring() || s.Cluster() != q.Cluster || !s.Knows(q.Seen) || u == nil || !u.Holds(n.ID):
			err = wire.Busy
		default:
			end = v.Layout().Below(q.Unit.Index(), v.Size)
		}
	})
	return end, err
}
