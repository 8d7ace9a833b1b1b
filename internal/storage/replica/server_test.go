package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
	"causeway/internal/storage/store"
)

// server is a machine: a disk, and a process unless it has crashed.
type server struct {
	w         *world
	id        cluster.NodeID
	disk      disk
	deputyLog *memoryLog
	process   *process
	crashedAt time.Time
	hung      bool      // its disk finishes nothing
	unnoticed bool      // that has not lasted long enough to count as stalled
	probing   bool      // only its probe shows that
	paused    bool      // its background tasks wait
	pagesFail wire.Code // how the calls for its logs end, unless that is OK
	badEntry  uint64    // the Seq of a logged change that cannot be read
	synced    uint32
	slow      bool // it has found itself slow, and has said so
}

func (s *server) sync() bool {
	if s.hung {
		return false
	}
	if s.deputyLog.sync() {
		s.synced++
		return true
	}
	if len(s.disk.pending) == 0 {
		return false
	}
	if op := s.disk.sync(); op.Kind != store.Barrier {
		s.w.tracef("%s syncs, head %s", names[s.id], headText(s.disk.head))
		if layer, _ := cluster.SplitOffset(op.Offset); layer != 0 {
			s.w.printf("%s stores that in layer %d", names[s.id], layer)
		}
	}
	s.synced++
	s.process.do((*replica.Replica).Durable)
	return true
}

// crash loses the ops that are not durable. Other servers will send their calls again.
func (s *server) crash() {
	w := s.w
	s.process.replica, s.process, s.disk.pending, s.crashedAt = nil, nil, nil, w.now
	s.deputyLog.crash()
	w.giveUp(func(c *call) bool { return c.from == s.id })
	for _, c := range w.calls {
		if c.to == s.id && !slices.Contains(w.messages, &c.message) {
			w.messages = append(w.messages, &c.message)
		}
	}
}

func (s *server) start() {
	m := &s.w.log
	m.epoch++
	m.changeNode(s.id, func(n *cluster.Node) { n.Joined, n.Down = m.epoch, false })
	s.process = &process{server: s, joined: m.epoch, fence: m.fence, heard: m.record.Epoch - 1}
	if !m.record.Holds(s.id) {
		s.disk.content = content{}
	}
	s.process.adopt(m.record)
}

// process is what package server does for a replica, with the world's messages for links. It is a replica.Host.
type process struct {
	*server
	joined    cluster.Epoch
	replica   *replica.Replica // nil if it holds no copy, or has crashed
	heard     cluster.Epoch    // of the newest record
	fence     cluster.Fence
	wantsTick bool
	heldBack  int
	inTail    int
	space     [servers + 1]spaceNews
	suspected [servers + 1]bool
	probedAt  [servers + 1]time.Time
	deputy    *replica.Deputy // nil unless it is that
	// logSession is its last with its own deputy, and logged has all that it has sent in that.
	logSession wire.Session
	logged     []replica.Send
}

type spaceNews struct {
	usage store.Usage
	at    time.Time
}

func (p *process) End(cluster.UnitID) int64             { return 0 }
func (p *process) LacksPendingReplicas() bool           { return false }
func (p *process) Level() cluster.Level                 { return cluster.NewestLevel }
func (p *process) Settings() *cluster.Settings          { return &p.w.settings }
func (p *process) Node(id cluster.NodeID) *cluster.Node { return p.w.log.nodes[id] }
func (p *process) Named(name string) *cluster.Node {
	return p.Node(cluster.NodeID(slices.Index(names, name)))
}
func (p *process) Fence(cluster.VolumeID) *cluster.Fence { return &p.fence }
func (p *process) Peer(id cluster.NodeID) replica.Peer   { return peer{p, p.w.servers[id]} }
func (p *process) ProbeHangs() bool                      { return p.hung && p.probing }
func (p *process) DiskStalled() bool                     { return p.hung && !p.unnoticed && len(p.disk.pending) > 0 }
func (p *process) QuorumTook() time.Duration             { return p.w.quorumTook }
func (p *process) QuestionsPay() bool                    { return !p.w.busy }
func (p *process) HearsLeader() bool                     { return !p.w.leaderless }
func (p *process) Slow() bool                            { return p.slow }
func (p *process) Patience(bool) time.Duration           { return cmp.Or(p.w.patience, p.w.settings.StallAfter) }
func (p *process) NotePause(time.Duration)               {}
func (p *process) NoteLate()                             {}
func (p *process) LagPatience() time.Duration            { return 2 * replica.TickEvery }
func (p *process) WrittenLately() bool                   { return false }
func (p *process) ToldOfSilence() bool                   { return false }
func (p *process) NewSession() uint64                    { p.w.sessions++; return p.w.sessions }
func (p *process) NewVersion() store.Version             { p.w.versions++; return p.w.versions + 1 }

