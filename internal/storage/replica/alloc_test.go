package replica_test

import (
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/storage/replica"
)

// Every request passes through here, on each copy.
func TestRequestsAllocateNothing(t *testing.T) {
	w := newWorld(3)
	w.settle()
	data, answered := value(1).data(), 0
	var q replica.Request
	// run carries out a server's outputs at once, with nothing in between.
	var run func(s *server)
	run = func(s *server) {
		r := s.process.replica
		for out := r.Next(); out != nil; out = r.Next() {
			switch out := out.(type) {
			case *replica.Send:
				follower := w.servers[out.To]
				follower.process.replica.Apply(&replica.Change{Apply: out.Msg, From: "A", Data: out.Data, Call: &q})
				run(follower)
				r.Acked(out.Msg.Session, out.Msg.Index)
			case *replica.Confirm:
				r.Confirmed(out.Session, out.UpTo, wire.SessionOpen)
			case replica.Read:
				r.ReadDone(out.Request, wire.OK)
			case replica.Answer:
				if out.Code == wire.OK && out.Forgotten() {
					answered++
				}
			}
		}
		if len(s.disk.pending) > 0 {
			s.disk.pending = s.disk.pending[:0]
			r.Durable()
			run(s)
		}
	}
	const runs = 100
	var seq uint64
	allocs := testing.AllocsPerRun(runs, func() {
		seq++
		for _, op := range [...]wire.IOOp{wire.Write, wire.Read} {
			q = replica.Request{Gateway: names[gateway], IO: wire.IO{Op: op, Epoch: w.log.epoch, Length: cluster.BlockSize}}
			if op == wire.Write {
				q.Data.B, q.IO.Writer = data, writers.Stamp{Generation: 1, Seq: seq, LowWater: seq}
			}
			w.servers[1].process.replica.Request(&q)
			run(w.servers[1])
		}
	})
	if allocs > 0 || answered != 2*(runs+1) {
		t.Errorf("a write and a read took %v allocations, and %d of %d were answered", allocs, answered, 2*(runs+1))
	}
}
