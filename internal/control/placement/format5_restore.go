package placement

import (
	"errors"
	"fmt"
	"slices"

	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/fact"
)

// This file and the others named format5_restore_*.go finish a restore whose entry is of format 5 or earlier. Such an entry has
// the servers' inventories, and each replay works the outcome out again, merging rival histories. They must never change.

// awaited5 names the servers whose disks are not among the inventories: those of the
// backup, with the additions and removals that the catalog, if any, has heard of.
func (s *State) awaited5(servers []Inventory, catalog *catalog5) []string {
	names := slices.DeleteFunc(s.Names(s.Unheard(servers)), func(name string) bool { return s.removedSince5(catalog, name) })
	if catalog == nil || s.Knows(catalog.Epoch) {
		return names
	}
	for _, name := range catalog.Servers {
		heard := func(in Inventory) bool { return in.From.Name == name && in.Join.Cluster == s.p.Cluster }
		if !slices.Contains(names, name) && !slices.ContainsFunc(servers, heard) {
			names = append(names, name)
		}
	}
	return names
}

// restoration5 is the work of one Rebuild.
type restoration5 struct {
	*txn
	// backup is the state as the backup had it. It is a shallow copy, so only its counters keep their old values.
	backup  *State
	catalog *catalog5
	anyGone bool
	// gone names those servers, and wentOnWithout has the units that had set the copies of them all aside.
	gone          []string
	wentOnWithout map[cluster.UnitID]bool
	// anyOld is set if some server's disk was reverted to before its last start.
	anyOld bool

	copies     map[cluster.UnitID][]found5
	hasCatalog map[cluster.NodeID]bool
	// deleted has the volumes that the lost log destroyed, and emptied those that only this one did.
	deleted, emptied map[cluster.VolumeID]bool
	// accounted has the Accounted of each volume's records, and describedAt the epoch that they are of.
	accounted   map[cluster.VolumeID]cluster.Generation
	describedAt map[cluster.VolumeID]cluster.Epoch
	// sharing has what the records say of each shared volume's outdated clients.
	sharing map[cluster.VolumeID]cluster.Description
	notes   []fact.Fact
}

func (r *restoration5) note(f fact.Fact) { r.notes = append(r.notes, f) }

func (t *txn) rebuild5(c *Rebuild) error {
	if !t.p.Restoring {
		return errors.New("the managers are not being restored, so there is nothing to finish")
	}
	servers, err := t.checkRebuild5(c)
	if err != nil {
		return err
	}
	t.heedFork5(c.Catalog)
	t.restoreHistory5(servers, c.Catalog)
	for _, n := range t.Gateways() {
		if t.gatewayRemovedSince5(c.Catalog, n) {
			t.dismiss(n)
		}
	}
	var gone []cluster.NodeID
	for _, id := range t.Unheard(servers) {
		if n := t.Node(id); t.removedSince5(c.Catalog, n.Name) {
			t.dismiss(n)
		} else {
			gone = append(gone, id)
		}
	}
	awaited := t.awaited5(servers, c.Catalog)
	r := &restoration5{txn: t, backup: &State{p: t.p, named: t.named}, catalog: c.Catalog,
		anyGone: len(awaited) > 0, gone: awaited, wentOnWithout: map[cluster.UnitID]bool{},
		copies: map[cluster.UnitID][]found5{}, hasCatalog: map[cluster.NodeID]bool{},
		deleted: map[cluster.VolumeID]bool{}, emptied: map[cluster.VolumeID]bool{},
		accounted: map[cluster.VolumeID]cluster.Generation{}, describedAt: map[cluster.VolumeID]cluster.Epoch{},
		sharing: map[cluster.VolumeID]cluster.Description{}}
	for _, in := range servers {
		for _, h := range in.Holdings {
			t.p.Epoch = max(t.p.Epoch, h.Head.Epoch)
			if writers.Overtakable(h.Generation) {
				t.p.Generation = max(t.p.Generation, h.Generation)
			}
			t.p.LastVolume = max(t.p.LastVolume, h.Unit.Volume())
		}
	}
	if c.Catalog != nil {
		t.p.Epoch = max(t.p.Epoch, c.Catalog.Epoch)
		for _, v := range c.Catalog.Volumes {
			t.p.LastVolume = max(t.p.LastVolume, v.ID)
			if writers.Overtakable(v.Accounted) { // an earlier restore of this backup may have issued generations that never wrote
				t.p.Generation = max(t.p.Generation, v.Accounted)
			}
		}
	}
	r.recallDestroyed()
	r.spare()
	t.p.Epoch, t.p.Generation, t.p.LastVolume = t.p.Epoch+restoreSkip, t.p.Generation+restoreSkip, t.p.LastVolume+volumeSkip
	t.p.Epoch, t.p.LastVolume = t.p.Epoch+c.Leap, t.p.LastVolume+cluster.VolumeID(c.Spread)
	t.startSeries(servers[0].Join.Boot)
	t.p.Restoring, t.p.Restored = false, t.p.Epoch
	t.p.Skip, t.p.Gaps, t.p.Forked = 0, nil, 0

	r.enrol(servers, gone)
	r.recallVolumes()
	r.restoreVolumes()
	r.holdDisputed()
	r.placeUnits()
	r.trustWhole()
	r.markStandIns()
	t.derive() // also empties the history, so every node gets a full delta
	t.epoch()
	if c.Catalog != nil {
		r.restoreRules()
		r.repeatChoices()
		r.recallDone()
		t.separateMachines(nil)
		r.doubtClients()
		for _, v := range t.p.Volumes {
			t.owners().FenceAll(v.owned()) // the lost log may have had writers that nothing remembers
		}
	}
	r.noteSwitches()
	t.decide(Decision{Action: ActionRestore, Servers: t.Names(gone), Details: r.notes,
		Fact: fact.Fact{Kind: fact.Rebuilt, Count: len(servers)}})
	return nil
}

