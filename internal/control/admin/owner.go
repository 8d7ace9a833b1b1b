package admin

import (
	"context"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// Writer is a client that writes to a volume.
type Writer struct {
	// Identity is its certificate's name, or else its address. With a tag it is NAME/TAG, or /TAG.
	Identity string `json:"identity"`
	// Gateway is the one that it last used, as far as the log knows.
	Gateway   string `json:"gateway"`
	Connected bool   `json:"connected"`
	// GatewayDown means that it may be connected all the same, to a gateway that is only cut off.
	GatewayDown bool `json:"gateway_down,omitempty"`
}

// Ownership is who writes to a volume, and who may not.
type Ownership struct {
	// Owner is nil if the volume is free or shared.
	Owner *Writer `json:"owner"`
	// OwnerSince is since when it has been connected, or has not. It is left out if that is not known.
	OwnerSince *time.Time `json:"owner_since,omitempty"`
	// OwnerUntagged means that it is a plain client with no tag, which cannot write again once it has lost its connection.
	OwnerUntagged bool `json:"owner_untagged,omitempty"`
	// Sharers are a shared volume's writers.
	Sharers []Writer `json:"sharers"`
	// InUse means that it has an owner, or a shared writer that has neither disconnected cleanly nor been released.
	InUse bool `json:"in_use,omitempty"`
	// LastClient is a mark by which a release tells the clients that have connected since.
	LastClient cluster.Generation `json:"last_client,omitempty"`
	// Barred lists the identities that the volume was released from.
	Barred []string `json:"barred"`
	// Released lists the last owners that it was released from, barred or not.
	Released []string `json:"released"`
	// Away lists the identities that have no connection, but may have a cache. They may write until another does, or a shared volume is released.
	// Outdated lists those that may have a cache from before another wrote. They can only read until they are readmitted.
	Away     []string `json:"away"`
	Outdated []string `json:"outdated"`
	// Restricted is set while a restore keeps plain clients from writing, except those in Vouched.
	Restricted bool     `json:"restricted"`
	Vouched    []string `json:"vouched"`
	// VouchedGuest is a further identity whose guest may write then, though its other plain clients may not.
	VouchedGuest string `json:"vouched_guest,omitempty"`
	// UnlistedSharers means that a shared volume may have writers from before a restore, which Sharers and Away lack.
	UnlistedSharers bool `json:"unlisted_sharers,omitempty"`
	// UnlistedClients means that clients from before a restore are in doubt, even if none is kept out yet. A release of the idle volume with no bar ends that.
	UnlistedClients bool `json:"unlisted_clients,omitempty"`
}

type readmission struct {
	Name     string `json:"name"`
	Identity string `json:"identity"`
}

type sharing struct {
	Name   string `json:"name"`
	Shared bool   `json:"shared"`
}

var (
	opReadmit   = op[readmission, Volume]{"readmit", command}
	opSetShared = op[sharing, Volume]{"set-shared", command}
)

// SetShared lets a volume have several writers, or one owner again. It is refused while the volume is open.
func (c *Client) SetShared(ctx context.Context, volume string, shared bool) (Volume, error) {
	return do(ctx, c, opSetShared, sharing{volume, shared})
}

func (s *Service) setShared(ctx context.Context, c Call, q sharing) (Volume, error) {
	s.manager.View(func(state *placement.State) {
		if v := state.VolumeNamed(q.Name); v != nil && v.Shared != q.Shared {
			c.closed.volumes = []cluster.Volume{*v}
		}
	})
	return s.commitVolume(ctx, c, placement.Command{SetShared: &placement.SetShared{Name: q.Name, Shared: q.Shared}})
}

// Readmit lets an identity that is barred or outdated write to the volume again. It is refused while an outdated connection is open.
func (c *Client) Readmit(ctx context.Context, volume, identity string) (Volume, error) {
	return do(ctx, c, opReadmit, readmission{volume, identity})
}

func (s *Service) readmit(ctx context.Context, c Call, q readmission) (Volume, error) {
	if !s.repeated(c) && s.manager.StillOutdated(ctx, q.Name, q.Identity) {
		return Volume{}, errorf(Refused, "%s still has volume %s open from before another client wrote, and would write from that cache: "+
			"unmount and disconnect it there first", q.Identity, q.Name)
	}
	return s.commitVolume(ctx, c, placement.Command{Readmit: &owners.Readmit{Name: q.Name, Identity: q.Identity}})
}

func (s *Service) handleOwners() {
	handle(s, opReleaseVolume, s.releaseVolume)
	handle(s, opSetShared, s.setShared)
	handle(s, opUnfenced, s.unfenced)
	handle(s, opReadmit, s.readmit)
}

// gatewayDown reports whether a writer's last gateway is silent, but not known to have ended.
func gatewayDown(state *placement.State, w cluster.Writer) bool {
	n := state.Node(w.Gateway)
	return n != nil && n.Down && !n.Removed && (w.Attach || n.Joined == w.Joined)
}

func describeOwnership(state *placement.State, id cluster.VolumeID, service policy.Service) Ownership {
	o, listedClients := state.Ownership(id), state.ListedClients(id)
	describe := func(w cluster.Writer) Writer {
		connected := state.Connected(w) && service.Absent(id, w) == 0
		return Writer{w.Identity, state.Name(w.Gateway), connected, !connected && gatewayDown(state, w)}
	}
	described := Ownership{Sharers: []Writer{}, Barred: list(o.Barred), Released: list(o.Released), Away: list(listedClients.Away), Outdated: list(listedClients.Outdated)}
	vouched, restricted := state.Vouched(id)
	described.Vouched, described.Restricted, described.UnlistedSharers = list(vouched), restricted, state.HasUnlistedSharedWriters(id)
	described.UnlistedClients, described.InUse = state.HasUnlisted(id), state.InUse(id)
	described.VouchedGuest, described.LastClient = state.VouchedGuest(id), state.LastClient(id)
	if o.Owner == nil {
		described.Sharers = each(o.Writers, describe)
		return described
	}
	described.Owner = &Writer{Identity: o.Owner.Identity, Gateway: state.Name(o.Owner.Gateway)}
	described.OwnerUntagged = o.Owner.Untagged
	if o.Changed != 0 {
		described.OwnerSince = new(time.Unix(0, o.Changed).UTC())
	}
	for _, w := range state.Writers(id) {
		*described.Owner = describe(w)
		if silence := service.Absent(id, w); silence > 0 {
			described.OwnerSince = new(time.Now().Add(-silence).UTC())
		} else if !described.Owner.Connected || !w.Is(*o.Owner) {
			described.OwnerSince = nil
		}
		if described.Owner.Connected {
			break
		}
	}
	return described
}