// HoldBack allows one large write, but not two.
func (p *process) HoldBack(bytes int) bool {
	p.heldBack += bytes
	return p.heldBack > 2*cluster.ChunkSize
}

// HoldTail allows the same.
func (p *process) HoldTail(bytes int) bool {
	p.inTail += bytes
	return p.inTail > 2*cluster.ChunkSize
}

type peer struct {
	from *process
	to   *server
}

func (p peer) Silent() time.Duration {
	if since, out := p.to.w.outage(p.from.id, p.to.id); out {
		return p.to.w.now.Sub(since)
	}
	return 0
}

func (p peer) BulkUnanswered() time.Duration { return p.Silent() }

// Suspect needs work, as a link does: a call that is unanswered, or a probe.
func (p peer) Suspect() bool {
	w := p.to.w
	asked := slices.ContainsFunc(w.calls, func(c *call) bool { return c.from == p.from.id && c.to == p.to.id && !c.over })
	suspect := (asked || w.now.Sub(p.from.probedAt[p.to.id]) < 2*time.Second) && p.Silent() >= w.settings.SuspectAfter
	if suspect {
		p.from.probedAt[p.to.id], p.from.suspected[p.to.id] = w.now, true
	}
	return suspect
}

func (p peer) Tolerate(time.Duration)     {}
func (p peer) Wavers() bool               { return false }
func (p peer) Refuses() bool              { return false }
func (p peer) MayBeLost() bool            { return p.Overdue() }
func (p peer) Overdue() bool              { return p.Silent() >= replica.TickEvery }
func (p peer) Gone() bool                 { return p.Silent() >= p.to.w.settings.SuspectAfter }
func (p peer) Answers() bool              { return p.Silent() < replica.TickEvery }
func (p peer) Convicted() bool            { return false }
func (p peer) Back() bool                 { return p.from.suspected[p.to.id] && p.Silent() == 0 }
func (p peer) BulkSilent() time.Duration  { return p.Silent() }
func (p peer) Backlog() int               { return 0 }
func (p peer) Arrivals() uint64           { return 0 }
func (p peer) BulkLosesHeavily() bool     { return false }
func (p peer) BehindQueue() bool          { return false }
func (p peer) Progress() (uint64, uint32) { return uint64(p.to.synced), 0 }
func (p peer) SaysSlow() bool             { return p.to.slow }

func (p peer) Space() replica.Space {
	news := p.from.space[p.to.id]
	return replica.Space{Full: news.usage.Full, Spent: news.usage.Spent, Recent: p.to.w.now.Sub(news.at) < 200*time.Millisecond}
}

func (p *process) adopt(rec *replica.Record) {
	if rec == nil {
		return
	}
	if p.replica == nil && rec.Holds(p.id) && rec.Epoch > p.heard {
		p.replica = replica.New(replica.Config{Self: p.id, Joined: p.joined, Host: p, Store: &p.disk}, rec)
	}
	if rec.Epoch > p.heard {
		p.adoptAsDeputy(rec)
	}
	p.heard = max(p.heard, rec.Epoch)
	p.do(func(r *replica.Replica) { r.Adopt(p.w.now, rec) })
}

