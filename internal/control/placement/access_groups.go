package placement

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// The log writes each group's members out into the lists of the volumes that name it, those in the trash too. Gateways and
// servers judge by those lists alone. So a change of a group is a change of each such volume's lists, all in one epoch, and
// has the same fences: see shutout.go.

// ActionGroup changes or deletes a group.
const ActionGroup Action = "set-group"

const (
	// maxGroupsText bounds all groups' names and members, which every server keeps.
	maxGroupsText = 512 << 10
	// maxExpandedText bounds the members that are written out in all volumes, which every gateway keeps.
	maxExpandedText = 8 << 20
)

// ChangeGroup changes a group's members, or deletes one that no volume names.
type ChangeGroup struct {
	Name        string
	Add, Remove []string `cbor:",omitempty"`
	// Replace drops all members first, and makes the group if there is none.
	Replace, Delete bool `cbor:",omitempty"`
	// Careful refuses a change that may shut out a connected writer.
	Careful bool `cbor:",omitempty"`
	// LetWrite is as in AccessEdit.
	LetWrite bool `cbor:",omitempty"`
}

// groupTable is sorted by name.
type groupTable []cluster.AccessGroup

func (gs groupTable) find(name string) (at int, found bool) {
	return slices.BinarySearchFunc(gs, name, func(g cluster.AccessGroup, name string) int { return strings.Compare(g.Name, name) })
}

// with returns a copy of the table that has a group.
func (gs groupTable) with(g cluster.AccessGroup) groupTable {
	at, found := gs.find(g.Name)
	if found {
		return slices.Replace(slices.Clone(gs), at, at+1, g)
	}
	return slices.Insert(slices.Clone(gs), at, g)
}

func noGroup(name string) error {
	return fmt.Errorf("there is no group %q: `causeway group list` shows them, and `causeway group set` makes one", name)
}

func isGroup(entry string) bool { return strings.HasPrefix(entry, cluster.GroupPrefix) }

// groupsOf names the groups in a volume's lists.
func groupsOf(v *cluster.Volume) (names []string) {
	if v.Given == nil {
		return nil
	}
	for _, entry := range slices.Concat(v.Given.Readers, v.Given.Writers) {
		if name, found := strings.CutPrefix(entry, cluster.GroupPrefix); found {
			names = append(names, name)
		}
	}
	return names
}

// give sets a volume's lists. If they name any group they never come out empty, which would open the volume to all.
//
// Volume.Grants puts a name before a network, and a narrow network before a wide one. Of entries for the very same
// name or network, one on a list itself comes first, then a group of readers, and last a group of writers.
func (gs groupTable) give(v *cluster.Volume, given cluster.GivenLists, format byte) error {
	if !slices.ContainsFunc(given.Readers, isGroup) && !slices.ContainsFunc(given.Writers, isGroup) {
		v.Readers, v.Writers, v.Given = given.Readers, given.Writers, nil
		return nil
	}
	readers, err := gs.expand(given.Readers, func(string) bool { return false })
	if err != nil {
		return err
	}
	reads := spellings(readers)
	isReader := func(member string) bool { return reads[spelling(member)] }
	if format < 7 {
		isReader = func(member string) bool { return slices.Contains(given.Readers, member) }
	}
	writers, err := gs.expand(given.Writers, isReader)
	if err != nil {
		return err
	}
	if len(readers)+len(writers) == 0 {
		readers = []string{cluster.Nobody}
	}
	v.Readers, v.Writers, v.Given = readers, writers, &given
	return nil
}

// expand replaces a list's groups with their members, but for some.
func (gs groupTable) expand(list []string, except func(member string) bool) ([]string, error) {
	entries := slices.DeleteFunc(slices.Clone(list), isGroup)
	for _, entry := range list {
		name, named := strings.CutPrefix(entry, cluster.GroupPrefix)
		if !named {
			continue
		}
		at, found := gs.find(name)
		if !found {
			return nil, noGroup(name)
		}
		entries = slices.Grow(entries, len(gs[at].Members))
		for _, member := range gs[at].Members {
			if !except(member) {
				entries = append(entries, member)
			}
		}
		if max(len(entries), len(list)) > maxAccess {
			return nil, fmt.Errorf("an access list may have %d entries, counting its groups' members: name networks instead of single clients", maxAccess)
		}
	}
	return entries, nil
}

