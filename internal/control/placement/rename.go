package placement

import (
	"cmp"
	"fmt"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Clients return by name, with their caches. To those of the old name a rename is a deletion, and to those of the new
// one it is another volume's return from the trash: both kinds are outdated, and every generation so far is fenced.
// An operator may also point a client of the old name at the new one, cache and all. So what is known of those goes along.

// ActionRename gives a volume another name.
const ActionRename Action = "rename-volume"

// maxFormerNames bounds the names in one volume's description.
const maxFormerNames = 256

// RenameVolume renames a volume that has no owner and no connected writer. It is refused unless Name is that of ID.
type RenameVolume struct {
	Name, To string
	ID       cluster.VolumeID
}

func (t *txn) renameVolume(c *RenameVolume) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	if v.ID != c.ID {
		return fmt.Errorf("the name %s has passed to another volume, so nothing was done: run the command again", c.Name)
	}
	if err := cmp.Or(t.checkNewName(c.To), v.needsSizes(), t.roomForRoster(c.Name)); err != nil {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 {
		return OpenForChange(v.Name, users)
	}
	visits, tags := len(t.p.Rosters[c.Name])+len(t.p.Rosters[c.To]), len(t.p.Hashed[c.Name].Tags)+len(t.p.Hashed[c.To].Tags)
	if t.hasClients(c.To) && (visits > maxVisits || tags > maxHashed) {
		return fmt.Errorf("the log cannot remember the clients of both %s and %s under one name: choose a name that no volume has had", c.Name, c.To)
	}
	former := distinct(append(slices.Clone(v.FormerNames), c.Name))
	if t.hasClients(c.Name) && len(former) > maxFormerNames {
		return fmt.Errorf("volume %s has had clients under %d other names: make sure that its present ones are gone, "+
			"and run `causeway volume release --no-bar %[1]s` first", c.Name, maxFormerNames)
	}

	t.fenceAll(v)
	v.SharedAt = v.Ownership.Fence.Horizon
	t.copyClients(c.Name, c.To)
	t.returnToRosters(v, c.To)
	for i, e := range t.p.Rosters[c.Name] {
		t.p.Rosters[c.Name][i].Renamed = e.Renamed || e.Volume == v.ID
	}
	t.withdraw(v)
	v.Name = c.To
	t.enter(v)
	t.forgetWriter(v)
	t.copyUnlisted(c.Name, c.To)
	if t.hasClients(c.Name) {
		v.FormerNames = former
		open := t.epoch()
		open.vacated = append(open.vacated, c.Name)
	}
	t.decideVolume(v, ActionRename, fact.Fact{Kind: fact.NameSet, Other: c.Name})
	return nil
}

// copyClients adds one name's roster and hashed tags to another's.
func (t *txn) copyClients(from, to string) {
	listed, identities := map[visit]bool{}, map[string]bool{}
	for _, e := range t.p.Rosters[to] {
		listed[e], identities[e.Identity] = true, true
	}
	for _, e := range t.p.Rosters[from] {
		e.Lost = true
		if identities[e.Identity] || t.p.Hashed[to].mention(e.Identity) {
			e.Outdated = true // or a guest would pass for the successor of the one that is outdated there
		}
		if !e.Socket && !listed[e] {
			listed[e] = true
			t.editRoster(to, func(r roster) roster { return append(r, e) })
		}
	}
	for _, tag := range t.p.Hashed[from].Tags {
		t.hash(to, tag)
	}
}

// copyUnlisted does the same for the clients that a restore has forgotten. If both names have some, nobody is vouched for.
func (t *txn) copyUnlisted(from, to string) {
	old := t.unlistedOn(from)
	if old == nil {
		return
	}
	at, found := t.findUnlisted(to)
	if found {
		t.p.Unlisted[at].Cleared, t.p.Unlisted[at].First = nil, nil
		return
	}
	copied := *old
	copied.Name = to
	t.p.Unlisted = slices.Insert(t.p.Unlisted, at, &copied)
}
