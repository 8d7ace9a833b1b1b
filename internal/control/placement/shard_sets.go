package placement

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"causeway/internal/archive/plan"
	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// shardIndex counts the shards that are placed on servers, moves' targets too. No count is zero.
type shardIndex struct {
	byVolume map[cluster.VolumeID]map[cluster.NodeID]int
	byServer map[cluster.NodeID]int
	// volumeOf has each archive's.
	volumeOf map[cluster.VolumeID]cluster.VolumeID
}

func (x *shardIndex) count(set *cluster.ShardSet, by int) {
	volume := x.volumeOf[set.ID.Archive()]
	if x.byVolume[volume] == nil {
		x.byVolume[volume] = map[cluster.NodeID]int{}
	}
	for _, counts := range []map[cluster.NodeID]int{x.byVolume[volume], x.byServer} {
		for _, id := range set.Holders() {
			if counts[id] += by; counts[id] == 0 {
				delete(counts, id)
			}
		}
	}
	if len(x.byVolume[volume]) == 0 {
		delete(x.byVolume, volume)
	}
}

func (x *shardIndex) holdersOf(volume cluster.VolumeID) []cluster.NodeID {
	return slices.Collect(maps.Keys(x.byVolume[volume]))
}

func (s *State) deriveShards() {
	s.shards = shardIndex{map[cluster.VolumeID]map[cluster.NodeID]int{}, map[cluster.NodeID]int{}, map[cluster.VolumeID]cluster.VolumeID{}}
	for _, a := range s.Archives() {
		s.shards.volumeOf[a.ID] = a.Volume
	}
	for _, set := range s.p.ShardSets {
		s.shards.count(set, 1)
	}
}

// ShardsOn counts the shards that are placed on a server, or are moving there.
func (s *State) ShardsOn(id cluster.NodeID) int { return s.shards.byServer[id] }

// ShardSets returns every set, in the order of their IDs. The records stay good, but the list only until the next Apply.
func (s *State) ShardSets() []*cluster.ShardSet { return s.p.ShardSets }

func (s *State) findSet(id cluster.SetID) (at int, found bool) {
	return slices.BinarySearchFunc(s.p.ShardSets, id, func(set *cluster.ShardSet, id cluster.SetID) int { return cmp.Compare(set.ID, id) })
}

// SetsOf is ShardSets for one archive.
func (s *State) SetsOf(archive cluster.VolumeID) []*cluster.ShardSet {
	from, _ := s.findSet(cluster.SetOf(archive, 0))
	to, _ := s.findSet(cluster.SetOf(archive+1, 0))
	return s.p.ShardSets[from:max(from, to)]
}

// ShardSet returns a set, or nil.
func (s *State) ShardSet(id cluster.SetID) *cluster.ShardSet {
	if at, found := s.findSet(id); found {
		return s.p.ShardSets[at]
	}
	return nil
}

// putSet is the only way that a set changes. It gets the open epoch, and all who held a shard before or hold one after are told.
func (t *txn) putSet(set *cluster.ShardSet, volume cluster.VolumeID) {
	open, told := t.epoch(), set.Holders()
	set.Epoch, t.shards.volumeOf[set.ID.Archive()] = open.epoch, volume
	if at, found := t.findSet(set.ID); found {
		told = append(told, t.p.ShardSets[at].Holders()...)
		t.shards.count(t.p.ShardSets[at], -1)
		t.p.ShardSets[at] = set
	} else {
		t.p.ShardSets = slices.Insert(t.p.ShardSets, at, set)
	}
	t.shards.count(set, 1)
	if open.setsByServer == nil {
		open.setsByServer = map[cluster.NodeID][]cluster.SetID{}
	}
	for _, id := range distinct(told) {
		open.setsByServer[id] = append(open.setsByServer[id], set.ID)
	}
	if set.Checked { // no gateway reads it until then
		open.sets = append(open.sets, set.ID)
	}
}

func (t *txn) dropSets(a cluster.Archive) {
	for _, set := range t.SetsOf(a.ID) {
		t.shards.count(set, -1)
	}
	t.p.ShardSets = slices.DeleteFunc(t.p.ShardSets, func(set *cluster.ShardSet) bool { return set.ID.Archive() == a.ID })
	delete(t.shards.volumeOf, a.ID)
}

