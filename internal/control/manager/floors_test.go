package manager

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// writeAlways has each server report its part of the first so many units of every
// volume as written just now. A head's Seq is the milliseconds since began.
func (f *fleet) writeAlways(began time.Time, perVolume int) {
	written := map[string][]wire.Floor{}
	f.leader().View(func(s *placement.State) {
		for u := range s.Units() {
			if name := s.Name(u.Primary); u.ID.Index() < perVolume {
				written[name] = append(written[name], wire.Floor{Unit: u.ID, Epoch: u.Epoch})
			}
		}
	})
	for name, floors := range written {
		n := f.nodes[name]
		n.mu.Lock()
		n.floors = func() (now []wire.Floor) {
			for _, floor := range floors {
				floor.Seq = uint64(time.Since(began).Milliseconds())
				now = append(now, floor)
			}
			return now
		}
		n.mu.Unlock()
	}
}

// unlogged returns the age of the oldest write that the log does not know of, among the volumes' first units.
func (f *fleet) unlogged(began time.Time) (oldest time.Duration) {
	f.leader().View(func(s *placement.State) {
		now := time.Since(began)
		for id := cluster.VolumeID(1); s.Volume(id) != nil; id++ {
			oldest = max(oldest, now-time.Duration(s.UnitsOf(id)[0].Floor.Seq)*time.Millisecond)
		}
	})
	return oldest
}

func TestFloorsAreLoggedInBatchesAndTakeNoEpoch(t *testing.T) {
	simulate(t, func(f *fleet) {
		var last placement.Result
		for i := range 60 {
			last = f.create(fmt.Sprint("v", i), 2)
		}
		m, began := f.leader(), time.Now()
		idle := m.counts.proposals.Load()
		time.Sleep(5 * time.Second)
		if entries := m.counts.proposals.Load() - idle; entries != 0 {
			t.Errorf("%d entries while nothing was written", entries)
		}
		f.writeAlways(began, 2)
		time.Sleep(2 * time.Second)
		before := m.counts.proposals.Load()
		for range 100 {
			if time.Sleep(100 * time.Millisecond); f.unlogged(began) > 2*time.Second {
				t.Fatalf("the log does not know of a write that is %v old", f.unlogged(began))
			}
		}
		if entries := m.counts.proposals.Load() - before; entries > 51 {
			t.Errorf("%d entries in 10 s", entries)
		}
		m.View(func(s *placement.State) {
			if s.Epoch() != last.Epoch {
				t.Errorf("the epoch went from %d to %d", last.Epoch, s.Epoch())
			}
		})
	})
}

func TestAFloorCountsOnlyFromACopyAndWithinItsUnitsEpochs(t *testing.T) {
	simulate(t, func(f *fleet) {
		id, m := cluster.UnitOf(f.create("v", 1).Volume.ID, 0), f.leader()
		var u cluster.Unit
		m.View(func(s *placement.State) { u = s.Unit(id).Unit })
		stranger := cluster.NodeID(0)
		for i := 1; stranger == 0 || u.Holds(stranger); i++ {
			stranger = f.id(fmt.Sprint("s", i))
		}
		for _, c := range []struct {
			from   cluster.NodeID
			epoch  cluster.Epoch
			counts bool
		}{{stranger, u.Epoch, false}, {u.Primary, u.Epoch + 1, false}, {u.Secondary, u.Epoch, true}} {
			floors := []wire.Floor{{Unit: id, Epoch: c.epoch, Seq: 7}}
			var first, second []wire.Floor
			var raised bool
			m.View(func(s *placement.State) { first = m.takeFloors(s, c.from, floors) })
			time.Sleep(time.Second)
			m.View(func(s *placement.State) { second, raised = m.takeFloors(s, c.from, floors), s.Unit(id).Floor.Seq == 7 })
			if len(first) != 0 || len(second) == 1 != c.counts || raised != c.counts {
				t.Errorf("%+v: confirmed %v and then %v; raised: %v", c, first, second, raised)
			}
		}
	})
}

// BenchmarkFloorsSecond is the leader's computation in one second in which 400 servers each
// report their written units, out of 396,000, and it logs and applies them. It leaves out the network and the disk.
func BenchmarkFloorsSecond(b *testing.B) {
	const servers, volumes, units = 400, 9000, 44
	m := newManager(Config{})
	l := &leader{Manager: m}
	m.leader.Store(l)
	m.state.Apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	var records []cluster.Node
	for i := 1; i <= servers; i++ {
		a := serverAddress(i)
		m.state.Apply(&placement.Command{Join: &placement.Join{From: a.Identity, Join: wire.Join{Rack: a.Rack, Boot: 1, Capacity: 1 << 50}}})
		records = append(records, m.state.Named(a.Name).Node)
	}
	m.matrix.SetNodes(records)
	for i := range volumes {
		create := &placement.Command{CreateVolume: &placement.CreateVolume{Name: fmt.Sprint("v", i), Size: units << 30, UnitSize: 1 << 30}}
		create.Placed = m.state.NewAllocator(nil).Place(create)
		m.state.Apply(create)
	}
	seq := uint64(1 << 24)
	for _, written := range []int{0, 1, 4, units} {
		b.Run(fmt.Sprint(volumes*written, " units"), func(b *testing.B) {
			var reported, logged int
			for b.Loop() {
				b.StopTimer()
				seq++
				reports := make([][]byte, servers)
				for i, n := range records {
					r := wire.Report{Joined: n.Joined, Seq: seq}
					for _, u := range m.state.Held(n.ID) {
						if u.Primary == n.ID && u.ID.Index() < written {
							r.Status.Floors = append(r.Status.Floors, wire.Floor{Unit: u.ID, Epoch: u.Epoch, Seq: seq})
						}
					}
					reports[i] = wire.Marshal(r)
					reported += len(reports[i])
				}
				b.StartTimer()
				for i, n := range records {
					if _, code := m.takeReport(time.Duration(seq), n.Identity, cluster.Credential{}, reports[i]); code != wire.OK {
						b.Fatal(code)
					}
				}
				for floors := range slices.Chunk(l.floors.prune(m.state), floorsPerEntry) {
					entry := (&placement.Command{Floors: floors}).Encode()
					if _, err := (machine{m}).Apply(seq, entry); err != nil {
						b.Fatal(err)
					}
					l.floors.remove(floors)
					logged += len(entry)
				}
			}
			b.ReportMetric(float64(reported)/float64(b.N), "B/reports")
			b.ReportMetric(float64(logged)/float64(b.N), "B/log")
		})
	}
}
