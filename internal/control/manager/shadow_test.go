package manager

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// This runs in real time, since virtual time stands still while the planner waits for a lock. Its limit only ends a failed run.
func TestADeadServerIsGivenUpWhileAQuestionIsBeingAnswered(t *testing.T) {
	f := newFleet(struct{ testing.TB }{t}, 6, 3) // which logs nothing, since its nodes end after the test
	defer f.crashAll()
	limit := time.Now().Add(2 * time.Minute)
	f.createOnAnyLeader("v", 12)
	survivor := f.partnerOf("s1")
	f.crash("s1")
	for granted := 0; granted == 0; time.Sleep(10 * time.Millisecond) {
		if time.Now().After(limit) {
			t.Fatal("no request was granted during a question")
		}
		f.leader().Inspect(func(Evidence) { _, granted = f.degrade(survivor, "s1", wire.Unreachable, time.Second) })
	}
}

func TestTheShadowHasWhatTheManagerHas(t *testing.T) {
	simulate(t, func(f *fleet) {
		compare := func(when string) {
			for name, m := range f.managers {
				var state []byte
				var report *wire.Report
				m.withEvidence(func(s *placement.State) {
					state = s.Snapshot()
					report, _ = m.matrix.Latest(f.id("g1"))
				})
				m.Inspect(func(e Evidence) {
					shadowed, _ := e.Matrix.Latest(f.id("g1"))
					if !bytes.Equal(state, e.State.Snapshot()) || shadowed == nil || shadowed.Seq < report.Seq {
						t.Errorf("%s, the shadow of %s differs", when, name)
					}
				})
			}
		}
		f.create("v", 12)
		survivor := f.partnerOf("s1")
		f.crash("s1")
		f.degrade(survivor, "s1", wire.Unreachable, 5*time.Second)
		time.Sleep(5 * time.Second)
		compare("after a failover")
		f.crash(f.addresses[0].Name)
		f.startManager(f.addresses[0])
		time.Sleep(10 * time.Second)
		compare("after a restart")
	})
}

func TestASnapshotIsOfTheEntryAtWhichItWasAskedFor(t *testing.T) {
	m := newManager(Config{})
	apply := func(index uint64, c *placement.Command) {
		_, _ = m.replay.Apply(index, c)
		m.shadow.follow(func(s *shadow) { s.apply(index, c.Encode()) })
	}
	var want []byte
	var snapshot func() []byte
	m.Survey(func(*placement.State) { // so the shadow is behind throughout
		apply(1, &placement.Command{Init: &placement.Init{Cluster: 1}})
		want, snapshot = m.state.Snapshot(), machine{m}.Freeze()
		apply(2, &placement.Command{Join: &placement.Join{From: cluster.Identity{Name: "g1", Role: cluster.Gateway}, Join: wire.Join{Boot: 1}}})
	})
	if bytes.Equal(want, m.state.Snapshot()) || !bytes.Equal(want, snapshot()) {
		t.Error("the snapshot is not that of the first entry alone")
	}
}

func TestOnlyALargeDeltaIsMadeFromTheShadow(t *testing.T) {
	simulate(t, func(f *fleet) {
		m, g := f.leader(), f.nodes["g1"].View().Node(f.id("g1"))
		before := f.create("large", largeDelta).Epoch - 1
		between := f.create("small", 1).Epoch - 1
		if large, small := m.news(g, before), m.news(g, between); large.state != m.shadow.state || small.state != m.state {
			f.t.Errorf("the shadow made the large delta: %v, and the small one: %v", large.state != m.state, small.state != m.state)
		}
		n := f.nodes["g1"]
		n.mu.Lock()
		defer n.mu.Unlock()
		if len(n.units) != largeDelta+1 {
			f.t.Errorf("the gateway has heard of %d units", len(n.units))
		}
	})
}
