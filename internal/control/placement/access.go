package placement

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// SetAccess replaces a volume's access lists, or edits them.
type SetAccess struct {
	Name             string
	Readers, Writers []string
	// Edit, if set, is applied to the volume's lists, and takes the place of Readers and Writers.
	Edit *AccessEdit `cbor:",omitempty"`
	// Careful refuses a change that may shut out a connected writer.
	Careful bool `cbor:",omitempty"`
}

// AccessEdit changes single entries. An entry that is added to one list leaves the other.
type AccessEdit struct {
	AddReaders, AddWriters, Remove []string
	// Closes lets the last entry go. cluster.Nobody then stands in until the next is added.
	Closes bool `cbor:",omitempty"`
	// LetWrite, from format 7, allows a removal after which a reader may write.
	LetWrite bool `cbor:",omitempty"`
}

// Listed returns the epoch in which a volume's access lists last changed.
func (s *State) Listed(id cluster.VolumeID) cluster.Epoch {
	if v := s.volumes[id]; v != nil {
		return v.Dates.Listed
	}
	return 0
}

func checkAccess(lists ...[]string) error {
	for _, list := range lists {
		if len(list) > maxAccess {
			return fmt.Errorf("an access list may have %d entries: name networks instead of single clients", maxAccess)
		}
		for _, entry := range list {
			if _, err := netip.ParseAddr(entry); err == nil {
				return fmt.Errorf("%q is an address: give it as a network, with /32 or /128", entry)
			}
			if _, err := netip.ParsePrefix(entry); err != nil && !clientName.MatchString(entry) {
				return fmt.Errorf("%q is neither a certificate's name nor a network: give one such as edit-7 or 10.1.0.0/16", entry)
			}
		}
	}
	return nil
}

// checkEntries is checkAccess for lists that may name groups.
func checkEntries(lists ...[]string) error {
	for _, list := range lists {
		if err := checkAccess(slices.DeleteFunc(slices.Clone(list), isGroup)); err != nil {
			return err
		}
	}
	return nil
}

func (t *txn) setAccess(c *SetAccess) error {
	v, err := t.volume(c.Name)
	if err != nil {
		return err
	}
	next, given := v.Volume, cluster.GivenLists{Readers: c.Readers, Writers: c.Writers}
	if c.Edit != nil {
		given, err = c.Edit.apply(v.Volume)
		err = cmp.Or(t.refuseGroups5(c.Edit.AddReaders, c.Edit.AddWriters, c.Edit.Remove), err)
	}
	if err := cmp.Or(err, v.needsSizes(), t.giveLists(&next, given)); err != nil {
		return err
	}
	if !t.before(7) {
		if err := t.checkRemoval(t.cmd); err != nil {
			return err
		}
	}
	cut := t.cutOffBy(v, &next)
	if t.before(5) {
		cut = slices.DeleteFunc(t.connectedWriters(v), func(identity string) bool { return !mayShutOut(identity, &v.Volume, &next) })
	}
	if c.Careful && len(cut) > 0 {
		return fmt.Errorf("this may cut off %s, now writing to volume %s, so nothing was done: keep it among the writers "+
			"(--add-reader, --add-writer and --remove change one entry), or add --force", words.And(cut), v.Name)
	}
	old := v.GivenLists()
	t.result.Dropped = without(slices.Concat(old.Readers, old.Writers), distinct(slices.Concat(given.Readers, given.Writers)))
	v.Volume = next
	t.fenceShutOut(v)
	t.decideVolume(v, ActionAccess, fact.Fact{Kind: fact.AccessSet, Names: v.Writers, Others: v.Readers})
	return nil
}

func (e *AccessEdit) apply(volume cluster.Volume) (cluster.GivenLists, error) {
	v := volume.GivenLists()
	named := slices.Concat(e.AddReaders, e.AddWriters, e.Remove)
	if err := checkEntries(e.AddReaders, e.AddWriters, e.Remove); err != nil {
		return v, err
	}
	if len(named) == 0 || len(distinct(slices.Clone(named))) < len(named) {
		return v, errors.New("name at least one entry to add or remove, and each only once")
	}
	for _, entry := range e.Remove {
		if !slices.Contains(v.Readers, entry) && !slices.Contains(v.Writers, entry) {
			return v, fmt.Errorf("%q is in neither list of volume %s: `causeway volume show %[2]s` shows them", entry, volume.Name)
		}
	}
	if e.Closes {
		named = append(named, cluster.Nobody)
	}
	others := func(list []string) []string {
		return slices.DeleteFunc(slices.Clone(list), func(entry string) bool { return slices.Contains(named, entry) })
	}
	v.Readers, v.Writers = append(others(v.Readers), e.AddReaders...), append(others(v.Writers), e.AddWriters...)
	if e.Closes && len(v.Readers)+len(v.Writers) == 0 {
		v.Readers = []string{cluster.Nobody}
	}
	if len(v.Readers)+len(v.Writers) == 0 {
		return v, fmt.Errorf("with both lists empty, every client could write to volume %s, so nothing was done: add another entry first, or use --open", volume.Name)
	}
	return v, nil
}

// connectedWriters returns the owner's identity, or those of a shared volume's writers, if they are connected.
func (s *State) connectedWriters(v *volume) (identities []string) {
	for _, w := range s.Writers(v.ID) {
		if s.Connected(w) && (v.Shared || w.Identity == v.Ownership.OwnerName()) {
			identities = append(identities, w.Identity)
		}
	}
	return distinct(identities)
}

// mayShutOut reports whether a change of lists may take write access from an identity.
//
// Before format 5, the log had a writer's address only if that was its identity. Any other writer may have been
// let in by any of the networks, so it is safe only if it is listed by name, or if all of them stay covered.
func mayShutOut(identity string, before, after *cluster.Volume) bool {
	name := cluster.Principal(identity) // access lists know no tags
	if slices.Contains(after.Writers, name) {
		return false
	}
	was, now := writerNetworks(before), writerNetworks(after)
	covered := func(network netip.Prefix) bool {
		return slices.ContainsFunc(now, func(n netip.Prefix) bool { return n.Bits() <= network.Bits() && n.Contains(network.Addr()) })
	}
	if addr, err := netip.ParseAddr(identity); err == nil {
		admits := func(n netip.Prefix) bool { return n.Contains(addr) }
		return slices.ContainsFunc(was, admits) && !slices.ContainsFunc(now, admits)
	}
	if slices.Contains(before.Writers, name) {
		was = everywhere
	}
	return slices.ContainsFunc(was, func(n netip.Prefix) bool { return !covered(n) })
}

var everywhere = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/0"), netip.MustParsePrefix("::/0")}

// writerNetworks returns the networks from which any client may write to a volume.
func writerNetworks(v *cluster.Volume) (networks []netip.Prefix) {
	if len(v.Readers)+len(v.Writers) == 0 {
		return everywhere
	}
	for _, entry := range v.Writers {
		if network, err := netip.ParsePrefix(entry); err == nil {
			networks = append(networks, network)
		}
	}
	return networks
}
