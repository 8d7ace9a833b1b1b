package overload

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestAResyncEndsThoughWritersOutrunItsPort(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		size, unit, port, depth int64
		think, within           time.Duration
	}{
		"each unit has a backlog":         {size: 96 * sim.MiB, unit: 24 * sim.MiB, port: 12 * sim.MiB, depth: 4, think: 100 * time.Millisecond, within: 39 * time.Second},
		"ten seconds of it are in flight": {size: 32 * sim.MiB, unit: 32 * sim.MiB, port: sim.MiB, depth: 12, think: 2 * time.Second, within: 200 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellOn(t, pairOfServers, admin.NewVolume{Size: c.size, UnitSize: c.unit}, func(s *sim.Story) {
				client := s.Connect("w1", "g1")
				s.Must(s.Kill(s.B))
				s.Fill(client, c.size/sim.MiB, 1)
				s.Net.Throttle(s.B, c.port)
				s.Must(s.Start(s.B))

				var over atomic.Bool
				var count atomic.Int64
				var writers sync.WaitGroup
				defer writers.Wait()
				defer over.Store(true)
				for range c.depth {
					writers.Go(func() {
						for data := sim.ChunkOf(2); !over.Load(); time.Sleep(c.think) {
							err := client.Write(data, count.Add(13)*sim.MiB%c.size)
							if err != nil {
								s.Error("a write failed:", err)
							}
						}
					})
				}
				began := time.Now()
				s.AwaitWithin(c.within, "the resync", func() bool { return s.Status().Units.Degraded == 0 })
				s.Log("it took", time.Since(began).Round(time.Second))
			})
		})
	}
}
