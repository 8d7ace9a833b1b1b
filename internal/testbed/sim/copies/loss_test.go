package copies

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/sim"
)

func TestWhatAnAcceptedCopyLacksGivesErrorsUntilItIsWritten(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.LoseDuringRefill()
		risks, err := s.Admin().OnlyCopies(s.Context(), s.A)
		s.ExpectRisk(risks, err, "incomplete")
		risks, err = s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRisk(risks, err, "incomplete")
		s.AcceptLoss(s.B)
		c = s.Remount(c)

		want := map[int64]byte{0: '1', 10 * sim.MiB: sim.Failing, 15 * sim.MiB: sim.Failing}
		s.ExpectAt(c, want)
		s.ExpectError("a write to part of a lost block", c.Write([]byte{1}, 15*sim.MiB), nbd.EIO)
		if extents, err := c.Status(15*sim.MiB, sim.MiB); err == nil && slices.ContainsFunc(extents, func(e frontend.Extent) bool { return e.Hole }) {
			s.Errorf("lost data is mapped as a hole: %v", extents)
		}
		// Once alone or while the new secondary fills, and once on two copies.
		for _, at := range []int64{8 * sim.MiB, 11 * sim.MiB} {
			done := make(chan error, 2)
			for _, offset := range []int64{at, at + 8192} {
				go func() { done <- c.Write(sim.BlockOf('2'), offset) }()
			}
			s.Must(errors.Join(<-done, <-done, c.Zero(at+sim.MiB, sim.MiB+4096)))
			want[at], want[at+4096], want[at+8192] = '2', sim.Failing, '2'
			want[at+sim.MiB], want[at+2*sim.MiB-4096], want[at+2*sim.MiB], want[at+2*sim.MiB+4096] = 0, 0, 0, sim.Failing
			s.ExpectAt(c, want)
			s.Await("two copies", func() bool { return !s.Unit().Degraded })
		}
		for range 2 { // until neither copy is one that took the writes
			leaving := s.Unit().Copies[0]
			_, err := s.Admin().Drain(s.Context(), leaving, true)
			s.Must(err)
			s.Await("the move", func() bool { return !slices.Contains(s.Unit().Copies, leaving) })
			s.ExpectAt(c, want)
		}
		s.Restart(s.Unit().Copies...)
		s.ExpectAt(c, want)
		s.Must(s.Kill(s.Unit().Copies[0]))
		s.ExpectAt(c, want)
		if !s.Noted("incomplete copy was accepted") {
			s.Errorf("status says only %q", s.Status().Notes)
		}
	})
}

func TestAServerThatHadNoCopyServesNoZeros(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		for _, name := range []string{s.A, s.B} {
			s.Must(s.Kill(name))
		}
		for _, name := range []string{s.B, s.A} {
			risks, err := s.Admin().OnlyCopies(s.Context(), name)
			s.Must(err)
			_, err = s.Admin().DiskLost(s.Context(), name, risks)
			s.Must(err)
		}
		fresh := slices.DeleteFunc(s.Named("s"), func(name string) bool { return name == s.A || name == s.B })[0]
		risks, err := s.Admin().Stuck(s.Context(), fresh)
		s.ExpectRisk(risks, err, "is empty")
		s.AcceptLoss(fresh)
		c = s.Remount(c)
		s.ExpectAt(c, map[int64]byte{0: sim.Failing})
		s.Write(c, '2')
		s.ExpectAt(c, map[int64]byte{0: '2', 4096: sim.Failing})
	})
}

func TestAStaleCopyKeepsItsHoles(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.FailDeputies()
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B))
		s.Write(c, '2')
		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		risks, err := s.Admin().Stuck(s.Context(), s.B)
		s.ExpectRisk(risks, err, "took alone")
		s.AcceptLoss(s.B)
		c = s.Remount(c)
		s.ExpectAt(c, map[int64]byte{0: '1', sim.MiB: 0})
	})
}

func TestTheCopyThatWasPassedOverIsKept(t *testing.T) {
	t.Parallel()
	for name, spare := range map[string]bool{"another server takes its place": true, "none can": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				for _, name := range s.Named("s") {
					if !spare && name != s.A && name != s.B {
						_, err := s.Admin().Remove(s.Context(), name)
						s.Must(err)
					}
				}
				c := s.LoseDuringRefill()
				s.AcceptLoss(s.B)
				c = s.Remount(c)
				s.Write(c, '2')
				s.Must(s.Start(s.A))
				time.Sleep(30 * time.Second)
				s.Restart(s.A)
				if !s.Noted("use-aside "+s.A) || s.Unit().Degraded == spare {
					s.Fatalf("the unit is %+v, and status says %q", s.Unit(), s.Status().Notes)
				}
				if _, err := s.Admin().Remove(s.Context(), s.A); err == nil {
					s.Fatal("a server was removed with a copy set aside")
				}

				// There and back again, and there: neither history is lost.
				first, second := map[int64]byte{0: '1', 15 * sim.MiB: '1'}, map[int64]byte{0: '2', 15 * sim.MiB: sim.Failing}
				for i, want := range []map[int64]byte{first, second, first} {
					c.Disconnect(s.Context())
					time.Sleep(10 * time.Second)
					s.Must(s.UseAside([]string{s.A, s.B}[i%2]))
					c = s.Connect("w1", "g1")
					if s.ExpectAt(c, want); s.Unit().Incomplete != (i == 1) {
						s.Fatalf("the unit is %+v", s.Unit())
					}
				}

				for _, quarantined := range s.Unit().Aside {
					risks, err := s.Admin().Aside(s.Context(), quarantined)
					s.Must(err)
					_, err = s.Admin().DiscardAside(s.Context(), quarantined, risks)
					s.Must(err)
				}
				s.Whole()
				if s.ExpectAt(c, first); s.Noted("aside") {
					s.Errorf("status still says %q", s.Status().Notes)
				}
			})
		})
	}
}

func TestNoGoingBackUnderAMountedVolume(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.LoseDuringRefill()
		s.AcceptLoss(s.B)
		s.Write(s.Remount(c), '2')
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		if err := s.UseAside(s.A); err == nil || !strings.Contains(err.Error(), "in use") {
			s.Fatalf("going back gave %v", err)
		}
	})
}
