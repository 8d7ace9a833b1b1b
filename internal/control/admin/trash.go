package admin

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
)

var (
	opTrash          = op[none, []TrashedVolume]{"trash", question}
	opDeleteVolume   = op[deletion, Done]{"delete-volume", command}
	opUndeleteVolume = op[Undeletion, Volume]{"undelete-volume", command}
	opEmptyTrash     = op[emptying, Done]{"empty-trash", command}
)

// DeleteOptions make a deletion less careful.
type DeleteOptions struct {
	// Force deletes a volume even if it is open.
	Force bool `json:"force"`
	// Now destroys it, instead of keeping it in the trash.
	Now bool `json:"now"`
}

// Undeletion names the newest volume of a name in the trash, or with an ID that one. As, if set, renames it.
type Undeletion struct {
	Name string           `json:"name"`
	ID   cluster.VolumeID `json:"id"`
	As   string           `json:"as"`
}

// TrashedVolume is a volume in the trash.
type TrashedVolume struct {
	Volume
	Deleted      time.Time     `json:"deleted"`
	DeletedEpoch cluster.Epoch `json:"deleted_epoch"`
	// SecondsLeft is about how long it is still kept. It is null after a restore of the managers, when it stays until emptied, and while it has a clone.
	SecondsLeft *float64 `json:"seconds_left"`
	// Held is what all its copies take on the servers that answered.
	Held int64 `json:"held_bytes"`
	// Archives names those that are destroyed with it, as VOLUME@ARCHIVE.
	Archives []string `json:"archives,omitempty"`
}

type (
	deletion struct {
		Name string           `json:"name"`
		ID   cluster.VolumeID `json:"id"`
		DeleteOptions
	}
	emptying struct {
		DeletedEpochs []cluster.Epoch `json:"deleted_epochs"`
	}
)

// DeleteVolume moves a volume to the trash. It is refused if the volume is open,
// or if the name has since passed to another volume.
func (c *Client) DeleteVolume(ctx context.Context, v Volume, o DeleteOptions) (Done, error) {
	return do(ctx, c, opDeleteVolume, deletion{v.Name, v.ID, o})
}

// Trash returns the volumes in the trash, in the order of their deletion.
func (c *Client) Trash(ctx context.Context) ([]TrashedVolume, error) {
	return do(ctx, c, opTrash, none{})
}

// UndeleteVolume returns once every reachable gateway can serve the volume again.
func (c *Client) UndeleteVolume(ctx context.Context, u Undeletion) (Volume, error) {
	return do(ctx, c, opUndeleteVolume, u)
}

// EmptyTrash destroys volumes that Trash listed. It is refused if any of them has left the trash since.
func (c *Client) EmptyTrash(ctx context.Context, volumes []TrashedVolume) (Done, error) {
	return do(ctx, c, opEmptyTrash, emptying{each(volumes, func(v TrashedVolume) cluster.Epoch { return v.DeletedEpoch })})
}

func (s *Service) handleTrash() {
	handle(s, opTrash, s.listTrash)
	handle(s, opDeleteVolume, s.deleteVolume)
	changeVolume(s, opUndeleteVolume, func(u Undeletion) placement.Command {
		return placement.Command{Undelete: &placement.Undelete{Name: u.Name, ID: u.ID, As: u.As}}
	})
	commit(s, opEmptyTrash, func(e emptying) placement.Command { return placement.Command{EmptyTrash: e.DeletedEpochs} })
}

func (s *Service) listTrash(ctx context.Context, c Call, _ none) (trash []TrashedVolume, _ error) {
	s.manager.Inspect(func(e manager.Evidence) {
		service := evidence{e, c.stale}.serviceByUnit()
		trash = each(e.State.Trash(), func(v placement.Trashed) TrashedVolume {
			described := TrashedVolume{Volume: describeVolume(e.State, v.Volume, service), Deleted: v.Deleted, DeletedEpoch: v.Epoch}
			for _, a := range v.Archives {
				described.Archives = append(described.Archives, cluster.SnapshotExport(v.Name, a.Name()))
			}
			if !v.Kept {
				described.SecondsLeft = new(v.Left.Seconds())
			}
			return described
		})
	})
	usage := s.manager.Usage(ctx, each(trash, func(v TrashedVolume) cluster.VolumeID { return v.ID })...)
	s.manager.View(func(state *placement.State) {
		for i, v := range trash {
			trash[i].Held = usage[v.ID].Held + archivedBytes(state, v.ID)
		}
	})
	return trash, nil
}

func (s *Service) deleteVolume(ctx context.Context, c Call, d deletion) (Done, error) {
	if d.Name == "" {
		return Done{}, errorf(Invalid, "%s names nothing to act on: see docs/api.md", c.Op)
	}
	s.manager.View(func(state *placement.State) {
		v := state.VolumeNamed(d.Name)
		if v != nil && d.ID == 0 {
			d.ID = v.ID
		}
		// If the name is not that volume's, the log refuses the call, or knows it for a repeat.
		if v != nil && v.ID == d.ID && !d.Force {
			c.closed = closed{volumes: []cluster.Volume{*v}, forceable: true}
		}
	})
	result, err := s.commitForGateways(ctx, c, placement.Command{
		TrashVolume: &placement.TrashVolume{Name: d.Name, Force: d.Force, Now: d.Now},
		Confirmed:   &placement.Confirmed{Volume: d.ID}})
	if err != nil || !d.Force || result.Completed { // unless it is forced, every gateway has said that nobody has the volume open
		return Done{result.Epoch}, err
	}
	unconcerned := func(server string) bool { return result.Answerers != nil && !result.Answerers[server] }
	behind := await(ctx, func() []string { return slices.DeleteFunc(s.uninformed(result.Volume.ID, result.Epoch), unconcerned) })
	if len(behind) > 0 {
		err = pendingf("%s is deleted, but %s may still take writes from a client that has it open: bring those servers back in reach, or stop that client",
			d.Name, someOf(behind))
	}
	return Done{result.Epoch}, err
}

// noteTrash points an operator whose disks are full to the space that deleted volumes still take.
func (s *Status) noteTrash(state *placement.State) {
	if !s.anyFull() {
		return
	}
	if n := len(state.Trash()); n > 0 {
		s.Notes = append(s.Notes, fmt.Sprintf("A server is full, and the trash holds %s: see `causeway volume list --trash`, and free the space with `causeway volume empty-trash`.", words.Count(n, "volume")))
	}
}

func (s *Status) anyFull() bool {
	return slices.ContainsFunc(s.Attention, func(n Node) bool { return strings.Contains(n.State, "full") })
}
