package sim

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
)

// goOnWithAnOldDisk cuts the power just after '2' was written over '1'. One copy is
// put back to before that, and the other stays away and is declared lost.
func (s *story) goOnWithAnOldDisk(old, away string) {
	c := s.connect("w1", "g1")
	s.write(c, '1')
	time.Sleep(3 * time.Second)
	putBack, err := s.CopyDisk(old)
	s.must(err)
	s.write(c, '2')
	s.powerCut(away, func() { s.must(putBack()) })
	s.diskLost(away)
	s.expectIn("v", map[int64]byte{0: '1'}) // nothing that runs knows better
}

func (s *story) expectStoppedFor(returned string) {
	s.Helper()
	s.expectIn("v", map[int64]byte{0: failing})
	waits := s.status().Waits
	if !slices.ContainsFunc(waits, func(w admin.Wait) bool { return w.For == returned && strings.Contains(w.Reason, "use-aside "+returned) }) {
		s.Fatalf("the waits are %+v", waits)
	}
}

func TestUnitStopsWhenADiskThatWasDeclaredLostTurnsUpAhead(t *testing.T) {
	for name, meanwhile := range map[string]func(s *story, old string){
		"at once":           func(*story, string) {},
		"after the rebuild": func(s *story, _ string) { s.awaitRebuild(s.a) },
		"after more writes": func(s *story, _ string) {
			s.awaitRebuild(s.a)
			s.writeTo("v", map[int64]byte{mib: '3', 2 * mib: '3', 3 * mib: '3'})
		},
		"after the old disk has been drained": func(s *story, old string) {
			s.awaitRebuild(s.a)
			s.writeTo("v", map[int64]byte{mib: '3'})
			s.drainAway(old)
			s.restart(s.unit().Copies...)
		},
		"after more terms than a copy remembers": func(s *story, _ string) {
			s.awaitRebuild(s.a)
			for range cluster.MaxTerms + 2 {
				s.restart(s.unit().Copies...)
				s.writeTo("v", map[int64]byte{mib: '3'})
			}
		},
		"after a start on an empty disk": func(s *story, _ string) {
			s.awaitRebuild(s.a)
			own := s.changeDisk(s.a, nil)
			s.must(s.kill(s.a))
			s.setDisk(s.a, own)
		},
	} {
		for _, role := range []string{"primary", "secondary"} {
			t.Run(name+", the "+role, func(t *testing.T) {
				tell(t, oneUnit, func(s *story) {
					if role == "secondary" {
						s.a, s.b = s.b, s.a
					}
					s.goOnWithAnOldDisk(s.b, s.a)
					meanwhile(s, s.b)
					s.restart(s.a)
					s.expectStoppedFor(s.a)
					s.restart(s.unit().Copies[0])
					s.expectStoppedFor(s.a)
					s.must(s.Start(s.a))
					_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: true})
					s.must(err)
					s.expectAsideOn(s.a, '2')
				})
			})
		}
	}
}

func TestAcceptingThePresentCopyEndsThatStop(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		s.goOnWithAnOldDisk(s.b, s.a)
		s.awaitRebuild(s.a)
		s.writeTo("v", map[int64]byte{mib: '3'})
		s.restart(s.a)
		s.expectStoppedFor(s.a)
		s.acceptLoss(strings.TrimPrefix(s.status().Waits[0].Command, "causeway node accept-loss "))
		s.whole()
		s.restart(s.named("s")...)
		s.expectIn("v", map[int64]byte{0: '1', mib: '3'})
	})
}

func TestDiskThatTurnsUpLevelStopsNothing(t *testing.T) {
	tell(t, oneUnit, func(s *story) {
		live := s.returnLate()
		s.expectIn("v", map[int64]byte{0: '2'})
		for range cluster.MaxTerms + 2 { // what has been weighed stays weighed
			s.restart(live...)
			s.writeTo("v", map[int64]byte{mib: '3'})
		}
		s.expectIn("v", map[int64]byte{0: '2'})
		if _, err := s.Admin().Remove(s.Context(), s.a); err == nil {
			s.Error("the server was removed with a copy that nobody has given up")
		}
	})
}

// The server is cut off while its unit leaves it, and then changes to a history that is complete.
func TestStrayCopyOfAnIncompleteUnitServesNoZeros(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 3, Servers: 9, Gateways: 1}, oneUnit, func(s *story) {
		s.acceptNothing()
		s.writeTo("v", map[int64]byte{mib: '2'})
		s.restart(s.a, s.b)
		s.rebuildsSoon()
		stray := s.unit().Copies[1]
		s.isolate(true, stray)
		s.awaitRebuild(stray)
		s.expectAsideOn(s.a, '1')
		s.isolate(false, stray)
		time.Sleep(time.Minute)
		s.expectAsideOn(stray, failing)
	})
}
