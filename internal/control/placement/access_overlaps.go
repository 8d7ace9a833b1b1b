package placement

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"causeway/internal/cluster"
)

// Several entries may cover one client, and the closest decides: see groupTable.give. So a reader's entry also withholds a right, and
// its removal could give one. This file refuses such a removal, and finds the entries that still let in whoever was taken off.

// Admission says that a name or network has access to a volume by some entry.
type Admission struct {
	Volume, Client string
	// By is the entry as the list has it. With From, a name is let in only from that network.
	By, From string
	Write    bool
}

// asNetwork spares names the cost of a parser's error.
func asNetwork(entry string) (network netip.Prefix, ok bool) {
	if strings.Contains(entry, "/") {
		network, _ = netip.ParsePrefix(entry)
	}
	return network.Masked(), network.IsValid()
}

// spelling is the same for all ways of writing one entry.
func spelling(entry string) string {
	if network, ok := asNetwork(entry); ok {
		return network.String()
	}
	return entry
}

func spellings(list []string) map[string]bool {
	set := make(map[string]bool, len(list))
	for _, entry := range list {
		set[spelling(entry)] = true
	}
	return set
}

// rights is a volume's written-out lists, ready to be asked about many entries.
type rights struct {
	writes   map[string]bool // by spelling; false for a reader
	networks []netip.Prefix  // narrowest first
	// forNames is the network that gives most to a name with no entry, whose holder may be at any address.
	forNames string
}

func rightsOf(v *cluster.Volume) rights {
	r := rights{writes: spellings(v.Writers)}
	for _, entry := range slices.Concat(v.Writers, v.Readers) {
		if key := spelling(entry); !r.writes[key] {
			r.writes[key] = false
		}
		if network, ok := asNetwork(entry); ok {
			r.networks = append(r.networks, network)
		}
	}
	if len(r.networks) > 0 {
		r.forNames = r.networks[0].String()
	}
	slices.SortStableFunc(r.networks, func(a, b netip.Prefix) int { return b.Bits() - a.Bits() })
	return r
}

// decider returns the spelling of the entry that decides for a name or a network, or "" if none lets it in.
func (r rights) decider(client string) string {
	if _, listed := r.writes[spelling(client)]; listed {
		return spelling(client)
	}
	network, ok := asNetwork(client)
	if !ok {
		return r.forNames
	}
	for _, wider := range r.networks {
		if wider.Bits() <= network.Bits() && wider.Contains(network.Addr()) {
			return wider.String()
		}
	}
	return ""
}

// admission traces a client's decider back to the list as it was given.
func (gs groupTable) admission(v *cluster.Volume, r rights, client string) Admission {
	decider := r.decider(client)
	a := Admission{Volume: v.Name, Client: client, By: decider, Write: r.writes[decider]}
	if _, isNetwork := asNetwork(client); !isNetwork && decider != client {
		a.From = decider
	}
	list := v.GivenLists().Readers
	if a.Write {
		list = v.GivenLists().Writers
	}
	if spellings(list)[decider] {
		return a
	}
	if at := slices.IndexFunc(list, func(entry string) bool { return spellings(gs.members(entry))[decider] }); at >= 0 {
		a.By = list[at]
	}
	return a
}

// members replaces the groups among some entries with their members. One that does not exist has none.
func (gs groupTable) members(entries ...string) (all []string) {
	for _, entry := range entries {
		if name, named := strings.CutPrefix(entry, cluster.GroupPrefix); !named {
			all = append(all, entry)
		} else if at, found := gs.find(name); found {
			all = append(all, gs[at].Members...)
		}
	}
	return all
}

// Means says how the client is let in.
func (a Admission) Means() string {
	if a.From != "" && a.From != a.By {
		return fmt.Sprintf("by the entry %s, from %s", a.By, a.From)
	}
	if a.From != "" {
		return "from " + a.From
	}
	return "by the entry " + a.By
}

// MaxAdmissions bounds what StillAdmitted returns.
const MaxAdmissions = 100

