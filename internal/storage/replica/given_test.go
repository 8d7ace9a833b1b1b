package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/testbed/known"
)

// B's disk is full only for the moment in which a write arrives. So its answer to A's question does not say that it is.
func TestAPrimaryDoesNotStoreAWriteThatItsSecondaryHoldsBack(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut B log", "disk B spent")
	a, b := s.servers[1], s.servers[2]
	s.do(strings.Fields("write A 1 2"), false)
	s.deliver(0) // the request
	s.deliver(0) // the change
	s.play("disk B roomy")
	if len(b.disk.pending) > 0 || b.disk.head.Seq != 1 {
		t.Fatalf("B's store has taken the write\n%s", &s.out)
	}
	if a.disk.head != b.disk.head {
		t.Errorf("A has stored %s, and B only %s", headText(a.disk.head), headText(b.disk.head))
	}
	if s.play("wait 20ms"); !strings.Contains(s.out.String(), "write A 1 2: ok") {
		t.Errorf("the write is not acknowledged\n%s", &s.out)
	}
}

// D confirms a late write, A stores it, and D's disk then fails to. B relieves A before A has heard of that.
func TestAPrimaryWhoseDeputyFailedToWriteAChangeRelievesItsSuccessor(t *testing.T) {
	s := &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut A B", "write A 0 2", "wait 40ms", "hang D unnoticed", "write A 1 9", "wait 20ms")
	s.play("cut A D log")
	s.servers[4].deputyLog.crash() // as a failed write leaves it, with the process running
	s.play("resume D", "hint B", "wait 200ms", "write B 2 3")
	if !strings.Contains(s.out.String(), "write B 2 3: ok") || !s.log.record.MayRelieve(1) {
		t.Fatalf("B has not gone on with a deputy for A\n%s", &s.out)
	}
	s.play("crash B", "heal", "log down B", "hint A", "wait 2s")
	known.Bug(t, known.Always, s.log.record.Primary != 1, "A has forked, and waits for an operator")
	if s.play("log accept A", "wait 100ms", "read A 2"); !strings.Contains(s.out.String(), "read A 2: 3") {
		t.Errorf("A was accepted without the logged write\n%s", &s.out)
	}
}
