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
	if err := s.checkWhole(ctx, v.volume, snapshot); err != nil {
		return Volume{}, err
	}
	c.closed = closed{volumes: []cluster.Volume{v.volume}}
	return s.commitVolume(ctx, c, placement.Command{RollBack: cmd})
}

// checkWhole refuses a rollback unless every unit says that it has the snapshot, and each snapshot that it inherits from.
func (s *Service) checkWhole(ctx context.Context, target cluster.Volume, to cluster.Snapshot) error {
	for v, p, found := target, to, true; found; v, p, found = s.parentOf(v) {
		spaces, silent := s.manager.SnapshotUnits(ctx, v.ID)
		lost := spaces[p.ID].Units < v.Layout().Units(p.Size)
		switch {
		case silent > 0:
			return errorf(Refused, "the servers of some of volume %s's units did not answer, so nothing was done: "+
				"see `causeway status`, and try again", v.Name)
		case lost && v.ID == target.ID:
			return placement.SnapshotNotWhole(v.Name, p.Name)
		case lost:
			return errorf(Refused, "%s@%s reads from %s@%s, part of which was lost, so nothing was done: `causeway volume clone` gives what is left of it",
				target.Name, to.Name, v.Name, p.Name)
		}
	}
	return nil
}

func (s *Service) parentOf(clone cluster.Volume) (v cluster.Volume, p cluster.Snapshot, found bool) {
	s.manager.View(func(state *placement.State) {
		p, found = state.SnapshotsOf(clone.Parent.Volume).Ready(clone.Parent.Snapshot)
		if found {
			v = *state.Volume(clone.Parent.Volume)
		}
	})
	return v, p, found
}
