package copies

import (
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

// tellOfAnOnlyCopyWithADeputy is tellOfAnOnlyCopy, with a deputy in the place of the quorum.
func tellOfAnOnlyCopyWithADeputy(t *testing.T, script func(s *sim.Story, first, second *nbdclient.Client, deputy string)) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		first, second := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Must(s.Stop(s.B, true))
		s.Write(second, '1')
		s.Write(first, '1')
		time.Sleep(3 * time.Second)
		script(s, first, second, s.Deputy())
	})
}

func TestADeputyTakesThePlaceOfTheQuorum(t *testing.T) {
	tellOfAnOnlyCopyWithADeputy(t, func(s *sim.Story, c, _ *nbdclient.Client, _ string) {
		for _, name := range append(s.Named("m"), s.Named("g")...) {
			s.LinksOf(name).Handle(wire.KindLatest, func(call *link.Request) {
				s.Errorf("%s was asked for a quorum", name)
				call.Reply(wire.Busy, nil, buf.Buf{})
			})
		}
		for b := range byte(100) {
			s.Write(c, b)
			s.Expect(c, b)
		}
	})
}

// The clone's disk is from before the last write, which it takes from the deputy.
func TestAnOnlyCopyLosesItsDeputyToItsClone(t *testing.T) {
	tellOfAnOnlyCopyWithADeputy(t, func(s *sim.Story, inside, outside *nbdclient.Client, _ string) {
		disk := s.Disk(s.A).Crash()
		s.Write(inside, '2')
		s.Isolate(true, s.A, "g1")
		cutFromTwin(s, true, s.A, s.A, "g1")
		cutFromTwin(s, true, "g1", s.A, "g1")
		defer twinGateway(s, "g1")()
		defer s.Twin(s.A, disk)()
		s.Expect(outside, '2')
		s.Write(outside, '3')
		s.ExpectUnavailable(inside)
	})
}

// Most gateways are cut off with the originals, and one of them is cloned too.
func TestACloneServesNothingWhileTheOriginalMayHaveItsDeputy(t *testing.T) {
	tellOfAnOnlyCopyWithADeputy(t, func(s *sim.Story, inside, outside *nbdclient.Client, deputy string) {
		island := []string{s.A, deputy, "g1", "g3"}
		s.Isolate(true, island...)
		for _, name := range []string{s.A, "g1", "g3"} {
			cutFromTwin(s, true, name, island...)
		}
		defer twinGateway(s, "g1")()
		defer twinGateway(s, "g3")()
		defer s.Twin(s.A, s.Disk(s.A).Crash())()
		time.Sleep(10 * time.Second)
		s.Write(inside, '2')
		s.ExpectUnavailable(outside)
	})
}

// The clone has an empty log, and must not say that nothing was written.
func TestADeputysCloneGivesNoRelief(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		inside, outside := s.Connect("w1", "g1"), s.Connect("w2", "g2")
		s.Write(outside, '1')
		disks := map[string]*disk.Mem{}
		for _, name := range s.Named("s") {
			disks[name] = s.Disk(name).Crash()
		}
		s.Isolate(true, s.B)
		s.Write(inside, '2')
		deputy := s.Deputy()
		island := []string{s.A, deputy, "g1", "g3"}
		s.Isolate(false, s.B)
		s.Isolate(true, island...)
		cutFromTwin(s, true, deputy, island...)
		defer s.Twin(deputy, disks[deputy])()
		time.Sleep(10 * time.Second)
		s.Write(inside, '3')
		s.ExpectUnavailable(outside)
	})
}
