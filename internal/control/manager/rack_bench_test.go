package manager

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// fullFleet is 400 servers in 20 racks, with 9,000 volumes of 44 units. Two gateways stand for all, which get the same deltas.
type fullFleet struct {
	*fleet
	rack []string // the one that is lost
}

func newFullFleet(b *testing.B) *fullFleet {
	const servers, racks, volumes = 400, 20, 9000
	f := &fullFleet{fleet: newFleet(b, 0, 2)}
	var all sync.WaitGroup
	for i := range servers {
		a := addressOf(fmt.Sprint("s", i+1), cluster.Server)
		if a.Rack = fmt.Sprint("r", i%racks); i%racks == racks-1 {
			f.rack = append(f.rack, a.Name)
		}
		all.Go(func() {
			if err := f.join(a, wire.Join{}, nil); err != nil {
				b.Error(err)
			}
		})
	}
	all.Wait()
	var made atomic.Int64
	for range 64 {
		all.Go(func() {
			for i := made.Add(1); i <= volumes; i = made.Add(1) {
				f.createOnAnyLeader(fmt.Sprint("v", i), 44)
			}
		})
	}
	all.Wait()
	time.Sleep(5 * time.Second) // for the nodes to hear of them
	return f
}

// createOnAnyLeader is create for real time, in which a busy machine may change the leader.
func (f *fleet) createOnAnyLeader(name string, units int64) {
	for created := false; !created; {
		m := f.leader()
		_, _ = m.Propose(context.Background(), &placement.Command{CreateVolume: &placement.CreateVolume{Name: name, Size: units << 30, UnitSize: 1 << 30}})
		m.View(func(s *placement.State) { created = s.VolumeNamed(name) != nil })
	}
}

// askAll has every server outside the rack ask for a change of each unit that it shares with one inside, until none is left.
func (f *fullFleet) askAll(kind wire.ChangeKind, cause wire.Cause, isDue func(*placement.Unit) bool) {
	for {
		changes := map[[2]string]*wire.Change{}
		m := f.leader()
		for _, lost := range f.rack {
			m.View(func(s *placement.State) {
				partner := s.Named(lost).ID
				for u := range s.EachHeld(partner) {
					if pair := [2]string{s.Name(u.Other(partner)), lost}; isDue(u) {
						if changes[pair] == nil {
							changes[pair] = &wire.Change{Kind: kind, Cause: cause, Partner: partner}
						}
						changes[pair].Claims = append(changes[pair].Claims, wire.Claim{Unit: u.ID, Epoch: u.Epoch})
					}
				}
			})
		}
		if len(changes) == 0 {
			return
		}
		var asking sync.WaitGroup
		for pair, c := range changes {
			asking.Go(func() {
				ctx, cancel := context.WithTimeout(context.Background(), wire.ChangeWait)
				defer cancel()
				_, _ = f.nodes[pair[0]].Change(ctx, *c)
			})
			time.Sleep(4 * time.Millisecond) // as the idle units' pairs spread theirs
		}
		asking.Wait()
	}
}

// timeChanges has one server change one unit again and again until ctx ends. It times each answer, and the news at the other copy.
func (f *fullFleet) timeChanges(ctx context.Context) (answered, delivered []time.Duration) {
	var unit cluster.Unit
	var primary, secondary *node
	f.leader().View(func(s *placement.State) {
		for u := range s.Units() {
			if !slices.Contains(f.rack, s.Name(u.Primary)) && !slices.Contains(f.rack, s.Name(u.Secondary)) {
				unit, primary, secondary = u.Unit, f.nodes[s.Name(u.Primary)], f.nodes[s.Name(u.Secondary)]
				return
			}
		}
	})
	for wait.Sleep(ctx, 50*time.Millisecond) {
		began := time.Now()
		for asked := unit.Epoch; unit.Epoch == asked; {
			changed, _ := primary.Change(context.Background(), wire.Change{Kind: wire.Renew, Claims: []wire.Claim{{Unit: unit.ID, Epoch: asked}}})
			if len(changed.Units) > 0 {
				unit = changed.Units[0]
			}
		}
		answered = append(answered, time.Since(began))
		for secondary.View().Epoch < unit.Epoch {
			time.Sleep(time.Millisecond)
		}
		delivered = append(delivered, time.Since(began))
	}
	return answered, delivered
}

// BenchmarkLostRack times one unit's changes, in real time, while a rack's 40,000 units go on alone and come back.
// An operator asks for the status each second.
func BenchmarkLostRack(b *testing.B) {
	f := newFullFleet(b)
	defer f.crashAll()
	everybody := slices.Concat(slices.Collect(maps.Keys(f.nodes)), slices.Collect(maps.Keys(f.managers)))
	eachLink := func(change func(from, to string)) {
		for _, lost := range f.rack {
			for _, other := range everybody {
				change(lost, other)
				change(other, lost)
			}
		}
	}
	phase := func(name string, work func()) {
		ctx, end := context.WithCancel(context.Background())
		var beside sync.WaitGroup
		beside.Go(func() {
			for wait.Sleep(ctx, time.Second) {
				f.leader().Inspect(func(e Evidence) {
					if e.Planner != nil {
						e.Planner.Status()
					}
				})
			}
		})
		var answered, delivered []time.Duration
		beside.Go(func() { answered, delivered = f.timeChanges(ctx) })
		work()
		end()
		beside.Wait()
		b.Logf("%-8s answered %s; delivered %s", name, spreadOf(answered), spreadOf(delivered))
		b.ReportMetric(slices.Max(answered).Seconds()*1000, "longest-ms/"+name)
	}
	rest := func() { time.Sleep(6 * time.Second) }
	for b.Loop() {
		phase("rest", rest)
		phase("loss", func() {
			eachLink(f.net.Cut)
			f.askAll(wire.Degrade, wire.Unreachable, func(u *placement.Unit) bool { return !u.Degraded })
		})
		phase("absence", rest)
		phase("return", func() {
			eachLink(f.net.Heal)
			rest()
			f.askAll(wire.Rejoin, 0, func(u *placement.Unit) bool { return u.Degraded })
		})
		phase("backup", func() { f.leader().Backup() })
	}
}

func spreadOf(times []time.Duration) string {
	slices.Sort(times)
	at := func(percent int) time.Duration {
		return times[(len(times)-1)*percent/100].Round(100 * time.Microsecond)
	}
	return fmt.Sprintf("half in %v, 90%% in %v, the last of %d in %v", at(50), at(90), len(times), at(100))
}