// checkRebuild5 returns the inventories of this cluster's disks and of empty ones, or why they do not suffice.
// An empty disk can take second copies, but its server's data is still awaited until it is named as gone.
func (t *txn) checkRebuild5(r *Rebuild) ([]Inventory, error) {
	servers := slices.DeleteFunc(slices.Clone(r.Servers), func(in Inventory) bool {
		if t.before(5) {
			return in.Join.Cluster != t.p.Cluster
		}
		// A disk that an earlier restore left out may be of a server that the catalog never knew, and that nobody removed.
		removed := in.Join.Seen >= t.lastRestore5(r.Catalog) && t.removedSince5(r.Catalog, in.From.Name) || t.removedEarlier5(r.Catalog, in)
		return in.Catalog != nil && removed || in.Join.Cluster != t.p.Cluster && !in.Blank()
	})
	if err := checkClash5(r.Catalog); err != nil {
		return nil, err
	}
	racks := map[string]bool{}
	for _, in := range servers {
		if n := t.named[in.From.Name]; n != nil && n.Role != cluster.Server && !t.gatewayRemovedSince5(r.Catalog, n) || in.Join.Rack == "" {
			return nil, fmt.Errorf("%s names no rack, or has a gateway's name: correct its settings and start it again", in.From.Name)
		}
		if slices.ContainsFunc(in.Holdings, func(h wire.Holding) bool { return h.Unit.Volume() == 0 || h.Unit.Index() >= MaxVolumeUnits }) {
			return nil, fmt.Errorf("%s lists a unit that cannot exist: stop it, and give it up or repair its disk", in.From.Name)
		}
		racks[in.Join.Rack] = true
	}
	unheard := slices.DeleteFunc(t.awaited5(servers, r.Catalog), func(name string) bool { return slices.Contains(r.Gone, name) })
	if len(unheard) > 0 {
		return nil, fmt.Errorf("the disks of %s have not been seen, and may have the newest data: restart those servers, or name them as gone", words.And(unheard))
	}
	if len(racks) < 2 && !t.before(5) {
		return nil, errors.New("a restore needs servers in two racks: restart more of them, or start a server with an empty disk in another rack")
	}
	if len(racks) < 2 {
		return nil, errors.New("a restore needs servers in two racks: restart more of them")
	}
	return servers, t.checkRacks(servers)
}

// restoreRules takes the drains and settings that came after the backup, and every revocation.
func (r *restoration5) restoreRules() {
	c := r.catalog
	if !r.before(5) || !r.backup.Knows(c.Epoch) {
		revoked := r.Revoked().With(c.Revoked)
		r.p.Revoked, r.p.RevokedNames = revoked.Serials, revoked.Names
		r.revokeContested()
	}
	if r.backup.Knows(c.Epoch) {
		return
	}
	for _, m := range c.Members {
		if n := r.named[m.Name]; n != nil && n.Role == m.Role {
			n.Draining = m.Draining
		}
	}
	if c.Settings != nil && c.Settings.Validate() == nil {
		r.p.Settings = *c.Settings
	}
}

// noteSwitches tells of what the backup has switched on, since no catalog says whether it still should be.
func (r *restoration5) noteSwitches() {
	if r.before(5) {
		return
	}
	if r.p.Switches.Maintenance || slices.ContainsFunc(r.servers(), func(n *Node) bool { return n.Maintenance }) {
		r.note(fact.Fact{Kind: fact.MaintenanceInBackup})
	}
	if r.p.Switches.MovesPaused {
		r.note(fact.Fact{Kind: fact.MovesPausedInBackup})
	}
}

