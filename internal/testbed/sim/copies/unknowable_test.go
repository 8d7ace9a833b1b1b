package copies

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// readsAs reports whether the first block holds an old value. An I/O error is a right answer, and so is the new value.
func readsAs(s *sim.Story, c *nbdclient.Client, old, newest byte) bool {
	s.Helper()
	got := make([]byte, 4096)
	err := c.Read(got, 0)
	if errors.Is(err, nbd.EIO) {
		return false
	}
	s.Must(err)
	if got[0] != old && got[0] != newest {
		s.Fatalf("read %q, which nobody wrote", got[0])
	}
	return got[0] == old
}

// Afterwards every disk and every process is as after a power cut at the moment of the snapshot.
func TestEveryCopyIsPutBackAndEveryWitnessForgets(t *testing.T) {
	t.Parallel()
	sim.PairOrAlone(t, func(s *sim.Story, alone bool) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		servers := s.CurrentCopies(c, alone)
		revert := s.Snapshot(servers...)
		s.WithoutManagers(func() {
			s.Write(c, '2')
			for _, name := range append(servers, s.Named("g")...) {
				s.Must(s.Stop(name, true))
			}
			revert()
			for _, name := range s.Named("g") {
				s.Must(s.Start(name))
			}
		})
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, readsAs(s, s.Connect("w2", "g2"), '1', '2'), "a read misses a write that only the disks which were put back, and gateways that restarted, knew of")
	})
}

// The log did hear of the write, but it goes back with everything else.
func TestTheWholeClusterIsPutBack(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		time.Sleep(3 * time.Second)
		revert := s.CopyDisks(s.Names...)
		s.Write(c, '2')
		time.Sleep(3 * time.Second)
		revert()
		time.Sleep(10 * time.Second)
		known.Bug(s, known.Always, readsAs(s, s.Connect("w2", "g2"), '1', '2'), "a read misses a write that came after a snapshot of every node")
	})
}

// forceReleaseOfIsland cuts the owner's gateway off together with both copies, and releases the volume by force.
func forceReleaseOfIsland(s *sim.Story) (owner *nbdclient.Client) {
	owner = s.Connect("w1", "g1")
	s.Write(owner, '1')
	s.Isolate(true, "g1", s.A, s.B)
	time.Sleep(20 * time.Second)
	_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{Force: true})
	s.ExpectPending(err)
	time.Sleep(time.Minute)
	return owner
}

// The three nodes get the same messages as they would if every other node had lost power, and then they must serve.
func TestACutOffUnitHasNotHeardOfAForcedRelease(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := forceReleaseOfIsland(s)
		known.Bug(s, known.Always, owner.Write(sim.BlockOf('2'), 0) == nil, "a unit that is cut off with its old owner acknowledges that owner's write after a forced release")
	})
}

// That takes a whole cut. Any one link out of it, even to a node that is no manager, brings the news.
func TestOneLinkOutOfACutEndsAReleasedOwnersWrites(t *testing.T) {
	t.Parallel()
	for name, inside := range map[string]func(s *sim.Story) string{
		"the gateway's":   func(*sim.Story) string { return "g1" },
		"the primary's":   func(s *sim.Story) string { return s.A },
		"the secondary's": func(s *sim.Story) string { return s.B },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				owner := forceReleaseOfIsland(s)
				s.Must(s.Cut([][2]string{{inside(s), "g2"}, {"g2", inside(s)}}, false))
				time.Sleep(30 * time.Second)
				s.ExpectRefused(owner)
			})
		})
	}
}

// Every node that runs is as it would be had the power gone just before the second write.
func TestOldDiskGoesOnWhileItsPartnerIsAway(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.GoOnWithAnOldDisk(s.B, s.A)
		known.Bug(s, known.Always, readsAs(s, s.Connect("w2", "g2"), '1', '2'), "after disk-lost, a read misses a write that only the absent server knows of")
	})
}
