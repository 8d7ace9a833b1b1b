package server

import (
	"errors"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/store"
)

// opNumber counts the ops that a unit has given to the store in this process.
type opNumber uint64

// unit is this server's copy of a unit, and its part in serving it.
type unit struct {
	s  *Server
	id cluster.UnitID
	mu sync.Mutex

	rec     cluster.Unit // the newest committed record that has arrived
	signed  *wire.Signed // proves rec to another node
	dropped bool

	// head and writers include every op submitted. durableHead includes those up to durable.
	head, durableHead  cluster.Head
	writers            writers.Table
	submitted, durable opNumber

	trust
	floor
	fencing
	absences

	// As primary.
	leading     bool
	alone       bool     // leads under a degraded-write approval
	ready       opNumber // serves nothing until this op is durable
	lastOrdered opNumber // the newest write
	followers   []*follower
	partner     *follower // the one of followers that is the current secondary
	parked      []*request
	writes      queue[*request] // ordered, and not yet on every required copy
	reads       queue[*request] // not yet confirmed
	tickets     ticket
	ranges      rangeLock
	changed     changeLog
	sentBefore  map[cluster.NodeID]int64 // bytes, for a copy that goes on in a new session
	stalled     bool                     // a disk has stopped, here or on a required follower
	parkedFor   time.Duration
	fetching    bool // a goroutine looks after missing blocks

	// As follower.
	following *following
	// The last Open accepted. No older one will be.
	openedIn cluster.Epoch
	openedAs wire.Session

	// differs: the copies are unequal or both old, and this is the one to keep.
	differs bool
	// A gateway's hints that the primary is silent or stalled hold until these times.
	nudgedUntil, stalledUntil time.Time
	checkingStall             bool

	asking                             [wire.Renew + 1]bool
	askAt, learnAt, handoverBy, dropAt time.Time
	watched                            bool
}

func newUnit(s *Server, rec cluster.Unit, signed *wire.Signed) *unit {
	u := &unit{s: s, id: rec.ID, rec: rec, signed: signed, sentBefore: map[cluster.NodeID]int64{}}
	u.head, u.writers = s.store.State(rec.ID)
	u.durableHead = u.head
	// A unit that is newer than this process began empty here, unless it has moved here since.
	u.trusted = rec.Born > s.joined && rec.Target != s.id && rec.Floor == cluster.Head{}
	return u
}

// unlock runs the requests that have been granted their ranges, then unlocks.
func (u *unit) unlock() {
	u.ranges.runGranted()
	u.mu.Unlock()
}

// step does whatever the unit's record and state call for. It is idempotent,
// and runs after every event that is off the fast path.
func (u *unit) step() {
	if u.dropped {
		return
	}
	u.incomplete.Store(u.rec.Incomplete)
	if u.rec.Contested() {
		u.gateways = unasked // they may yet get receipts from the earlier process
	} else {
		u.judgeTrust()
	}
	if u.rec.Primary == u.s.id && !u.rec.Lost && !u.rec.Contested() {
		u.lead()
	} else {
		u.yield()
	}
	u.askToDegrade()
	u.advance()
	u.dropIfUnplaced()
}

// due reports whether t has come. If not, the unit steps again soon.
func (u *unit) due(t time.Time) bool {
	if time.Until(t) <= 0 {
		return true
	}
	u.watch()
	return false
}

// submit gives an op to the store. Once it is durable, done runs under the lock.
// If the disk fails first, done never runs, and the unit stalls.
func (u *unit) submit(op store.Op, done func()) wire.Code {
	if u.rec.Incomplete {
		if code := u.keepLacking(&op); code != wire.OK {
			return code
		}
	}
	n, head := u.submitted+1, u.head
	if op.Kind == store.Write || op.Kind == store.Zero || op.Kind == store.SetState {
		head = op.Head
	}
	op.Unit = u.id
	op.Done = func(err error) {
		if err != nil {
			return
		}
		u.s.watchdog.syncs.finished.Add(1)
		u.mu.Lock()
		u.durable, u.durableHead = n, head
		if done != nil {
			done()
		}
		u.advance()
		u.unlock()
	}
	switch err := u.s.store.Submit(op); {
	case errors.Is(err, store.ErrNoSpace):
		return wire.NoSpace
	case errors.Is(err, store.ErrInvalid):
		return wire.Invalid
	case err != nil:
		return wire.Busy
	}
	u.s.watchdog.syncs.started.Add(1)
	u.submitted, u.head = n, head
	u.noteChunk(&op)
	horizon := u.writers.Horizon
	if u.writers.Record(op.Writer); u.writers.Horizon != horizon {
		u.horizonAt = n
	}
	return wire.OK
}