// removedSince5 reports whether a catalog shows that a server was removed after this state's end.
// After a fork it cannot: the server may have been given units in the history that the catalog lacks.
func (s *State) removedSince5(c *catalog5, name string) bool {
	return c != nil && c.Processes != nil && s.forked5(c) == 0 && !s.Knows(c.Epoch) && !slices.Contains(c.Servers, name)
}

// gatewayRemovedSince5 does the same for a gateway.
func (s *State) gatewayRemovedSince5(c *catalog5, n *Node) bool {
	listed := func(m wire.Member) bool { return m.Name == n.Name && m.Role == n.Role }
	return c != nil && c.Members != nil && s.forked5(c) == 0 && !s.Knows(c.Epoch) && !slices.ContainsFunc(c.Members, listed)
}

// lastRestore5 returns the epoch of the last restore, which may have come after this state's end.
func (s *State) lastRestore5(c *catalog5) cluster.Epoch {
	if c == nil || c.Destroyed == nil {
		return s.p.Restored
	}
	return max(s.p.Restored, c.Destroyed.Restored)
}

// restoreHistories5 returns those of the restores so far, which may have come after this state's end.
func (s *State) restoreHistories5(c *catalog5) []cluster.RestoreHistory {
	if c == nil || c.Destroyed == nil {
		return s.p.RestoreHistories
	}
	return c.Destroyed.RestoreHistories
}

// restoreHistory5 records which disks a restore accounts for. After a fork, or without a list of the servers, it cannot tell.
func (t *txn) restoreHistory5(servers []Inventory, c *catalog5) {
	if t.before(5) {
		return
	}
	t.p.RestoreHistories = t.restoreHistories5(c)
	if c != nil && c.Processes != nil && t.forked5(c) == 0 {
		t.p.RestoreHistories = append(slices.Clip(t.p.RestoreHistories), cluster.RestoreHistory{First: t.lastRestore5(c), Last: max(t.p.Epoch, c.Epoch), Gone: t.awaited5(servers, c)})
	}
}

// removedEarlier5 reports whether a disk is of a server that had been removed before an earlier restore. One that a restore
// gave up may have the newest data, even if it has been removed since.
func (s *State) removedEarlier5(c *catalog5, in Inventory) bool {
	return c != nil && !slices.Contains(c.Servers, in.From.Name) && slices.ContainsFunc(s.restoreHistories5(c), func(v cluster.RestoreHistory) bool {
		return v.First <= in.Join.Seen && in.Join.Seen <= v.Last && !slices.Contains(v.Gone, in.From.Name)
	})
}

// enrol records the servers' running processes, and lists each unit's copies, newest first.
func (r *restoration5) enrol(servers []Inventory, gone []cluster.NodeID) {
	for _, n := range r.p.Nodes {
		n.DiskLost = slices.Contains(gone, n.ID)
	}
	r.dropVerdicts()
	for _, in := range servers {
		join := &Join{From: in.From, Join: in.Join}
		diskLeftOut := r.catalog != nil && r.backup.leftOut(join)
		n := r.named[in.From.Name]
		if n == nil {
			n = &Node{Node: cluster.Node{ID: cluster.NodeID(len(r.p.Nodes) + 1)}}
			r.p.Nodes, r.named[in.From.Name] = append(r.p.Nodes, n), n
		}
		if r.before(5) {
			n.Address = cluster.Address{Identity: in.From, Rack: in.Join.Rack, Addr: in.Join.Addr}
			n.Joined, n.Boot, n.Capacity = r.p.Epoch, in.Join.Boot, max(0, in.Join.Capacity)
		} else {
			r.recordProcess(n, join)
		}
		r.hasCatalog[n.ID] = in.Catalog != nil
		if in.Blank() {
			continue
		}
		last := r.lastProcess(n.Name)
		old := last.Boot != 0 && last.Boot != in.Join.Boot && !slices.Contains(in.Join.Earlier, last.Boot)
		if old {
			r.anyOld = true
			r.note(fact.Fact{Kind: fact.OldDiskInRestore, Name: n.Name})
		}
		// Nothing says what became of the units of a server that the log no longer lists.
		unlisted := !r.before(5) && r.catalog != nil && r.catalog.Processes != nil && last.Server == ""
		for _, h := range in.Holdings {
			if h.Head == (cluster.Head{}) && h.Empty && h.Standing == nil {
				continue
			}
			c := found5{server: n.ID, Holding: h, outOfTouch: old || last.Down || unlisted}
			if r.before(5) {
				c.leftOut = diskLeftOut && c.heard() < r.backup.p.Restored // or else the server was added since
			} else {
				c.rival = r.fromRival(n.Name)
				c.leftOut = c.heard() < r.backup.lastRestore5(r.catalog) || c.rival
				if r.catalog != nil {
					c.restored = r.catalog.RanUnder[n.Name]
				}
				c.heedHead()
				r.backdate(&c)
			}
			r.copies[h.Unit] = append(r.copies[h.Unit], c)
		}
	}
	for _, c := range r.copies {
		slices.SortStableFunc(c, newestFirst5)
	}
}

