package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/testbed/known"
)

// run returns what some commands print.
func (s *script) run(commands ...string) string {
	for _, command := range commands {
		s.do(strings.Fields(command), false)
		s.settle()
	}
	return s.out.String()
}

// revertWithMemory returns servers as they were before a write, and the world that had it.
// The same commands give the same memory and disks, so a second world that stops short is a snapshot of the first.
func revertWithMemory(t *testing.T) (snapshot, later *script) {
	snapshot, later = &script{t: t}, &script{t: t}
	snapshot.run("create 2", "write A 0 1")
	if out := later.run("create 2", "write A 0 1", "write A 0 2"); !strings.Contains(out, "write A 0 2: ok") {
		t.Fatal(out)
	}
	return snapshot, later
}

func TestCopiesThatArePutBackWithTheirMemoryAreStoppedByAReceipt(t *testing.T) {
	s, later := revertWithMemory(t)
	s.receipt = later.receipt
	if out := s.run("read A 0", "wait 100ms"); strings.Contains(out, "read A 0: 1") || !strings.Contains(out, "lacking") {
		t.Error(out)
	}
}

// Once any peer remembers them, the links stop these processes. This is what is left if none does.
func TestCopiesThatArePutBackWithTheirMemoryMeetNobodyWhoRemembers(t *testing.T) {
	s, _ := revertWithMemory(t)
	known.Bug(t, known.Always, strings.Contains(s.run("read A 0"), "read A 0: 1"), "a gateway that has no receipt for the write reads the older data")
}
