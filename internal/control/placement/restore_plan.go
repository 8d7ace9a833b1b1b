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

// MaxLeap bounds RestoreRequest.Leap.
const MaxLeap = 1 << 40

// RestoreRequest is what the leader has when an operator asks it to finish a restore.
type RestoreRequest struct {
	// Servers are waiting with their disks. Left have reported, and have stopped since: their disks may be others by now.
	Servers, Left []Inventory
	// Gone names the servers whose data the operator gives up. One that runs is left out only if the disks are of rival histories.
	Gone []string
	// Leap and Spread are random numbers of further epochs and volume IDs to skip, since another restore may have
	// had the same backup and none of these disks. The restore's epoch thus names it. Leap is needed only if servers are gone.
	Leap   cluster.Epoch
	Spread uint16
	// Wall is the time of day, in Unix nanoseconds.
	Wall int64
}

// restoration is the work of one restore, on a copy of the state.
type restoration struct {
	*txn
	// backup is the state as the backup had it. It is a shallow copy, so only its counters keep their old values.
	backup  *State
	line    *line
	catalog *gathered
	// gone names the servers that are given up, and wentOnWithout has the units that had set the copies of them all aside.
	gone          []string
	wentOnWithout map[cluster.UnitID]bool
	// archivesInBackup has the key of each.
	archivesInBackup map[cluster.VolumeID]cluster.Nonce
	// anyOld is set if some server's disk was reverted to before its last start.
	anyOld bool
	// earlyRivals is set if the catalogs may be of two restores by an earlier release.
	earlyRivals bool

	copies map[cluster.UnitID][]found
	logs   map[cluster.UnitID]foundLog
	// deleted has the volumes that the lost log destroyed, and emptied those that only this one did.
	deleted, emptied map[cluster.VolumeID]bool
	// redefined has the volumes that this restore renames, shares or takes out of the trash, after others may have cached their names.
	redefined map[cluster.VolumeID]bool
	// accounted has the Accounted of each volume's records, and describedAt the epoch that they are of.
	accounted   map[cluster.VolumeID]cluster.Generation
	describedAt map[cluster.VolumeID]cluster.Epoch
	// sharing has what the records say of each shared volume's outdated clients.
	sharing map[cluster.VolumeID]cluster.Description
	// snapshotNames has unlisted.Snapshots, by the volume's name.
	snapshotNames map[string][]wire.NamedSnapshot
	notes         []fact.Fact
}

func (r *restoration) note(f fact.Fact) { r.notes = append(r.notes, f) }

// PlanRestore returns the command that ends a restore, or why it cannot end yet. It works on a snapshot, since it can take seconds.
func PlanRestore(snapshot []byte, q RestoreRequest) (*Restored, error) {
	t := &txn{State: New(), cmd: &Command{Stamp: Stamp{Wall: q.Wall}}}
	if err := t.Restore(snapshot); err != nil {
		return nil, err
	}
	if !t.p.Restoring {
		return nil, errNotRestoring
	}
	level, err := t.levelAfterRestore(slices.Concat(q.Servers, q.Left))
	if err != nil {
		return nil, err
	}
	t.cmd.format = byte(level)
	t.upgradeEarlyFormats()
	t.close()
	backupFormat := t.p.Format
	t.p.Format = byte(level) // rebuild runs the migrations, once it has the volumes that only the disks know
	t.result.Decisions = nil // the log makes the same ones as it upgrades
	line, err := t.chooseLine(q.Servers, q.Gone)
	if err != nil {
		return nil, err
	}
	r := &restoration{txn: t, line: line, gone: t.awaited(line, q.Left), wentOnWithout: map[cluster.UnitID]bool{},
		copies: map[cluster.UnitID][]found{}, logs: map[cluster.UnitID]foundLog{},
		deleted: map[cluster.VolumeID]bool{}, emptied: map[cluster.VolumeID]bool{},
		accounted: map[cluster.VolumeID]cluster.Generation{}, describedAt: map[cluster.VolumeID]cluster.Epoch{},
		sharing: map[cluster.VolumeID]cluster.Description{}, redefined: map[cluster.VolumeID]bool{}}
	servers, err := r.checkServers(q.Gone)
	if err != nil {
		return nil, err
	}
	r.rebuild(servers, q, backupFormat)
	t.p.keepFrom(&persistent{})
	return &Restored{Previous: r.backup.p.Restored, State: wire.Deflate(&t.p), Decisions: t.result.Decisions}, nil
}

// Awaited names the servers whose disks a restore has yet to see, or says why those that it has seen do not go together.
func (s *State) Awaited(servers, left []Inventory) ([]string, error) {
	line, err := s.chooseLine(servers, nil)
	if err != nil {
		return nil, err
	}
	return s.awaited(line, left), nil
}

// awaited names the servers of the backup and of the catalogs, and those that have left, whose disks are not the line's.
func (s *State) awaited(l *line, left []Inventory) []string {
	names := s.Names(s.Unheard(l.servers))
	for _, p := range l.latest() {
		names = append(names, p.catalog.Servers...)
	}
	for _, in := range s.ownDisks(left) {
		names = append(names, in.From.Name)
	}
	heard := map[string]bool{}
	for _, in := range s.ownDisks(l.servers) {
		heard[in.From.Name] = true
	}
	return slices.DeleteFunc(distinct(names), func(name string) bool { return heard[name] || l.removedServer(name) })
}

// ownDisks returns the disks that belong to this cluster.
func (s *State) ownDisks(servers []Inventory) []Inventory {
	return slices.DeleteFunc(slices.Clone(servers), func(in Inventory) bool { return in.Join.Cluster != s.p.Cluster })
}

