package server

import (
	"time"

	"github.com/RoaringBitmap/roaring/v2"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/resync"
	"causeway/internal/storage/store"
)

const (
	// maxBacklog bounds the live writes that wait to reach a learner.
	maxBacklog = 32 << 20
	// relearnAfter is the pause after a copy fails.
	relearnAfter = time.Second
	// learnerPatience is how many times StallAfter a learner may owe answers.
	// Nobody waits for it, and it may be behind a long queue.
	learnerPatience = 10
)

// copyJob is the state of a learner: a follower that is not yet current,
// either a stale secondary or a move's target.
//
// Invariant: once the copies have been compared, every chunk is either in need
// or will be equal on both when the session's changes so far have been applied.
type copyJob struct {
	need     *roaring.Bitmap
	compared bool
	// atBase has the needed chunks that the learner holds at a change's base. An
	// entry counts only while it is still the changeLog's, which may start afresh.
	atBase map[uint32]*chunkChange
	sent   int64

	// The seal carries the primary's head and writers as of sealedAt. sealed is set once it is durable.
	sealedAt   opNumber
	sealedHead cluster.Head
	sealed     bool
	// openedIn is the epoch of the record that the learner got with the session.
	// askedIn is the same, once the log has been asked to count this copy.
	openedIn, askedIn cluster.Epoch
	// question is the ticket that the learner must confirm before the next request, or zero.
	question ticket
}

func (u *unit) wantsCopyOn(id cluster.NodeID) bool {
	node := u.s.member.View().Node(id)
	if node == nil || node.Down || node.Failed || node.Removed || u.rec.AsideOn(id) != nil {
		return false
	}
	return id == u.rec.Secondary && u.rec.Degraded || id == u.rec.Target && !u.rec.Paused
}

func (u *unit) startCopy(id cluster.NodeID) {
	f := u.addFollower(id)
	job := &copyJob{need: roaring.New(), atBase: map[uint32]*chunkChange{}, openedIn: u.rec.Epoch, sent: u.sentBefore[id]}
	delete(u.sentBefore, id)
	f.copy = job
	open, ctx := f.begin(), f.ctx
	u.s.spawn(func() {
		source := &copySource{f: f, job: job, ctx: ctx}
		err := (&resync.Job{Source: source, Store: u.s.store, Open: open, Peer: f.peer.bulk, Window: f.peer.window, Pacer: u.s.pacer}).Run(ctx)
		u.mu.Lock()
		defer u.unlock()
		if err != nil && f.in(open.Session) {
			u.s.log.Debug("copy stopped", "unit", u.id, "to", id, "error", err)
			f.close()
			u.step()
		}
	})
}

// reviewLearner asks the log to count a learner that has caught up, or lets go
// of one that has failed.
//
// Once the log has been asked, the request may commit at any time within that
// epoch, heard of or not. So the learner stays required until the epoch moves
// on, and if it fails meanwhile, Renew moves it on.
//
// A seal is good only in the epoch in which its session opened. A later epoch
// may stand for the learner's lost disk, or follow one that had it delete its
// copy. The copies then compare themselves again, which finds little to send.
func (u *unit) reviewLearner(f *follower) {
	job, settings := f.copy, u.s.settings()
	failed := f.stuck >= learnerPatience*settings.StallAfter || f.restarted()
	if f.required {
		failed = failed || f.stuck >= settings.StallAfter || f.peer.main.Silent() >= settings.SuspectAfter
	} else if f.state == streaming {
		failed = failed || f.peer.bulk.Silent() >= settings.StallAfter
	}
	if failed || !u.wantsCopyOn(f.peer.id) {
		f.close()
	}
	switch {
	case f.state == closed && u.rec.Epoch > job.askedIn:
		u.dropFollower(f)
		u.learnAt = time.Now().Add(relearnAfter)
	case f.state == closed:
		u.ask(topic{kind: wire.Renew}, wire.Claim{Head: u.rec.Floor})
	case job.sealed && u.rec.Epoch > job.openedIn:
		u.dropFollower(f)
		u.sentBefore[f.peer.id] = job.sent
	case job.sealed && u.durable >= job.sealedAt:
		t := topic{kind: wire.Rejoin, partner: f.peer.id}
		if f.peer.id == u.rec.Target {
			t.kind = wire.FinishMove
		}
		if !u.asking[t.kind] && u.due(u.askAt) && f.stillThere() {
			job.askedIn = u.rec.Epoch
			u.ask(t, wire.Claim{Head: job.sealedHead, Bytes: job.sent, Lacks: f.lacks})
		}
	case job.sealed:
		u.watch()
	}
}

// stillThere reports, once for each confirmation, that a sealed learner has
// just confirmed its session. The log may be out of reach for long, and on an
// idle unit nothing else would show that the learner has died meanwhile.
func (f *follower) stillThere() bool {
	job := f.copy
	if job.question == 0 {
		job.question = f.u.askToConfirm()
	}
	if f.confirmed < job.question {
		f.u.watch()
		return false
	}
	job.question = 0
	return true
}

// forwards reports whether a live write should go to a learner. If not, the
// write's chunk will be copied instead.
func (f *follower) forwards(op *store.Op) bool {
	job, chunk := f.copy, uint32(op.Offset/cluster.ChunkSize)
	switch {
	case op.Length >= cluster.ChunkSize: // deleting whole chunks is right whatever they held
		return true
	case op.Length == 0 && len(op.Data.B) == 0: // the seal will carry the head and the writers
		return false
	case job.compared && !job.need.Contains(chunk) && f.backlog < maxBacklog:
		return true
	}
	job.need.Add(chunk)
	return false
}

// seal ends a copy that needs no more chunks. From here on the learner gets
// every write, and none is acknowledged without it.
func (f *follower) seal() {
	u, job := f.u, f.copy
	f.required, f.acked, f.confirmed = true, u.submitted, u.tickets
	job.sealedAt, job.sealedHead = u.submitted, u.head
	f.send(wire.Apply{Op: wire.ApplySeal, Head: u.head, Detail: wire.Marshal(&u.writers)}, buf.Buf{}, func() {
		job.sealed = true
		u.step()
	})
}

func (f *follower) progress() wire.CopyProgress {
	return wire.CopyProgress{
		Unit: f.u.id, To: f.peer.id, Move: f.peer.id == f.u.rec.Target,
		Sent: f.copy.sent, Left: int64(f.copy.need.GetCardinality()) * cluster.ChunkSize,
	}
}
