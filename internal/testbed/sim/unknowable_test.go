package sim

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
)

// readsAs reports whether the first block holds an old value. An I/O error is a right answer, and so is the new value.
func (s *story) readsAs(c *nbdclient.Client, old, newest byte) bool {
	s.Helper()
	got := make([]byte, 4096)
	err := c.Read(got, 0)
	if errors.Is(err, nbd.EIO) {
		return false
	}
	s.must(err)
	if got[0] != old && got[0] != newest {
		s.Fatalf("read %q, which nobody wrote", got[0])
	}
	return got[0] == old
}

// Afterwards every disk and every process is as after a power cut at the moment of the snapshot.
func TestEveryCopyIsPutBackAndEveryWitnessForgets(t *testing.T) {
	pairOrAlone(t, func(s *story, alone bool) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		servers := s.currentCopies(c, alone)
		putBack := s.snapshot(servers...)
		s.withoutManagers(func() {
			s.write(c, '2')
			for _, name := range append(servers, s.named("g")...) {
				s.must(s.Stop(name, true))
			}
			putBack()
			for _, name := range s.named("g") {
				s.must(s.Start(name))
			}
		})
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.readsAs(s.connect("w2", "g2"), '1', '2'), "a read misses a write that only the disks which were put back, and gateways that restarted, knew of")
	})
}

// The log did hear of the write, but it goes back with everything else.
func TestTheWholeClusterIsPutBack(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		putBack := s.copyDisks(s.names...)
		s.write(c, '2')
		time.Sleep(3 * time.Second)
		putBack()
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, s.readsAs(s.connect("w2", "g2"), '1', '2'), "a read misses a write that came after a snapshot of every node")
	})
}

// forceReleaseOfIsland cuts the owner's gateway off together with both copies, and releases the volume by force.
func (s *story) forceReleaseOfIsland() (owner *nbdclient.Client) {
	owner = s.connect("w1", "g1")
	s.write(owner, '1')
	s.isolate(true, "g1", s.a, s.b)
	time.Sleep(20 * time.Second)
	_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{Force: true})
	s.must(err)
	time.Sleep(time.Minute)
	return owner
}

// The three nodes get the same messages as they would if every other node had lost power, and then they must serve.
func TestACutOffUnitHasNotHeardOfAForcedRelease(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.forceReleaseOfIsland()
		known.Bug(s, known.Always, owner.Write(blockOf('2'), 0) == nil, "a unit that is cut off with its old owner acknowledges that owner's write after a forced release")
	})
}

// That takes a whole cut. Any one link out of it, even to a node that is no manager, brings the news.
func TestOneLinkOutOfACutEndsAReleasedOwnersWrites(t *testing.T) {
	for name, inside := range map[string]func(s *story) string{
		"the gateway's":   func(*story) string { return "g1" },
		"the primary's":   func(s *story) string { return s.a },
		"the secondary's": func(s *story) string { return s.b },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				owner := s.forceReleaseOfIsland()
				s.must(s.Cut([][2]string{{inside(s), "g2"}, {"g2", inside(s)}}, false))
				time.Sleep(30 * time.Second)
				s.expectRefused(owner)
			})
		})
	}
}

// Every node that runs is as it would be had the power gone just before the second write.
func TestOldDiskGoesOnWhileItsPartnerIsAway(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.goOnWithAnOldDisk(s.b, s.a)
		known.Bug(s, known.Always, s.readsAs(s.connect("w2", "g2"), '1', '2'), "after disk-lost, a read misses a write that only the absent server knows of")
	})
}
