package replica_test

import (
	"strings"
	"testing"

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
	known.Bug(t, known.Always, s.log.record.Primary != 3, "C has forked, and cannot take the log")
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

// relievesAfterSweeps has B store a write that A does not, sweeps B's tail after a fault of A's, and has B take over and then die.
func relievesAfterSweeps(t *testing.T, fault ...string) bool {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "hang A unnoticed", "write A 0 2")
	for _, command := range fault {
		s.do(strings.Fields(command), false)
	}
	s.do([]string{"sweep"}, false)
	s.do([]string{"sweep"}, false)
	s.do([]string{"crash", "A"}, false)
	s.play("lose A", "resume A", "wait 20ms", "hint B", "wait 200ms", "write B 1 3")
	if !strings.Contains(s.out.String(), "write B 1 3: ok") || !s.log.record.HasDeputy() {
		t.Fatalf("B has not taken over with a deputy\n%s", &s.out)
	}
	s.play("crash B", "start A", "wait 20ms", "hint A", "wait 200ms", "read A 1")
	return strings.Contains(s.out.String(), "read A 1: 3")
}

func TestASecondaryKeepsItsTailForAPrimaryThatHasRestarted(t *testing.T) {
	if !relievesAfterSweeps(t, "crash A", "start A") {
		t.Error("the log begins above A's disk")
	}
}

// No client waits any longer, or its gateway's hints would keep the tail.
func TestASecondaryKeepsItsTailForAPrimaryWhoseDiskHangs(t *testing.T) {
	known.Bug(t, known.Always, !relievesAfterSweeps(t), "the log begins above A's disk")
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
	known.Bug(t, known.Always, s.log.record.Primary != 2, "B waits for an entry that its own disk has")
}
