package manager

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/control/policy"
)

// BenchmarkBurst has 9,000 operators create a volume each, and then 9,000
// clients get a generation each, in real time, with disks that sync in 2 ms.
func BenchmarkBurst(b *testing.B) {
	const burst = 9000
	f := newFleet(b, 40, 12)
	defer f.crashAll()
	var creating, generating time.Duration
	all := func(f func(int)) time.Duration {
		var calls sync.WaitGroup
		began := time.Now()
		for i := range burst {
			calls.Go(func() { f(i) })
		}
		calls.Wait()
		return time.Since(began)
	}
	for round := 0; b.Loop(); round++ {
		ids := make([]cluster.VolumeID, burst)
		creating += all(func(i int) { ids[i] = f.create(fmt.Sprint("v", round, "-", i), 1).Volume.ID })
		generating += all(func(i int) {
			if _, err := f.nodes[fmt.Sprint("g", i%12+1)].Register(context.Background(), wire.Register{Volume: ids[i]}); err != nil {
				b.Error(err)
			}
		})
	}
	b.ReportMetric(creating.Seconds()/float64(b.N), "s/creations")
	b.ReportMetric(generating.Seconds()/float64(b.N), "s/generations")
}

// BenchmarkStormSecond is the leader's computation in one second in which half
// of 400 x 120 links flap and the fleet uses its whole budget of reports. It
// leaves out the network and TLS.
func BenchmarkStormSecond(b *testing.B) {
	const servers, gateways, reportsPerTick = 400, 120, 110
	m := newManager(Config{})
	m.state.Apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	random := rand.New(rand.NewPCG(1, 1))
	for i := 1; i <= servers+gateways; i++ {
		a := addressOf(fmt.Sprint("g", i), cluster.Gateway)
		if i <= servers {
			a = serverAddress(i)
		}
		m.state.Apply(&placement.Command{Join: &placement.Join{From: a.Identity, Join: wire.Join{Rack: a.Rack, Boot: 1, Capacity: 1 << 50}}})
	}
	for i := range 9000 {
		create := &placement.Command{CreateVolume: &placement.CreateVolume{Name: fmt.Sprint("v", i), Size: 1 << 30, UnitSize: 1 << 30}}
		create.Placed = m.state.NewAllocator(nil).Place(create)
		m.state.Apply(create)
	}
	var records []cluster.Node
	for _, n := range m.state.Nodes() {
		records = append(records, n.Node)
	}
	m.matrix.SetNodes(records)
	planner := policy.New(m.state, m.matrix, 1, 0)
	var now time.Duration
	var seq uint64
	for b.Loop() {
		for range time.Second / policy.Tick {
			now += policy.Tick
			for range reportsPerTick {
				b.StopTimer()
				seq++
				n := records[seq%uint64(len(records))]
				r := wire.Report{Joined: n.Joined, Seq: seq}
				for _, other := range records {
					if other.Role != n.Role {
						r.Cells.Set(other.ID, cluster.Up+cluster.Cell((n.ID+other.ID)%2)*cluster.Cell(random.IntN(2)))
					}
				}
				encoded := wire.Marshal(r)
				b.StartTimer()
				if _, code := m.takeReport(now, n.Identity, cluster.Credential{Identity: n.Identity}, encoded); code != wire.OK {
					b.Fatal(code)
				}
			}
			if c := planner.Step(now); c != nil {
				planner.Prepare(now, time.Time{}, c)
				m.state.Apply(c)
			}
		}
	}
}
