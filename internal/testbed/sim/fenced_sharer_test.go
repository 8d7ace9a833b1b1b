package sim

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// releases fence a shared volume's writers, and let w1 in again.
var releases = map[string]func(*story){
	"released with no bar": func(s *story) { s.release(true) },
	"readmitted":           func(s *story) { s.release(false); s.readmit("w1") },
}

func TestANewClientOfAFencedSocketWritesToASharedVolume(t *testing.T) {
	for name, fence := range releases {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				dial, detach := s.socket("w1")
				defer detach()
				s.write(s.open(dial), '1')
				fence(s)
				next := s.open(dial)
				s.write(next, '2')
				s.expect(next, '2')
			})
		})
	}
}

func TestAClientThatStaysThroughAReleaseWritesOnToASharedVolume(t *testing.T) {
	for name, fence := range releases {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: true}, func(s *story) {
				dial, detach := s.socket("w1")
				defer detach()
				c := s.open(dial)
				s.write(c, '1')
				fence(s)
				s.write(c, '2')
				s.expect(c, '2')
			})
		})
	}
}

// Its attach hears of neither change, so only the write finds the fence.
func TestAClientThatStaysThroughABriefLossOfAccessWritesOnToASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		c := s.open(dial)
		s.write(c, '1')
		for _, writer := range []string{"w2", "w1"} {
			_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{writer}, Force: true})
			s.must(err)
		}
		time.Sleep(time.Second)
		failed := s.gaveEIO(s.beginWrite(c, 0, 4096, '2')())
		s.write(c, '3')
		s.expect(c, '3')
		known.Bug(s, known.Sometimes, failed, "its first write got EIO")
	})
}

func TestAClientThatStaysThroughABarWritesNoMoreToASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		c := s.open(dial)
		s.write(c, '1')
		s.release(false)
		s.expectRefused(c)
		s.expect(c, '1')
	})
}

func TestANewClientLetsNoBarredSocketWriteToASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial, detach := s.socket("w1")
		defer detach()
		old := s.open(dial)
		s.write(old, '1')
		s.release(false)
		next := s.open(dial)
		s.expectRefused(next)
		s.expectRefused(old)
		s.expect(next, '1')
	})
}

func TestAnIdleSharerThatWasFencedInItsSilenceWritesOn(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c, _, detach := s.attachWatched(time.Hour)
		defer detach()
		s.write(c, '1')
		s.isolate(true, "w1")
		s.fenceAttach()
		s.isolate(false, "w1")
		time.Sleep(2 * time.Second)
		s.write(c, '2')
		s.expect(c, '2')
	})
}

// A write that had landed before the silence would get the same refusal.
func TestAWriteToASharedVolumeOutwaitsALookAtItsSilentAttach(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c, _, detach := s.attachWatched(time.Hour)
		defer detach()
		s.write(c, '1')
		s.isolate(true, "w1")
		s.fenceAttach()
		outcome := s.beginWrite(c, 0, 4096, '2')
		time.Sleep(time.Second)
		s.isolate(false, "w1")
		failed := s.gaveEIO(outcome())
		s.write(c, '3')
		s.expect(c, '3')
		known.Bug(s, known.Always, failed, "a write got EIO long before its deadline")
	})
}

func TestAFirstWriteThroughAttachIsRefusedForLostAccess(t *testing.T) {
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared=", shared), func(t *testing.T) {
			tell(t, admin.NewVolume{Shared: shared}, func(s *story) {
				c, detach := s.attach("w1")
				defer detach()
				_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"w1"}, Writers: []string{"w2"}, Force: true})
				s.must(err)
				time.Sleep(time.Second)
				s.expectRefused(c)
				s.expectRefused(c)
				s.expect(c, 0)
			})
		})
	}
}
