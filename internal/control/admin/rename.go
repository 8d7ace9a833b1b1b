package admin

import (
	"cmp"
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var opRenameVolume = op[Renaming, Volume]{"rename-volume", command}

// Renaming gives a volume another name.
type Renaming struct {
	Name string `json:"name"`
	To   string `json:"to"`
	// ID, if set, refuses the call if the name has passed to another volume.
	ID cluster.VolumeID `json:"id"`
	// Force does not ask the gateways who has the volume open. Such a client can no longer write. An owner or a connected writer still refuses it.
	Force bool `json:"force"`
}

// RenameVolume renames a volume that is not open, and returns once every reachable gateway knows.
func (c *Client) RenameVolume(ctx context.Context, r Renaming) (Volume, error) {
	return do(ctx, c, opRenameVolume, r)
}

func (s *Service) renameVolume(ctx context.Context, c Call, r Renaming) (Volume, error) {
	s.manager.View(func(state *placement.State) {
		v := state.VolumeNamed(r.Name)
		if v == nil {
			return
		}
		r.ID = cmp.Or(r.ID, v.ID)
		if v.ID == r.ID && !r.Force {
			c.closed = closed{volumes: []cluster.Volume{*v}, forceable: len(state.Users(v.ID)) == 0}
		}
	})
	return s.commitVolume(ctx, c, placement.Command{RenameVolume: &placement.RenameVolume{Name: r.Name, To: r.To, ID: r.ID}})
}
