package admin

import (
	"cmp"
	"context"
	"math"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var opRollBackVolume = op[Rollback, Volume]{"rollback-volume", command}

// Rollback returns a volume to one of its snapshots.
type Rollback struct {
	SnapshotRef
	// Newest, if set, refuses the call if the volume has a snapshot with a higher ID.
	Newest cluster.SnapshotID `json:"newest"`
}

// RollBackVolume destroys every later write and snapshot of a volume that is not open. It returns once every reachable gateway knows.
func (c *Client) RollBackVolume(ctx context.Context, r Rollback) (Volume, error) {
	return do(ctx, c, opRollBackVolume, r)
}

func (s *Service) rollBackVolume(ctx context.Context, c Call, r Rollback) (Volume, error) {
	cmd := &placement.RollBack{Newest: cmp.Or(r.Newest, math.MaxUint64)}
	if s.repeated(c) {
		return s.commitVolume(ctx, c, placement.Command{RollBack: cmd})
	}
	v, snapshot, err := s.findSnapshot(r.SnapshotRef)
	if err != nil {
		return Volume{}, err
	}
	cmd.Volume, cmd.Snapshot = v.volume.ID, snapshot.ID
	s.manager.View(func(state *placement.State) { cmd.Since = state.Epoch() })
	rooms, silent := s.manager.SnapshotRoom(ctx, v.volume.ID)
	switch {
	case silent > 0:
		return Volume{}, errorf(Refused, "the servers of some of volume %s's units did not answer, so nothing was done: "+
			"see `causeway status`, and try again", r.Volume)
	case rooms[snapshot.ID].Units < v.volume.Layout().Units(snapshot.Size):
		return Volume{}, placement.SnapshotNotWhole(r.Volume, r.Name)
	}
	c.closed = closed{volumes: []cluster.Volume{v.volume}}
	return s.commitVolume(ctx, c, placement.Command{RollBack: cmd})
}
