package manager

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

func TestCreatedVolumeIsOnEveryReachableGateway(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.crash("g3")
		f.create("a", 4)
		for _, name := range []string{"g1", "g2"} {
			if n := f.nodes[name]; len(n.units) != 4 {
				t.Errorf("%s has %d units", name, len(n.units))
			}
		}
	})
}

func TestBurstOfVolumesAndGenerations(t *testing.T) {
	simulate(t, func(f *fleet) {
		const volumes = 2000
		var burst sync.WaitGroup
		var issued sync.Map
		began, term := time.Now(), f.leader().Status().Term
		for i := range volumes {
			burst.Go(func() {
				v := f.create(fmt.Sprint("v", i), 1).Volume
				g, err := f.nodes["g1"].Register(context.Background(), wire.Register{Volume: v.ID})
				if _, twice := issued.LoadOrStore(g.Generation, true); err != nil || twice {
					t.Errorf("generation %d, issued twice: %v, error: %v", g.Generation, twice, err)
				}
			})
		}
		burst.Wait()
		if took := time.Since(began); took > time.Second || f.nodes["g2"].volumes != volumes || f.leader().Status().Term != term {
			t.Errorf("after %v of virtual time, g2 has %d volumes", took, f.nodes["g2"].volumes)
		}
		if _, err := f.nodes["g1"].Register(context.Background(), wire.Register{Volume: volumes + 1}); !errors.Is(err, wire.NotFound) {
			t.Errorf("a generation on no volume: %v", err)
		}
	})
}

func TestIdleClusterWritesNothing(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 4)
		before := f.leader().Status()
		time.Sleep(time.Minute)
		if after := f.leader().Status(); after.Applied != before.Applied || after.Term != before.Term {
			t.Errorf("from %+v to %+v", before, after)
		}
	})
}

func TestCertificateMustMatchTheLog(t *testing.T) {
	simulate(t, func(f *fleet) {
		leader, id := f.leader().cfg.Self.Name, f.nodes["s1"].Joined().Cluster
		f.crash("s1")
		err := f.join(addressOf("s1", cluster.Gateway), wire.Join{}, nil)
		if err == nil || !strings.Contains(err.Error(), "already the name of a server") {
			t.Errorf("join: %v", err)
		}
		ctx, peer := context.Background(), f.nodes["s1"].link.Peer(leader, link.Main)
		_, report := link.Ask[wire.Report, any](ctx, peer, wire.KindReport, wire.Report{})
		_, watch := link.Ask[wire.Watch, any](ctx, peer, wire.KindWatch, wire.Watch{Cluster: id})
		_, generation := link.Ask[wire.Register, any](ctx, peer, wire.KindRegister, wire.Register{Volume: 1})
		for _, err := range []error{report, watch, generation} {
			if !errors.Is(err, wire.Denied) {
				t.Errorf("got %v", err)
			}
		}
	})
}

func TestDeadServerIsWitnessedInOneEntry(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		f.crash("s1")
		before, began := f.leader().Status().Applied, time.Now()
		var askers sync.WaitGroup
		for _, name := range []string{"s2", "s3", "s5", "s6"} {
			askers.Go(func() {
				if asked, granted := f.degrade(name, "s1", wire.Unreachable, time.Second); granted != asked {
					t.Errorf("%s got %d of %d units", name, granted, asked)
				}
			})
		}
		askers.Wait()
		took, entries := time.Since(began), f.leader().Status().Applied-before
		// The log has been idle, so an empty entry goes first, to show that it commits.
		if v := f.verdicts(); took > 150*time.Millisecond || entries != 2 || len(v) != 1 || v[0].Kind != cluster.VerdictDown {
			t.Errorf("after %v of virtual time and %d entries, the verdicts are %+v", took, entries, v)
		}
	})
}

func TestDeadRackAndLeader(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		partner := f.partnerOf("s1")
		f.crash("s1", "s4", f.leader().cfg.Self.Name)
		if asked, granted := f.degrade(partner, "s1", wire.Unreachable, 3*time.Second); asked == 0 || granted != asked {
			t.Errorf("got %d of %d units", granted, asked)
		}
	})
}

func TestAskerLosesIfWitnessesReachItsPartner(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		partner := f.partnerOf("s1")
		if asked, granted := f.degrade("s1", partner, wire.Unreachable, time.Second); asked == 0 || granted != 0 || len(f.verdicts()) != 0 {
			t.Errorf("got %d of %d units, with verdicts %+v", granted, asked, f.verdicts())
		}
	})
}