// do gives the replica an event and carries out its outputs. It reports whether there is a replica.
func (p *process) do(event func(*replica.Replica)) bool {
	r := p.replica
	if r == nil {
		return false
	}
	event(r)
	for out := r.Next(); out != nil; out = r.Next() {
		p.perform(r, out)
	}
	return true
}

// later runs a background task, unless the replica has gone by then.
func (p *process) later(task func(*replica.Replica)) {
	r := p.replica
	p.w.send(p.id, p.id, "", func() {
		if p.replica == r {
			p.do(task)
		}
	})
}

// call makes a call in a session. The other server answers NoSession if it has no copy.
func (p *process) call(to cluster.NodeID, session wire.Session, text string, handle func(*process, *call) bool, done func(*replica.Replica, wire.Code, *wire.Opened)) *call {
	c := p.w.call(p.id, to, text, func(callee *process, c *call) {
		if !handle(callee, c) {
			p.w.reply(c, wire.NoSession, &wire.Opened{})
		}
	}, func(code wire.Code, opened *wire.Opened) {
		p.space[to] = spaceNews{p.w.servers[to].disk.usage, p.w.now}
		p.do(func(r *replica.Replica) { done(r, code, opened) })
	})
	c.session = session
	return c
}

func (p *process) open(out replica.Open, done func(*replica.Replica, wire.Code, *wire.Opened)) {
	text := fmt.Sprintf("open at head %s%s", headText(out.Msg.Head), unless(out.Msg.Trusted, ", untrusted"))
	p.call(out.To, out.Msg.Session, text, func(callee *process, c *call) bool {
		callee.adopt(p.w.log.signed[out.Msg.Record])
		return callee.do(func(r *replica.Replica) { r.Open(p.Node(p.id), &out.Msg, c) })
	}, done)
}

// ifFollows makes a call that succeeds if the other server follows the session, and then runs there.
func (p *process) ifFollows(to cluster.NodeID, session wire.Session, text string, there func(*process), done func(*replica.Replica)) {
	p.call(to, session, text, func(callee *process, c *call) bool {
		if !callee.follows(p.id, session) {
			return false
		}
		there(callee)
		p.w.reply(c, wire.OK, nil)
		return true
	}, func(r *replica.Replica, code wire.Code, _ *wire.Opened) {
		if code == wire.OK {
			done(r)
		} else {
			r.Refused(p.w.now, session)
		}
	})
}

// confirm takes the state that the call first found. Only that answer is sure to have been sent.
func (p *process) confirm(out replica.Confirm) {
	var state wire.SessionState
	p.ifFollows(out.To, out.Session, "confirm", func(callee *process) {
		if state == wire.SessionClosed {
			state = callee.sessionState(p.id, out.Session)
		}
	}, func(r *replica.Replica) { r.Confirmed(out.Session, out.UpTo, state) })
}

func (p *process) send(out replica.Send) {
	out.Data.Retain() // as a link does
	op := []string{wire.ApplyWrite: "write", wire.ApplyZero: "zero", wire.ApplyChunk: "chunk", wire.ApplyCatchUpPoint: "seal", wire.ApplyFence: "fence", wire.ApplyTerm: "term", wire.ApplyPendingReplicas: "nominees", wire.ApplyAgreed: "agreed"}[out.Msg.Op]
	p.call(out.To, out.Msg.Session, fmt.Sprintf("%s #%d", op, out.Msg.Index), func(callee *process, c *call) bool {
		change := replica.Change{Apply: out.Msg, From: names[p.id], Data: out.Data, Call: c}
		if out.Msg.Op == wire.ApplyChunk {
			_ = wire.Unmarshal(out.Msg.Detail, &change.Chunk)
		}
		return callee.do(func(r *replica.Replica) { r.Apply(&change) })
	}, func(r *replica.Replica, code wire.Code, _ *wire.Opened) {
		if code == wire.OK {
			r.Acked(out.Msg.Session, out.Msg.Index)
		} else {
			r.Refused(p.w.now, out.Msg.Session)
		}
	}).bulk = out.Bulk
}

