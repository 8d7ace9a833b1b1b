package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Writer is a client that writes to a volume.
type Writer struct {
	// Identity is its certificate's name, or else its address. With a tag it is NAME/TAG, or /TAG.
	Identity string `json:"identity"`
	// Gateway is the one that it last used, as far as the log knows.
	Gateway   string `json:"gateway"`
	Connected bool   `json:"connected"`
}

// Ownership is who writes to a volume, and who may not.
type Ownership struct {
	// Owner is nil if the volume is free or shared.
	Owner *Writer `json:"owner"`
	// Sharers are a shared volume's writers.
	Sharers []Writer `json:"sharers"`
	// Barred lists the identities that the volume was released from.
	Barred []string `json:"barred"`
	// Away lists the identities that lost a writable connection, and may write until another does.
	// Outdated lists those for which that has happened. They can only read until they are readmitted.
	Away     []string `json:"away"`
	Outdated []string `json:"outdated"`
}

type readmission struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
}

var opReadmit = op[readmission, Volume]{"readmit", command}

// Readmit lets an identity that is barred or outdated write to the volume again.
func (c *Client) Readmit(ctx context.Context, volume, identity string) (Volume, error) {
	return do(ctx, c, opReadmit, readmission{volume, identity})
}

func (s *Service) handleOwners() {
	handle(s, opReleaseVolume, s.releaseVolume)
	handle(s, opUnfenced, s.unfenced)
	changeVolume(s, opReadmit, func(r readmission) placement.Command {
		return placement.Command{Readmit: &placement.Readmit{Name: r.Name, Identity: r.Identity}}
	})
}

func describeOwnership(state *placement.State, id cluster.VolumeID) Ownership {
	o, visitors := state.Ownership(id), state.Visitors(id)
	describe := func(w cluster.Writer) Writer { return Writer{w.Identity, state.Name(w.Gateway), state.Connected(w)} }
	described := Ownership{Sharers: []Writer{}, Barred: list(o.Barred), Away: list(visitors.Away), Outdated: list(visitors.Outdated)}
	if o.Owner == nil {
		described.Sharers = each(o.Writers, describe)
		return described
	}
	described.Owner = &Writer{Identity: o.Owner.Identity, Gateway: state.Name(o.Owner.Gateway)}
	for _, w := range state.Writers(id) {
		if !described.Owner.Connected {
			*described.Owner = describe(w)
		}
	}
	return described
}
