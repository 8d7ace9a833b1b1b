package hedging

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

const writesOfEachOwner = 250 // a second

// The gateways' rounds can just fill the managers' ports, as those of 120 gateways did among tunnels.
func TestABusyFleetsRoundsSpareAManager(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 40}, admin.NewVolume{}, func(s *sim.Story) {
		f := newBusyFleet(s)
		for _, manager := range s.Named("m") {
			s.Net.LimitPackets(manager, 12000)
		}
		stop := f.wander(2 * time.Millisecond)
		f.write(writesOfEachOwner, 100*time.Millisecond)
		expectFewCalls(f)
		stop()
		f.write(writesOfEachOwner, 50*time.Millisecond)
		expectEveryManagerToHaveEveryReceipt(f)
		for _, manager := range s.Named("m") {
			s.Net.LimitPackets(manager, 0)
		}
		time.Sleep(5 * time.Second) // the delays are forgotten
		expectNoFallBackAsAFollowerPauses(f)
	})
}

func expectFewCalls(f *busyFleet) {
	calls := func() (leaders, all int64) {
		for _, manager := range f.Named("m") {
			all += f.Net.Packets(manager) / 2
		}
		return f.Net.Packets(f.Leader()) / 2, all
	}
	leadersBefore, allBefore := calls()
	rounds := roundsDuring(f.Story, func() { f.write(writesOfEachOwner, 200*time.Millisecond) })
	leaders, all := calls()
	leaders, all = leaders-leadersBefore, all-allBefore
	if all > rounds*11/4 || leaders > all/3 {
		f.Errorf("%d rounds made %d calls, and %d to the leader", rounds, all, leaders)
	}
}

func expectEveryManagerToHaveEveryReceipt(f *busyFleet) {
	time.Sleep(30 * time.Millisecond)
	for _, volume := range f.Named("g") {
		if kept := keptReceiptsOf(f.Story, f.firstUnitOf(volume)); kept["m1"] != kept["m2"] || kept["m1"] != kept["m3"] {
			f.Errorf("the managers have %+v", kept)
		}
	}
}

// The follower is one of the two that most rounds call.
func expectNoFallBackAsAFollowerPauses(f *busyFleet) {
	follower := f.Besides("m", f.Leader())[0]
	before := f.Total(serversRounds)
	time.AfterFunc(100*time.Millisecond, func() { f.Must(f.Pause(follower, true)) })
	took := f.write(writesOfEachOwner, 150*time.Millisecond)
	f.Must(f.Pause(follower, false))
	if made, longest := f.Total(serversRounds)-before, took[len(took)-1]; made > 0 || longest >= frame {
		f.Errorf("the servers made %d rounds, and a write took %v", made, longest)
	}
}

// A server posts its receipts to managers that are late. If that is because their ports are full, more posts would keep them so.
func TestAServerPostsOnlyAFewTimesInEachRoundTrip(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, manager := range s.Named("m") {
			s.Net.Delay(manager, 20*time.Millisecond)
		}
		time.Sleep(8 * time.Second)
		follower := s.Besides("m", s.Leader())[0]
		s.Net.LimitPackets(follower, 1e6)
		edit(s, c, 200, time.Millisecond)
		if packets := s.Net.Packets(follower); packets > 200 {
			s.Errorf("%s has carried %d packets in five round trips", follower, packets)
		}
	})
}
