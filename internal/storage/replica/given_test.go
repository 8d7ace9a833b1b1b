package replica_test

import (
	"strings"
	"testing"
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
