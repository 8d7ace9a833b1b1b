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
	// Lists, if set, replaces the access lists in the same step.
	Lists *cluster.GivenLists `cbor:",omitempty"`
}

func (t *txn) renameVolume(c *RenameVolume) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	if v.ID != c.ID {
		return fmt.Errorf("the name %s has passed to another volume, so nothing was done: run the command again", c.Name)
	}
	if err := cmp.Or(t.checkNewName(c.To), v.needsSizes(), t.roomForClientTable(c.Name)); err != nil {
		return err
	}
	if users := t.Users(v.ID); len(users) > 0 {
		return OpenForChange(v.Name, users)
	}
	if err := t.roomToPassOn(v, c.To); err != nil {
		return err
	}
	if c.Lists != nil { // the last step that can be refused
		err := t.setAccess(&SetAccess{Name: c.Name, Readers: c.Lists.Readers, Writers: c.Lists.Writers})
		if err != nil {
			return err
		}
	}
	t.passClientsOn(v, c.To)
	t.withdraw(v)
	v.Name = c.To
	t.enter(v)
	t.decideVolume(v, ActionRename, fact.Fact{Kind: fact.NameSet, Other: c.Name})
	return nil
}

// roomToPassOn refuses a new name under which the log could not remember a volume's clients.
func (t *txn) roomToPassOn(v *volume, to string) error {
	records, tags := len(t.p.ClientTables[v.Name])+len(t.p.ClientTables[to]), t.p.Hashed[v.Name].len()+t.p.Hashed[to].len()
	if t.hasClients(to) && (records > maxClientRecords || tags > maxHashed) {
		return fmt.Errorf("the log cannot remember the clients of both %s and %s under one name: choose a name that no volume has had", v.Name, to)
	}
	if t.hasClients(v.Name) && len(v.FormerNames) >= maxFormerNames && !slices.Contains(v.FormerNames, v.Name) {
		return fmt.Errorf("volume %s has had clients under %d other names: make sure that its present ones are gone, "+
			"and run `causeway volume release --no-bar %[1]s` first", v.Name, maxFormerNames)
	}
	return nil
}

// passClientsOn is called just before a volume takes another name: by a rename, from the trash, or as it is recovered.
func (t *txn) passClientsOn(v *volume, to string) {
	from := v.Name
	t.fenceAll(v)
	v.SharedAt = v.Ownership.Fence.Horizon
	t.copyClients(v, to)
	t.returnToClientTables(v, to)
	for i, e := range t.p.ClientTables[from] {
		// A socket serves a deleted volume's namesake, and its attach keeps the old processes off that. Marking one would shut all out.
		leftToAttach := e.Process && v.Trash != nil
		t.p.ClientTables[from][i].Renamed = e.Renamed || e.Volume == v.ID && !leftToAttach && !e.mayStartAfresh()
	}
	t.copyUnlisted(from, to)
	if u := t.unlistedOn(from); u != nil {
		u.Written = true
		if namesake := t.namesakeOf(v); namesake == nil || namesake.LastWriter != u.Last {
			u.Last = ""
		}
	}
	open := t.epoch()
	v.LastWriter, open.owners = "", append(open.owners, v.ID)
	if t.hasClients(from) {
		v.FormerNames = distinct(append(slices.Clone(v.FormerNames), from))
		open.vacated = append(open.vacated, from)
	}
	if v.Trash == nil {
		open.vacated = append(open.vacated, t.vacatedExports(from)...)
	}
}

// namesakeOf returns the volume that has taken the name of one in the trash, or nil.
func (s *State) namesakeOf(v *volume) *volume {
	if v.Trash == nil {
		return nil
	}
	return s.volumeNames[v.Name]
}

// copyClients adds the client table and hashed tags of a volume's name to another's. It leaves out the clients of a volume
// that has taken the name meanwhile, since those have no reason to follow.
func (t *txn) copyClients(v *volume, to string) {
	from, namesake := v.Name, t.namesakeOf(v)
	listed, identities := map[clientRecord]bool{}, map[string]bool{}
	for _, e := range t.p.ClientTables[to] {
		listed[e], identities[e.Identity] = true, true
	}
	for _, e := range t.p.ClientTables[from] {
		if namesake != nil && e.Volume == namesake.ID {
			continue
		}
		e.Lost = true
		if identities[e.Identity] || t.p.Hashed[to].mention(e.Identity) {
			e.Outdated = true // or a guest would pass for the successor of the one that is outdated there
		}
		if !e.Socket && !listed[e] {
			listed[e] = true
			t.editClientTable(to, func(r clientTable) clientTable { return append(r, e) })
		}
	}
	for _, tag := range t.p.Hashed[from].Tags {
		t.hash(to, tag)
	}
	t.outdateHashedSharedWriters(to, func(clientRecord) bool { return true }) // they are another volume's
	hashed := t.p.Hashed[to]
	if sharedWriters := t.p.Hashed[from].SharedWriters; sharedWriters.Volume == v.ID {
		hashed.SharedWriters = sharedWriterHashes{v.ID, slices.Clone(sharedWriters.Tags), slices.Clone(sharedWriters.Bare)}
	}
	hashed.Bare = distinct(slices.Concat(hashed.Bare, t.p.Hashed[from].Bare))
	t.setHashed(to, hashed)
}

// copyUnlisted does the same for the clients that a restore has forgotten. If both names have some, nobody is vouched for.
func (t *txn) copyUnlisted(from, to string) {
	t.unlistedOn(to).forgetWriter()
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