func textSize(list ...string) (size int) {
	for _, entry := range list {
		size += len(entry) + 1
	}
	return size
}

// roomForLists refuses groups, and a volume that is new or changed, if all the volumes' lists would be too long together.
func (s *State) roomForLists(gs groupTable, changed *cluster.Volume) error {
	uses := map[string]int{}
	count := func(v *cluster.Volume) {
		for _, name := range groupsOf(v) {
			uses[name]++
		}
	}
	count(changed)
	for _, v := range s.p.Volumes {
		if v.ID != changed.ID {
			count(&v.Volume)
		}
	}
	var own, expanded int
	for _, g := range gs {
		size := textSize(g.Members...)
		own += textSize(g.Name) + size
		expanded += uses[g.Name] * size
	}
	switch {
	case own > maxGroupsText:
		return fmt.Errorf("all groups together may have %s of names: delete a group, or name networks instead of single clients", sized(maxGroupsText))
	case expanded > maxExpandedText:
		return fmt.Errorf("groups may put %s of names into all volumes' lists together, and this would make it %s: "+
			"name networks instead of single clients, or empty the trash", sized(maxExpandedText), sized(int64(expanded)))
	}
	return nil
}

// giveLists checks a command's lists, and gives them to a record that has yet to be stored.
func (t *txn) giveLists(v *cluster.Volume, given cluster.GivenLists) error {
	if err := cmp.Or(t.refuseGroups5(given.Readers, given.Writers), checkEntries(given.Readers, given.Writers)); err != nil {
		return err
	}
	err := groupTable(t.p.Groups.All).give(v, given, t.p.Format)
	if err != nil || v.Given == nil {
		return err
	}
	return t.roomForLists(t.p.Groups.All, v)
}

// AccessGroups returns the groups, sorted by name.
func (s *State) AccessGroups() []cluster.AccessGroup { return s.p.Groups.All }

// VolumesByGroup names the volumes that name each group, those in the trash too.
func (s *State) VolumesByGroup() map[string][]string {
	volumes := map[string][]string{}
	for _, v := range s.p.Volumes {
		for _, group := range distinct(groupsOf(&v.Volume)) {
			volumes[group] = append(volumes[group], v.Name)
		}
	}
	return volumes
}

// ListedSince returns the volumes whose lists changed in an epoch or after it.
func (s *State) ListedSince(e cluster.Epoch) (ids []cluster.VolumeID) {
	for _, v := range s.p.Volumes {
		if v.Dates.Listed >= e {
			ids = append(ids, v.ID)
		}
	}
	return ids
}

// apply returns a group's new members.
func (c *ChangeGroup) apply(members []string) ([]string, error) {
	named := slices.Concat(c.Add, c.Remove)
	switch {
	case !volumeName.MatchString(c.Name):
		return nil, fmt.Errorf("%q cannot name a group: use up to 128 letters, digits, '.', '_' and '-', starting with a letter or digit", c.Name)
	case slices.ContainsFunc(named, isGroup):
		return nil, errors.New("a group cannot be a member of another: put both on the volume's list")
	case len(named) == 0 && !c.Replace, len(distinct(slices.Clone(named))) < len(named):
		return nil, errors.New("name at least one member to add or remove, and each only once")
	case c.Replace:
		members = nil
	}
	for _, member := range c.Remove {
		if !slices.Contains(members, member) {
			return nil, fmt.Errorf("%q is not in group %s: `causeway group show %[2]s` lists its members", member, c.Name)
		}
	}
	members = distinct(slices.DeleteFunc(slices.Concat(members, c.Add), func(m string) bool { return slices.Contains(c.Remove, m) }))
	if len(members) > maxAccess {
		return nil, fmt.Errorf("a group may have %d members: name networks instead of single clients", maxAccess)
	}
	return members, checkAccess(members)
}

