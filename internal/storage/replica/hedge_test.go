package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

func (p *process) askManagers(r *replica.Replica) {
	w, asked := p.w, r.Question()
	w.send(p.id, theLog, "", func() {
		stands := w.log.record.Epoch == asked.Epoch && w.log.nodes[p.id].Joined == p.joined
		w.send(theLog, p.id, "", func() {
			if p.replica == r {
				p.do(func(r *replica.Replica) { r.Stood(asked, stands) })
			}
		})
	})
}

// hedge sends a read to a secondary. It shows no receipt, as if another gateway had made the writes.
func (w *world) hedge(to cluster.NodeID, io wire.IO, done func(*request)) {
	io.Unit, io.Op, io.Length = unitID, wire.Read, cluster.BlockSize
	agreed := w.agreed
	w.send(gateway, to, "", func() {
		q := &request{done: done}
		q.IO, q.Gateway, q.Call = io, names[gateway], q
		w.servers[to].process.do(func(r *replica.Replica) { r.Hedge(&q.Request, agreed) })
	})
}

// TestSeedsWithHedges is TestSeeds with reads that go to any server, and primaries that turn to the managers at any time.
func TestSeedsWithHedges(t *testing.T) {
	t.Parallel()
	var answered, refused int
	for seed := range uint64(2 * *seeds) {
		r := newRun(t, 2+int(seed%2), seed)
		for range *steps {
			switch n := r.rand.IntN(60); {
			case n == 0:
				r.fault()
			case n < 3:
				if p := r.anyServer().process; p != nil {
					p.do((*replica.Replica).FollowerIsLate)
				}
			case n < 7:
				to, block := r.anyServer().id, r.rand.IntN(blocks)
				least := r.least[block]
				r.hedge(to, wire.IO{Epoch: r.anyRecord().Epoch, Offset: offsetOf(block)}, func(q *request) {
					if q.Code != wire.OK {
						refused++
						return
					}
					if q.read < least || q.read > r.issued[block] {
						t.Fatalf("seed %d, P2: %s read %d from block %d, which held %d before", seed, names[to], q.read, block, least)
					}
					r.least[block] = max(r.least[block], q.read)
					answered++
				})
			default:
				r.step()
			}
			r.checkCopies()
		}
		r.recover()
	}
	t.Logf("%d hedges were answered, and %d refused", answered, refused)
	if answered < *seeds || refused < *seeds {
		t.Error("that is too few")
	}
}

// hedged returns the secondary's answer to a read of block 0.
func (s *script) hedged(io wire.IO) (answer *request) {
	io.Epoch = s.log.record.Epoch
	s.hedge(2, io, func(q *request) { answer = q })
	s.settle()
	return answer
}

func TestAHedgeWaitsForItsFenceToBeAgreed(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1")
	fenced := wire.IO{Op: wire.Read, Length: cluster.BlockSize, Epoch: s.log.record.Epoch, Fence: 5}
	if q := s.hedged(fenced); q.Code != wire.Busy {
		t.Errorf("a secondary without the fence said %v", q.Code)
	}
	s.servers[1].hung, s.servers[1].unnoticed = true, true
	s.world.request(1, fenced, nil, func(*request) {})
	s.settle()
	if q := s.hedged(fenced); q.Code != wire.Busy {
		t.Errorf("with a fence that the primary may lose, the secondary said %v", q.Code)
	}
	s.servers[1].hung = false
	s.settle()
	if q := s.hedged(fenced); q.Code != wire.OK || q.read != 1 {
		t.Errorf("with the fence on both disks, the secondary said %v and read %d", q.Code, q.read)
	}
}

func TestAHedgeOfASnapshotThatTheCopyLacksIsRefused(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1")
	if q := s.hedged(wire.IO{Snapshot: 7}); q.Code != wire.Busy {
		t.Errorf("the secondary said %v", q.Code)
	}
}

// B starts on an old disk, and A replays a write to it. B's head then has the write before its disk does.
func TestAHedgeWaitsUntilAReplayedWriteIsOnTheDisk(t *testing.T) {
	s := &script{t: t}
	s.run("create 3", "crash C", "write A 0 1", "wait 500ms", "save B", "write A 0 2", "crash B", "restore B")
	s.servers[2].start()
	s.pauseDiskInReplay()
	s.run("crash A", "start A", "wait 20ms") // the new Open finds the heads equal, and vouches for B
	s.wantNoOldHedge()
}

// The same with two copies, of which B is reverted with its memory. It has acknowledged write 2, and forgotten that.
func TestAHedgeWaitsUntilAForgottenWriteIsOnTheDiskAgain(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1", "cut A B", "write A 0 2", "write A 1 1")
	session, _ := s.servers[2].process.replica.Following()
	s.servers[1].process.do(func(r *replica.Replica) { r.Acked(session, 2) })
	if out := s.run("wait 0s", "lose A", "heal"); !strings.Contains(out, "write A 0 2: ok") {
		t.Fatal(out)
	}
	s.servers[1].process.do(func(r *replica.Replica) { r.Refused(s.now, session) })
	s.pauseDiskInReplay()
	s.wantNoOldHedge()
}

