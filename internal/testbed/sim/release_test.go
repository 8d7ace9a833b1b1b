package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

func (s *story) expectRefusal(err error, words string) {
	s.Helper()
	if err == nil || !strings.Contains(err.Error(), words) {
		s.Fatalf("got %v, want a refusal with %q", err, words)
	}
}

func TestAReleaseIsRefusedWhileTheOwnerIsCutOffWithAUnit(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.isolate(true, "g1", s.a, s.b)
		for range 2 { // before the servers count as down, and after
			_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{})
			s.expectRefusal(err, "--force")
			s.expectOwner("w1")
			s.write(c, '2')
			time.Sleep(20 * time.Second)
		}

		_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{Force: true})
		s.must(err)
		s.expectOwner("")
		behind, err := s.Admin().Unfenced(s.Context(), "v")
		if s.must(err); !slices.Contains(behind, s.a) {
			s.Fatalf("the unfenced servers are %q, without %s", behind, s.a)
		}
		_, err = s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{})
		s.expectRefusal(err, "has not reached")

		s.isolate(false, "g1", s.a, s.b)
		s.whole()
		_, err = s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{})
		s.must(err)
		s.expectRefused(c)
	})
}

func TestAReleaseReturnsOnceNoUnitTakesTheOwnersWrites(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.must(s.kill(s.b)) // one dead server is no obstacle
		_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{})
		s.must(err)
		s.expectRefused(c)
	})
}

func TestAccessCutsOffAConnectedOwnerOnlyByForce(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, '1')
		viewer := admin.Access{Name: "v", Readers: []string{"viewer"}}
		_, err := s.Admin().SetAccess(s.Context(), viewer)
		s.expectRefusal(err, "--force")
		edit := admin.AccessEdit{Name: "v", AddReaders: []string{"viewer"}}
		_, err = s.Admin().EditAccess(s.Context(), edit)
		s.expectRefusal(err, "--force")
		s.write(c, '2')

		edit.AddWriters = []string{"w1", simnet.Addr("w1").String() + "/32"}
		_, err = s.Admin().EditAccess(s.Context(), edit)
		s.must(err)
		s.write(c, '3')

		viewer.Force = true
		_, err = s.Admin().SetAccess(s.Context(), viewer)
		s.must(err)
		s.expectError("a write", c.Write(blockOf('4'), 0), nbd.EPERM)
	})
}

// This follows the runbook's steps.
func TestNobodyWritesWhileACopyIsCompared(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		c := s.loseDuringRefill()
		s.acceptLoss(s.b)
		s.write(c, '2')
		s.must(s.Start(s.a))
		c.Disconnect(s.Context())
		time.Sleep(30 * time.Second)

		early := s.connect("w1", "g2")
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{simnet.Addr("w1").String() + "/32"}})
		s.must(err)
		s.expectRefusal(s.useAside(s.a), "in use")
		s.expectRefused(early)
		early.Disconnect(s.Context())
		s.must(s.useAside(s.a))
		viewer := s.connect("w1", "g1")
		s.expectReadOnly(viewer)
		s.expect(viewer, '1')
		viewer.Disconnect(s.Context())

		time.Sleep(10 * time.Second)
		s.must(s.useAside(s.unit().Aside[0]))
		_, err = s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Open: true})
		s.must(err)
		s.expectReadOnly(s.connect("w1", "g1")) // its goodbye followed a refusal, and the data has changed since
		_, err = s.Admin().Readmit(s.Context(), "v", identityOf("w1"))
		s.must(err)
		c = s.connect("w1", "g1")
		s.expect(c, '2')
		s.write(c, '3')
	})
}

// The rejoining copy's seal may be older than the fence, and the log does not yet say that its server must be asked.
func TestAFenceIsNotConfirmedWhileARejoinMayCommit(t *testing.T) {
	tellOfASlowRejoin(t, func(s *story, _ *nbdclient.Client) {
		s.release(false)
		s.leaveARejoinInAHungLog()
		if behind, err := s.Admin().Unfenced(s.Context(), "v"); !slices.Equal(behind, []string{s.a}) {
			s.Errorf("the unfenced servers are %q (%v), want %s", behind, err, s.a)
		}
		s.isolate(true, s.a, s.b)
		s.hangLog(false)
		s.await("the rejoin that was in the log", func() bool { return s.decided("rejoin") > 0 })
		s.isolate(false, s.a, s.b)
		s.whole()
		if behind, err := s.Admin().Unfenced(s.Context(), "v"); len(behind) > 0 || err != nil {
			s.Errorf("after the rejoin, the unfenced servers are %q (%v)", behind, err)
		}
	})
}
