package server

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Why an edit misses nothing.
//
// What the catalog says of a copy depends on its record, its origin, its pending replicas, and whether it has a replica, is a stray
// or is gone. Each change to those is noted among the active units, afterwards or under the lock that guards it, and a delta's are noted
// before the catalog takes its epoch. It also depends on the nodes' names and marks. When those change, the file is written anew.

// nextEdit returns what to save, and forgets the volumes that have moved away. An edit that is whole needs none before it.
func (c *catalog) nextEdit(s *Server) (edit *catalogEdit, whole bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	edit = &catalogEdit{SameNodes: !c.nodesChanged && !c.rewrite, savedCatalog: savedCatalog{
		Version: catalogVersion, Reached: c.view.Reached, Entrusted: map[cluster.VolumeID]bool{}, savedCopies: newSavedCopies(),
		Catalog: wire.Catalog{
			Epoch: c.view.Epoch, Settings: &c.view.Settings, Revoked: c.view.Revoked, Destroyed: c.destroyed.Clone(),
			Done: c.unsavedDone, Vacated: c.vacated, Gaps: c.gaps, DestroyedIn: c.destroyedIn, Level: c.view.Level, Upkeep: c.upkeep,
		},
	}}
	if !edit.SameNodes {
		edit.Processes, edit.Members, edit.Groups = processes(c.view), members(c.view), c.accessGroups
		for _, p := range edit.Processes {
			edit.Servers = append(edit.Servers, p.Server)
		}
	}
	newest := c.view.Node
	if s.member != nil {
		edit.Record = s.member.ProofAfter(edit.Epoch)
		// A unit may have a record from after a gap before c.view has that gap's marks.
		newest = host{s}.Node
	}

	units := s.activeUnits.takeUnsaved()
	if c.rewrite {
		units, edit.Done = s.allCopies(), cluster.LatestDone(c.done, nil)
		clear(c.held)
		for id := range c.volumes {
			c.unsavedVolumes[id] = true
		}
	} else {
		edit.Units = units
	}
	for _, id := range units {
		c.editCopy(&edit.savedCopies, s, id, newest)
		c.noteHeld(id, edit.Standings[id] != nil)
	}
	c.editVolumes(edit, s)
	whole = c.rewrite
	c.rewrite, c.nodesChanged, c.unsavedDone, c.unsavedVolumes = false, false, nil, map[cluster.VolumeID]bool{}
	return edit, whole
}

// allCopies lists the units and the strays.
func (s *Server) allCopies() []cluster.UnitID {
	s.mu.RLock()
	defer s.mu.RUnlock()
	return slices.AppendSeq(slices.Collect(maps.Keys(s.units)), maps.Keys(s.strays))
}

func (c *catalog) editCopy(saved *savedCopies, s *Server, id cluster.UnitID, node func(cluster.NodeID) *cluster.Node) {
	s.mu.RLock()
	u := s.units[id]
	stray, strayed := s.strays[id]
	s.mu.RUnlock()
	if strayed {
		saved.Behind[id], saved.Complete[id] = stray.covered, !stray.incomplete
	}
	if u == nil {
		return
	}
	rec, origin := u.history()
	if origin.covered < rec.Epoch {
		saved.Behind[id] = origin.covered
	}
	standing := &wire.Standing{Epoch: rec.Epoch, Accepted: rec.Accepted, Floor: rec.Floor,
		Current: rec.Current(s.id) && !rec.Lacking, Quarantined: slices.Contains(rec.Retained(), s.id), Incomplete: origin.incomplete}
	saved.Standings[id] = standing
	if standing.Quarantined {
		saved.Kept[id] = wire.KeptOn(&rec.Unit, s.id)
	}
	doubts := wire.DoubtsOf(&rec.Unit, c.nameOf, u.pendingReplicasAhead(node)...)
	if c.view.Level >= wire.NamedCurrentLevel {
		doubts = doubts.WithCurrent(&rec.Unit, s.id, c.nameOf)
	}
	if doubts != nil {
		saved.Doubts[id] = doubts
	}
	if quarantined := rec.QuarantinedOn(s.id); quarantined != nil {
		saved.LostAt[id] = quarantined.LostAt
	} else if rec.LostAt != 0 && !standing.Quarantined {
		saved.LostAt[id] = rec.LostAt
	}
	if rec.InUse != 0 {
		saved.InUse[id] = rec.InUse
	}
}

// nameOf returns "" for a node of which the view has yet to hear. c.mu is held.
func (c *catalog) nameOf(id cluster.NodeID) string {
	if n := c.view.Node(id); n != nil {
		return n.Name
	}
	return ""
}

func (u *unit) pendingReplicasAhead(node func(cluster.NodeID) *cluster.Node) []cluster.NodeID {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.replica.PendingReplicasAhead(node)
}

// noteHeld records whether the file is to have a standing for a unit.
func (c *catalog) noteHeld(id cluster.UnitID, held bool) {
	was := len(c.held[id.Volume()]) > 0
	c.held.set(id.Volume(), id, held)
	if is := len(c.held[id.Volume()]) > 0; is != was {
		c.unsavedVolumes[id.Volume()] = true
	}
}

func (c *catalog) editVolumes(edit *catalogEdit, s *Server) {
	for id := range c.unsavedVolumes {
		v, described := c.volumes[id]
		if described && (len(c.held[id]) > 0 || c.entrusted[id] || slices.ContainsFunc(v.Archives, s.shards.Keeps)) {
			edit.Volumes, edit.Entrusted[id] = append(edit.Volumes, v), c.entrusted[id]
		} else {
			delete(c.volumes, id)
			edit.Forgotten = append(edit.Forgotten, id)
		}
	}
}