func (t *txn) changeAccessGroup(c *ChangeGroup) error {
	groups := groupTable(t.p.Groups.All)
	var old []string
	switch at, found := groups.find(c.Name); {
	case found && c.Delete:
		return t.deleteGroup(at)
	case found:
		old = groups[at].Members
	case !c.Replace:
		return noGroup(c.Name)
	}
	members, err := c.apply(old)
	if err != nil {
		return err
	}
	group := cluster.AccessGroup{Name: c.Name, Members: members}
	groups = groups.with(group)
	if len(c.Add) > 0 { // no limit refuses a removal
		if err := t.roomForLists(groups, &cluster.Volume{}); err != nil {
			return err
		}
	}
	changed, cut, err := t.relisted(groups, c.Name)
	if err == nil && !t.before(7) {
		err = t.checkRemoval(t.cmd)
	}
	if err != nil {
		return err
	}
	if c.Careful && len(cut) > 0 {
		return fmt.Errorf("this may cut off %s, so nothing was done: unmount there first, or add --force", firstFew(cut))
	}

	open := t.epoch()
	group.Changed, open.groups = open.epoch, true
	t.p.Groups.All, t.result.Dropped = groups.with(group), without(old, members)
	var names []string
	for _, next := range changed {
		t.relist(next)
		names = append(names, next.Name)
	}
	t.decide(Decision{Action: ActionGroup, Volumes: distinct(names),
		Fact: fact.Fact{Kind: fact.GroupSet, Name: c.Name, Count: len(members), Names: without(members, old), Others: t.result.Dropped}})
	return nil
}

// relist stores a volume's new lists in the open epoch, and fences the writers that they shut out.
func (t *txn) relist(next cluster.Volume) {
	v, open := t.volumes[next.ID], t.epoch()
	required := v.Ownership.Required
	v.Volume = next
	t.fenceShutOut(v)
	t.date(v, ActionAccess)
	if v.Ownership.Required != required {
		t.result.Fenced = append(t.result.Fenced, v.ID)
	}
	open.volumes = append(open.volumes, v.ID)
}

// describeCut returns a phrase for the writers that new lists would cut off, if any.
func (s *State) describeCut(v *volume, next *cluster.Volume) []string {
	if writers := s.cutOffBy(v, next); len(writers) > 0 && v.Trash == nil {
		return []string{firstFew(writers) + " from volume " + v.Name}
	}
	return nil
}

// relisted returns the volumes that name a group as a new table would have them, and describes the writers that they would cut off.
func (s *State) relisted(gs groupTable, group string) (changed []cluster.Volume, cut []string, _ error) {
	for _, v := range s.p.Volumes {
		if !slices.Contains(groupsOf(&v.Volume), group) {
			continue
		}
		next := v.Volume
		if err := gs.give(&next, *v.Given, s.p.Format); err != nil {
			return nil, nil, fmt.Errorf("volume %s names this group, and %w", v.Name, err)
		}
		changed, cut = append(changed, next), append(cut, s.describeCut(v, &next)...)
	}
	return changed, cut, nil
}

func (t *txn) deleteGroup(at int) error {
	name := t.p.Groups.All[at].Name
	if volumes := t.VolumesByGroup()[name]; len(volumes) > 0 {
		return fmt.Errorf("group %s is on the lists of %s: take it off with `causeway volume access --remove @%[1]s`, or empty those from the trash",
			name, firstFew(volumes))
	}
	t.p.Groups.All = slices.Concat(t.p.Groups.All[:at], t.p.Groups.All[at+1:])
	t.epoch().groups = true
	t.decide(Decision{Action: ActionGroup, Fact: fact.Fact{Kind: fact.GroupDeleted, Name: name}})
	return nil
}

// without returns the entries of a list that a sorted one lacks.
func without(list, sorted []string) (rest []string) {
	for _, entry := range list {
		if _, found := slices.BinarySearch(sorted, entry); !found {
			rest = append(rest, entry)
		}
	}
	return rest
}

func firstFew(list []string) string { return words.Some(list, len(list)) }