func TestSilentWitnessesCondemnNobody(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		partner := f.partnerOf("s1")
		for name := range f.nodes {
			if name != "s1" {
				f.crash(name)
			}
		}
		if _, granted := f.degrade("s1", partner, wire.Unreachable, time.Second); granted != 0 {
			t.Errorf("got %d units on nobody's word", granted)
		}
		if asked, granted := f.degrade("s1", partner, wire.Stalled, time.Second); granted != asked {
			t.Errorf("once stalled, got %d of %d units", granted, asked)
		}
	})
}

func TestStalledPairHasOneWinner(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		partner := f.partnerOf("s1")
		theirs := make(chan int)
		go func() {
			_, granted := f.degrade(partner, "s1", wire.Stalled, time.Second)
			theirs <- granted
		}()
		asked, ours := f.degrade("s1", partner, wire.Stalled, time.Second)
		if theirs := <-theirs; ours*theirs != 0 || ours+theirs == 0 {
			t.Errorf("of %d units, one side got %d and the other %d", asked, ours, theirs)
		}
	})
}

func TestVerdictSurvivesAFailover(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 12)
		f.cut("s1", "g1", "g2", "g3")
		time.Sleep(15 * time.Second)
		f.crash(f.leader().cfg.Self.Name)
		time.Sleep(10 * time.Second)
		if v := f.verdicts(); len(v) != 1 || v[0].Kind != cluster.VerdictServer {
			t.Fatalf("the verdicts are %+v", v)
		}
		f.net.HealAll()
		time.Sleep(30 * time.Second)
		if v := f.verdicts(); len(v) != 0 {
			t.Errorf("after the heal the verdicts are %+v", v)
		}
	})
}

func TestCopyBudgetIsSharedAmongCopiers(t *testing.T) {
	simulate(t, func(f *fleet) {
		if _, err := f.leader().Propose(context.Background(), &placement.Command{Set: map[string]string{"copy-rate-cluster": "60MiB"}}); err != nil {
			t.Fatal(err)
		}
		for i, name := range []string{"s1", "s2", "s3"} {
			n := f.nodes[name]
			n.mu.Lock()
			n.status.Copies = []wire.CopyProgress{{}}
			n.mu.Unlock()
			time.Sleep(3 * time.Second)
			if got, want := f.nodes["s1"].CopyRate(), int64(60<<20/(i+1)); got != want {
				t.Errorf("with %d copying, s1 may send %d, not %d", i+1, got, want)
			}
		}
	})
}

func TestNodesFollowAReplacedManager(t *testing.T) {
	simulate(t, func(f *fleet) {
		ctx, m4 := context.Background(), addressOf("m4", cluster.Manager)
		f.disks["m4"] = disk.NewMem(4)
		f.startManager(m4)
		if err := f.leader().AddManager(ctx, m4); err != nil {
			t.Fatal(err)
		}
		for _, a := range f.addresses {
			if err := f.leader().RemoveManager(ctx, a.Name); err != nil {
				t.Fatal(err)
			}
			time.Sleep(3 * time.Second)
			f.crash(a.Name)
		}
		v := f.create("a", 1).Volume
		if _, err := f.nodes["g1"].Register(ctx, wire.Register{Volume: v.ID}); err != nil || f.managers["m4"].Healthy() != nil {
			t.Errorf("generation: %v; health: %v", err, f.managers["m4"].Healthy())
		}
	})
}

func TestPeersSayWhatWaitsAndReleaseEndsIt(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.crash("m1", "m2", "m3")
		f.startManager(f.addresses[0])
		f.startManager(f.addresses[1])
		time.Sleep(10 * time.Second)
		m := f.managers["m1"]
		peers := m.Peers(context.Background())
		if m.Healthy() == nil || peers[2].Status != nil || !strings.Contains(peers[1].Status.Waiting, "m3") {
			t.Fatalf("health: %v; peers: %+v", m.Healthy(), peers)
		}
		if err := m.Release(context.Background(), 0); err != nil {
			t.Fatal(err)
		}
		f.create("a", 1)
	})
}