func (s *State) isServer(id cluster.NodeID) bool {
	n := s.Node(id)
	return n != nil && n.Role == cluster.Server && !n.Removed
}

// isSpread reports whether some servers are each on a machine of their own, with at most cluster.Parity in a rack.
func (s *State) isSpread(servers []cluster.NodeID) bool {
	machines, racks := map[cluster.Machine]bool{}, map[string]int{}
	for _, id := range servers {
		if !s.isServer(id) {
			return false
		}
		n := s.Node(id)
		if racks[n.Rack]++; machines[n.Machine()] || racks[n.Rack] > cluster.Parity {
			return false
		}
		machines[n.Machine()] = true
	}
	return true
}

// changeSet skips whatever part of a change is out of date or breaks a rule. No change deletes a shard.
func (t *txn) changeSet(c *plan.Change) {
	old := t.ShardSet(c.Set)
	if old == nil || old.Epoch != c.Epoch {
		return
	}
	set, v := new(*old), t.volumes[t.shards.volumeOf[c.Set.Archive()]]
	encoded := !old.Encoded() && len(c.Digests) == len(set.Servers)
	checked := c.Checked && old.Encoded() && !old.Checked
	moves := t.changeMoves(set, c)
	if !encoded && !checked && len(moves) == 0 {
		return
	}
	if encoded {
		set.Digests, set.Data, set.Stored, set.Dated = c.Digests, c.Data, c.Stored, t.epoch().epoch
	}
	if len(moves) > 0 {
		set.Moved = t.epoch().epoch
		t.p.Clock.LastMoved = set.Moved
	}
	set.Checked = set.Checked || checked
	t.putSet(set, v.ID)
	if len(moves) == 0 {
		t.close()
		return
	}
	a, _ := v.Archive(c.Set.Archive())
	d := Decision{Action: ActionShardMove, Volumes: []string{v.Name}}
	for _, f := range moves {
		f.Name, f.Other, f.Offset = v.Name, a.Name(), int64(c.Set.Index())
		d.Details, d.Servers = append(d.Details, f), append(d.Servers, f.Names...)
	}
	d.Fact, d.Details = d.Details[0], d.Details[1:]
	d.Servers = slices.DeleteFunc(distinct(d.Servers), func(name string) bool { return name == nowhere })
	t.decide(d)
}

// Cooled returns the last epoch whose moves have served their cooldown at a stamp.
func (s *State) Cooled(at Stamp) cluster.Epoch {
	c, cooldown := &s.p.Clock, s.p.Settings.Cooldown
	if c.left(c.LastMoved, at, cooldown) == 0 {
		return c.LastMoved
	}
	for _, m := range slices.Backward(c.Marks) {
		if c.left(m.Epoch, at, cooldown) == 0 {
			return m.Epoch
		}
	}
	return 0
}

// nowhere stands in a fact for the server of a shard that a restore did not find. No node has such a name.
const nowhere = "(nowhere)"

// changeMoves changes a copy of a record, and returns what it did.
func (t *txn) changeMoves(set *cluster.ShardSet, c *plan.Change) (done []fact.Fact) {
	was := *set
	note := func(kind fact.Kind, m cluster.ShardMove) {
		names := []string{cmp.Or(t.Name(was.Servers[m.Shard]), nowhere), t.Name(m.Server)}
		done = append(done, fact.Fact{Kind: kind, Count: m.Shard, Names: names, Value: string(m.Cause)})
	}
	set.Servers, set.Moves = slices.Clone(was.Servers), nil
	for _, m := range was.Moves {
		switch {
		case slices.Contains(c.Cancel, m.Shard):
			note(fact.ShardMoveCancelled, m)
		case slices.Contains(c.Finish, m.Shard) && !t.endsOnRestingServer(m):
			note(fact.ShardMoved, m)
			set.Servers[m.Shard] = m.Server
		default:
			set.Moves = append(set.Moves, m)
		}
	}
	cooling := was.Moved > t.Cooled(t.cmd.Stamp)
	for _, m := range c.Start {
		if t.mayStart(set, m) && (!cooling || !m.Cause.Cools(t.Level())) {
			note(fact.ShardMoveStarted, m)
			set.Moves = append(set.Moves, m)
		}
	}
	return done
}

