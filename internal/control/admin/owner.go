package admin

import (
	"context"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// Writer is a client that writes to a volume.
type Writer struct {
	// Identity is its certificate's name, or else its address.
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
}

type readmission struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
}

var opReadmit = op[readmission, Volume]{"readmit", command}

// Readmit lets an identity that a release barred write to the volume again.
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
	o := state.Ownership(id)
	writers := each(o.Writers, func(w cluster.Writer) Writer {
		return Writer{w.Identity, state.Name(w.Gateway), state.Connected(w)}
	})
	described := Ownership{Sharers: []Writer{}, Barred: list(o.Barred)}
	switch {
	case o.Owner == nil:
		described.Sharers = writers
	case len(writers) > 0: // the owner itself, or its identity's return
		described.Owner = &writers[0]
	default:
		described.Owner = &Writer{Identity: o.Owner.Identity, Gateway: state.Name(o.Owner.Gateway)}
	}
	return described
}
