package admin

import (
	"context"
	"maps"
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

var (
	opGroups      = op[none, []Group]{"groups", question}
	opSetGroup    = op[GroupMembers, GroupChange]{"set-group", command}
	opEditGroup   = op[GroupEdit, GroupChange]{"edit-group", command}
	opDeleteGroup = op[named, Done]{"delete-group", command}
)

// Group is a set of names and networks that an access list takes as `@NAME`.
type Group struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Volumes are those whose lists name it, in the trash too.
	Volumes []string `json:"volumes"`
}

// GroupMembers makes a group, or replaces its members.
type GroupMembers struct {
	Name    string   `json:"name"`
	Members []string `json:"members"`
	// Force allows a change that may cut off a connected writer.
	Force bool `json:"force"`
	// LetWrite is as in AccessEdit.
	LetWrite bool `json:"let_write,omitempty"`
}

// GroupEdit changes single members of a group.
type GroupEdit struct {
	Name   string   `json:"name"`
	Add    []string `json:"add"`
	Remove []string `json:"remove"`
	Force  bool     `json:"force"`
	// LetWrite is as in AccessEdit.
	LetWrite bool `json:"let_write,omitempty"`
}

// GroupChange answers a change of a group.
type GroupChange struct {
	Done
	// Unheard are the gateways that have yet to hear of it.
	Unheard []string `json:"unheard"`
	// StillAdmitted has up to 100 of those that were taken off and can still get in, or were made readers and can write.
	StillAdmitted []Admission `json:"still_admitted,omitempty"`
}

// Groups returns every group, sorted by name.
func (c *Client) Groups(ctx context.Context) ([]Group, error) { return do(ctx, c, opGroups, none{}) }

// SetGroup makes a group, or replaces its members.
func (c *Client) SetGroup(ctx context.Context, g GroupMembers) (GroupChange, error) {
	return do(ctx, c, opSetGroup, g)
}

// EditGroup changes some members, and leaves the others.
func (c *Client) EditGroup(ctx context.Context, e GroupEdit) (GroupChange, error) {
	return do(ctx, c, opEditGroup, e)
}

// DeleteGroup deletes a group that no volume names.
func (c *Client) DeleteGroup(ctx context.Context, name string) (Done, error) {
	return do(ctx, c, opDeleteGroup, named{name})
}

func (s *Service) handleGroups() {
	handle(s, opGroups, func(context.Context, Call, none) (groups []Group, _ error) {
		s.manager.View(func(state *placement.State) {
			volumes := state.VolumesByGroup()
			groups = each(state.AccessGroups(), func(g cluster.AccessGroup) Group { return Group{g.Name, list(g.Members), list(volumes[g.Name])} })
		})
		return groups, nil
	})
	handle(s, opSetGroup, func(ctx context.Context, c Call, g GroupMembers) (GroupChange, error) {
		return s.changeGroup(ctx, c, placement.ChangeGroup{Name: g.Name, Add: g.Members, Replace: true, Careful: !g.Force, LetWrite: g.LetWrite})
	})
	handle(s, opEditGroup, func(ctx context.Context, c Call, e GroupEdit) (GroupChange, error) {
		return s.changeGroup(ctx, c, placement.ChangeGroup{Name: e.Name, Add: e.Add, Remove: e.Remove, Careful: !e.Force, LetWrite: e.LetWrite})
	})
	commit(s, opDeleteGroup, func(n named) placement.Command {
		return placement.Command{ChangeGroup: &placement.ChangeGroup{Name: n.Name, Delete: true}}
	})
}

// changeGroup waits for what changeAccess would, on each of the group's volumes.
func (s *Service) changeGroup(ctx context.Context, c Call, change placement.ChangeGroup) (GroupChange, error) {
	if err := checkNetworks(change.Add); err != nil {
		return GroupChange{}, err
	}
	var listing, asReaders []cluster.VolumeID
	s.manager.View(func(state *placement.State) { listing, asReaders = state.VolumesListing(change.Name) })
	result, err := s.commit(ctx, c, placement.Command{ChangeGroup: &change})
	if err != nil {
		return GroupChange{}, err
	}
	still := append(s.stillAdmitted(listing, result.Dropped, nil), s.stillAdmitted(asReaders, nil, change.Add)...)
	answer := GroupChange{Done{result.Epoch}, s.unheard(ctx, result.Epoch, cluster.Gateway), still[:min(len(still), placement.MaxAdmissions)]}
	if result.Completed {
		return answer, nil
	}
	// By the time of a repeat a volume may no longer name the group, but it is still among these.
	var volumes []cluster.VolumeID
	s.manager.View(func(state *placement.State) { volumes = state.ListedSince(result.Epoch) })
	behind := await(ctx, func() []string { return s.uninformedOfAny(volumes, result.Epoch) })
	if len(behind) == 0 {
		behind = s.lackingAnyFence(ctx, result.Fenced)
	}
	if len(behind) > 0 {
		err = pendingf("the change of group %s is committed, but has not reached %s, where whoever it shuts out may still be served: "+
			"stop that workstation, or bring those servers back in reach", change.Name, someOf(behind))
	}
	return answer, err
}

// uninformedOfAny is uninformed for thousands of volumes, in one pass over their units.
func (s *Service) uninformedOfAny(ids []cluster.VolumeID, epoch cluster.Epoch) []string {
	var keepers []string
	var archived bool
	s.manager.View(func(state *placement.State) {
		archived = slices.ContainsFunc(ids, func(id cluster.VolumeID) bool { v := state.Volume(id); return v != nil && len(v.Archives) > 0 })
	})
	if archived {
		keepers = s.uninformedKeepers(0, epoch)
	}
	uninformed := s.manager.UninformedServers(0, epoch)
	if len(uninformed) == 0 {
		return keepers
	}
	gatewaysHave, concerned := s.manager.GatewaysHave(epoch), map[string]bool{}
	for _, id := range ids {
		s.manager.View(func(state *placement.State) {
			if !gatewaysHave || writtenByAttach(state.Ownership(id)) {
				maps.Copy(concerned, state.Answerers(id))
			}
		})
	}
	return merged(slices.DeleteFunc(uninformed, func(server string) bool { return !concerned[server] }), keepers)
}

func (s *Service) lackingAnyFence(ctx context.Context, ids []cluster.VolumeID) []string {
	behind := make([][]string, len(ids))
	var asking sync.WaitGroup
	for i, id := range ids {
		asking.Go(func() { behind[i] = s.lackingFence(ctx, id) })
	}
	asking.Wait()
	return merged(behind...)
}