// inFleet is like simulate, with enough nodes for the pace of deltas to show.
func inFleet(t *testing.T, test func(*fleet)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFleet(t, 90, 10)
		defer time.Sleep(time.Minute)
		defer f.crashAll()
		time.Sleep(3 * time.Second)
		test(f)
	})
}

func TestVolumesInARowDoNotWaitForThePaceOfWatches(t *testing.T) {
	inFleet(t, func(f *fleet) {
		began := time.Now()
		for i := range 20 {
			f.create(fmt.Sprint("v", i), 1)
		}
		if each := time.Since(began) / 20; each > 25*time.Millisecond {
			t.Errorf("each took %v of virtual time", each)
		}
	})
}

func TestNewsOfAFailoverWaitsUnlessThereIsOther(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.create("a", 90)
		time.Sleep(time.Second)
		informed := func() (count int) {
			epoch := f.leader().state.Epoch()
			for _, n := range f.nodes {
				if n.View().Epoch == epoch {
					count++
				}
			}
			return count
		}
		for _, dead := range []string{"s1", "s4"} { // of one rack, so neither is the partner that has to ask
			partner := f.partnerOf(dead)
			f.crash(dead)
			if asked, granted := f.degrade(partner, dead, wire.Unreachable, time.Second); asked == 0 || granted != asked {
				t.Fatalf("got %d of %d units", granted, asked)
			}
			if time.Sleep(30 * time.Millisecond); informed() > 0 {
				t.Errorf("%d nodes were told at once", informed())
			}
			if dead == "s1" {
				time.Sleep(200 * time.Millisecond)
			} else if _, err := f.leader().Propose(context.Background(), &placement.Command{Set: map[string]string{"deadline": "20s"}}); err != nil {
				t.Fatal(err)
			}
			if time.Sleep(12 * time.Millisecond); informed() < 98 {
				t.Errorf("after the death of %s only %d nodes were told", dead, informed())
			}
			time.Sleep(time.Second)
		}
	})
}

