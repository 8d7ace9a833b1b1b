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

// A backup says where the units were. Since then they may have been degraded,
// moved or created, and a resync from a stale copy would overwrite a newer one. So
// a restored state tells no node anything, and takes no command, until Rebuild
// has replaced the placement with what the servers' disks hold:
//
//   - Every server has restarted to send its Inventory, so nothing is being written.
//   - Of a unit's copies, the one with the highest head has every acknowledged
//     write; a copy that was still being filled has no head. That one becomes the
//     only current copy, and the other is resynced from it.
//   - Each disk has a catalog of what the log last told its server. That says which
//     servers to wait for, what became of the volumes, and which copies were stale.
//     A unit whose newest copy is known to lack writes waits for an operator.
//   - If a server is gone, so does a unit of which only one current copy is found.
//   - The catalogs also name each server's last start. A disk that lacks it was put back, and may have
//     been a unit's only copy since. Neither it nor a server that was down then shows that a unit is whole.
//   - A unit reads as zeros only if a catalog lists a copy that was never written. A server
//     takes a copy off its catalog before it deletes the data.
//   - No copy with data is left out of the records: what is not placed is set aside.
//   - Units that nothing describes get a volume, so that none is deleted. It is not
//     served until an operator has stated its sizes.
//   - Epochs, generations and volume IDs skip past any that the lost log gave out.
//   - A server that sent no inventory may have newer data than the rest, so its
//     disk is turned away afterwards rather than cleared.
const (
	restoreSkip = 1 << 32
	volumeSkip  = 1 << 20
)

// ErrRestoring refuses commands between BeginRestore and Rebuild.
var ErrRestoring = errors.New("the managers' log is older than the servers' disks: restart every server, then run `causeway managers finish-restore`")

// Rebuild ends a restore.
type Rebuild struct {
	Servers []Inventory
	// Gone names the servers whose data the operator gives up.
	Gone []string
	// Catalog is State.MergeCatalogs of Servers, whose own may then be left empty.
	// Entries of formats 1 and 2 have none, and go by the backup and the heads alone.
	Catalog *wire.Catalog `cbor:",omitempty"`
	// Spread is a random number of further volume IDs to skip, since another restore may have had the same backup
	// and none of these disks. Entries before format 5 lack it.
	Spread uint16 `cbor:",omitempty"`
	// Leap is the same for epochs (restore_rivals.go). It is needed only if servers are gone.
	Leap cluster.Epoch `cbor:",omitempty"`
}

// plainRebuild has the default encoding, which entries before format 4 use.
type plainRebuild Rebuild

// MarshalCBOR deflates a Rebuild. The largest cluster's would otherwise not fit in an entry.
func (r *Rebuild) MarshalCBOR() ([]byte, error) {
	return wire.Marshal(wire.Deflate((*plainRebuild)(r))), nil
}

// UnmarshalCBOR reads either encoding.
func (r *Rebuild) UnmarshalCBOR(b []byte) error {
	var deflated []byte
	if wire.Unmarshal(b, &deflated) != nil {
		return wire.Unmarshal(b, (*plainRebuild)(r))
	}
	return wire.Inflate(deflated, (*plainRebuild)(r))
}

// Inventory is a server's wire.Inventory, with the identity that its certificate proved.
type Inventory struct {
	From cluster.Identity
	wire.Inventory
}

// Blank reports whether the disk has never been part of a cluster.
func (in *Inventory) Blank() bool {
	return in.Join.Cluster == 0 && len(in.Holdings) == 0 && in.Catalog == nil
}

// BeginRestore turns a backup's state into the first state of a new log.
func (s *State) BeginRestore() {
	s.p.Restoring = true
	s.p.Clock.Term, s.p.Clock.Elapsed = 0, 0 // the new log's terms start again
}

// seen takes a server's word that an epoch was once committed. If the state has
// not reached it, every manager that had it has lost it. The log is then no
// better than a backup, and to go on would give the same epochs out twice.
func (t *txn) seen(e cluster.Epoch, on cluster.UnitID) error {
	if !t.Knows(e) || on != 0 && t.Lacks(on, e) {
		t.p.Restoring = true
		t.epoch()
		t.p.Forked = t.fork(e)
		t.decide(Decision{Action: ActionRestore,
			Fact: fact.Fact{Kind: fact.LogLostItsEnd, Epoch: e}})
	}
	return nil
}

// Lacks reports whether a unit cannot have taken a write in an epoch of this
// state. What is from before a restore has been accounted for.
func (s *State) Lacks(id cluster.UnitID, e cluster.Epoch) bool {
	switch u := s.Unit(id); {
	case e <= s.p.Restored:
		return false
	case !s.Knows(e):
		return true
	case u != nil:
		return u.Epoch < e
	}
	return id.Volume() > s.p.LastVolume || s.volumes[id.Volume()] != nil // or else it was deleted
}

// Restoring reports whether the state waits for Rebuild.
func (s *State) Restoring() bool { return s.p.Restoring }

// Unheard lists the servers whose disks are not among the inventories.
func (s *State) Unheard(servers []Inventory) []cluster.NodeID {
	heard := map[string]bool{}
	for _, in := range servers {
		heard[in.From.Name] = in.Join.Cluster == s.p.Cluster
	}
	var ids []cluster.NodeID
	for _, n := range s.p.Nodes {
		if n.Role == cluster.Server && !n.Removed && !heard[n.Name] {
			ids = append(ids, n.ID)
		}
	}
	return ids
}

