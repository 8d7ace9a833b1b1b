package server

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"time"

	"causeway/internal/base/chores"
	"causeway/internal/base/fifo"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// Why a replaced copy never takes the last good copy of a block with it.
//
// The log's permission to delete may be months old, and a move reads only the chunks that its target lacks.
// So before the primary agrees, it scrubs the unit once more, with the replaced copy among those that it may repair from.
// After that each block can be read from a current copy, or the replaced one does not have it either. If it has one that nothing
// proves to be up to date, the primary first saves that in a file (kept.go). The replaced copy's server may be about to be removed.

// vettingLapses is how long a vetting outlasts its server's last question. One that returns later has the unit read afresh.
const vettingLapses = time.Minute

var errMayHaveBlocks = errors.New("no current copy can read some blocks, and I/O errors hide whether the replaced copy has them")
var errNotKept = errors.New("no current copy can read some blocks, and the replaced copy's cannot be saved in a file")

// replacedCopy names a server's copy of a unit, by the last record that covered it.
type replacedCopy struct {
	unit    cluster.UnitID
	on      cluster.NodeID
	covered cluster.Epoch
	// isLog is set if it is a closed log (deputy_keepers.go). covered is then the epoch that named its deputy.
	isLog bool
}

// vetting is the scrub that one replaced copy waits for.
type vetting struct {
	replacedCopy
	// left has the layers that have not passed, and next is the first such chunk in the last of them. Only the worker uses these.
	left cluster.Layers
	next int64

	askedAt, notBefore time.Time
	pause              time.Duration
	queued, passed     bool
}

// vettings are a primary's. They run one at a time.
type vettings struct {
	s       *Server
	vetting chores.Chore

	mu    sync.Mutex
	all   map[replacedCopy]*vetting
	queue fifo.Queue[*vetting]
}

func (vs *vettings) init(s *Server) { vs.s, vs.all = s, map[replacedCopy]*vetting{} }

// ask reports whether a copy's vetting has passed, and otherwise has it go on.
func (vs *vettings) ask(c replacedCopy) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	v, now := vs.all[c], time.Now()
	if v == nil || v.lapsed() {
		v = &vetting{replacedCopy: c}
		vs.all[c] = v
	}
	v.askedAt = now
	if !v.passed && !v.queued && !now.Before(v.notBefore) {
		v.queued = true
		vs.queue.Push(v)
		vs.vetting.Wake()
	}
	return v.passed
}

func (v *vetting) lapsed() bool { return time.Since(v.askedAt) > vettingLapses }

func (vs *vettings) wanted(v *vetting) bool {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	return !v.lapsed()
}

func (vs *vettings) pop() *vetting {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	if vs.queue.Len() == 0 {
		return nil
	}
	return vs.queue.Pop()
}

// end notes how a turn ended. The pause after a failure grows, to spare a failing disk.
func (vs *vettings) end(v *vetting, passed bool) {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	v.queued, v.passed, v.notBefore = false, passed, time.Now().Add(v.pause)
	v.pause = min(max(2*v.pause, minFetchPause), maxFetchPause)
}

func (vs *vettings) forgetLapsed() {
	vs.mu.Lock()
	defer vs.mu.Unlock()
	maps.DeleteFunc(vs.all, func(_ replacedCopy, v *vetting) bool { return v.lapsed() })
	if len(vs.all) > 0 {
		vs.vetting.WakeIn(vettingLapses)
	}
}

// answerNeedless returns the claims to copies that may go: the record lets them, this server
// serves their units with no copy stale, and their vettings have passed.
// It also returns those that may have writes which their units lack. Only these keep their Head.
func (s *Server) answerNeedless(_ context.Context, from cluster.Identity, claims []wire.Claim) ([]wire.Claim, wire.Code) {
	asker := s.member.View().Named(from.Name)
	if asker == nil || s.Healthy() != nil || !store.DiskReads(s.fs) { // an idle store may not have noticed that its disk died
		return nil, wire.Busy
	}
	var answers []wire.Claim
	for _, claim := range claims {
		c := replacedCopy{unit: claim.Unit, on: asker.ID, covered: claim.Epoch}
		switch u := s.servedWithout(c); {
		case u == nil:
		case look(u, func(r *replica.Replica) bool { return r.MayLack(claim.Head, claim.Since) }):
			answers = append(answers, claim)
		case s.vettings.ask(c):
			answers = append(answers, wire.Claim{Unit: claim.Unit, Epoch: claim.Epoch})
		}
	}
	return answers, wire.OK
}

// servedWithout returns a copy's unit if this server serves it from all its other copies, under a record that lets that one go.
func (s *Server) servedWithout(c replacedCopy) *unit {
	u := s.unit(c.unit)
	if u == nil || !look(u, func(r *replica.Replica) bool {
		if c.isLog {
			return r.Serving() && !r.Record().Alone()
		}
		return r.Serving() && r.Record().AllCurrent() && stray{origin: origin{covered: c.covered}, rec: r.Record()}.permitted(c.on)
	}) {
		return nil
	}
	return u
}

// run gives the vettings their turns.
func (vs *vettings) run() {
	for v := vs.pop(); v != nil && vs.s.ctx.Err() == nil; v = vs.pop() {
		err := vs.vet(v)
		vs.end(v, err == nil)
		if errors.Is(err, errMayHaveBlocks) || errors.Is(err, errNotKept) {
			vs.s.log.Warn("a replaced copy is kept", "unit", v.unit, "server", v.on, "chunk", v.next, "error", err)
		}
	}
	vs.forgetLapsed()
}

// vet goes on from the chunk at which the last turn ended. It goes down through the layers, as merges move blocks, so that none escapes it.
func (vs *vettings) vet(v *vetting) error {
	if len(v.left) == 0 {
		v.startOn(vs.s.store.Layers(v.unit).Layers.WithBottom())
	}
	for len(v.left) > 0 {
		if err := vs.vetLayer(v); err != nil {
			return err
		}
		v.startOn(v.left[:len(v.left)-1])
	}
	return nil
}

func (v *vetting) startOn(left cluster.Layers) {
	v.left, v.next = left, left.Top().At(0)/cluster.ChunkSize
}

func (vs *vettings) vetLayer(v *vetting) error {
	s, replaced := vs.s, []cluster.NodeID{v.on}
	if v.isLog { // every repair asks the logs
		replaced = nil
	}
	for chunk := range s.storedChunks(v.unit, v.next) {
		if store.LayerOf(chunk) != v.left.Top() {
			break
		}
		u := s.servedWithout(v.replacedCopy)
		if u == nil || !vs.wanted(v) {
			return wire.Busy
		}
		v.next = chunk
		found, err := u.checkChunk(s.pacer.Tend, chunk, replaced...)
		if err != nil {
			return err
		}
		if found.undecided {
			return errMayHaveBlocks
		}
		if err := u.keepDoomed(found.doomed); err != nil {
			return fmt.Errorf("%w: %w", errNotKept, err)
		}
	}
	if s.servedWithout(v.replacedCopy) == nil || s.Healthy() != nil { // a store that has failed, or dropped the unit, lists no chunks
		return wire.Busy
	}
	return nil
}
