package server

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
	"causeway/internal/transport/fair"
	"causeway/internal/transport/link"
)

// unit runs the replica of one copy. To give that an event: take mu, call it, and unlock.
type unit struct {
	s  *Server
	id cluster.UnitID

	mu      sync.Mutex
	replica *replica.Replica
	streams []*stream     // the sessions that it leads
	ahead   resync.Buffer // of the session that it follows
	watched watchLists
	inLine  bool  // it may be waiting its turn for a tick, an Open or the log, as a unit that no client waits for
	doubt   int   // the round of an AskGateways that has not begun, or zero
	entry   entry // in the list of active units
	merge   merge
	origin  origin
	tail    unitTail
	need    fair.Need // of its last writer
	traced  traced
	pages   unitPages
	unheard unheard
	usedAt  time.Duration // on the adviser's clock: when it last had a part in a client's request, or zero

	// waived is the epoch of the last deferred drop that the copy will never use.
	waived cluster.Epoch
	// told is a receipt that most managers are known to have.
	told wire.Receipt
	// changedBefore is the first round with the managers to begin after the head last moved, or zero.
	changedBefore member.Round
}

func newUnit(s *Server, rec *replica.Record) *unit {
	u := &unit{s: s, id: rec.ID, unheard: unheard{inAll: &s.unheardSalts}}
	st := &unitStore{s.store, s, &u.entry, &u.tail, &u.changedBefore, &u.unheard, u.durable}
	u.replica = replica.New(replica.Config{Self: s.id, Joined: s.joined, Host: unitHost{host{s}, u}, Store: st}, rec)
	return u
}

// unlock carries out the replica's outputs, and then unlocks. Where it is deferred and the replica has
// panicked, it does neither: what a replica with a broken invariant has queued must reach nobody.
func (u *unit) unlock() {
	if broken := recover(); broken != nil {
		panic(broken)
	}
	u.flush()
	u.mu.Unlock()
}

func (u *unit) flush() {
	for out := u.replica.Next(); out != nil; out = u.replica.Next() {
		u.perform(out)
	}
	if c := u.pages.call; c != nil && !u.replica.AwaitsPage(c.q) {
		u.cancelPage()
	}
	u.traced.update(u.replica)
	u.s.activeUnits.note(u)
	if u.replica.NeedsGateways() {
		u.s.gatewaysNeeded.set()
	}
	if u.inLine && u.replica.Awaited() {
		u.leaveLines()
		u.flush()
	}
}

func (u *unit) leaveLines() {
	u.inLine = false
	u.hurry()
	u.hurryPage()
	if u.watched.idle {
		u.watch()
	}
	for _, st := range u.streams {
		st.sendOpen()
	}
}

func (u *unit) perform(out replica.Output) {
	s := u.s
	switch out := out.(type) {
	case replica.Answer:
		u.finish(out.Call.(*request))
	case replica.Read:
		u.read(out.Call.(*request))

	case replica.Open:
		u.open(out)
	case replica.OpenLog:
		u.openLog(out)
	case replica.TakeLog:
		u.takeLogWithinBudget(out)
	case replica.Fill:
		u.fill(out)
	case *replica.Send:
		u.stream(out.Msg.Session).send(out)
	case *replica.Confirm:
		u.stream(out.Session).confirm(out.UpTo)
	case replica.HandOver:
		u.handOver(out)
	case replica.Closed:
		u.stream(out.Session).close()

	case *replica.OpenReply:
		out.Msg.NeverReverted = s.neverPutBack
		out.Call.(*link.Request).Reply(out.Code, wire.Marshal(&out.Msg), buf.Buf{})
	case *replica.TailReply:
		out.Call.(*link.Request).Reply(out.Code, wire.Marshal(&out.Page), buf.Buf{B: out.Changes})
	case *replica.Ack:
		u.s.acknowledge(out.Call.(*link.Request), out.Code)
	case replica.Unfollowed:
		u.ahead = resync.Buffer{}

	case replica.Propose:
		u.propose(out)
	case replica.AskManagers:
		u.wantManagers()
	case replica.AskQuorum:
		s.quorum.add(u, out)
	case replica.NameLimit:
		u.nameLimit(out)
	case replica.AskGateways:
		u.doubt = out.Round
		s.doubts.Wake()
	case replica.Probe:
		s.probe(s.partner(out.To))
	case replica.ProbeBulk:
		s.partner(out.To).bulk.Probe()
	case replica.Awaited:
		s.partner(out.To).awaited.Do(func() { s.spawn(func() { s.tellAwaited(out.To) }) })
	case replica.Stuck:
		s.tellStuck(out)

	case replica.WantTick:
		u.watch()
	case replica.WantStep:
		u.replica.Step(time.Now())
	case replica.Wake:
		close(out.Waiter.(chan struct{}))
	case replica.Committed:
		out.Waiter.(commit) <- out
	case replica.Fetch:
		s.spawn(u.fetchMissing)
	case replica.OldDisk:
		s.log.Error("this copy lacks writes that were acknowledged, and stops serving: see `causeway status`", "unit", u.id)
	case replica.Delete:
		u.unheard.forget()
		u.leave()
	default:
		panic(fmt.Sprintf("server: unknown output %T", out))
	}
}

