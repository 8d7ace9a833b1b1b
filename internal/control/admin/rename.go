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
	// Readers, Writers or Open, if given, replace the access lists in the same step, as in Access.
	Readers []string `json:"readers,omitempty"`
	Writers []string `json:"writers,omitempty"`
	Open    bool     `json:"open,omitempty"`
}

// RenameVolume renames a volume that is not open, and returns once every reachable gateway knows.
func (c *Client) RenameVolume(ctx context.Context, r Renaming) (Volume, error) {
	return do(ctx, c, opRenameVolume, r)
}

func (s *Service) renameVolume(ctx context.Context, c Call, r Renaming) (Volume, error) {
	var lists *cluster.GivenLists
	if r.Open || len(r.Readers)+len(r.Writers) > 0 {
		lists = &cluster.GivenLists{Readers: r.Readers, Writers: r.Writers}
		if err := checkLists(c, r.Readers, r.Writers, r.Open); err != nil {
			return Volume{}, err
		}
	}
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
	rename := &placement.RenameVolume{Name: r.Name, To: r.To, ID: r.ID, Lists: lists}
	return s.commitVolume(ctx, c, placement.Command{RenameVolume: rename})
}
