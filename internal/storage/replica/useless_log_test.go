package replica_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"causeway/internal/testbed/known"
)

// C has a write that B lacks. B drops A and then C before it has heard from either.
func TestTheLastOfThreeCopiesToBeDroppedRelievesItsPrimary(t *testing.T) {
	s := &script{t: t}
	s.play("create 3", "deputies 100", "write A 0 1", "cut A log", "cut C log", "cut A B", "write A 0 2", "crash A", "cut B C",
		"log down A", "log down C", "hint B", "wait 2s", "write B 1 3")
	if !strings.Contains(s.out.String(), "write B 1 3: ok") || !s.log.record.MayRelieve(3) {
		t.Fatalf("B has not gone on with a deputy for C\n%s", &s.out)
	}
	s.play("crash B", "heal", "log up C", "log down B", "hint C", "wait 2s")
	known.Bug(t, known.Always, s.log.record.Primary != 3, "C has forked, and waits for an operator")
	if s.play("log accept C", "wait 100ms", "read C 1"); !strings.Contains(s.out.String(), "read C 1: 3") {
		t.Errorf("C was accepted without the logged write\n%s", &s.out)
	}
}

// B has a write that A lacks, and neither has a tail.
func TestCopiesThatDifferAfterARestartPutNoWriteOnOneDisk(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "hang A unnoticed", "write A 0 2", "crash A", "crash B", "resume A")
	for _, command := range []string{"start A", "start B", "pause B"} {
		s.do(strings.Fields(command), false)
	}
	s.play("wait 2s")
	record := s.log.record
	if len(record.InSync) != 1 {
		t.Fatalf("no copy has been dropped\n%s", &s.out)
	}
	known.Bug(t, known.Always, !record.HasDeputy(), "the log approves one disk during the refill")
}

// relievesAfterSweeps has B store a write that A does not, has B's tail swept, and has B take over and then die.
func relievesAfterSweeps(t *testing.T, sweep func(*script)) bool {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "hang A unnoticed", "write A 0 2")
	sweep(s)
	s.do([]string{"crash", "A"}, false)
	s.play("lose A", "resume A", "wait 20ms", "hint B", "wait 200ms", "write B 1 3")
	if !strings.Contains(s.out.String(), "write B 1 3: ok") || !s.log.record.HasDeputy() {
		t.Fatalf("B has not taken over with a deputy\n%s", &s.out)
	}
	s.play("crash B", "start A", "wait 20ms", "hint A", "wait 200ms", "read A 1")
	return strings.Contains(s.out.String(), "read A 1: 3")
}

func TestASecondaryKeepsItsTailForAPrimaryThatHasRestarted(t *testing.T) {
	restartAndSweep := func(s *script) {
		for _, command := range []string{"crash A", "start A", "sweep", "sweep"} {
			s.do(strings.Fields(command), false)
		}
	}
	if !relievesAfterSweeps(t, restartAndSweep) {
		t.Error("the log begins above A's disk")
	}
}

// No client waits any longer, or its gateway's hints would keep the tail. A server sweeps once a second.
func TestASecondaryKeepsItsTailForAPrimaryWhoseDiskHangs(t *testing.T) {
	for _, firstAfter := range []time.Duration{0, 300 * time.Millisecond, time.Second} {
		if !relievesAfterSweeps(t, func(s *script) {
			s.play(fmt.Sprint("wait ", firstAfter), "sweep", "wait 1s", "sweep", "wait 1s", "sweep")
		}) {
			t.Errorf("with a first sweep after %v, the log begins above A's disk", firstAfter)
		}
	}
}

// The log has three writes that A never stored. B takes them, and restarts before it can take over.
func TestACopyThatRestartsBeforeItsReliefBeginsItsLogAtTheOldPrimarysHead(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut A B", "write A 0 2", "wait 20ms",
		"hang A unnoticed", "write A 1 9", "write A 3 9", "write A 4 9", "leaderless", "crash A", "resume A", "heal", "wait 20ms", "hint B", "wait 100ms")
	if s.servers[2].disk.values[4] != 9 || s.log.record.Primary != 1 {
		t.Fatalf("B has not just taken the log\n%s", &s.out)
	}
	s.play("crash B", "start B", "leader", "wait 20ms", "hint B", "wait 200ms", "write B 2 3")
	if !strings.Contains(s.out.String(), "write B 2 3: ok") {
		t.Fatalf("B has not taken over\n%s", &s.out)
	}
	s.play("crash B", "start A", "wait 20ms", "hint A", "wait 200ms", "read A 2")
	if !strings.Contains(s.out.String(), "read A 2: 3") {
		t.Errorf("A has not taken over with the write\n%s", &s.out)
	}
}

// B has every write on its disk, and wants the log only for its tail.
func TestACopyThatHasTakenTheLogRelievesThoughItsLastEntryCannotBeRead(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut A B", "write A 0 2", "wait 20ms",
		"leaderless", "crash A", "heal", "wait 20ms", "hint B", "wait 100ms")
	if s.servers[2].disk.values[0] != 2 || s.log.record.Primary != 1 {
		t.Fatalf("B has not just taken the log\n%s", &s.out)
	}
	deputy := s.servers[s.log.record.Deputy.Server]
	end, _ := deputy.deputyLog.End()
	deputy.badEntry = end.Head.Seq
	s.play("crash B", "start B", "leader", "wait 20ms", "hint B", "wait 200ms", "hint B", "wait 200ms")
	if s.play("read B 0"); !strings.Contains(s.out.String(), "read B 0: 2") {
		t.Errorf("B waits for an entry that its own disk has\n%s", &s.out)
	}
}

// B's refill ends with a write that A never stores. B has no tail, and its own deputy must get that write all the same.
func TestACopyThatRelievesJustAfterItsRefillBeginsItsLogAtTheOldPrimarysHead(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "save B", "write A 0 2", "sweep", "sweep", "crash B", "restore B", "write A 0 3", "wait 1s")
	a, b := s.servers[1], s.servers[2]
	s.do([]string{"start", "B"}, false)
	for ticks := 0; ticks < 100 && b.disk.values[0] != 3; {
		if !s.deliver(0) && !a.sync() && !b.sync() && !s.servers[4].sync() {
			s.tick()
			ticks++
		}
	}
	for _, command := range []string{"leaderless", "hang A unnoticed", "write A 3 9"} {
		s.do(strings.Fields(command), false)
	}
	s.play("wait 100ms")
	if !a.process.replica.Requires(2) || a.disk.head.Compare(b.disk.head) >= 0 || b.process.inTail > 0 {
		t.Fatalf("B has no catch-up point beyond A's disk\n%s", &s.out)
	}
	s.do([]string{"crash", "A"}, false)
	s.play("lose A", "resume A", "leader", "wait 20ms", "hint B", "wait 200ms", "write B 2 3")
	if !strings.Contains(s.out.String(), "write B 2 3: ok") {
		t.Fatalf("B has not taken over\n%s", &s.out)
	}
	s.play("crash B", "start A", "wait 20ms", "hint A", "wait 200ms", "read A 2")
	if !strings.Contains(s.out.String(), "read A 2: 3") {
		t.Errorf("A has not taken over with the write\n%s", &s.out)
	}
}
