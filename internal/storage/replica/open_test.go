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