// StillAdmitted returns those of some removed entries that can still open the volumes, and those of some new readers that can still write.
func (s *State) StillAdmitted(volumes []cluster.VolumeID, removed, readers []string) (found []Admission) {
	gs := groupTable(s.p.Groups.All)
	mayRead, clients := spellings(gs.members(readers...)), distinct(gs.members(slices.Concat(removed, readers)...))
	for _, id := range volumes {
		v := s.volumes[id]
		if v == nil || len(clients) == 0 {
			continue
		}
		r := rightsOf(&v.Volume)
		for _, client := range clients {
			decider := r.decider(client)
			asIntended := decider == "" || mayRead[spelling(client)] && !r.writes[decider]
			if asIntended || client == cluster.Nobody {
				continue
			}
			found = append(found, gs.admission(&v.Volume, r, client))
			if len(found) == MaxAdmissions {
				return found
			}
		}
	}
	return found
}

// VolumesListing returns the volumes that have a group on either list, and those that have it among their readers.
func (s *State) VolumesListing(group string) (all, asReaders []cluster.VolumeID) {
	for _, v := range s.p.Volumes {
		if !slices.Contains(groupsOf(&v.Volume), group) {
			continue
		}
		all = append(all, v.ID)
		if slices.Contains(v.Given.Readers, cluster.GroupPrefix+group) {
			asReaders = append(asReaders, v.ID)
		}
	}
	return all, asReaders
}

// refusePromotion fails if a reader that next lacks could then write, unless the command names it as a writer.
// A group does not name one that the same command removes.
func (gs groupTable) refusePromotion(v, next *cluster.Volume, newWriters, removed []string) error {
	before, after, meant := rightsOf(v), rightsOf(next), spellings(gs.members(newWriters...))
	for _, name := range gs.members(removed...) {
		meant[spelling(name)] = spellings(newWriters)[spelling(name)]
	}
	for _, reader := range v.Readers {
		promoted := !before.writes[spelling(reader)] && after.writes[after.decider(reader)]
		if promoted && !meant[spelling(reader)] && reader != cluster.Nobody {
			return fmt.Errorf("%s may only read volume %s, and this would let it write %s, so nothing was done: "+
				"first change the writers so that they do not cover it, or add --let-write, which is safe once its credentials are revoked",
				reader, v.Name, gs.admission(next, after, reader).Means())
		}
	}
	return nil
}

// checkRemoval refuses an edit of lists, or a change of a group, that would let a reader write by taking it off.
// It leaves all other mistakes to the command.
func (s *State) checkRemoval(c *Command) error {
	switch set, change := c.SetAccess, c.ChangeGroup; {
	case set != nil && set.Edit != nil && !set.Edit.LetWrite:
		return s.checkEditedReaders(set.Name, set.Edit)
	case change != nil && !change.LetWrite:
		return s.checkDroppedMembers(change)
	}
	return nil
}

func (s *State) checkEditedReaders(volume string, e *AccessEdit) error {
	gs, v := groupTable(s.p.Groups.All), s.VolumeNamed(volume)
	if v == nil {
		return nil
	}
	next := *v
	given, err := e.apply(next)
	if valid := err == nil && gs.give(&next, given, s.p.Format) == nil; !valid {
		return nil
	}
	return gs.refusePromotion(v, &next, e.AddWriters, e.Remove)
}

func (s *State) checkDroppedMembers(c *ChangeGroup) error {
	old := groupTable(s.p.Groups.All).members(cluster.GroupPrefix + c.Name)
	members, err := c.apply(old)
	if drops := err == nil && len(without(old, members)) > 0; !drops {
		return nil
	}
	gs := groupTable(s.p.Groups.All).with(cluster.AccessGroup{Name: c.Name, Members: members})
	_, asReaders := s.VolumesListing(c.Name)
	for _, id := range asReaders {
		v := &s.volumes[id].Volume
		next := *v
		if gs.give(&next, *v.Given, s.p.Format) != nil {
			continue
		}
		if err := gs.refusePromotion(v, &next, nil, nil); err != nil {
			return err
		}
	}
	return nil
}

// Overruled returns the members of a volume's groups of writers that a group of readers keeps from writing.
func (s *State) Overruled(v *cluster.Volume) []string {
	if v.Given == nil || !slices.ContainsFunc(v.Given.Readers, isGroup) {
		return nil
	}
	readers, evident := spellings(v.Readers), spellings(slices.Concat(v.Writers, v.Given.Readers))
	return distinct(slices.DeleteFunc(groupTable(s.p.Groups.All).members(v.Given.Writers...), func(member string) bool {
		return !readers[spelling(member)] || evident[spelling(member)]
	}))
}
