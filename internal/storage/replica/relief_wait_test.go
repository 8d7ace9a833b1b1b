package replica_test

import (
	"testing"

	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

// primaryDies leaves a write that only A and the deputy have, kills A, and has a client wait at B.
func primaryDies(t *testing.T, cut string) (s *script, b *process) {
	s = &script{t: t}
	s.play("create 2", "deputies 100", "write A 0 1", "cut A B", "write A 0 2", "wait 2s", cut, "crash A", "wait 20ms", "hint B", "wait 100ms")
	if !s.log.record.MayRelieve(2) {
		t.Fatalf("B has no log to take\n%s", &s.out)
	}
	return s, s.servers[2].process
}

func saysItCannotRelieve(p *process) bool {
	var status wire.Status
	p.replica.Report(&status)
	return len(status.LogsTaken) > 0
}

// Status offers a loss on that word.
func TestACopySaysThatItCannotRelieveOnlyOnceItIsShownAWriteThatItLacks(t *testing.T) {
	s, b := primaryDies(t, "cut B log")
	if b.replica.TakesLog() {
		t.Fatalf("B has not taken the log\n%s", &s.out)
	}
	if s.play("wait 5s"); saysItCannotRelieve(b) {
		t.Errorf("B has every write and only waits for the managers, but says that it cannot take over\n%s", &s.out)
	}
	later, _ := b.disk.State(s.log.record.ID)
	later.Seq++
	b.do(func(r *replica.Replica) { r.Weigh(s.now, wire.Receipt{Head: later, Since: later.Epoch}) })
	if !saysItCannotRelieve(b) {
		t.Errorf("B lacks a write that a manager knows of, and does not say that it cannot take over\n%s", &s.out)
	}
}

func TestACopyThatWaitsForItsPageDoesNoWork(t *testing.T) {
	s, b := primaryDies(t, "cut B D")
	if !b.replica.TakesLog() || b.wantsTick {
		t.Fatalf("B takes the log: %v, and wants a tick: %v\n%s", b.replica.TakesLog(), b.wantsTick, &s.out)
	}
	s.play("wait 1s")
	b.replica.Hint(s.now, false)
	if out := b.replica.Next(); out != nil || !b.replica.Awaited() {
		t.Errorf("a hint has led to %#v, and the unit is awaited: %v", out, b.replica.Awaited())
	}
	if s.play("heal B D", "hint B", "wait 100ms", "hint B", "wait 100ms"); s.log.record.Primary != 2 {
		t.Errorf("B has not taken over\n%s", &s.out)
	}
}