// endsOnRestingServer reports whether ending a move would swap a shard that can be read for one whose server is about to stop.
func (t *txn) endsOnRestingServer(m cluster.ShardMove) bool {
	return !t.before(9) && !m.Cause.Loss() && t.Node(m.Server).Maintenance
}

// mayStart keeps a move from taking a shard to a machine or a rack that has its share. Only one that is already there may go anywhere.
func (t *txn) mayStart(set *cluster.ShardSet, m cluster.ShardMove) bool {
	_, moving := set.MoveOf(m.Shard)
	switch {
	case m.Shard < 0 || m.Shard >= len(set.Servers) || moving || !t.isServer(m.Server) || m.Server == set.Servers[m.Shard]:
		return false
	case m.Cause == cluster.ShardFound:
		return true
	case t.p.Switches.MovesPaused || !t.Node(m.Server).Takes() || !m.Cause.Loss() && len(set.Moves) > 0:
		return false
	}
	target, inRack := t.Node(m.Server), 0
	for shard, id := range set.Servers {
		if other, moves := set.MoveOf(shard); moves {
			id = other.Server
		}
		if n := t.Node(id); shard != m.Shard && n != nil && !n.DiskLost && n.Rack == target.Rack {
			if inRack++; inRack == cluster.Parity || n.Machine() == target.Machine() {
				return false
			}
		}
	}
	return true
}

// noteServers adds some to the holders.
func (c *changed) noteServers(servers []cluster.NodeID) {
	c.noteHolders(nil)
	for _, id := range servers {
		c.holders[id] = true
	}
}

// addSets gives a delta the sets that a node lacks, and returns the volumes that a server needs described for them.
func (s *State) addSets(d *cluster.Delta, n *Node, since cluster.Epoch) (described []cluster.VolumeID) {
	server := n != nil && n.Role == cluster.Server
	switch {
	case len(s.p.ShardSets) == 0:
		return nil
	case !d.Full:
		var ids []cluster.SetID
		for _, c := range s.history.epochsAfter(since) {
			if server {
				ids = append(ids, c.setsByServer[n.ID]...)
			} else {
				ids = append(ids, c.sets...)
			}
		}
		for _, id := range distinct(ids) {
			if set := s.ShardSet(id); set != nil {
				d.Sets = append(d.Sets, set)
			}
		}
	case !server:
		d.Sets = slices.DeleteFunc(slices.Clone(s.p.ShardSets), func(set *cluster.ShardSet) bool { return !set.Checked })
	case s.ShardsOn(n.ID) > 0:
		for _, set := range s.p.ShardSets {
			isTarget := func(m cluster.ShardMove) bool { return m.Server == n.ID }
			if slices.Contains(set.Servers, n.ID) || slices.ContainsFunc(set.Moves, isTarget) {
				d.Sets = append(d.Sets, set)
			}
		}
	}
	for i := 0; server && i < len(d.Sets); i++ {
		described = append(described, s.shards.volumeOf[d.Sets[i].ID.Archive()])
	}
	return described
}

// concernsShards reports whether an epoch changed a set that a node has the record of.
func (c *changed) concernsShards(n *cluster.Node) bool {
	return len(c.setsByServer[n.ID]) > 0 || n.Role != cluster.Server && len(c.sets) > 0
}

// checkArchives reports the first broken invariant of the archives and their sets.
func (s *State) checkArchives() error {
	sets := 0
	for _, v := range s.p.Volumes {
		for _, a := range v.Archives {
			if a.Volume != v.ID || a.ID > s.p.LastVolume || !slices.Contains(cluster.Codes, a.Code) || len(s.SetsOf(a.ID)) != a.Sets() {
				return fmt.Errorf("archive %d is malformed", a.ID)
			}
			for i, set := range s.SetsOf(a.ID) {
				stranger := func(id cluster.NodeID) bool { return !s.isServer(id) }
				digests := len(set.Digests) == len(set.Servers) || !set.Encoded() && !set.Checked
				if set.ID.Index() != i || set.Code() != a.Code || !digests || slices.ContainsFunc(set.Holders(), stranger) {
					return fmt.Errorf("set %s is malformed", set.ID)
				}
			}
			sets += a.Sets()
		}
	}
	if sets != len(s.p.ShardSets) {
		return fmt.Errorf("%d sets belong to no archive", len(s.p.ShardSets)-sets)
	}
	return nil
}
