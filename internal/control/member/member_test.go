package member_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/member"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

const (
	ourCluster cluster.Nonce  = 77
	self       cluster.NodeID = 1 // g1, the member under test
	s1         cluster.NodeID = 2
)

// rig is three scripted managers, a bare server and one real member.
type rig struct {
	*testing.T
	ctx      context.Context
	net      *simnet.Network
	links    map[string]*link.Node
	managers []cluster.Address
	known    []cluster.Address // the managers in the member's settings
	// statusTakes is set before the member joins.
	statusTakes time.Duration
	reportsMade atomic.Int64

	mu      sync.Mutex
	leader  string
	refusal string
	nodes   []cluster.Node
	state   map[string]*fakeManager
	applied []cluster.Epoch
}

type fakeManager struct {
	cluster  cluster.Nonce
	epoch    cluster.Epoch
	news     chan struct{} // closed when epoch changes
	report   wire.Report
	messages int
}

func address(name string, role cluster.Role) cluster.Address {
	return cluster.Address{Identity: cluster.Identity{Name: name, Role: role}, Addr: name + ":1"}
}

func inRig(t *testing.T, test func(r *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{T: t, ctx: t.Context(), net: simnet.New(1), links: map[string]*link.Node{}, state: map[string]*fakeManager{}, leader: "m2"}
		r.nodes = []cluster.Node{{ID: self, Address: address("g1", cluster.Gateway)}, {ID: s1, Address: address("s1", cluster.Server)}}
		for _, name := range []string{"m1", "m2", "m3"} {
			r.managers = append(r.managers, address(name, cluster.Manager))
			r.state[name] = &fakeManager{cluster: ourCluster, epoch: 10, news: make(chan struct{})}
		}
		r.known = r.managers
		all := append([]cluster.Address{r.nodes[0].Address, r.nodes[1].Address}, r.managers...)
		for _, a := range all {
			l := link.New(link.Config{
				Self: a.Identity, Network: r.net.Host(a.Name), Security: simnet.Security{Identity: a.Identity}, Log: slog.New(slog.DiscardHandler),
			})
			t.Cleanup(l.Close)
			l.Serve(r.net.Host(a.Name).Listen(a.Addr))
			if r.links[a.Name] = l; a.Name != "g1" {
				l.Learn(all...)
			}
			if a.Role == cluster.Manager {
				r.serve(a.Name)
			}
		}
		test(r)
	})
}

func (r *rig) locked(f func()) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f()
}

func (r *rig) serve(name string) {
	l, m := r.links[name], r.state[name]
	asLeader := func(answer func() (any, wire.Code)) (any, wire.Code) {
		r.mu.Lock()
		defer r.mu.Unlock()
		if r.leader != name {
			return wire.Redirect{Leader: r.leader, Managers: r.managers}, wire.NotLeader
		}
		return answer()
	}
	link.Answer(l, wire.KindJoin, func(context.Context, cluster.Identity, wire.Join) (any, wire.Code) {
		return asLeader(func() (any, wire.Code) {
			return wire.Joined{Cluster: ourCluster, ID: self, Epoch: 10, Refusal: r.refusal}, wire.OK
		})
	})
	link.Answer(l, wire.KindRegister, func(_ context.Context, _ cluster.Identity, q wire.Register) (any, wire.Code) {
		return asLeader(func() (any, wire.Code) {
			if q.Volume == 0 {
				return wire.Registered{}, wire.NotFound
			}
			return wire.Registered{Generation: cluster.Generation(name[1] - '0')}, wire.OK
		})
	})
	link.Answer(l, wire.KindReport, func(_ context.Context, _ cluster.Identity, q wire.Report) (a wire.Reported, _ wire.Code) {
		r.locked(func() { m.report, m.messages, a.Leader = q, m.messages+1, r.leader })
		return a, wire.OK
	})
	link.Answer(l, wire.KindWatch, func(ctx context.Context, _ cluster.Identity, q wire.Watch) (a wire.Watched, _ wire.Code) {
		r.locked(func() { m.messages++ })
		for ctx.Err() == nil {
			var news chan struct{}
			r.locked(func() {
				if news = m.news; m.epoch > q.After {
					a.Delta = &cluster.Delta{Cluster: m.cluster, Epoch: m.epoch, Full: q.After == 0, Nodes: slices.Clone(r.nodes)}
				}
			})
			if a.Delta != nil {
				break
			}
			select {
			case <-news:
			case <-ctx.Done():
			}
		}
		return a, wire.OK
	})
}

