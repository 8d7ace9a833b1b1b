package owners

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

func TestAReleaseIsRefusedWhileTheOwnerIsCutOffWithAUnit(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Isolate(true, "g1", s.A, s.B)
		for range 2 { // before the servers count as down, and after
			_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
			s.ExpectRefusal(err, "--force")
			expectOwner(s, "w1")
			s.Write(c, '2')
			time.Sleep(20 * time.Second)
		}

		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{Force: true})
		s.ExpectPending(err)
		expectOwner(s, "")
		behind, err := s.Admin().Unfenced(s.Context(), "v")
		if s.Must(err); !slices.Contains(behind, s.A) {
			s.Fatalf("the unfenced servers are %q, without %s", behind, s.A)
		}
		_, err = s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
		s.ExpectRefusal(err, "has not reached")

		s.Isolate(false, "g1", s.A, s.B)
		s.Whole()
		_, err = s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
		s.Must(err)
		s.ExpectRefused(c)
	})
}

func TestAReleaseReturnsOnceNoUnitTakesTheOwnersWrites(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Kill(s.B)) // one dead server is no obstacle
		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
		s.Must(err)
		s.ExpectRefused(c)
	})
}

func TestAccessCutsOffAConnectedOwnerOnlyByForce(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, '1')
		viewer := admin.Access{Name: "v", Readers: []string{"viewer"}}
		_, err := s.Admin().SetAccess(s.Context(), viewer)
		s.ExpectRefusal(err, "--force")
		edit := admin.AccessEdit{Name: "v", AddReaders: []string{"viewer"}}
		_, err = s.Admin().EditAccess(s.Context(), edit)
		s.ExpectRefusal(err, "--force")
		s.Write(c, '2')

		edit.AddWriters = []string{"w1", simnet.Addr("w1").String() + "/32"}
		_, err = s.Admin().EditAccess(s.Context(), edit)
		s.Must(err)
		s.Write(c, '3')

		viewer.Force = true
		_, err = s.Admin().SetAccess(s.Context(), viewer)
		s.Must(err)
		s.ExpectError("a write", c.Write(sim.BlockOf('4'), 0), nbd.EPERM)
	})
}

// This follows the runbook's steps.
func TestNobodyWritesWhileACopyIsCompared(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.LoseDuringRefill()
		s.AcceptLoss(s.B)
		c = s.Remount(c)
		s.Write(c, '2')
		s.Must(s.Start(s.A))
		c.Disconnect(s.Context())
		time.Sleep(30 * time.Second)

		early := s.Connect("w1", "g2")
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{simnet.Addr("w1").String() + "/32"}})
		s.Must(err)
		s.ExpectRefusal(s.UseAside(s.A), "in use")
		s.ExpectRefused(early)
		early.Disconnect(s.Context())
		s.Must(s.UseAside(s.A))
		viewer := s.Connect("w1", "g1")
		expectReadOnly(s, viewer)
		s.Expect(viewer, '1')
		viewer.Disconnect(s.Context())

		time.Sleep(10 * time.Second)
		s.Must(s.UseAside(s.Unit().Aside[0]))
		_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Open: true})
		s.Must(err)
		expectReadOnly(s, s.Connect("w1", "g1")) // its clean disconnect followed a refusal, and the data has changed since
		_, err = s.Admin().Readmit(s.Context(), "v", identityOf("w1"))
		s.Must(err)
		c = s.Connect("w1", "g1")
		s.Expect(c, '2')
		s.Write(c, '3')
	})
}

// The rejoining copy's catch-up point may be older than the fence, and the log does not yet say that its server must be asked.
func TestAFenceIsNotConfirmedWhileARejoinMayCommit(t *testing.T) {
	sim.TellOfASlowRejoin(t, func(s *sim.Story, _ *nbdclient.Client) {
		s.Release(false)
		s.LeaveARejoinInAHungLog()
		if behind, err := s.Admin().Unfenced(s.Context(), "v"); !slices.Equal(behind, []string{s.A}) {
			s.Errorf("the unfenced servers are %q (%v), want %s", behind, err, s.A)
		}
		s.Isolate(true, s.A, s.B)
		s.HangLog(false)
		s.Await("the rejoin that was in the log", func() bool { return s.Decided("rejoin") > 0 })
		s.Isolate(false, s.A, s.B)
		s.Whole()
		if behind, err := s.Admin().Unfenced(s.Context(), "v"); len(behind) > 0 || err != nil {
			s.Errorf("after the rejoin, the unfenced servers are %q (%v)", behind, err)
		}
	})
}

// The cut falls at each step of a first write: the claim, the fence, the write and its reply. It may be acknowledged
// long after the release, but only if it had landed before.
func TestAFirstWriteThatIsCutOffLandsBeforeAReleaseOrNever(t *testing.T) {
	t.Parallel()
	for delay := time.Millisecond; delay < 20*time.Millisecond; delay += 2 * time.Millisecond {
		t.Run(delay.String(), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				old := s.Tagged(s.Dial("w1", "g1"), "old")
				s.Expect(old, 0)
				var outcome func() error
				s.Slowly(time.Millisecond, func() {
					outcome = s.Begin(old, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('1')})
					time.Sleep(delay)
					s.Isolate(true, "g1")
				})
				time.Sleep(300 * time.Millisecond)
				s.Must(s.Pause("g1", true))
				s.Must(s.Kill(s.A))
				time.Sleep(200 * time.Millisecond)
				if s.Volume().Owner != nil {
					s.Release(true)
				}
				next := s.Connect("w2", "g2")
				s.Must(next.Write(sim.BlockOf('2'), 3<<20))
				found := s.ByteAt(next, 0)
				s.Must(s.Start(s.A))
				next.Disconnect(s.Context())
				time.Sleep(time.Second)
				s.Isolate(false, "g1")
				s.Must(s.Pause("g1", false))
				err := outcome()
				s.Logf("the next owner found %q, and the write gave %v", found, err)
				if err == nil && found != '1' {
					s.Error("the write was acknowledged, though the next owner had not found it")
				}
				s.Expect(s.Connect("w3", "g2"), found)
			})
		})
	}
}
