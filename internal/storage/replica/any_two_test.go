package replica_test

import (
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/storage/replica"
)

var firstSeed = flag.Int("first", 0, "the first seed of TestAnyTwoOfTheCopiesAndTheDeputyServe")

// TestAnyTwoOfTheCopiesAndTheDeputyServe plays faults until some instant at which a deputy is named. It then kills one of
// the three servers for good, and requires that the other two serve every acknowledged write within 10 s.
//
// To see all that a seed does: go test -v -run 'TestAnyTwoOfTheCopiesAndTheDeputyServe/seed_17$'
func TestAnyTwoOfTheCopiesAndTheDeputyServe(t *testing.T) {
	t.Parallel()
	outcomes := map[string]int{}
	for seed := *firstSeed; seed < *firstSeed+10**seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			r := newRun(t, 2, uint64(seed))
			r.verbose, r.logLimit, r.confirmsInOrder = testing.Verbose(), 1<<20, true
			defer func() {
				if testing.Verbose() {
					t.Log(r.out.String())
				}
			}()
			outcomes[r.killOneOfThree()]++
		})
	}
	t.Log(outcomes)
	if served := outcomes["served"]; served < 5**seeds && !testing.Verbose() {
		t.Errorf("only %d runs came as far as the check: %v", served, outcomes)
	}
}

// B has a write that A has neither stored nor logged as it crashes. A must not give that write's head to another.
func TestADroppedCopyRelievesAPrimaryThatRestartedBeforeItsLogBegan(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "busy", "deputies 100", "write A 0 1", "hang B unnoticed", "write A 0 2", "cut A B", "cut B log", "resume B")
	for s.tick(); !s.log.record.HasDeputy() && s.deliver(0); {
	}
	s.do([]string{"crash", "A"}, false)
	s.do([]string{"lose", "A"}, false)
	if !s.log.record.HasDeputy() {
		t.Fatalf("no deputy was named\n%s", &s.out)
	}
	s.play("start A", "wait 100ms", "write A 1 3")
	if strings.Contains(s.out.String(), "write A 1 3: ok") {
		t.Fatalf("A has gone on without a word from B\n%s", &s.out)
	}
	for s.do([]string{"heal", "A", "B"}, false); !strings.Contains(s.out.String(), "A meets B") && (s.deliver(0) || s.servers[2].sync()); {
	}
	s.play("cut A B", "wait 100ms")
	if !strings.Contains(s.out.String(), "write A 1 3: ok") || !s.log.record.HasDeputy() {
		t.Fatalf("A has not gone on with its deputy\n%s", &s.out)
	}
	s.play("crash A", "heal", "wait 20ms", "hint B", "wait 200ms", "read B 1")
	if s.log.record.Primary != 2 || !strings.Contains(s.out.String(), "read B 1: 3") {
		t.Errorf("B has not taken over with the write\n%s", &s.out)
	}
}

// killOneOfThree returns "served", or why the unit may wait.
func (r *run) killOneOfThree() string {
	faultEvery, restarts, shortTerms := 30<<r.rand.IntN(4), r.rand.IntN(2) == 0, r.rand.IntN(2) == 0
	for left, steps := r.rand.IntN(1<<r.rand.IntN(11)), 0; left > 0 || !r.log.record.HasDeputy(); steps++ {
		if steps == 20_000 {
			return "no deputy"
		}
		if r.log.record.HasDeputy() {
			left--
		}
		switch rec := r.log.record; {
		case r.rand.IntN(faultEvery) == 0:
			r.plainFault(restarts)
		case shortTerms && r.rand.IntN(60) == 0:
			r.heal()
			r.standStill(r.servers[rec.Primary])
		case shortTerms && r.rand.IntN(8) == 0:
			if p := r.servers[slices.Concat(rec.InSync[1:], rec.Stale)[0]].process; p != nil {
				r.hint(p, false)
			}
		default:
			r.step()
		}
		r.checkCopies()
	}
	rec := r.log.record
	victim := r.servers[[]cluster.NodeID{rec.Primary, rec.Primary, rec.Stale[0], rec.Deputy.Server}[r.rand.IntN(4)]]
	r.printf("%s is lost", names[victim.id])
	if victim.process != nil {
		r.messages = slices.DeleteFunc(r.messages, func(m *message) bool { return m.from == victim.id && r.rand.IntN(2) == 0 })
		victim.crash()
	}
	if r.servesWithout(victim) {
		return "served"
	}
	excuse := r.excuse(victim)
	if excuse == "" {
		r.t.Fatalf("without %s, the unit is not served\n%s", names[victim.id], r.tail())
	}
	return excuse
}

func (r *run) tail() string {
	lines := strings.Split(r.out.String(), "\n")
	return strings.Join(lines[max(len(lines)-8, 0):], "\n")
}

// plainFault is fault without old disks.
func (r *run) plainFault(restarts bool) {
	s := r.anyServer()
	if r.rand.IntN(5) == 0 {
		r.standStill(s)
		return
	}
	clear(r.saved[:])
	r.faultOf(s, restarts)
}