// dropVerdicts ends the backup's verdicts, with all that followed from them.
func (r *restoration5) dropVerdicts() {
	r.p.Verdicts = nil
	for _, n := range r.p.Nodes {
		n.Down, n.Slow, n.Fenced, n.Avoid = false, false, 0, nil
	}
	if r.before(5) {
		return
	}
	r.followBlame()
	r.p.Switches.ApprovedRacks = nil // an approval is for one outage
	for _, n := range r.p.Nodes {
		n.Contests, n.Absence = false, nil // no unit keeps its Rival
	}
}

// lastProcess returns what the log last said of a server's process, or the zero value.
func (r *restoration5) lastProcess(server string) wire.Process {
	if r.catalog == nil {
		return wire.Process{}
	}
	i := slices.IndexFunc(r.catalog.Processes, func(p wire.Process) bool { return p.Server == server })
	if i < 0 {
		return wire.Process{}
	}
	return r.catalog.Processes[i]
}

// markStandIns lets an acceptance tell a copy that it passes over from a server that has none.
// If such a server returns on another disk, the copy there is set aside as it joins (strays.go).
func (r *restoration5) markStandIns() {
	for u := range r.Units() {
		for _, id := range []cluster.NodeID{u.Primary, u.Secondary} {
			written := func(c found5) bool { return c.server == id && (!c.Empty || c.Head != cluster.Head{}) }
			if u.Lost && !r.before(5) && !slices.ContainsFunc(r.copies[u.ID], written) {
				u.StandIns = append(u.StandIns, id)
			}
		}
	}
}

func checkClash5(c *catalog5) error {
	if c == nil || c.Clash == "" { // as in every entry before format 5
		return nil
	}
	return fmt.Errorf("two histories of the log gave one ID to %s: stop the servers that have one of them, restore a backup that lacks it, and name those servers as gone; "+
		"then copy the other volume out, delete it, empty the trash, and restore a new backup with all the servers", c.Clash)
}

// spare takes back the word that a volume was destroyed, where that was said of another series, or on the other side of opposite restores.
func (r *restoration5) spare() {
	if r.catalog == nil {
		return
	}
	r.p.DestroyedIn = r.p.DestroyedIn.With(r.catalog.DestroyedIn...)
	for _, s := range []*State{r.State, r.backup} {
		d := s.destroyed()
		for _, id := range r.catalog.Spared {
			d.Remove(id)
		}
		s.p.Destroyed = d.Spans
	}
}

// repeatChoices leaves the settings as they are if those of the two histories do not go together.
func (r *restoration5) repeatChoices() {
	r.p.Choices = latestChoices5(r.p.Choices, r.catalog.Choices) // no entry before format 5 has any
	since := r.catalog.Forked
	if r.catalog.Opposed {
		since = 0 // nothing says where the two sides parted, and a choice from before that is the same on both
	} else if since == 0 {
		return
	}
	settings := r.p.Settings
	var drained []*Node
	for _, c := range r.choicesAfter5(since) {
		if n := r.named[c.Node]; n != nil {
			if c.Draining && !n.Draining && n.Role == cluster.Server {
				drained = append(drained, n)
			}
			n.Draining = c.Draining
		} else if c.Setting != "" {
			_ = settings.Set(c.Setting, c.Value) // what it refuses stays as it is
		}
	}
	if settings.Validate() == nil {
		r.p.Settings = settings
	}
	r.limitDrains(drained)
}

// limitDrains undoes the drains that were just repeated, if they leave no two racks to place a unit in.
func (r *restoration5) limitDrains(drained []*Node) {
	hasPartner := func(n *Node) bool { return !n.Draining && r.hasServerOutside([]cluster.NodeID{n.ID}, n) }
	if len(drained) == 0 || slices.ContainsFunc(r.servers(), hasPartner) {
		return
	}
	var names []string
	for _, n := range drained {
		n.Draining, names = false, append(names, n.Name)
		r.choose5(choice5{Node: n.Name})
	}
	r.note(fact.Fact{Kind: fact.DrainsDropped, Names: names})
}

// revokeContested revokes anew each name that two histories revoked, since no one entry covers all that theirs did.
func (r *restoration5) revokeContested() {
	var names []string
	for _, n := range r.catalog.Contested { // no entry before format 5 has any
		names = append(names, n.Name)
	}
	if names = distinct(names); len(names) > 0 {
		r.revokeNames(names, r.catalog.Contested)
		r.note(fact.Fact{Kind: fact.RevokedAgain, Names: names})
	}
}