func (p *process) perform(r *replica.Replica, out replica.Output) {
	w := p.w
	switch out := out.(type) {
	case replica.Probe:
		p.probedAt[out.To] = w.now
	case replica.Answer:
		q := out.Call.(*request)
		if q.answers++; q.answers > 1 {
			panic("a request was answered twice")
		}
		w.send(p.id, gateway, "", func() {
			if q.Receipt.Head.Compare(w.receipt.Head) > 0 {
				w.receipt = q.Receipt
			}
			w.agreed = cluster.MaxHead(w.agreed, q.Agreed)
			q.done(q)
		})
	case replica.Read:
		p.later(func(r *replica.Replica) { p.read(r, out.Call.(*request)) })
	case replica.Open:
		p.open(out, func(r *replica.Replica, code wire.Code, reply *wire.Opened) {
			r.Opened(w.now, out.Msg.Session, code, reply, w.log.signed[reply.Record])
		})
	case replica.Fill:
		(&filler{process: p, to: out.To, session: out.Msg.Session}).begin(out)
	case replica.OpenLog:
		p.openLog(out)
	case replica.TakeLog:
		p.takeLog(out)
	case *replica.Send:
		if out.Msg.Session == p.logSession {
			p.sendToLog(*out)
		} else {
			p.send(*out)
		}
	case *replica.Confirm:
		p.confirm(*out)
	case replica.Stuck:
		if out.Msg.For == 0 { // scripts have a stuck primary dropped by hints
			w.send(p.id, out.To, "", func() {
				w.servers[out.To].process.do(func(r *replica.Replica) { r.PrimaryIsStuck(w.now, names[p.id], out.Msg) })
			})
		}
	case replica.HandOver:
		w.send(p.id, out.To, "hand over", func() {
			w.servers[out.To].process.do(func(r *replica.Replica) {
				if r.InSession(names[p.id], out.Msg.Session) {
					r.HandedOver(w.now, out.Msg.Session, w.log.signed[out.Msg.Record])
				} else {
					w.send(out.To, p.id, "", func() {
						p.do(func(r *replica.Replica) { r.HandedOver(w.now, out.Msg.Session, nil) })
					})
				}
			})
		})
	case replica.Closed:
		w.giveUp(func(c *call) bool { return c.session == out.Session })
	case *replica.OpenReply:
		w.reply(out.Call.(*call), out.Code, &out.Msg)
	case *replica.TailReply:
		c := out.Call.(tailCall)
		if out.Code == wire.OK {
			*c.answer = *out
		}
		w.reply(c.call, out.Code, nil)
	case *replica.Ack:
		w.reply(out.Call.(*call), out.Code, nil)
	case replica.Propose:
		p.propose(r, out)
	case replica.AskManagers:
		p.later(p.askManagers)
	case replica.AskQuorum:
		if !w.quorums {
			r.QuorumAgrees(out)
			break
		}
		w.send(p.id, theLog, "receipt", func() {
			if p.replica == r {
				p.do(func(r *replica.Replica) { r.QuorumAgrees(out) })
			}
		})
	case replica.NameLimit:
		if w.limits != nil {
			w.limits[p.id] = out
		} else {
			r.LimitNamed(w.now, out)
		}
	case replica.AskGateways:
		w.send(gateway, p.id, "receipts", func() {
			if p.replica == r {
				p.do(func(r *replica.Replica) { r.Receipt(w.now, w.receipt) })
				p.do(func(r *replica.Replica) { r.GatewaysHeard(w.now, out.Round) })
			}
		})
	case replica.WantTick:
		p.wantsTick = true
	case replica.WantStep:
		r.Step(w.now)
	case replica.Wake:
		p.later(out.Waiter.(func(*replica.Replica)))
	case replica.Committed:
		out.Waiter.(func(wire.Code))(out.Code)
	case replica.OldDisk:
		w.printf("%s finds that it lacks acknowledged writes", names[p.id])
	case replica.Delete:
		w.printf("%s deletes its copy", names[p.id])
		p.replica, p.heard, p.disk.content, p.disk.pending = nil, max(p.heard, r.Record().Epoch), content{}, nil
	}
}

