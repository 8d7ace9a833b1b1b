package copies

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestUnitStopsWhenADiskThatWasDeclaredLostTurnsUpAhead(t *testing.T) {
	t.Parallel()
	for name, meanwhile := range map[string]func(s *sim.Story, old string){
		"at once":           func(*sim.Story, string) {},
		"after the rebuild": func(s *sim.Story, _ string) { s.AwaitRebuild(s.A) },
		"after more writes": func(s *sim.Story, _ string) {
			s.AwaitRebuild(s.A)
			s.WriteTo("v", map[int64]byte{sim.MiB: '3', 2 * sim.MiB: '3', 3 * sim.MiB: '3'})
		},
		"after the old disk has been drained": func(s *sim.Story, old string) {
			s.AwaitRebuild(s.A)
			s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
			s.DrainAway(old)
			s.Restart(s.Unit().Copies...)
		},
		"after more terms than a copy remembers": func(s *sim.Story, _ string) {
			s.AwaitRebuild(s.A)
			for range cluster.RecentTerms + 2 {
				s.Restart(s.Unit().Copies...)
				s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
			}
		},
		"after a start on an empty disk": func(s *sim.Story, _ string) {
			s.AwaitRebuild(s.A)
			own := s.ChangeDisk(s.A, nil)
			s.Must(s.Kill(s.A))
			s.SetDisk(s.A, own)
		},
	} {
		for _, role := range []string{"primary", "secondary"} {
			t.Run(name+", the "+role, func(t *testing.T) {
				sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
					if role == "secondary" {
						s.A, s.B = s.B, s.A
					}
					s.GoOnWithAnOldDisk(s.B, s.A)
					meanwhile(s, s.B)
					s.Restart(s.A)
					s.ExpectStoppedFor(s.A)
					s.Restart(s.Unit().Copies[0])
					s.ExpectStoppedFor(s.A)
					s.Must(s.Start(s.A))
					_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: true})
					s.Must(err)
					s.ExpectQuarantinedOn(s.A, '2')
				})
			})
		}
	}
}

func TestAcceptingThePresentCopyEndsThatStop(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.GoOnWithAnOldDisk(s.B, s.A)
		s.AwaitRebuild(s.A)
		s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		s.Restart(s.A)
		s.ExpectStoppedFor(s.A)
		s.AcceptLoss(strings.TrimPrefix(s.Status().Waits[0].Command, "causeway node accept-loss "))
		s.Whole()
		s.Restart(s.Named("s")...)
		s.ExpectIn("v", map[int64]byte{0: '1', sim.MiB: '3'})
	})
}

func TestDiskThatTurnsUpLevelStopsNothing(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		live := returnLate(s)
		s.ExpectIn("v", map[int64]byte{0: '2'})
		for range cluster.RecentTerms + 2 { // what has been weighed stays weighed
			s.Restart(live...)
			s.WriteTo("v", map[int64]byte{sim.MiB: '3'})
		}
		s.ExpectIn("v", map[int64]byte{0: '2'})
		if _, err := s.Admin().Remove(s.Context(), s.A); err == nil {
			s.Error("the server was removed with a copy that nobody has given up")
		}
	})
}

// The server is cut off while its unit leaves it, and then changes to a history that is complete.
func TestStrayCopyOfAnIncompleteUnitServesNoZeros(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 3, Servers: 9, Gateways: 1}, sim.OneUnit, func(s *sim.Story) {
		s.AcceptNothing()
		s.ReadmitW1()
		s.WriteTo("v", map[int64]byte{sim.MiB: '2'})
		s.Restart(s.A, s.B)
		s.RebuildsSoon()
		stray := s.Unit().Copies[1]
		s.Isolate(true, stray)
		s.AwaitRebuild(stray)
		s.ExpectQuarantinedOn(s.A, '1')
		s.Isolate(false, stray)
		time.Sleep(time.Minute)
		s.ExpectQuarantinedOn(stray, sim.Failing)
	})
}
