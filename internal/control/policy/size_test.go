package policy

import (
	"fmt"
	"runtime"
	"testing"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// BenchmarkSize times a manager's work with 1,600 servers on 400 machines and 120 gateways, at 2.5 PB and at 10.
func BenchmarkSize(b *testing.B) {
	s := placement.New()
	apply := func(c *placement.Command) {
		if result := s.Apply(c); result.Err != nil {
			b.Fatal(result.Err)
		}
	}
	apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	for i := range 1720 {
		j := &placement.Join{From: cluster.Identity{Name: fmt.Sprint("n", i), Role: cluster.Gateway}, Join: wire.Join{Boot: 1}}
		if i < 1600 {
			j.From.Role, j.Rack, j.MachineName, j.Capacity = cluster.Server, fmt.Sprint("r", i%20), fmt.Sprint("h", i%400), 16<<40
		}
		apply(&placement.Command{Join: j})
	}
	creation := func(size int64) *placement.Command {
		layout, _ := s.UsualLayouts(size)
		c := &placement.Command{CreateVolume: &placement.CreateVolume{
			Name: fmt.Sprint("v", s.Epoch()), Size: size, UnitSize: layout.UnitSize, Stripe: layout.Stripe}}
		c.Placed = s.NewAllocator(nil).Place(c)
		return c
	}
	for _, volumes := range []int{2250, 9000} {
		for s.Counts().Volumes < volumes {
			apply(creation(1.112e12))
		}
		snapshot := s.Snapshot()
		full, _ := s.Delta(1720, 0)
		encoded := wire.Marshal(full)
		planner := New(s, matrix.New(), 1, 0)
		for _, work := range []struct {
			name string
			do   func()
		}{
			{"placing 2 TB", func() { creation(2e12) }},
			{"status with no reports", func() { planner.Status() }},
			{"judging one volume", func() { planner.ServiceOf(1) }},
			{"freezing the state", func() { s.Freeze() }},
			{"encoding the state", func() { s.Snapshot() }},
			{"compressing it", func() { wire.Compress(snapshot) }},
			{"restoring it", func() { _ = placement.New().Restore(snapshot) }},
			{"a server's first delta", func() { s.Delta(1, 0) }},
			{"a gateway's", func() { d, _ := s.Delta(1720, 0); wire.Marshal(d) }},
			{"decoding that", func() { _ = wire.Unmarshal(encoded, new(cluster.Delta)) }},
		} {
			b.Run(fmt.Sprint(s.Counts().Units, " units/", work.name), func(b *testing.B) {
				for b.Loop() {
					work.do()
				}
			})
		}
		b.Logf("a snapshot has %d MiB, or %d compressed, and a gateway's first delta %d", len(snapshot)>>20, len(wire.Compress(snapshot))>>20, len(encoded)>>20)
		var memory runtime.MemStats
		runtime.GC()
		runtime.GC() // which empties the pools
		runtime.ReadMemStats(&memory)
		b.Logf("%d units take %d MiB", s.Counts().Units, memory.HeapAlloc>>20)
	}
}
