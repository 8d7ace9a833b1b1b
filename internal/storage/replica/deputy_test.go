package replica_test

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// TestSeedsWithDeputies is TestSeeds where deputies are named, fill up, crash and give reliefs.
func TestSeedsWithDeputies(t *testing.T) {
	for copies := 2; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			t.Parallel()
			met := map[string]bool{"is the deputy": false, "relieves": false, "dismisses": false, "takes the log to lead": false, "renews": false}
			for seed := range *seeds {
				t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
					r := newRun(t, copies, uint64(seed))
					r.verbose, r.logLimit = testing.Verbose(), 10<<r.rand.IntN(6)
					defer func() {
						if testing.Verbose() {
							t.Log(r.out.String())
						}
					}()
					r.play()
					for event := range met {
						met[event] = met[event] || strings.Contains(r.out.String(), event)
					}
				})
			}
			for event, happened := range met {
				if !happened && !testing.Verbose() {
					t.Errorf("no run has %q", event)
				}
			}
		})
	}
}

// memoryLog is a deputy's log on a server's disk. It is a replica.DeputyLog.
type memoryLog struct {
	named cluster.Epoch
	// marks has the one before the first change, and then the one after each. So many of them are durable.
	marks   []wire.Receipt
	changes [][]byte
	durable int
	limit   int
	closed  bool
	// waiters run at the next sync.
	waiters []func()
}

func (l *memoryLog) Closed() bool { return l.closed }

func (l *memoryLog) End() (wire.Receipt, bool) {
	if len(l.marks) == 0 {
		return wire.Receipt{}, false
	}
	return l.marks[len(l.marks)-1], true
}

func (l *memoryLog) Append(mark wire.Receipt, c *wire.LoggedChange) bool {
	if l.closed = l.closed || len(l.changes) >= l.limit; l.closed {
		return false
	}
	if l.marks = append(l.marks, mark); c != nil {
		l.changes = append(l.changes, append(c.AppendHeader(nil), c.Data...))
	}
	return true
}

// sync reports whether there was anything to do.
func (l *memoryLog) sync() bool {
	waiters := l.waiters
	l.durable, l.waiters = len(l.marks), nil
	for _, f := range waiters {
		f()
	}
	return len(waiters) > 0
}

func (l *memoryLog) crash() {
	l.marks, l.changes, l.waiters, l.closed = l.marks[:l.durable], l.changes[:max(l.durable-1, 0)], nil, true
}

// page gives two changes at a time.
func (l *memoryLog) page(after cluster.Head) (changes []byte) {
	if len(l.marks) == 0 {
		return nil
	}
	rest := l.changes[min(int(after.Seq-min(after.Seq, l.marks[0].Head.Seq)), len(l.changes)):]
	return slices.Concat(rest[:min(2, len(rest))]...)
}

// Deputy is the first other server that is in reach. There is none unless the world has a logLimit.
func (p peer) Deputy() cluster.NodeID {
	w := p.to.w
	for id := cluster.NodeID(servers); id > 0 && w.logLimit > 0; id-- {
		if _, out := w.outage(p.from.id, id); !out && id != p.from.id && id != p.to.id {
			return id
		}
	}
	return 0
}

// adoptAsDeputy takes a record that is newer than any that the process has had.
func (p *process) adoptAsDeputy(rec *replica.Record) {
	named := rec.DeputyIs(p.id)
	if !named || p.deputyLog.named != rec.Deputy.Named {
		p.deputyLog.sync() // so that every call is answered
		p.deputy, p.deputyLog = nil, &memoryLog{limit: p.w.logLimit}
	}
	switch {
	case p.deputy != nil:
		p.deputy.Adopt(rec)
	case named:
		p.deputyLog.named = rec.Deputy.Named
		p.deputy = replica.NewDeputy(p.joined, p.Node, p.deputyLog, rec)
	}
}

// callDeputy makes a call that the deputy's rules judge. If they agree, answer runs once the log is durable.
func (p *process) callDeputy(to cluster.NodeID, text string, signed *wire.Signed, judge func(*replica.Deputy) wire.Code,
	answer func(callee *process, log *memoryLog), done func(*replica.Replica, wire.Code)) *call {
	w, r := p.w, p.replica
	return w.call(p.id, to, text, func(callee *process, c *call) {
		callee.adopt(w.log.signed[signed])
		code, log := wire.Busy, callee.deputyLog
		if callee.deputy != nil {
			code = judge(callee.deputy)
		}
		if code != wire.OK {
			w.reply(c, code, nil)
			return
		}
		log.waiters = append(log.waiters, func() {
			answer(callee, log)
			w.reply(c, wire.OK, nil)
		})
	}, func(code wire.Code, _ *wire.Opened) {
		if p.replica == r {
			p.do(func(r *replica.Replica) { done(r, code) })
		}
	})
}

func (p *process) openLog(out replica.OpenLog) {
	var reply wire.LogOpened
	p.logSession = out.Msg.Session
	p.callDeputy(out.To, "open the log from "+headText(out.Msg.From.Head), out.Msg.Record, func(d *replica.Deputy) wire.Code {
		answer, code := d.Open(p.id, &out.Msg)
		if reply == (wire.LogOpened{}) { // a call may arrive twice, and its answers are of use in any order
			reply = answer
		}
		return code
	}, func(*process, *memoryLog) {}, func(r *replica.Replica, code wire.Code) {
		r.LogOpened(p.w.now, out.Msg.Session, code, &reply, p.w.log.signed[reply.Record])
	}).session = out.Msg.Session
}