// do gives the replica an event, or asks it something, off the path of requests.
func (u *unit) do(f func(*replica.Replica)) {
	u.mu.Lock()
	defer u.unlock()
	f(u.replica)
}

// look asks a unit's replica something that changes nothing, and so is no event.
func look[T any](u *unit, f func(*replica.Replica) T) T {
	u.mu.Lock()
	defer u.mu.Unlock()
	return f(u.replica)
}

// get gives a unit's replica an event, and returns its answer.
func get[T any](u *unit, f func(*replica.Replica) T) T {
	u.mu.Lock()
	defer u.unlock()
	return f(u.replica)
}

func (u *unit) record() *replica.Record { return look(u, (*replica.Replica).Record) }

// await gives the replica an event that takes a waiter. Unless the event fails, it waits for the Wake.
func (u *unit) await(ctx context.Context, event func(r *replica.Replica, waiter any) wire.Code) error {
	woken := make(chan struct{})
	if code := get(u, func(r *replica.Replica) wire.Code { return event(r, woken) }); code != wire.OK {
		return code
	}
	select {
	case <-woken:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// holding runs f, unlocked, while no write to a chunk is in flight.
func (u *unit) holding(ctx context.Context, chunk int64, f func() error) error {
	var hold *replica.Hold
	err := u.await(ctx, func(r *replica.Replica, waiter any) wire.Code {
		hold = r.Hold(chunk*cluster.ChunkSize, (chunk+1)*cluster.ChunkSize, waiter)
		return wire.OK
	})
	if err == nil {
		err = f()
	}
	u.do(func(r *replica.Replica) { r.Release(hold) }) // not deferred: a panic leaves the unit locked
	return err
}

// durable is each op's Done. The store finishes a unit's ops in order, and none after one has failed.
func (u *unit) durable(err error) {
	if err != nil {
		return
	}
	u.s.watchdog.endWrite()
	u.mu.Lock()
	u.replica.Durable()
	u.unlock()
}

// unitStore is a replica.Store.
type unitStore struct {
	*store.Store
	s             *Server
	entry         *entry
	tail          *unitTail
	changedBefore *member.Round
	unheard       *unheard
	done          func(error)
}

// codeOfRefusal takes the store's answer to an op.
func codeOfRefusal(err error) wire.Code {
	switch {
	case errors.Is(err, store.ErrNoSpace):
		return wire.NoSpace
	case errors.Is(err, store.ErrInvalid):
		return wire.Invalid
	case err != nil:
		return wire.Busy
	}
	return wire.OK
}

func (st *unitStore) Reserve(op store.Op) (store.Reservation, wire.Code) {
	reservation, err := st.Store.Reserve(op)
	if err == nil {
		st.noteChange(&op)
	}
	return reservation, codeOfRefusal(err)
}

// noteChange takes an op as soon as the store is sure to take it.
func (st *unitStore) noteChange(op *store.Op) {
	if op.Head != (cluster.Head{}) && !st.s.neverPutBack {
		*st.changedBefore = st.s.countRounds.NextRound()
	}
	if op.Writer.Generation != 0 {
		st.tail.noteWrite()
	}
	if op.PendingReplicas != nil {
		st.entry.outdated = true
	}
}

func (st *unitStore) Submit(op store.Op) wire.Code {
	op.Done = st.done
	if op.Head != (cluster.Head{}) {
		st.unheard.keepSalts(&op)
	}
	if err := st.Store.Submit(op); err != nil {
		return codeOfRefusal(err)
	}
	st.s.watchdog.beginWrite()
	if op.Reservation == (store.Reservation{}) {
		st.noteChange(&op)
	}
	if op.Kind == store.Repair {
		st.s.counts.repaired.Add(uint64(len(op.Data.B) / cluster.BlockSize))
	}
	return wire.OK
}