// standStill cuts a server off from all others, as a pause does.
func (r *run) standStill(s *server) {
	for other := cluster.NodeID(1); other <= theLog; other++ {
		r.cut(s.id, other)
	}
}

// servesWithout ends every other fault, and reports whether all blocks can then be written and read.
func (r *run) servesWithout(victim *server) bool {
	clear(r.cuts)
	for _, s := range r.servers[1:] {
		if s.hung = false; s.process == nil && s != victim {
			s.start()
		}
	}
	for range 10 * time.Second / replica.TickEvery {
		r.tick()
		r.reads = 0
		for block := range blocks {
			r.read(block, r.log.record)
		}
		r.settle()
		readsAll := r.reads >= blocks
		for block := range blocks {
			if readsAll || r.writing[block] != nil {
				r.write(block, r.log.record)
			}
		}
		r.settle()
		if r.checkCopies(); readsAll && r.writing == [blocks]*write{} {
			return true
		}
		for _, s := range r.servers[1:] {
			if s.process != nil {
				r.hint(s.process, true)
			}
		}
	}
	return false
}

// excuse names the documented case in which the unit waits, or returns "".
func (r *run) excuse(victim *server) string {
	rec := r.log.record
	restartedSince := func(id cluster.NodeID, epoch cluster.Epoch) bool { return r.log.nodes[id].Joined > epoch }
	inDoubt := func(id cluster.NodeID) bool {
		p := r.servers[id].process
		if p == nil || p.replica == nil {
			return false
		}
		_, follows := p.replica.Following() // a late Open of the victim's hides the doubt
		return p.replica.InDoubt() || follows && restartedSince(id, 1) && !rec.Current(id)
	}
	switch {
	case !rec.HasDeputy() && rec.Alone() && rec.Primary == victim.id:
		return "the log has approved one disk"
	case !slices.ContainsFunc(rec.InSync, func(id cluster.NodeID) bool { return id != victim.id && !inDoubt(id) }) && !slices.Equal(rec.InSync, []cluster.NodeID{victim.id}):
		return "every current copy has restarted"
	case !rec.HasDeputy():
		return ""
	case restartedSince(rec.Deputy.Server, rec.Deputy.Joined):
		return "the deputy has restarted"
	}
	end, _ := r.servers[rec.Deputy.Server].deputyLog.End()
	hasEntered, listed := end.Head.Epoch >= rec.Deputy.Named, r.servers[rec.Primary].disk.pendingReplicas
	lists := func(id cluster.NodeID) bool {
		return listed.Epoch >= rec.Deputy.Named && slices.Contains(listed.Servers, id)
	}
	isPartner := !hasEntered && !lists(rec.Primary) || lists(rec.Stale[0])
	switch {
	case !hasEntered && inDoubt(rec.Stale[0]):
		return "the dropped copy has restarted, and the primary has answered nothing"
	case isPartner && victim.id == rec.Stale[0] && inDoubt(rec.Primary):
		return r.goesOnOnceDeclaredLost(victim)
	}
	return ""
}

// goesOnOnceDeclaredLost requires that a restarted primary which waits for its partner has lost nothing.
func (r *run) goesOnOnceDeclaredLost(partner *server) string {
	r.log.changeNode(partner.id, func(n *cluster.Node) { n.Diskless = true })
	if !r.servesWithout(partner) {
		return ""
	}
	return "the primary restarted while the other copy was its partner"
}

// B's catch-up point follows a write that A never stores. B's own deputy must get that write, or A could not relieve B in turn.
func TestACopyThatRelievesJustAfterItsCatchUpPointBeginsItsLogAtTheOldPrimarysHead(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut A B", "write A 0 2", "wait 20ms", "leaderless", "cut A D", "write A 1 9")
	a := s.servers[1]
	s.do([]string{"heal", "A", "B"}, false)
	for s.tick(); !slices.Contains(a.disk.pendingReplicas.Servers, 2) && (s.deliver(0) || a.sync() || s.servers[2].sync()); {
	}
	s.play("hang A unnoticed", "wait 20ms")
	if !a.process.replica.Requires(2) || a.disk.head == s.servers[2].disk.head {
		t.Fatalf("B has no catch-up point beyond A's disk\n%s", &s.out)
	}
	s.do([]string{"crash", "A"}, false)
	s.play("lose A", "resume A", "heal", "leader", "wait 20ms", "hint B", "wait 200ms", "write B 2 3")
	if !strings.Contains(s.out.String(), "write B 2 3: ok") {
		t.Fatalf("B has not taken over\n%s", &s.out)
	}
	s.play("crash B", "start A", "wait 20ms", "hint A", "wait 200ms", "read A 2")
	if !strings.Contains(s.out.String(), "read A 2: 3") {
		t.Errorf("A has not taken over with the write\n%s", &s.out)
	}
}