// sendToLog keeps a link's order, which the world's messages lack: each call brings all that came before it.
func (p *process) sendToLog(out replica.Send) {
	out.Data.Retain()
	if out.Msg.Index == 1 {
		p.logged = nil
	}
	p.logged = append(p.logged, out)
	sent := p.logged
	p.callDeputy(out.To, fmt.Sprintf("log #%d", out.Msg.Index), nil, func(d *replica.Deputy) (code wire.Code) {
		for i := 0; i < len(sent) && code == wire.OK; i++ {
			code = d.Apply(names[p.id], &sent[i].Msg, sent[i].Data.B)
		}
		return code
	}, func(*process, *memoryLog) {}, func(r *replica.Replica, code wire.Code) {
		if code == wire.OK {
			r.Acked(out.Msg.Session, out.Msg.Index)
		} else {
			r.Refused(p.w.now, out.Msg.Session)
		}
	}).session = out.Msg.Session
}

// tailCall is a TakeLog to a copy. It keeps the last answer.
type tailCall struct {
	*call
	answer *replica.TailReply
}

func (p *process) takeTail(out replica.TakeLog) {
	w, r := p.w, p.replica
	var answer replica.TailReply
	w.call(p.id, out.To, "take the tail after "+headText(out.Msg.After), func(callee *process, c *call) {
		callee.adopt(w.log.signed[out.Msg.Record])
		if !callee.do(func(r *replica.Replica) { r.GiveTail(w.now, p.id, &out.Msg, tailCall{c, &answer}) }) {
			w.reply(c, wire.Busy, nil)
		}
	}, func(code wire.Code, _ *wire.Opened) {
		if p.replica != r {
			return
		}
		if code == wire.OK {
			w.printf("%s meets %s, which has %s", names[p.id], names[out.To], headText(answer.Page.End.Head))
		}
		p.do(func(r *replica.Replica) { r.LogTaken(w.now, out, code, answer.Page, answer.Changes) })
	})
}

func (p *process) takeLog(out replica.TakeLog) {
	if out.Msg.Meeting != nil {
		p.takeTail(out)
		return
	}
	var page wire.LogPage
	var changes []byte
	leads := p.replica.Record().Primary == p.id
	text := "take the log after " + headText(out.Msg.After) + unless(!out.Msg.Shut, ", and shut the primary out")
	p.callDeputy(out.To, text, out.Msg.Record, func(d *replica.Deputy) wire.Code { return d.Give(p.id, &out.Msg) },
		func(callee *process, log *memoryLog) {
			page.End, _ = log.End()
			page.Joined, changes = callee.joined, log.page(out.Msg.After)
		}, func(r *replica.Replica, code wire.Code) {
			if leads && len(changes) > 0 {
				p.w.printf("%s takes the log to lead", names[p.id])
			}
			if out.Msg.After.Seq < p.w.servers[out.To].badEntry {
				code = wire.NotFound
			}
			if code = cmp.Or(p.w.servers[out.To].pagesFail, code); code != wire.OK {
				changes = nil
			}
			r.LogTaken(p.w.now, out, code, page, changes)
		})
}

// follows reports whether a server follows a session, as a copy or as the deputy.
func (p *process) follows(from cluster.NodeID, session wire.Session) bool {
	return p.sessionState(from, session).Open()
}

func (p *process) sessionState(from cluster.NodeID, session wire.Session) wire.SessionState {
	switch {
	case p.deputy != nil && p.deputy.Follows(names[from], session):
		return wire.SessionOpen
	case p.replica == nil:
		return wire.SessionClosed
	}
	return p.replica.SessionState(names[from], session)
}

// nameDeputy runs in the commit of a drop.
func (m *managers) nameDeputy(r *replica.Record, claim wire.Claim) {
	if r.Deputy = nil; claim.Deputy != 0 && r.Alone() {
		r.Deputy = &cluster.Deputy{Server: claim.Deputy, Joined: m.nodes[claim.Deputy].Joined, Named: m.epoch + 1}
	}
}

// decideForDeputy grants a dismissal, a relief or the approval before a refill, and reports whether the request was one.
func (m *managers) decideForDeputy(from cluster.NodeID, p replica.Propose) bool {
	r := m.record
	switch {
	case p.Kind != wire.Degrade:
		return false
	case from == r.Primary && r.DeputyIs(p.Partner):
		m.commit(names[from]+" dismisses its deputy", func(r *replica.Record) { r.Deputy, r.Floor = nil, cluster.MaxHead(r.Floor, p.Claim.Head) })
	case from == r.Primary && r.MayRelieve(p.Partner) && p.Cause == wire.Differs:
		m.commit(names[from]+" may write on one disk during a refill", func(r *replica.Record) {
			r.Deputy = new(*r.Deputy)
			r.Deputy.OnlyRepairs = true
		})
	case p.Partner == r.Primary && r.MayRelieve(from):
		m.commit(names[from]+" relieves "+names[p.Partner], func(r *replica.Record) {
			r.InSync, r.Stale[0], r.Lacking, r.Lost = []cluster.NodeID{from}, p.Partner, false, false
			m.nameDeputy(r, p.Claim)
		})
	default:
		return false
	}
	return true
}

func deputyText(r *replica.Record) string {
	if !r.HasDeputy() {
		return ""
	}
	return ", " + names[r.Deputy.Server] + " is the deputy"
}
