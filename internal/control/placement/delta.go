package placement

import (
	"slices"
	"sort"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// keptHistory bounds the records that history names. A node that is further
// behind gets a full delta.
const keptHistory = 1 << 18

// history remembers which records each recent epoch changed.
type history struct {
	// epochs has every epoch above after, in order.
	after  cluster.Epoch
	epochs []*changed
	weight int
}

type changed struct {
	epoch                       cluster.Epoch
	request                     cluster.Nonce // the operator's, if any
	settings, managers, revoked bool
	groups, canWait, joined     bool
	nameReused                  bool // by the node that joined
	nodes                       []cluster.NodeID
	volumes, fences, owners     []cluster.VolumeID
	units                       []cluster.UnitID
	// snapshots has the volumes whose snapshots changed, or that have a new process. Only their catalogs need that news.
	snapshots []cluster.VolumeID
	// vacated has the names that volumes gave up.
	vacated []string
	// byServer has the units that each server held before or after.
	byServer map[cluster.NodeID][]cluster.UnitID
	// unsettled has those of them that were not current both before and after, or that stopped leading.
	unsettled map[cluster.NodeID]bool
	// holders has the servers with a part of one of volumes or snapshots.
	holders map[cluster.NodeID]bool
	// sets has the archives' sets that gateways must hear of, and setsByServer those that each server held before or after.
	sets         []cluster.SetID
	setsByServer map[cluster.NodeID][]cluster.SetID
}

func (c *changed) weight() int {
	return 8 + len(c.nodes) + len(c.volumes) + len(c.fences) + len(c.owners) + max(len(c.units), len(c.holders), len(c.setsByServer))
}

func (h *history) add(c *changed) {
	h.epochs = append(h.epochs, c)
	h.weight += c.weight()
	for h.weight > keptHistory && len(h.epochs) > 1 {
		h.weight -= h.epochs[0].weight()
		h.after, h.epochs[0] = h.epochs[0].epoch, nil
		h.epochs = h.epochs[1:]
	}
}

// Delta returns what a node that has applied the epoch since lacks; zero asks
// for everything. It reports whether the delta holds more than a new epoch.
// A node that is ahead of this state gets an empty delta at its own epoch. An
// ID that is not a server's gets what a gateway does. The delta stays valid.
func (s *State) Delta(id cluster.NodeID, since cluster.Epoch) (d *cluster.Delta, news bool) {
	d = &cluster.Delta{Cluster: s.p.Cluster, Epoch: max(since, s.p.Epoch), Level: s.Level()}
	if since >= s.p.Epoch {
		return d, false
	}
	d.GapEnd, d.Key = s.GapEnd(), s.PublicKey()
	n := s.Node(id)
	server := n != nil && n.Role == cluster.Server
	var c changed
	if s.needsFull(since) {
		d.Full = true
		c = s.everything(id, server)
	} else {
		c = s.history.since(since, id, server)
	}

	if server {
		d.Entrusted = s.entrusted(&c) // before distinct changes the lists
	} else {
		key := wire.NewReceiptKey(s.p.Key)
		d.ReceiptKey, d.Restored = key[:], s.p.Restored
		d.Tenures, c.owners = s.tenures(&c, d.GapEnd > since), nil
	}
	if server && (d.Full || d.GapEnd > since) {
		d.Gaps = slices.Clone(s.p.Gaps)
	}
	if d.Full && server {
		d.Destroyed, d.Done, d.Vacated = s.destroyed(), s.doneSince(0), s.vacated()
		d.DestroyedIn = s.p.DestroyedIn
	} else if server {
		d.Done, d.Vacated = s.doneSince(since), c.vacated
	}
	if c.settings {
		settings := s.p.Settings
		d.Settings = &settings
	}
	if c.settings && server {
		d.Upkeep = s.upkeep()
	}
	if d.Full && server {
		d.Accepted = s.index.lastAccepted()
	}
	if c.managers {
		d.Managers = append([]cluster.Address{}, s.p.Managers...)
	}
	if c.groups && server {
		d.Groups = new(s.p.Groups)
	}
	if c.revoked {
		d.Revoked = new(s.Revoked())
	}
	for _, id := range distinct(c.nodes) {
		node := s.Node(id).Node
		node.Diskless = s.Node(id).DiskLost && d.Level >= cluster.DeputyChoiceLevel
		d.Nodes = append(d.Nodes, node)
	}
	described := slices.Concat(d.Entrusted, s.addSets(d, n, since))
	for _, id := range distinct(c.volumes) {
		if v := s.Volume(id); v == nil || !server && s.inTrash(id) {
			d.DeletedVolumes = append(d.DeletedVolumes, id)
			if v != nil {
				d.Trashed = append(d.Trashed, id)
			}
		} else if !server {
			d.Volumes = append(d.Volumes, *v)
			if ended := s.Ownership(id).Ended; v.Shared && ended != 0 {
				if d.Ended == nil {
					d.Ended = map[cluster.VolumeID]cluster.Generation{}
				}
				d.Ended[id] = ended
			}
		} else if s.holdsPartOf(n.ID, id) {
			described = append(described, id)
		}
	}
	if server && !d.Full && len(d.DeletedVolumes) > 0 {
		d.DestroyedIn = s.p.DestroyedIn.Around(d.DeletedVolumes)
	}
	if !d.Full { // a full delta describes every volume that is held
		c.owners = append(c.owners, c.fences...)
	}
	for _, id := range distinct(append(c.owners, c.snapshots...)) {
		if s.holdsPartOf(n.ID, id) {
			described = append(described, id)
		}
	}
	for _, id := range c.fences {
		if fence := s.Ownership(id).Fence; fence.Horizon != 0 {
			if d.Fences == nil {
				d.Fences = map[cluster.VolumeID]cluster.Fence{}
			}
			d.Fences[id] = fence
		}
	}
	d.Units = slices.Grow(d.Units, len(c.units))
	for _, id := range distinct(c.units) {
		if u := s.Unit(id); u != nil && (server || !s.inTrash(id.Volume())) {
			d.Units = append(d.Units, u.Unit)
			if server {
				described = append(described, id.Volume())
			}
		}
	}
	for _, id := range distinct(described) {
		d.Described = append(d.Described, s.description(s.volumes[id]))
	}
	records := len(d.Nodes) + len(d.Volumes) + len(d.Described) + len(d.DeletedVolumes) + len(d.Units) +
		len(d.Fences) + len(d.Vacated) + len(d.Done) + len(d.Tenures) + len(d.Sets)
	return d, d.GapEnd > since || c.settings || c.managers || c.revoked || d.Groups != nil || records > 0
}

func (s *State) description(v *volume) cluster.Description {
	o := &v.Ownership
	d := cluster.Description{Volume: v.Volume, Owner: o.Owner, Barred: o.Barred, Accounted: o.Accounted(), Dates: v.Dates, Series: v.Series}
	d.FormerNames, d.Retired = v.FormerNames, v.Retired
	d.LastWriter, d.GuestsOnly = s.LastWriterOf(v.owned())
	d.Clients, d.Snapshots = s.DescribeClients(v.owned()), cluster.Snapshots(v.Snapshots)
	d.Processes = s.DescribeProcesses(v.Name)
	if v.Trash != nil {
		d.InTrash, d.Trashed, d.TrashedAt = true, v.Trash.Epoch, v.Trash.Wall
	}
	return d
}

func (s *State) needsFull(since cluster.Epoch) bool {
	return since == 0 || since < s.history.after || !s.Knows(since)
}

// holdsPartOf is asked for every server whenever a volume changes, so it looks at units only if the server has retained copies.
func (s *State) holdsPartOf(server cluster.NodeID, v cluster.VolumeID) bool {
	x := s.index.server(server)
	if x.volumes[v] > 0 || s.shards.byVolume[v][server] > 0 {
		return true
	}
	if units := s.UnitsOf(v); len(units) <= len(x.retained) {
		return slices.ContainsFunc(units, func(u *Unit) bool { return u.Holds(server) })
	}
	for id := range x.retained {
		if id.Volume() == v {
			return true
		}
	}
	return false
}

func (h *history) epochsAfter(e cluster.Epoch) []*changed {
	return h.epochs[sort.Search(len(h.epochs), func(i int) bool { return h.epochs[i].epoch > e }):]
}

func (h *history) since(e cluster.Epoch, id cluster.NodeID, server bool) changed {
	var all changed
	for _, c := range h.epochsAfter(e) {
		all.settings = all.settings || c.settings
		all.managers = all.managers || c.managers
		all.groups = all.groups || c.groups
		all.revoked = all.revoked || c.revoked
		all.nodes = append(all.nodes, c.nodes...)
		all.volumes = append(all.volumes, c.volumes...)
		all.owners = append(all.owners, c.owners...)
		if server {
			all.fences = append(all.fences, c.fences...)
			all.snapshots = append(all.snapshots, c.snapshots...)
			all.units, all.vacated = append(all.units, c.byServer[id]...), append(all.vacated, c.vacated...)
		} else {
			all.units = append(all.units, c.units...)
		}
	}
	return all
}

func (s *State) everything(id cluster.NodeID, server bool) changed {
	c := changed{settings: true, managers: true, revoked: true, groups: true}
	for _, n := range s.p.Nodes {
		c.nodes = append(c.nodes, n.ID)
	}
	if server {
		for unit := range s.index.server(id).held {
			c.units = append(c.units, unit)
		}
		for unit := range s.index.server(id).retained {
			c.units = append(c.units, unit)
		}
		for unit := range s.index.server(id).dropped {
			c.units = append(c.units, unit)
		}
		for unit := range s.index.server(id).deputyFor {
			c.units = append(c.units, unit)
		}
		for _, v := range s.p.Volumes { // any of them may move here
			c.fences = append(c.fences, v.ID)
		}
		return c
	}
	for _, v := range s.p.Volumes {
		c.volumes = append(c.volumes, v.ID)
		for _, u := range v.Records {
			c.units = append(c.units, u.ID)
		}
	}
	return c
}

// distinct sorts a slice in place and drops its repeats.
func distinct[T ~uint32 | ~uint64 | ~string](s []T) []T {
	slices.Sort(s)
	return slices.Compact(s)
}
