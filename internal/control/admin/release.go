package admin

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/owners"
	"causeway/internal/control/placement"
)

// An operator releases a volume in order to mount it elsewhere. The old owner may be cut off with
// some of the volume's servers, which would go on acknowledging its writes. So a release starts only
// if those servers answer, unless it is forced, and succeeds only once each of them has the fence.

// fenceWait is how long the servers have for each of those two steps. It is
// long enough for the units of a server that has just died to go on without it.
const fenceWait = 5 * time.Second

// Releasing says how to release a volume.
type Releasing struct {
	// NoBar lets the old owner write again.
	NoBar bool `json:"no_bar"`
	// Force acts even if the volume's servers are out of reach. The release is then pending until they have the fence.
	Force bool `json:"force"`
}

type release struct {
	Name  string `json:"name"`
	Owner string `json:"owner"`
	// Shown, unless null, has the only identities that the volume may be taken from.
	Shown []string `json:"shown"`
	// InUse repeats the volume's in_use as it was shown. A release with no bar then keeps the clients that may be saved.
	InUse bool `json:"in_use,omitempty"`
	// LastClient repeats the volume's last_client as it was shown. A release with no bar then keeps the clients that have connected since.
	LastClient cluster.Generation `json:"last_client,omitempty"`
	// OnlySilent takes the volume from no writer. It then no longer counts as open through an attach that is silent.
	OnlySilent bool `json:"only_silent,omitempty"`
	Releasing
}

var (
	opReleaseVolume = op[release, Volume]{"release-volume", command}
	opUnfenced      = op[named, []string]{"unfenced", question}
)

// ReleaseVolume takes a volume from its owner, or from all the writers of a shared one,
// and returns once no unit takes their writes. It is refused if its owner has changed since, or it has a new writer.
//
// A v that has only a Name is released from whoever has it.
func (c *Client) ReleaseVolume(ctx context.Context, v Volume, how Releasing) (Volume, error) {
	r := release{Name: v.Name, InUse: v.InUse, LastClient: v.LastClient, Releasing: how}
	r.Shown = list(slices.Concat(v.Away, v.Outdated, each(v.Sharers, func(w Writer) string { return w.Identity })))
	if v.Owner != nil {
		r.Owner, r.Shown = v.Owner.Identity, append(r.Shown, v.Owner.Identity)
	} else if v.ID == 0 {
		r.Shown = nil
	}
	return do(ctx, c, opReleaseVolume, r)
}

// ForgetSilentClients takes an operator's word that no attach which has fallen silent still has a volume open.
func (c *Client) ForgetSilentClients(ctx context.Context, volume string) error {
	u, err := c.Upgrade(ctx)
	if err == nil && u.Level >= 7 { // below that they do not count
		_, err = do(ctx, c, opReleaseVolume, release{Name: volume, OnlySilent: true})
	}
	return err
}

// Unfenced returns the servers that may still take writes from a volume's earlier writers.
func (c *Client) Unfenced(ctx context.Context, volume string) ([]string, error) {
	return do(ctx, c, opUnfenced, named{volume})
}

