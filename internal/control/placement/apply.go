package placement

import (
	"errors"
	"fmt"
	"iter"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// ErrNotBegun refuses every command that comes before Init.
var ErrNotBegun = errors.New("the managers are still starting the cluster: try again in a moment")

// Apply carries out one committed command. The state keeps the command's slices.
func (s *State) Apply(c *Command) Result {
	s.p.Clock.advance(c.Stamp)
	if first, repeated := s.Answered(c.Request); repeated {
		return first
	}
	if err := s.CheckKey(c.RequestKey, c.Request); err != nil {
		return Result{Epoch: s.p.Epoch, Err: err}
	}
	t := &txn{State: s, cmd: c}
	t.upgrade()
	t.result.Err = t.run()
	t.result.Epoch = s.p.Epoch
	if c.Request != 0 && s.p.Cluster != 0 && !c.mayRetryAfter(t.result.Err) {
		a := answer{Request: c.Request, Key: c.RequestKey, Epoch: s.p.Epoch, Volume: t.result.Volume, FencedOn: t.result.Fenced}
		if t.result.Err != nil {
			a.Refusal, a.RefusalCode = t.result.Err.Error(), c.RefusalCode
		}
		if !t.before(5) {
			a.Refusal = fmt.Sprintf("%.*s", keptRefusal, a.Refusal)
			a.Loss = t.loss()
		}
		if t.before(7) {
			a.droppedUnsaved = t.result.Dropped
		} else {
			a.Dropped = t.result.Dropped
		}
		t.keepAnswers(append(s.p.Answers, a))
	}
	return t.result
}

// mayRetryAfter reports whether an error leaves a command's request open, because the leader will propose it again.
func (c *Command) mayRetryAfter(err error) bool {
	return errors.Is(err, ErrPlacedTooEarly) || errors.Is(err, ErrFlattenedOnce) && c.Flattened.MayRetry
}

// keptAnswers bounds the operators' requests that are remembered, and keptRefusal the characters of each refusal.
const keptAnswers, keptRefusal = cluster.KeptRequests, 1024

// answer is what an operator's request came to.
type answer struct {
	Request     cluster.Nonce
	Key         cluster.Nonce `cbor:",omitempty"`
	Epoch       cluster.Epoch
	Refusal     string `cbor:",omitempty"`
	RefusalCode string `cbor:",omitempty" json:",omitempty"`
	Volume      cluster.Volume
	Completed   bool               `cbor:"Fenced,omitempty"`
	Loss        *cluster.Loss      `cbor:",omitempty"`
	FencedOn    []cluster.VolumeID `cbor:",omitempty" json:",omitempty"`
	Dropped     []string           `cbor:",omitempty" json:",omitempty"`
	// droppedUnsaved stands in for Dropped below level 7, where the stored state has no such field.
	droppedUnsaved []string
}

// Answered returns what an operator's request came to, if the log has had it.
func (s *State) Answered(request cluster.Nonce) (first Result, found bool) {
	if request == 0 {
		return Result{}, false
	}
	if a := s.answerTo(request); a != nil {
		return s.repeat(a), true
	}
	if slices.Contains(s.p.Spent, request) {
		return Result{Epoch: s.p.Epoch, Err: errSpent}, true
	}
	return Result{}, false
}

func (s *State) repeat(a *answer) Result {
	r := Result{Epoch: a.Epoch, Volume: a.Volume, Completed: a.Completed, Fenced: a.FencedOn}
	r.Dropped = slices.Concat(a.Dropped, a.droppedUnsaved)
	if a.Epoch < s.p.Restored { // it may have come from a catalog: see cluster.Done
		r.Volume.Readers, r.Volume.Writers, r.Volume.Given, r.ListsUnknown = nil, nil, nil, true
	}
	if a.Refusal != "" {
		r.Err, r.RefusalCode = errors.New(a.Refusal), a.RefusalCode
	}
	return r
}

// txn is the application of one command. It takes zero or more epochs: the
// first change opens one, and decide or close ends it. Whatever can refuse a
// command is checked before its first change.
type txn struct {
	*State
	cmd     *Command
	result  Result
	open    *changed
	touched []Touched
}

func (t *txn) run() error {
	c := t.cmd
	if !t.p.Restoring {
		t.enactConcerned()
	}
	if c.KeepGateway != nil && !t.p.Restoring {
		if err := t.checkGatewayRemains(c); err != nil {
			return err
		}
	}
	switch {
	case c.Init != nil:
		return t.init(c.Init)
	case c.Resume != nil:
		return t.resume(c.Resume)
	case t.p.Cluster == 0:
		return ErrNotBegun
	case c.Refusal != "":
		return errors.New(c.Refusal)
	case c.Completed != 0:
		return t.noteCompleted(c.Completed)
	case c.Key != nil:
		return t.setKey(c.Key)
	case c.Rebuild != nil:
		return t.rebuild5(c.Rebuild)
	case c.Restored != nil:
		return t.finishRestore(c.Restored)
	case t.p.Restoring && len(c.Managers) == 0:
		return ErrRestoring
	case c.Seen != 0:
		return t.seen(c.Seen, c.SeenOn)
	case c.Heard != nil:
		return t.heard(c.Heard)
	case c.Overtake != 0:
		return t.overtake(c.Overtake)
	case len(c.Floors) > 0:
		return t.raiseFloors(c.Floors)
	case c.Join != nil:
		return t.join(c.Join)
	case c.Generation != 0:
		return t.generation(c.Generation)
	case c.Register != nil:
		return t.register(c.Register)
	case c.Own != nil:
		return t.ownEach(*c.Own)
	case len(c.Owns) > 0:
		return t.ownEach(c.Owns...)
	case c.Leave != nil:
		return t.leave(c.Leave)
	case c.Openings != nil:
		return t.noteOpenings(c.Openings)
	case c.Release != nil:
		return t.release(c.Release)
	case c.Readmit != nil:
		return t.readmit(c.Readmit)
	case c.CreateVolume != nil:
		return t.createVolume(c.CreateVolume)
	case c.ResizeVolume != nil:
		return t.resizeVolume(c.ResizeVolume)
	case c.SetAccess != nil:
		return t.setAccess(c.SetAccess)
	case c.ChangeGroup != nil:
		return t.changeAccessGroup(c.ChangeGroup)
	case c.SetShared != nil:
		return t.setShared(c.SetShared)
	case c.SetLimit != nil:
		return t.setLimit(c.SetLimit)
	case c.SetCopies != nil:
		return t.setCopies(c.SetCopies)
	case c.RenameVolume != nil:
		return t.renameVolume(c.RenameVolume)
	case c.TrashVolume != nil:
		return t.trashVolume(c.TrashVolume)
	case c.Undelete != nil:
		return t.undelete(c.Undelete)
	case len(c.EmptyTrash) > 0:
		return t.emptyTrash(c.EmptyTrash)
	case c.DeleteVolume != "":
		return t.deleteVolume(c.DeleteVolume)
	case c.Snapshots != nil:
		return t.changeSnapshots(c.Snapshots)
	case c.Archive != nil:
		return t.changeArchives(c.Archive)
	case c.Flattened != nil:
		return t.flattened(c.Flattened)
	case c.RollBack != nil:
		return t.rollBack(c.RollBack)
	case len(c.Backups) > 0:
		return t.noteBackups(c.Backups)
	case c.Level != 0:
		return t.raiseLevel(c.Level)
	case c.Drain != nil:
		return t.drain(*c.Drain)
	case c.Maintenance != nil:
		return t.maintenance(*c.Maintenance)
	case c.DrainAll != nil:
		return t.drainAll(c.DrainAll)
	case c.Maintain != nil:
		return t.maintain(c.Maintain)
	case c.Rebalance != nil:
		return t.rebalance(c.Rebalance.On)
	case c.PauseMoves != nil:
		return t.pauseMoves(c.PauseMoves.On)
	case c.ApproveRack != nil:
		return t.approveRack(*c.ApproveRack)
	case c.Remove != "":
		return t.remove(c.Remove)
	case c.DiskLost != "":
		return t.declareDiskLost(c.DiskLost)
	case c.Accept != nil:
		return t.accept(c.Accept)
	case c.GiveUp != nil:
		return t.giveUp(c.GiveUp)
	case c.Discard != nil:
		return t.discard(c.Discard)
	case c.StateSizes != nil:
		return t.stateSizes(c.StateSizes)
	case len(c.Set) > 0:
		return t.set(c.Set)
	case len(c.Revoke)+len(c.RevokeNames) > 0:
		return t.revoke(c.Revoke, c.RevokeNames)
	case len(c.Managers) > 0:
		return t.setManagers(c.Managers)
	}
	// A reaction stamped in an earlier term rests on that term's timers.
	if c.Stamp.Term >= t.p.Clock.Term {
		for i := range c.Reactions {
			t.react(&c.Reactions[i])
		}
	}
	t.changes(c.Changes)
	t.expireTrash()
	return nil
}

func (t *txn) init(c *Init) error {
	if t.p.Cluster != 0 {
		return nil
	}
	if c.Cluster == 0 {
		return errors.New("a cluster's name cannot be zero")
	}
	t.p.Cluster, t.p.Managers = c.Cluster, c.Managers
	t.epoch().managers = true
	t.decide(Decision{Action: ActionInit, Fact: fact.Fact{Kind: fact.Began, Count: len(c.Managers)}})
	return nil
}

// epoch opens an epoch if none is open, and returns its list of changes.
func (t *txn) epoch() *changed {
	if t.open == nil {
		t.nextEpoch()
		t.open = &changed{epoch: t.p.Epoch, request: t.cmd.Request}
	}
	return t.open
}

// close ends the open epoch.
func (t *txn) close() {
	if t.open != nil {
		t.dateOwners()
		for _, id := range slices.Concat(t.open.volumes, t.open.snapshots) {
			t.open.noteHolders(t.UnitsOf(id))
			t.open.noteServers(t.shards.holdersOf(id))
		}
		t.history.add(t.open)
		t.open, t.touched = nil, nil
	}
}

// decide ends the open epoch with a decision. It does nothing if nothing changed.
func (t *txn) decide(d Decision) {
	if t.open == nil {
		return
	}
	d.Epoch, d.Wall, d.Operator, d.Units = t.p.Epoch, t.cmd.Stamp.Wall, t.cmd.Operator, t.touched
	if len(d.Volumes) == 0 {
		d.Volumes = t.volumesOf(slices.Values(t.open.units))
	}
	d.Volumes = slices.Clone(d.Volumes[:min(len(d.Volumes), namedVolumes)])
	t.record(&d)
	t.open.joined = d.Action == ActionJoin
	t.open.nameReused = t.open.joined && t.reusesName(t.open)
	t.open.canWait = d.canWait() || t.open.joined && t.onlyDownServers(t.open)
	t.result.Decisions = append(t.result.Decisions, &d)
	t.close()
}

// namedVolumes bounds Decision.Volumes.
const namedVolumes = 200

// MayOmitVolumes reports whether the decision may concern more volumes than it names.
func (d *Decision) MayOmitVolumes() bool { return len(d.Volumes) >= namedVolumes }

func (s *State) volumesOf(units iter.Seq[cluster.UnitID]) []string {
	seen := map[cluster.VolumeID]bool{}
	var names []string
	for u := range units {
		if id := u.Volume(); !seen[id] {
			seen[id] = true
			names = append(names, s.volumes[id].Name)
		}
	}
	return distinct(names)
}

// VolumesOn returns the sorted names of the volumes with a copy on any of the servers.
func (s *State) VolumesOn(servers []cluster.NodeID) []string {
	return distinct(slices.Collect(s.namesOn(servers)))
}

// namesOn yields those names in no order, and some of them several times.
func (s *State) namesOn(servers []cluster.NodeID) iter.Seq[string] {
	return func(yield func(string) bool) {
		for _, id := range servers {
			for v := range s.index.server(id).volumes {
				if !yield(s.volumes[v].Name) {
					return
				}
			}
		}
	}
}

// firstVolumesOn returns as much of VolumesOn as a decision names. A failover waits for it, so it does not sort the rest.
func (s *State) firstVolumesOn(servers []cluster.NodeID) (first []string) {
	for name := range s.namesOn(servers) {
		if len(first) == namedVolumes && name >= first[namedVolumes-1] {
			continue
		}
		if at, listed := slices.BinarySearch(first, name); !listed {
			first = slices.Insert(first[:min(len(first), namedVolumes-1)], at, name)
		}
	}
	return first
}

// touchNode sends a node's record to everyone.
func (t *txn) touchNode(n *Node) {
	c := t.epoch()
	c.nodes = append(c.nodes, n.ID)
}

// edit is the only way that a unit changes: it gets the open epoch, and all
// who held it before or hold it after are told. The result is valid until the next edit.
func (t *txn) edit(u *Unit, change func()) *Touched {
	t.epoch()
	before := audienceOf(&u.Unit)
	was := *u
	t.index.count(u, -1)
	if t.applyDeferral(u); u.HasDeputy() && u.Deputy != was.Deputy { // that deputy must hear of its term, even if this edit ends it
		before = append(before, u.Deputy.Server)
	}
	enacted := *u
	change()
	t.review(u, &enacted)
	t.place(u, before)
	t.open.noteUnsettled(&was.Unit, &u.Unit, before)
	t.touched = append(t.touched, Touched{Unit: u.ID, Primary: u.Primary, Secondary: u.Secondary, Further: u.Further, FurtherCurrent: u.FurtherCurrent,
		Degraded: u.Degraded, Lost: u.Lost, Target: u.Target, Leaving: u.Leaving, Paused: u.Paused})
	touched := &t.touched[len(t.touched)-1]
	if u.HasDeputy() {
		touched.Deputy, touched.LogOffered = u.Deputy.Server, u.Deputy.MayBeShort
	}
	return touched
}

// review brings the rest of a record into line with a change.
func (t *txn) review(u, before *Unit) {
	u.reviewDropped(before)
	u.reviewDeputy(before)
	t.reviewLogs(u, before)
	t.reviewFormerDeputy(u, before)
	t.reviewUnconfirmed(u, before)
}

// place stamps a unit that is not in the index, and enters it.
func (t *txn) place(u *Unit, formerHolders []cluster.NodeID) {
	c := t.epoch()
	u.Epoch = t.p.Epoch
	t.index.count(u, 1)
	c.units = append(c.units, u.ID)
	if c.byServer == nil {
		c.byServer = map[cluster.NodeID][]cluster.UnitID{}
	}
	for _, id := range distinct(append(audienceOf(&u.Unit), formerHolders...)) {
		c.byServer[id] = append(c.byServer[id], u.ID)
	}
}

// at returns the unit if it is still as the Ref saw it, or nil.
func (s *State) at(r Ref) *Unit {
	if u := s.Unit(r.Unit); u != nil && u.Epoch == r.Epoch {
		return u
	}
	return nil
}