func (p *process) read(r *replica.Replica, q *request) {
	block := blockAt(q.IO.Offset)
	switch q.read = p.disk.values[block]; {
	case p.disk.bad[block]:
		r.ReadDone(&q.Request, wire.Corrupt)
	case q.IO.Op.Writes():
		r.Merge(&q.Request, buf.Buf{B: q.read.data()})
	default:
		r.ReadDone(&q.Request, wire.OK)
	}
}

func (p *process) propose(r *replica.Replica, out replica.Propose) {
	w := p.w
	w.send(p.id, theLog, "", func() {
		w.log.decide(p, out)
		answer := w.log.record
		w.send(theLog, p.id, "", func() {
			if p.replica == r {
				p.adopt(answer)
				p.do(func(r *replica.Replica) { r.Proposed(w.now, out.Topic, out.Claim.Epoch) })
			}
		})
	})
}

// filler is what package resync does, one background task at a time.
type filler struct {
	*process
	to      cluster.NodeID
	session wire.Session
}

// step wraps a task so that it runs only while the session lasts.
func (f *filler) step(task func(*replica.Replica, *replica.Learner)) func(*replica.Replica) {
	return func(r *replica.Replica) {
		if l := r.Learner(f.session); l != nil {
			task(r, l)
		}
	}
}

func (f *filler) begin(out replica.Fill) {
	f.open(replica.Open(out), func(r *replica.Replica, code wire.Code, reply *wire.Opened) {
		if code != wire.OK {
			r.Refused(f.w.now, f.session)
		} else if l := r.Learner(f.session); l != nil {
			_ = l.Begin(reply, f.step(f.compare)) // the disk refuses no barrier
		}
	})
}

func (f *filler) compare(*replica.Replica, *replica.Learner) {
	var theirs [chunks]store.Version
	ours := f.disk.versions
	f.ifFollows(f.to, f.session, "versions", func(learner *process) { theirs = learner.disk.versions }, f.step(func(r *replica.Replica, l *replica.Learner) {
		for chunk, version := range ours {
			if version != theirs[chunk] {
				l.Differ(uint32(chunk), theirs[chunk])
			}
		}
		f.next(r, l)
	}))
}

func (f *filler) next(r *replica.Replica, l *replica.Learner) {
	chunk, found := l.Next(0)
	if !found {
		f.later(f.step(func(r *replica.Replica, l *replica.Learner) {
			if !l.EndFill() {
				f.next(r, l)
			}
		}))
		return
	}
	var hold *replica.Hold
	hold = r.Hold(int64(chunk)*cluster.ChunkSize, int64(chunk+1)*cluster.ChunkSize, func(r *replica.Replica) {
		if l := r.Learner(f.session); l != nil {
			l.Send(f.snapshot(l, chunk), f.step(f.next))
		}
		r.Release(hold)
	})
}

func (f *filler) snapshot(l *replica.Learner, chunk uint32) *replica.Chunk {
	version, stored, _ := f.disk.Chunk(unitID, int64(chunk))
	c := &replica.Chunk{Index: chunk, Version: version}
	if changed, known := l.Changed(chunk); known && version != 0 {
		c.Detail.Patch, c.Detail.Changed, stored = true, changed, stored.And(changed)
	}
	for i := range perChunk {
		if block := int(chunk)*perChunk + i; stored.Has(i) {
			c.Body.B = append(c.Body.B, f.disk.values[block].data()...)
		} else if f.disk.bad[block] {
			(*store.Mask)(&c.Detail.Bad).Set(i)
		}
	}
	c.Detail.Blocks, c.Bytes = stored, len(c.Body.B)
	return c
}