func (s *Service) releaseVolume(ctx context.Context, c Call, r release) (Volume, error) {
	cmd := placement.Command{Release: &owners.Release{
		Name: r.Name, Owner: r.Owner, NoBar: r.NoBar, Checked: r.Shown != nil, Shown: r.Shown,
		InUse: r.InUse, LastClient: r.LastClient,
	}}
	id, before := s.ownership(r.Name)
	if r.OnlySilent {
		return s.forgetSilent(ctx, c, r.Name)
	}
	repeated := s.repeated(c)
	meant := func(w cluster.Writer) bool { return r.Owner == "" || r.Owner == w.Identity }
	if !r.Force && !repeated && (before.Owner != nil && meant(*before.Owner) || slices.ContainsFunc(before.Writers, meant)) {
		if away := s.awaitFence(ctx, id, 0); len(away) > 0 {
			return Volume{}, fmt.Errorf("%s cannot be reached, and could go on taking the old owner's writes to %s, so nothing was done: "+
				"bring those servers back, or stop that workstation and add --force", someOf(away), r.Name)
		}
	}
	if r.NoBar {
		var asking sync.WaitGroup // so that a silent gateway is waited for only once
		asking.Go(func() { cmd.Release.Connected, cmd.Release.AllAnswered = s.connectedPrincipals(ctx, r.Name) })
		identities, hosts := s.manager.Connected(ctx, wire.Clients{Volume: id, Name: r.Name})
		asking.Wait()
		s.manager.View(func(state *placement.State) { state.SpareConnected(cmd.Release, identities, hosts) })
	}
	v, err := s.commitVolume(ctx, c, cmd)
	committed, released := err == nil || IsPending(err), releasedPrincipals(before)
	if committed && !repeated && len(released) > 0 {
		s.manager.ForgetSilentAttaches(ctx, v.ID, released...)
	}
	return v, err
}

// connectedPrincipals asks the gateways who has a volume open.
func (s *Service) connectedPrincipals(ctx context.Context, volume string) (principals []string, allAnswered bool) {
	byGateway, silent := s.manager.Activities(ctx)
	top := TopFilter{Volume: volume, By: "client", Sort: "iops"}.arrange(byGateway)
	principals = each(top.Connected(), cluster.Principal)
	slices.Sort(principals)
	return slices.Compact(principals), len(silent) == 0
}

// releasedPrincipals names the credentials that a release takes a volume from. It says nothing of other readers.
func releasedPrincipals(before owners.Ownership) []string {
	identities := each(before.Writers, func(w cluster.Writer) string { return w.Identity })
	if before.Owner != nil {
		identities = append(identities, before.Owner.Identity)
	}
	return each(identities, cluster.Principal)
}

// forgetSilent acts on the gateways alone, so the log only notes the call.
func (s *Service) forgetSilent(ctx context.Context, c Call, name string) (_ Volume, err error) {
	var v cluster.Volume
	s.manager.View(func(state *placement.State) { v, err = findVolume(state, name) })
	if err != nil && !s.repeated(c) {
		return Volume{}, err
	}
	_, err = s.actOnce(ctx, c, func() error {
		s.manager.ForgetSilentAttaches(ctx, v.ID)
		return nil
	})
	return s.describe(placement.Result{Volume: v}), err
}

func (s *Service) unfenced(ctx context.Context, _ Call, n named) ([]string, error) {
	id, _ := s.ownership(n.Name)
	if id == 0 {
		return nil, errorf(NotFound, "there is no volume %q: `causeway volume list` shows them", n.Name)
	}
	return list(s.lackingFence(ctx, id)), nil
}

// lackingFence returns the servers that do not get a volume's latest fence in time.
func (s *Service) lackingFence(ctx context.Context, id cluster.VolumeID) []string {
	var required cluster.Generation
	s.manager.View(func(state *placement.State) { required = state.Ownership(id).Required })
	if required == 0 {
		return nil
	}
	return s.awaitFence(ctx, id, required)
}

// ownership returns a zero ID if there is no such volume.
func (s *Service) ownership(volume string) (id cluster.VolumeID, o owners.Ownership) {
	s.manager.View(func(state *placement.State) {
		if v := state.VolumeNamed(volume); v != nil {
			id, o = v.ID, state.Ownership(v.ID)
		}
	})
	return id, o
}

func (s *Service) awaitFence(ctx context.Context, id cluster.VolumeID, horizon cluster.Generation) []string {
	ctx, cancel := context.WithTimeout(ctx, fenceWait)
	defer cancel()
	return s.manager.AwaitFence(ctx, id, horizon)
}

func someOf(names []string) string { return words.Some(first(names), len(names)) }