// commit makes some managers apply an epoch.
func (r *rig) commit(epoch cluster.Epoch, managers ...string) {
	r.locked(func() {
		for _, name := range managers {
			m := r.state[name]
			close(m.news)
			m.epoch, m.news = epoch, make(chan struct{})
		}
	})
}

func (r *rig) tryJoin(j wire.Join) (*member.Member, error) {
	return member.Join(r.ctx, member.Config{
		Link: r.links["g1"], Self: r.nodes[0].Identity, Managers: r.known, Join: j, Log: slog.New(slog.DiscardHandler),
		Apply: func(_ *member.Member, d *cluster.Delta) { r.locked(func() { r.applied = append(r.applied, d.Epoch) }) },
		Status: func() wire.Status {
			r.reportsMade.Add(1)
			time.Sleep(r.statusTakes)
			return wire.Status{}
		},
	})
}

func (r *rig) join() *member.Member {
	m, err := r.tryJoin(wire.Join{Boot: 1})
	if err != nil {
		r.Fatal(err)
	}
	r.Cleanup(m.Wait)
	time.Sleep(2 * time.Second)
	return m
}

func (r *rig) wantApplied(epochs ...cluster.Epoch) {
	r.Helper()
	r.mu.Lock()
	defer r.mu.Unlock()
	if !slices.Equal(r.applied, epochs) {
		r.Errorf("applied %v, want %v", r.applied, epochs)
	}
}

func (r *rig) report(manager string) (report wire.Report) {
	r.locked(func() { report = r.state[manager].report })
	return report
}

func TestDeltasOutliveTheLeaderAndNeverGoBack(t *testing.T) {
	inRig(t, func(r *rig) {
		r.join()
		r.net.Host("m2").Crash()
		r.commit(13, "m3")
		time.Sleep(10 * time.Millisecond)
		r.wantApplied(10, 13)
		if got := r.report("m1").Applied; got != 13 {
			r.Errorf("10 ms after the commit, the report says that epoch %d is applied", got)
		}
		r.commit(12, "m1") // answers a watch that began at 10
		time.Sleep(time.Second)
		r.wantApplied(10, 13)
	})
}

func TestRefusesAnotherCluster(t *testing.T) {
	inRig(t, func(r *rig) {
		if _, err := r.tryJoin(wire.Join{Cluster: ourCluster + 1}); err == nil || !strings.Contains(err.Error(), "another cluster") {
			r.Errorf("joining with another cluster's disk gave %v", err)
		}
		r.join()
		r.locked(func() { r.state["m1"].cluster++ })
		r.commit(99, "m1")
		time.Sleep(time.Second)
		r.commit(11, "m3")
		time.Sleep(time.Second)
		r.wantApplied(10, 11)
	})
}

func TestFirstDeltaIsNoOlderThanTheJoin(t *testing.T) {
	inRig(t, func(r *rig) {
		r.commit(9, "m1", "m2", "m3")
		time.AfterFunc(5*time.Second, func() { r.commit(10, "m3") })
		r.join()
		r.wantApplied(10)
	})
}

func TestJoinsALeaderThatItsSettingsLack(t *testing.T) {
	inRig(t, func(r *rig) {
		r.known = r.managers[:1]
		r.commit(9, "m1")
		r.join()
		r.wantApplied(10)
	})
}

func TestJoinPassesOnARefusal(t *testing.T) {
	inRig(t, func(r *rig) {
		r.locked(func() { r.refusal = "it was removed" })
		if _, err := r.tryJoin(wire.Join{}); err == nil || !strings.Contains(err.Error(), "it was removed") {
			r.Errorf("got %v", err)
		}
	})
}

