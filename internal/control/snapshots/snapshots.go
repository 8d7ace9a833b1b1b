// Package snapshots has the rules for a volume's snapshots: what each entry of the log does to them,
// what a schedule asks for, and the leader's steps in taking one. It has no locks, clocks or I/O.
// Package placement stores the records, and package manager makes the calls.
package snapshots

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/fact"
)

// Command is one entry of the log. At most one field after Volume is set.
// With none it is upkeep: it gives up a pending snapshot, and ends the locks and scheduled snapshots whose time is up.
type Command struct {
	Volume cluster.VolumeID

	// Begin lists a pending snapshot, and gives up any other. Ready says that every unit has cut it.
	Begin *Request `cbor:",omitempty"`
	Ready *Ready   `cbor:",omitempty"`

	Delete   cluster.SnapshotID `cbor:",omitempty"`
	Lock     *Lock              `cbor:",omitempty"`
	Schedule *cluster.Retention `cbor:",omitempty"`
	Pruned   *Pruned            `cbor:",omitempty"`
}

// Request asks for a snapshot. Only a schedule's has Periods.
type Request struct {
	Name    string
	Lock    time.Duration    `cbor:",omitempty"`
	Periods []cluster.Period `cbor:",omitempty"`
	// Due is the time of day for which the schedule asked, in Unix nanoseconds.
	Due int64 `cbor:",omitempty"`
	// OnlySpare keeps it out of the space that the schedule and backups need. It is for those who may not delete one.
	OnlySpare bool `cbor:",omitempty"`
}

// Ready grants a Request.
type Ready struct {
	Request
	ID cluster.SnapshotID
}

// Moment is when something is decided.
type Moment struct {
	// Now is the log's clock. Only it ends a lock, or lets a schedule delete.
	Now time.Duration
	// Wall is the leader's time of day, in Unix nanoseconds. It may be wrong.
	Wall int64
}

// Entry is what the log knows as it applies a Command.
type Entry struct {
	Moment
	Epoch  cluster.Epoch
	Volume *cluster.Volume
	// Issued reports whether an epoch is of this log's own history, since its last restore.
	Issued func(cluster.Epoch) bool
	// Before7 is set for an entry that is older than format 7.
	Before7 bool
}

// Set is one volume's snapshots.
type Set cluster.Snapshots

// ErrOvertaken refuses a Ready. The snapshot must be taken again.
var ErrOvertaken = errors.New("the volume changed while its snapshot was taken: run the command again")

// Outcome is what a Command came to.
type Outcome struct {
	Set Set
	// Fact, unless zero, is worth a decision. A schedule's routine is not, or it would crowd out all others.
	Fact fact.Fact
}

// Apply leaves the set as it is.
func (s Set) Apply(c *Command, e Entry) (Outcome, error) {
	s.List, s.Changed = slices.Clone(s.List), e.Now
	var f fact.Fact
	var err error
	switch {
	case c.Begin != nil:
		err = s.begin(c.Begin, e)
	case c.Ready != nil:
		f, err = s.ready(c.Ready, e)
	case c.Delete != 0:
		f, err = s.delete(c.Delete, e)
	case c.Lock != nil:
		f, err = s.lock(c.Lock, e)
	case c.Schedule != nil:
		f, err = s.schedule(*c.Schedule, e)
	case c.Pruned != nil:
		f = s.pruned(c.Pruned, e)
	default:
		s = s.GiveUpPending()
	}
	s.expire(e)
	return Outcome{s, f}, err
}