// Awaited names the servers whose disks are not among the inventories: those of the
// backup, with the additions and removals that the catalog, if any, has heard of.
func (s *State) Awaited(servers []Inventory, catalog *wire.Catalog) []string {
	names := slices.DeleteFunc(s.Names(s.Unheard(servers)), func(name string) bool { return s.removedSince(catalog, name) })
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

// leftOut reports whether a Join comes from a disk that a restore did not look at.
func (s *State) leftOut(j *Join) bool {
	n := s.named[j.From.Name]
	return s.p.Restored != 0 && j.Cluster != 0 && (n == nil || n.Joined < s.p.Restored)
}

// removedSinceRestore reports whether a Join comes from the very disk with which a server ran after the last restore, until it was removed.
func (t *txn) removedSinceRestore(j *Join) bool {
	return !t.before(5) && slices.ContainsFunc(t.p.Nodes, func(n *Node) bool {
		return n.Removed && n.Name == j.From.Name && n.Joined >= t.p.Restored && slices.Contains(j.Earlier, n.Boot)
	})
}

// restoration is the work of one Rebuild.
type restoration struct {
	*txn
	// backup is the state as the backup had it. It is a shallow copy, so only its counters keep their old values.
	backup  *State
	catalog *wire.Catalog
	anyGone bool
	// gone names those servers, and wentOnWithout has the units that had set the copies of them all aside.
	gone          []string
	wentOnWithout map[cluster.UnitID]bool
	// anyOld is set if some server's disk was put back to before its last start.
	anyOld bool

	copies     map[cluster.UnitID][]found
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

func (r *restoration) note(f fact.Fact) { r.notes = append(r.notes, f) }

func (t *txn) rebuild(c *Rebuild) error {
	if !t.p.Restoring {
		return errors.New("the managers are not being restored, so there is nothing to finish")
	}
	servers, err := t.checkRebuild(c)
	if err != nil {
		return err
	}
	t.heedFork(c.Catalog)
	t.survey(servers, c.Catalog)
	for _, n := range t.Gateways() {
		if t.gatewayRemovedSince(c.Catalog, n) {
			t.dismiss(n)
		}
	}
	var gone []cluster.NodeID
	for _, id := range t.Unheard(servers) {
		if n := t.Node(id); t.removedSince(c.Catalog, n.Name) {
			t.dismiss(n)
		} else {
			gone = append(gone, id)
		}
	}
	awaited := t.Awaited(servers, c.Catalog)
	r := &restoration{txn: t, backup: &State{p: t.p, named: t.named}, catalog: c.Catalog,
		anyGone: len(awaited) > 0, gone: awaited, wentOnWithout: map[cluster.UnitID]bool{},
		copies: map[cluster.UnitID][]found{}, hasCatalog: map[cluster.NodeID]bool{},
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
			t.fenceAll(v) // the lost log may have had writers that nothing remembers
		}
	}
	r.noteSwitches()
	t.decide(Decision{Action: ActionRestore, Servers: t.Names(gone), Details: r.notes,
		Fact: fact.Fact{Kind: fact.Rebuilt, Count: len(servers)}})
	return nil
}

// checkRebuild returns the inventories of this cluster's disks and of empty ones, or why they do not suffice.
// An empty disk can take second copies, but its server's data is still awaited until it is named as gone.
func (t *txn) checkRebuild(r *Rebuild) ([]Inventory, error) {
	servers := slices.DeleteFunc(slices.Clone(r.Servers), func(in Inventory) bool {
		if t.before(5) {
			return in.Join.Cluster != t.p.Cluster
		}
		// A disk that an earlier restore left out may be of a server that the catalog never knew, and that nobody removed.
		removed := in.Join.Seen >= t.lastRestore(r.Catalog) && t.removedSince(r.Catalog, in.From.Name) || t.removedEarlier(r.Catalog, in)
		return in.Catalog != nil && removed || in.Join.Cluster != t.p.Cluster && !in.Blank()
	})
	if err := checkClash(r.Catalog); err != nil {
		return nil, err
	}
	racks := map[string]bool{}
	for _, in := range servers {
		if n := t.named[in.From.Name]; n != nil && n.Role != cluster.Server && !t.gatewayRemovedSince(r.Catalog, n) || in.Join.Rack == "" {
			return nil, fmt.Errorf("%s names no rack, or has a gateway's name: correct its settings and start it again", in.From.Name)
		}
		if slices.ContainsFunc(in.Holdings, func(h wire.Holding) bool { return h.Unit.Volume() == 0 || h.Unit.Index() >= MaxVolumeUnits }) {
			return nil, fmt.Errorf("%s lists a unit that cannot exist: stop it, and give it up or repair its disk", in.From.Name)
		}
		racks[in.Join.Rack] = true
	}
	unheard := slices.DeleteFunc(t.Awaited(servers, r.Catalog), func(name string) bool { return slices.Contains(r.Gone, name) })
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
func (r *restoration) restoreRules() {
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
func (r *restoration) noteSwitches() {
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