// checkServers returns the inventories of this cluster's disks and of empty ones, or why they do not suffice.
// An empty disk can take second copies, but its server's data is still awaited until it is named as gone.
func (r *restoration) checkServers(givenUp []string) ([]Inventory, error) {
	servers := slices.DeleteFunc(slices.Clone(r.line.servers), func(in Inventory) bool {
		foreign := in.Join.Cluster != r.p.Cluster && !in.Blank()
		return foreign || r.line.removedDisk(in)
	})
	racks := map[string]bool{}
	for _, in := range servers {
		n := r.named[in.From.Name]
		namesGateway := n != nil && n.Role != cluster.Server && !r.line.removedGateway(n)
		if namesGateway || in.Join.Rack == "" {
			return nil, fmt.Errorf("%s names no rack, or has a gateway's name: correct its settings and start it again", in.From.Name)
		}
		impossible := func(h wire.Holding) bool { return h.Unit.Volume() == 0 || h.Unit.Index() >= MaxVolumeUnits }
		if slices.ContainsFunc(in.Holdings, impossible) {
			return nil, fmt.Errorf("%s lists a unit that cannot exist: stop it, and give it up or repair its disk", in.From.Name)
		}
		racks[in.Join.Rack] = true
	}
	unheard := slices.DeleteFunc(slices.Clone(r.gone), func(name string) bool { return slices.Contains(givenUp, name) })
	if len(unheard) > 0 {
		return nil, fmt.Errorf("the disks of %s have not been seen, and may have the newest data: "+
			"restart those servers, or name them as gone", words.And(unheard))
	}
	if len(racks) < 2 {
		return nil, errors.New("a restore needs servers in two racks: restart more of them, " +
			"or start a server with an empty disk in another rack")
	}
	return servers, r.checkRacks(servers)
}

func (r *restoration) rebuild(servers []Inventory, q RestoreRequest, backupFormat byte) {
	r.recallSnapshotNames()
	r.recallArchives()
	if r.line.backupIsRival {
		r.forgetBackup()
	}
	heard := r.ownDisks(slices.Concat(q.Servers, q.Left))
	r.catalog = r.gather(r.line, heard)
	gone := r.dismissRemoved(servers)
	r.backup = &State{p: r.p, named: r.named}
	r.recallDestroyed()
	r.p.RestoreHistories = append(slices.Clip(r.line.followed.restoreHistories), r.line.restoreHistory(r.gone))
	r.passArchives(heard)
	r.skipPast(heard, q)
	r.startSeries(servers[0].Join.Boot)

	r.enrol(servers, gone)
	r.recallVolumes()
	r.restoreVolumes()
	r.restoreGroups()
	r.restoreSnapshots()
	r.restoreArchives(servers)
	r.placeUnits()
	r.markStandIns()
	r.derive()
	r.epoch()
	r.restoreRules()
	r.recallDone()
	r.separateMachines(nil)
	r.doubtClients()
	r.migrateFrom(backupFormat)
	for _, v := range r.p.Volumes {
		r.owners().FenceAll(v.owned()) // the lost log may have had writers that nothing remembers
	}
	r.noteSwitches()
	r.decide(Decision{Action: ActionRestore, Servers: r.Names(gone), Details: r.notes,
		Fact: fact.Fact{Kind: fact.Rebuilt, Count: len(servers)}})
}

// forgetBackup makes a backup of a rival history as good as one from before any volume was made.
// Its keys stay spent, and its revocations hold.
func (r *restoration) forgetBackup() {
	r.p.Volumes, r.p.ShardSets, r.p.Destroyed, r.p.DestroyedIn = nil, nil, nil, nil
	for i := range r.p.Answers {
		r.p.Answers[i].Refusal, r.p.Answers[i].Loss = unknownAfterRestore, nil
	}
	r.derive()
	r.note(fact.Fact{Kind: fact.BackupOfRival})
}

// skipPast takes the counters beyond any value that the lost log may have given out, and ends the restore there.
func (r *restoration) skipPast(disks []Inventory, q RestoreRequest) {
	p := &r.p
	pass := func(e cluster.Epoch, g cluster.Generation, id cluster.VolumeID) {
		p.Epoch, p.LastVolume = max(p.Epoch, e), max(p.LastVolume, id)
		if writers.Overtakable(g) {
			p.Generation = max(p.Generation, g)
		}
	}
	for _, in := range disks {
		for _, h := range in.Holdings {
			pass(max(h.Head.Epoch, cluster.Epoch(h.Snapshot)), h.Generation, h.Unit.Volume())
		}
		if c := in.Catalog; c != nil {
			pass(c.Epoch, 0, 0)
			for _, v := range c.Volumes {
				pass(v.At, v.Accounted, v.ID) // an earlier restore of this backup may have issued generations that never wrote
			}
		}
	}
	p.Epoch += restoreSkip + q.Leap
	p.Generation += restoreSkip
	p.LastVolume += volumeSkip + cluster.VolumeID(q.Spread)
	p.Restoring, p.Restored = false, p.Epoch
	p.Skip, p.Gaps, p.Forked = 0, nil, 0
}

// restoreRules takes every revocation, and the drains and settings of the history that is followed.
func (r *restoration) restoreRules() {
	r.p.Revoked, r.p.RevokedNames = r.catalog.Revoked.Serials, r.catalog.Revoked.Names
	r.revokeContested()
	if r.line.followed.isBackup() {
		return
	}
	c := r.line.followed.catalog
	for _, m := range c.Members {
		if n := r.named[m.Name]; n != nil && n.Role == m.Role {
			n.Draining = m.Draining
		}
	}
	r.restoreUpkeep(c.Upkeep)
	if c.Settings != nil && c.Settings.Validate() == nil {
		r.p.Settings = *c.Settings
	}
}
