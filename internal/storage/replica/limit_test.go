package replica_test

import (
	"strings"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/replica"
)

const serverA cluster.NodeID = 1

// The reverted copies agree on another write, whose request had no receipt for the forgotten one.
func TestARacingWriteDoesNotPassForTheForgottenOne(t *testing.T) {
	for name, racing := range map[string][]string{"the same head": {"write A 1 7"}, "a higher head": {"write A 1 7", "write A 1 8"}} {
		t.Run(name, func(t *testing.T) {
			s, later := revertWithMemory(t)
			s.versions += 100 // a real process draws them
			s.run(racing...)
			s.receipt = later.receipt
			if out := s.run("read A 0", "wait 100ms"); strings.Contains(out, "read A 0: 1") || !s.log.record.Forked() {
				t.Error(out)
			}
		})
	}
}

// The receipt has no salt, as after an attach has held it. The secondary may be right, so it is not dropped unheard.
func TestAWriteThatIsNotAgreedDoesNotReachAReceipt(t *testing.T) {
	s, later := revertWithMemory(t)
	s.run("cut A B", "write A 1 7")
	later.receipt.Tag = 0
	s.servers[serverA].process.do(func(r *replica.Replica) {
		if r.Weigh(s.now, later.receipt) {
			t.Error("the primary took its own write for the forgotten one")
		}
	})
	if out := s.run("cut B log", "wait 5s"); s.log.record.Alone() {
		t.Error(out)
	}
}

func TestAnOnlyCopyServesOnceItsLimitIsLateAndFillsOnceItIsNamed(t *testing.T) {
	s := &script{t: t}
	s.run("create 2", "write A 0 1")
	s.limits = map[cluster.NodeID]replica.NameLimit{}
	if out := s.run("cut A B", "write A 0 2", "wait 500ms"); !s.log.record.Alone() || strings.Contains(out, "write A 0 2: ok") {
		t.Fatal(out)
	}
	survivor, before := s.log.record.Primary, s.receipt.Head
	limit := s.limits[survivor]
	if limit.Inherited != before || limit.Epoch != s.log.record.Epoch {
		t.Errorf("the limit is %+v after a receipt for %v", limit, before)
	}
	s.servers[survivor].process.do(func(r *replica.Replica) { r.LimitIsLate(s.now, limit) })
	if out := s.run("heal", "write "+names[survivor]+" 1 3", "wait 5s"); !strings.Contains(out, " 1 3: ok") || !s.log.record.Alone() {
		t.Fatal(out)
	}
	s.servers[survivor].process.do(func(r *replica.Replica) { r.LimitNamed(s.now, limit) })
	if out := s.run("wait 5s"); s.log.record.Alone() {
		t.Error(out)
	}
}

func TestTwoOfThreeCopiesServeAtOnceAndFillOnceTheirLimitIsNamed(t *testing.T) {
	s := &script{t: t}
	s.run("create 3", "write A 0 1")
	s.limits = map[cluster.NodeID]replica.NameLimit{}
	out := s.run("crash C", "write A 0 2", "wait 2s", "start C", "wait 5s")
	if !strings.Contains(out, "write A 0 2: ok") || len(s.log.record.Stale) != 1 {
		t.Fatal(out)
	}
	limit := s.limits[serverA]
	if s.receipt.Head.Compare(limit.Inherited) <= 0 || s.receipt.Since < limit.Epoch {
		t.Errorf("the write in flight has the receipt %+v, which the limit %+v does not exempt", s.receipt, limit)
	}
	s.servers[serverA].process.do(func(r *replica.Replica) { r.LimitNamed(s.now, limit) })
	if out := s.run("wait 5s"); len(s.log.record.Stale) != 0 {
		t.Error(out)
	}
}

func TestASecondaryWithARacingWriteAnswersNoHedge(t *testing.T) {
	s, later := revertWithMemory(t)
	s.versions += 100
	s.run("write A 1 7")
	var code wire.Code
	s.hedge(serverA+1, wire.IO{Epoch: s.log.record.Epoch, Seen: later.receipt}, func(q *request) { code = q.Code })
	if s.run("wait 100ms"); code != wire.Busy {
		t.Errorf("the hedge got %v", code)
	}
}