func TestFindsTheLeaderPastASilentOne(t *testing.T) {
	inRig(t, func(r *rig) {
		m := r.join()
		r.net.Host("m2").Crash()
		const election = 700 * time.Millisecond // until which the others still name m2
		time.AfterFunc(election, func() { r.locked(func() { r.leader = "m3" }) })
		start := time.Now()
		if g, err := m.Register(r.ctx, wire.Register{Volume: 1}); err != nil || g.Generation != 3 || time.Since(start) > election+750*time.Millisecond {
			r.Errorf("got generation %d and %v after %v", g.Generation, err, time.Since(start))
		}
		start = time.Now()
		if _, err := m.Register(r.ctx, wire.Register{}); !errors.Is(err, wire.NotFound) || time.Since(start) > 10*time.Millisecond {
			r.Errorf("the next call gave %v after %v", err, time.Since(start))
		}
	})
}

func TestReportsAndWitnessesTellACutFromADeath(t *testing.T) {
	inRig(t, func(r *rig) {
		r.join()
		check := func(when string, cell cluster.Cell, reached bool) {
			r.Helper()
			g1 := r.links["m1"].Peer("g1", link.Main)
			if _, err := link.Ask[wire.Sweep, struct{}](r.ctx, g1, wire.KindSweep, wire.Sweep{Nodes: []cluster.NodeID{s1, 999}, Silent: []cluster.NodeID{s1}}); err != nil {
				r.Fatal(err)
			}
			time.Sleep(time.Second)
			for _, a := range r.managers {
				if got := r.report(a.Name); got.Cells.At(s1) != cell || slices.Contains(got.NoRoute, s1) == reached {
					r.Errorf("%s, %s has cell %v and no route to %v", when, a.Name, got.Cells.At(s1), got.NoRoute)
				}
			}
			if a, err := link.Ask[wire.Probe, wire.Probed](r.ctx, g1, wire.KindProbe, wire.Probe{Node: s1}); err != nil || a.Reached != reached {
				r.Errorf("%s, the witness says %+v, %v", when, a, err)
			}
		}
		check("at first", cluster.Up, true)
		r.net.Cut("g1", "s1")
		check("after a cut", cluster.Cut, true)
		r.net.Host("s1").Crash()
		check("after a crash", cluster.Cut, false)
	})
}

func TestAFleetCannotStormAManager(t *testing.T) {
	inRig(t, func(r *rig) {
		const fleet, seconds = 520, 20
		r.locked(func() {
			for id := cluster.NodeID(3); id <= fleet; id++ {
				r.nodes = append(r.nodes, cluster.Node{ID: id, Address: address(fmt.Sprint("g", id), cluster.Gateway)})
			}
		})
		m := r.join()
		r.locked(func() { r.state["m1"].messages = 0 })
		epoch := cluster.Epoch(10)
		for range seconds * 20 {
			epoch++
			r.commit(epoch, "m1", "m2", "m3")
			time.Sleep(time.Second / 20)
		}
		r.locked(func() {
			if rate := r.state["m1"].messages * fleet / seconds; rate >= 2000 {
				r.Errorf("a manager would take %d messages a second", rate)
			}
		})
		time.Sleep(2 * time.Second)
		if m.View().Epoch != epoch || r.report("m1").Applied != epoch {
			r.Errorf("the view is at %d and the report at %d, want %d", m.View().Epoch, r.report("m1").Applied, epoch)
		}
	})
}

func TestCostlyReportsAreMadeOnlyAsOftenAsTheyMust(t *testing.T) {
	inRig(t, func(r *rig) {
		r.statusTakes = 100 * time.Millisecond
		m := r.join()
		before := r.reportsMade.Load()
		for range 1000 {
			m.Report()
			time.Sleep(10 * time.Millisecond)
		}
		if made := r.reportsMade.Load() - before; made < 9 || made > 11 {
			r.Errorf("%d reports were made in 10 s", made)
		}
	})
}