var validName = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$`)

// Check returns the refusal of a request, if any.
func (s Set) Check(q *Request, volume string) error {
	_, taken := s.Named(q.Name)
	switch {
	case !validName.MatchString(q.Name):
		return fmt.Errorf("%q cannot name a snapshot: use up to 64 letters, digits, '.', '_' and '-', "+
			"starting with a letter or digit", q.Name)
	case taken:
		return fmt.Errorf("snapshot %s@%s already exists: choose another name, or delete it first", volume, q.Name)
	case len(s.IDs(cluster.SnapshotReady)) >= cluster.MaxSnapshots:
		return fmt.Errorf("volume %s has the %d snapshots that it may: see `causeway snapshot list %[1]s`, and delete one",
			volume, cluster.MaxSnapshots)
	case q.OnlySpare && !s.hasSpare():
		return fmt.Errorf("the rest of volume %s's %d snapshots are kept for its schedule and backups: ask an admin to delete one",
			volume, cluster.MaxSnapshots)
	case len(s.List) >= cluster.MaxLayers:
		return fmt.Errorf("too many of volume %s's snapshots are still being deleted: `causeway status` says what they wait for",
			volume)
	}
	return checkLock(q.Lock)
}

func (s *Set) begin(q *Request, e Entry) error {
	if err := s.Check(q, e.Volume.Name); err != nil {
		return err
	}
	*s = s.GiveUpPending()
	s.insert(cluster.Snapshot{ID: cluster.SnapshotID(e.Epoch), State: cluster.SnapshotPending, Size: e.Volume.Size, Wall: e.Wall})
	return nil
}

// ready refuses a volume that has grown. The snapshot could lack a write to the new part, and have a later one.
func (s *Set) ready(r *Ready, e Entry) (fact.Fact, error) {
	p := s.find(r.ID)
	if p == nil || p.State != cluster.SnapshotPending || p.Size != e.Volume.Size {
		return fact.Fact{}, ErrOvertaken
	}
	p.State, p.Name, p.Periods, p.Taken, p.Wall = cluster.SnapshotReady, r.Name, r.Periods, e.Now, e.Wall
	p.Dated = e.date()
	if r.Lock > 0 {
		p.LockedUntil = e.Now + r.Lock
	}
	if len(r.Periods) > 0 {
		return s.scheduled(&r.Request, e), nil
	}
	return fact.Fact{Kind: fact.SnapshotTaken, Name: e.Volume.Name, Other: r.Name, Duration: r.Lock}, nil
}

// ErrGone refuses a command for a snapshot that was deleted after it was looked up.
var ErrGone = errors.New("that snapshot has just been deleted, so nothing was done: see `causeway snapshot list`")

func (s *Set) delete(id cluster.SnapshotID, e Entry) (fact.Fact, error) {
	p := s.find(id)
	switch {
	case p == nil || p.State != cluster.SnapshotReady:
		return fact.Fact{}, ErrGone
	case p.LockedUntil > e.Now:
		return fact.Fact{}, errLocked(e.Volume.Name, p, e.Now)
	}
	p.State = cluster.SnapshotDeleting
	return fact.Fact{Kind: fact.SnapshotDeleted, Name: e.Volume.Name, Other: p.Name}, nil
}

// GiveUpPending returns the set in which no snapshot can become ready. Some units may have cut one, so it is deleted.
func (s Set) GiveUpPending() Set {
	s.List = slices.Clone(s.List)
	for _, id := range s.IDs(cluster.SnapshotPending) {
		s.find(id).State = cluster.SnapshotDeleting
	}
	return s
}

// WantsUpkeep reports whether a Command with no field would be worth its entry, given that no snapshot is being taken.
func (s Set) WantsUpkeep(now time.Duration) bool {
	for i, p := range s.List {
		lockChanges := p.LockedUntil != 0 && (p.LockedUntil <= now || now-s.Changed >= noteLocksEvery)
		if p.State == cluster.SnapshotPending || lockChanges || s.expired(i, now) {
			return true
		}
	}
	return false
}

func (s *Set) expire(e Entry) {
	for i := range s.List {
		if s.List[i].LockedUntil <= e.Now {
			s.List[i].LockedUntil = 0
		}
		if s.expired(i, e.Now) || e.Before7 && s.surplus(i, e.Now) {
			s.List[i].State = cluster.SnapshotDeleting
		}
	}
}

// Named returns the ready snapshot of a name.
func (s Set) Named(name string) (_ cluster.Snapshot, found bool) {
	for _, p := range s.List {
		if p.State == cluster.SnapshotReady && p.Name == name {
			return p, true
		}
	}
	return cluster.Snapshot{}, false
}

// Ready returns a snapshot, if it is ready.
func (s Set) Ready(id cluster.SnapshotID) (_ cluster.Snapshot, found bool) {
	if p := s.find(id); p != nil && p.State == cluster.SnapshotReady {
		return *p, true
	}
	return cluster.Snapshot{}, false
}

// WithClones returns the set in which just the snapshots with clones are Cloned.
func (s Set) WithClones(clones map[cluster.SnapshotID][]string) Set {
	s.List = slices.Clone(s.List)
	for i, p := range s.List {
		s.List[i].Cloned = len(clones[p.ID]) > 0
	}
	return s
}

// RolledBack returns the set in which all snapshots after one are deleted, and the names of those that were ready.
func (s Set) RolledBack(to cluster.SnapshotID) (_ Set, destroyed []string) {
	s.List = slices.Clone(s.List)
	for i, p := range s.List {
		if p.ID <= to {
			continue
		}
		if p.State == cluster.SnapshotReady {
			destroyed = append(destroyed, p.Name)
		}
		s.List[i].State = cluster.SnapshotDeleting
	}
	return s, destroyed
}

// Before returns the ready snapshots that are older than one.
func (s Set) Before(id cluster.SnapshotID) (earlier []cluster.Snapshot) {
	for _, p := range s.List {
		if p.State == cluster.SnapshotReady && p.ID < id {
			earlier = append(earlier, p)
		}
	}
	return earlier
}

// IDs lists the snapshots that are in any of some states.
func (s Set) IDs(states ...cluster.SnapshotState) (ids []cluster.SnapshotID) {
	for _, p := range s.List {
		if slices.Contains(states, p.State) {
			ids = append(ids, p.ID)
		}
	}
	return ids
}

func (s Set) search(id cluster.SnapshotID) (at int, found bool) {
	return slices.BinarySearchFunc(s.List, id, func(p cluster.Snapshot, id cluster.SnapshotID) int { return cmp.Compare(p.ID, id) })
}

// find and insert are for a set whose List has been cloned.
func (s *Set) find(id cluster.SnapshotID) *cluster.Snapshot {
	at, found := s.search(id)
	if !found {
		return nil
	}
	return &s.List[at]
}

func (s *Set) insert(p cluster.Snapshot) {
	at, _ := s.search(p.ID)
	s.List = slices.Insert(s.List, at, p)
}
