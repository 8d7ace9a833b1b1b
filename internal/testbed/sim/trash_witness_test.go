package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
)

func (s *story) trashVolume() {
	s.Helper()
	_, err := s.Admin().DeleteVolume(s.Context(), s.volume(), admin.DeleteOptions{Force: true})
	s.must(err)
}

// undeleteAndExpectNoOldData gives the volume another name, so that its attach has no part any more.
func (s *story) undeleteAndExpectNoOldData() {
	s.Helper()
	_, err := s.Admin().UndeleteVolume(s.Context(), admin.Undeletion{Name: "v", As: "back"})
	s.must(err)
	time.Sleep(time.Second)
	s.expectIn("back", map[int64]byte{0: failing})
}

// Every gateway restarts while the volume is in the trash, and only the attach remembers the last write.
func TestAnAttachIsAWitnessForAVolumeInTheTrash(t *testing.T) {
	for name, late := range map[string]bool{"in reach": false, "late": true} {
		t.Run(name, func(t *testing.T) {
			pairOrAlone(t, func(s *story, alone bool) {
				c, detach := s.attach("w1")
				defer detach()
				s.write(c, '1')
				servers := s.currentCopies(c, alone)
				putBack := s.snapshot(servers...)
				s.withoutManagers(func() {
					s.write(c, '2')
					for _, name := range servers {
						s.must(s.kill(name))
					}
				})
				time.Sleep(5 * time.Second)
				s.trashVolume()
				time.Sleep(time.Second)
				s.isolate(late, "w1")
				s.restart(s.named("g")...)
				putBack()
				time.Sleep(10 * time.Second)
				s.isolate(false, "w1")
				time.Sleep(10 * time.Second)
				s.undeleteAndExpectNoOldData()
			})
		})
	}
}

// The only copy gets no report through to the managers, and keeps lodging its receipt with gateways that have restarted.
func TestAnOnlyCopyLodgesItsReceiptsForAVolumeInTheTrash(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.write(c, '1')
		s.currentCopies(c, true)
		putBack := s.snapshot(s.a)
		s.withoutManagers(func() {
			s.write(c, '2')
			s.isolate(true, s.a)
		})
		time.Sleep(5 * time.Second)
		s.trashVolume()
		s.restart(s.named("g")...)
		time.Sleep(time.Second)
		s.withoutManagers(func() {
			s.isolate(false, s.a)
			time.Sleep(10 * time.Second)
			s.must(s.kill(s.a))
		})
		putBack()
		time.Sleep(10 * time.Second)
		s.undeleteAndExpectNoOldData()
	})
}
