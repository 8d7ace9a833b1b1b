package replica_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/replica"
)

// TailsAreLarge allows one large write, and a few small ones.
func (p *process) TailsAreLarge() bool { return p.inTail > cluster.ChunkSize+4*cluster.BlockSize }

func (p *process) NoteReplay(bytes int) {
	if bytes > 0 {
		p.w.tracef("%s replays %d blocks", names[p.id], bytes/cluster.BlockSize)
	}
}

// play runs commands as a transcript does.
func (s *script) play(lines ...string) {
	for _, line := range lines {
		s.do(strings.Fields(line), s.world != nil && s.verbose)
		s.settle()
	}
}

// writeAfterWakes gives A a write that was sent under the first record.
func (s *script) writeAfterWakes(wakes uint32) *request {
	q := &request{done: func(*request) {}}
	q.IO = wire.IO{Op: wire.Write, Unit: unitID, Epoch: 2, Length: cluster.BlockSize}
	q.IO.Writer = writers.Stamp{Generation: 1, Seq: 2}
	q.Gateway, q.Data.B, q.Call, q.Wakes = names[gateway], value(2).data(), q, wakes
	s.servers[1].process.do(func(r *replica.Replica) { r.Request(&q.Request) })
	return q
}

func TestAPrimaryThatWakesOrdersNoWriteOnceItIsDeposed(t *testing.T) {
	for wakes, wantReplay := range []bool{false, true} {
		s := &script{t: t}
		s.play("create 3", "write A 0 1", "cut A B C log gateway", "hint B", "wait 400ms", "write B 0 2", "write B 1 3")
		q := s.writeAfterWakes(uint32(wakes))
		s.verbose = true
		s.play("heal", "wait 200ms")
		replayed := strings.Contains(s.out.String(), "B replays 2 blocks")
		if replayed != wantReplay || len(s.log.record.Stale) > 0 || q.Code == wire.OK {
			t.Errorf("after %d wakes, replayed is %t, and the write gave %v\n%s", wakes, replayed, q.Code, &s.out)
		}
	}
}

func TestChangesFollowAReplayAndNoClientWaitsForThem(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "cut A B", "write A 0 1", "wait 400ms", "write A 0 2", "heal")
	a, b := s.servers[1], s.servers[2]
	s.verbose = true
	for s.tick(); !strings.Contains(s.out.String(), "A replays"); {
		if !s.deliver(0) && !b.sync() {
			t.Fatalf("no replay began\n%s", &s.out)
		}
	}
	s.play("hang B", "write A 1 3", "write A 2 4 writer=2 fence=1")
	if !strings.Contains(s.out.String(), "fence=1: ok") {
		t.Errorf("a write waited for the learner\n%s", &s.out)
	}
	s.play("resume B", "wait 100ms")
	if s.log.record.Alone() || !maps.Equal(a.disk.values, b.disk.values) || strings.Contains(s.out.String(), "versions") {
		t.Errorf("B was not caught up, or has %v beside %v\n%s", b.disk.values, a.disk.values, &s.out)
	}
	if !strings.Contains(s.out.String(), "A -> B: fence") {
		t.Errorf("B's history has a gap\n%s", &s.out)
	}
}

// C's answer to an Open is late. Meanwhile C restarts on an old disk, and takes the same Open again.
func TestAReplayLandsOnlyOnTheHeadThatWasShown(t *testing.T) {
	for _, missesWrite := range []bool{false, true} {
		s := &script{t: t}
		s.play("create 3", "write A 0 1", "save C", "write A 1 2")
		if missesWrite {
			s.play("cut A C")
		}
		s.play("write A 2 3", "crash A", "lose A", "cut C log")
		s.do([]string{"hint", "B"}, false)
		b, c := s.servers[2], s.servers[3]
		isAnswer := func(m *message) bool { return m.from == c.id && strings.HasPrefix(m.text, "ok to open") }
		for steps := 0; !slices.ContainsFunc(s.messages, isAnswer); steps++ {
			if steps > 1000 {
				t.Fatalf("C never answered\n%s", &s.out)
			}
			if !s.deliver(0) && !b.sync() && !c.sync() {
				s.tick()
			}
		}
		i := slices.IndexFunc(s.messages, isAnswer)
		answer := s.messages[i]
		s.messages = slices.Delete(s.messages, i, i+1)
		s.play("cut B log", "crash C", "restore C")
		known := s.log.nodes[c.id]
		c.start()
		s.log.nodes[c.id] = known // B has not heard of that start
		for s.deliver(0) {
		}
		answer.deliver()
		s.play("write B 3 4")
		if c.disk.head == b.disk.head && !maps.Equal(c.disk.values, b.disk.values) {
			t.Errorf("C has %v and B has %v, at the same head\n%s", c.disk.values, b.disk.values, &s.out)
		}
	}
}

func TestAPrimaryThatWakesGoesOnIfItIsNotDeposed(t *testing.T) {
	s := &script{t: t}
	s.play("create 3", "write A 0 1")
	q := s.writeAfterWakes(1)
	if s.settle(); q.answers != 1 || q.Code != wire.OK {
		t.Errorf("with no time passing, the write had %d answers, and gave %v", q.answers, q.Code)
	}
}