func TestOnlyItsGatewayIsToldOfALinkAtOnce(t *testing.T) {
	inFleet(t, func(f *fleet) {
		link := &cluster.Verdict{Kind: cluster.VerdictLink, Servers: []cluster.NodeID{f.id("s1")}, Gateways: []cluster.NodeID{f.id("g1")}}
		result, err := f.leader().Propose(context.Background(), &placement.Command{Reactions: []placement.Reaction{{Settle: link, Action: placement.ActionDetour}}})
		if err != nil {
			t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
		for name, n := range f.nodes {
			if told := n.View().Epoch >= result.Epoch; told != (name == "g1") {
				t.Errorf("%s has been told: %v", name, told)
			}
		}
	})
}

func TestNewsOfADownServersStartWaits(t *testing.T) {
	inFleet(t, func(f *fleet) {
		down := &cluster.Verdict{Kind: cluster.VerdictDown, Servers: []cluster.NodeID{f.id("s1")}}
		f.crash("s1")
		if _, err := f.leader().Propose(context.Background(), &placement.Command{Reactions: []placement.Reaction{{Settle: down, Action: placement.ActionDown}}}); err != nil {
			t.Fatal(err)
		}
		time.Sleep(time.Second)
		self := serverAddress(1)
		join := wire.Join{Addr: self.Addr, Rack: self.Rack, Boot: cluster.NewNonce(), Capacity: 1 << 50}
		f.leader().View(func(s *placement.State) { join.Earlier = []cluster.Nonce{s.Named("s1").Boot} })
		result, err := f.leader().Propose(context.Background(), &placement.Command{Join: &placement.Join{From: self.Identity, Join: join}})
		if err != nil || result.Joined.Epoch == 0 {
			t.Fatal(err, result)
		}
		for _, step := range []struct {
			after time.Duration
			told  bool
		}{{20 * time.Millisecond, false}, {300 * time.Millisecond, true}} {
			if time.Sleep(step.after); f.nodes["g1"].View().Epoch >= result.Joined.Epoch != step.told {
				t.Errorf("after %v, g1 has been told: %v", step.after, !step.told)
			}
		}
	})
}

func TestFollowersDoNotRepeatTheLeadersDeltas(t *testing.T) {
	inFleet(t, func(f *fleet) {
		time.Sleep(10 * time.Second)
		toGateways := func(leading bool) (bytes int64) {
			for name, m := range f.managers {
				for i := 1; i <= 10 && m.Status().Leading == leading; i++ {
					bytes += f.net.Sent(name, fmt.Sprint("g", i))
				}
			}
			return bytes
		}
		leader, followers := toGateways(true), toGateways(false)
		f.create("a", 5000)
		time.Sleep(300 * time.Millisecond)
		if leader, followers = toGateways(true)-leader, toGateways(false)-followers; followers > leader/4 {
			t.Errorf("the leader sent %d bytes, and the followers %d", leader, followers)
		}
	})
}

// However many servers ask at once, the log has only a few entries to make, and none for an asker that has given up.
func TestWaitingChangesShareAnEntryAndAbandonedOnesGetNone(t *testing.T) {
	inFleet(t, func(f *fleet) {
		f.create("a", 900)
		time.Sleep(time.Second)
		for _, d := range f.disks {
			d.SetLatency(20 * time.Millisecond)
		}
		before := f.leader().Status().Applied
		var askers sync.WaitGroup
		for i := range 90 {
			asker := fmt.Sprint("s", i+1)
			partner := f.partnerOf(asker)
			askers.Go(func() { f.degrade(asker, partner, wire.Differs, time.Second) })
		}
		askers.Wait()
		if entries := f.leader().Status().Applied - before; entries == 0 || entries > 4 {
			t.Errorf("90 requests took %d entries", entries)
		}
	})
	synctest.Test(t, func(t *testing.T) {
		q := newQueue[int, int]()
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if _, answered := q.ask(ctx, 1); answered || len(q.take()) > 0 {
			t.Error("an abandoned request was kept")
		}
	})
}

// A server whose port is full answers no fresh probe, but does answer those who fill it.
func TestServerThatAnswersAnybodyIsNotDown(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		asker := f.partnerOf("s1") // who is never a prober
		for name, n := range f.nodes {
			if name != asker {
				link.Answer(n.link, wire.KindProbe, func(context.Context, cluster.Identity, wire.Probe) (wire.Probed, wire.Code) {
					time.Sleep(wire.ProbeTime)
					return wire.Probed{}, wire.OK
				})
			}
		}
		// The leader's own probes get no further, by any route, but the asker says that it is being answered.
		f.crash("s1")
		for _, ago := range []time.Duration{5 * time.Millisecond, time.Second} {
			link.Answer(f.nodes[asker].link, wire.KindRecall, func(context.Context, cluster.Identity, wire.Recall) (wire.Recalled, wire.Code) {
				return wire.Recalled{Heard: []wire.Heard{{Answer: ago, Packet: ago}}}, wire.OK
			})
			time.Sleep(100 * time.Millisecond)
			if _, granted := f.degrade(asker, "s1", wire.Unreachable, time.Second); (granted > 0) != (ago == time.Second) {
				t.Errorf("with an answer %v ago, %d units were granted", ago, granted)
			}
		}
	})
}

func TestStarvedFleetDoesNotDropASilentPartnerAsStalled(t *testing.T) {
	simulate(t, func(f *fleet) {
		f.create("a", 48)
		time.Sleep(time.Second)
		asker := f.partnerOf("s1")
		for _, c := range []struct {
			cause wire.Cause
			pause time.Duration
		}{{wire.Unreachable, 100 * time.Millisecond}, {wire.Unreachable, 250 * time.Millisecond}, {wire.Stalled, 450 * time.Millisecond}} {
			f.net.Host("s1").Pause()
			time.AfterFunc(c.pause, f.net.Host("s1").Resume)
			if asked, granted := f.degrade(asker, "s1", c.cause, time.Second); asked == 0 || granted > 0 {
				t.Fatalf("in a pause of %v, %d of %d units were granted", c.pause, granted, asked)
			}
		}
		if asked, granted := f.degrade(asker, "s1", wire.Stalled, time.Second); granted != asked {
			t.Errorf("when it answers and is still stalled, %d of %d units were granted", granted, asked)
		}
	})
}

func TestALongRoundTakesFewProbes(t *testing.T) {
	probes := 0
	for age := time.Duration(0); age < roundLimit; age += probeLength(age) {
		if probes++; age < wire.ProbersWait && probeLength(age) != wire.ProbeTime {
			t.Errorf("a probe at %v lasts %v, which would delay a verdict", age, probeLength(age))
		}
	}
	if probes > 20 {
		t.Errorf("a round takes %d probes", probes)
	}
}