// pauseDiskInReplay lets B answer an Open, and then stops its disk.
func (s *script) pauseDiskInReplay() {
	b := s.servers[2]
	b.hung, b.unnoticed = true, true
	for range 10 {
		s.tick()
		for s.settle(); len(b.disk.pending) > 0 && b.disk.pending[0].Kind == store.Barrier; s.settle() {
			b.hung = false
			b.sync()
			b.hung = true
		}
		if len(b.disk.pending) > 0 {
			return
		}
	}
	s.t.Fatal("nothing was replayed:", s.out.String())
}

func (s *script) wantNoOldHedge() {
	io := wire.IO{Seen: s.receipt}
	if q := s.hedged(io); q.Code == wire.OK && q.read != 2 {
		s.t.Errorf("B read %d, after write 2 was acknowledged", q.read)
	}
	s.run("resume B", "wait 100ms")
	if q := s.hedged(io); q.Code != wire.OK || q.read != 2 {
		s.t.Errorf("with the write on its disk, B said %v and read %d\n%s", q.Code, q.read, s.out.String())
	}
}

func TestAnEarlierQuestionConfirmsNoLaterRead(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1")
	s.cut(1, 2)
	for _, id := range []cluster.NodeID{1, 2} {
		s.cut(id, theLog)
		p, answers := s.servers[id].process, 0
		earlier := p.replica.Question()
		io, count := wire.IO{Op: wire.Read, Length: cluster.BlockSize, Epoch: s.log.record.Epoch}, func(*request) { answers++ }
		if id == 1 {
			s.world.request(id, io, nil, count)
		} else {
			s.hedge(id, io, count)
		}
		s.settle()
		for want, asked := range []replica.Question{earlier, p.replica.Question()} {
			p.do(func(r *replica.Replica) { r.Stood(asked, true) })
			s.settle()
			if answers != want {
				t.Errorf("%s has given %d answers, want %d", names[id], answers, want)
			}
		}
	}
}

// A has asked to count C. If the log has lost its end, C may have been counted there, and have gone on alone.
func TestTheManagersConfirmNoHedgeWhileANomineeMayBeAhead(t *testing.T) {
	for word, want := range map[string]bool{"heard": true, "unheard": false} {
		s := withSilentPendingReplica(t)
		p, served := s.servers[2].process, false
		s.hedge(2, wire.IO{Epoch: s.log.record.Epoch}, func(q *request) { served = q.Code == wire.OK })
		s.settle()
		p.Node(3).MayBeAhead = word == "unheard"
		p.do(func(r *replica.Replica) { r.Stood(r.Question(), true) })
		s.settle()
		if served != want {
			t.Errorf("with C %s, served is %t", word, served)
		}
	}
}

// No gateway asks C. So if A had been reverted, the managers' word alone would let it serve old data.
func TestTheManagersConfirmNoReadThatNeedsALearner(t *testing.T) {
	for _, op := range []wire.IOOp{wire.Read, wire.ReadParallel} {
		for _, ahead := range []bool{false, true} {
			if withSilentPendingReplica(t).managersConfirm(op, ahead) {
				t.Errorf("op %v was served, with MayBeAhead %t", op, ahead)
			}
		}
	}
}

// A has restarted, so C is a pending replica but no learner. If the log has lost its end, C may have been counted there, and have gone on alone.
func TestTheManagersConfirmNoReadWhileANomineeMayBeAhead(t *testing.T) {
	for word, ahead := range map[string]bool{"heard": false, "unheard": true} {
		s := withSilentPendingReplica(t)
		s.run("crash A", "log "+word+" C", "heal A log", "start A", "wait 100ms", "cut A log", "cut A B")
		if served := s.managersConfirm(wire.Read, ahead); served == ahead {
			t.Errorf("served is %t, with MayBeAhead %t", served, ahead)
		}
	}
}

// managersConfirm has a read wait at A. A then hears whether C may be ahead, and that its record stands. It reports whether the read was served.
func (s *script) managersConfirm(op wire.IOOp, ahead bool) (served bool) {
	p := s.servers[1].process
	io := wire.IO{Op: op, Length: cluster.BlockSize, Epoch: s.log.record.Epoch}
	s.world.request(1, io, nil, func(q *request) { served = q.Code == wire.OK })
	s.settle()
	if served {
		s.t.Fatal("the read did not wait for the managers")
	}
	p.Node(3).MayBeAhead = ahead
	p.do(func(r *replica.Replica) { r.Stood(r.Question(), true) })
	s.settle()
	return served
}

// withSilentPendingReplica leaves A waiting for the log to count C, which it no longer hears.
func withSilentPendingReplica(t *testing.T) *script {
	s := &script{t: t}
	s.run("create 3", "cut A C", "write A 0 1", "wait 200ms", "cut A log", "heal A C", "wait 1100ms", "cut A C")
	s.cut(2, theLog)
	return s
}
