package owners

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// releases fence a shared volume's writers, and let w1 in again.
var releases = map[string]func(*sim.Story){
	"released with no bar": func(s *sim.Story) { s.Release(true) },
	"readmitted":           func(s *sim.Story) { s.Release(false); s.Readmit("w1") },
}

func TestANewClientOfAFencedSocketWritesToASharedVolume(t *testing.T) {
	t.Parallel()
	for name, fence := range releases {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				s.Write(s.Open(dial), '1')
				fence(s)
				next := s.Open(dial)
				s.Write(next, '2')
				s.Expect(next, '2')
			})
		})
	}
}

func TestAClientThatStaysThroughAReleaseWritesOnToASharedVolume(t *testing.T) {
	t.Parallel()
	for name, fence := range releases {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				c := s.Open(dial)
				s.Write(c, '1')
				fence(s)
				s.Write(c, '2')
				s.Expect(c, '2')
			})
		})
	}
}

// Its attach hears of neither change, so only the write finds the fence.
func TestAClientThatStaysThroughABriefLossOfAccessWritesOnToASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		c := s.Open(dial)
		s.Write(c, '1')
		for _, writer := range []string{"w2", "w1"} {
			_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{writer}, Force: true})
			s.Must(err)
		}
		time.Sleep(time.Second)
		s.Write(c, '2')
		s.Expect(c, '2')
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

func TestAClientThatStaysThroughABarWritesNoMoreToASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		c := s.Open(dial)
		s.Write(c, '1')
		s.Release(false)
		s.ExpectRefused(c)
		s.Expect(c, '1')
	})
}

func TestANewClientLetsNoBarredSocketWriteToASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial, detach := s.Socket("w1")
		defer detach()
		old := s.Open(dial)
		s.Write(old, '1')
		s.Release(false)
		next := s.Open(dial)
		s.ExpectRefused(next)
		s.ExpectRefused(old)
		s.Expect(next, '1')
	})
}

func TestAnIdleSharerThatWasFencedInItsSilenceWritesOn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		s.FenceAttach()
		s.Isolate(false, "w1")
		time.Sleep(2 * time.Second)
		s.Write(c, '2')
		s.Expect(c, '2')
	})
}

func TestAWriteToASharedVolumeOutwaitsALookAtItsSilentAttach(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		s.FenceAttach()
		outcome := s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(time.Second)
		s.Isolate(false, "w1")
		s.Must(outcome())
		s.Expect(c, '2')
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

func TestAFirstWriteThroughAttachIsRefusedForLostAccess(t *testing.T) {
	t.Parallel()
	for _, shared := range []bool{false, true} {
		t.Run(fmt.Sprint("shared=", shared), func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: shared}, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				defer detach()
				_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Readers: []string{"w1"}, Writers: []string{"w2"}, Force: true})
				s.Must(err)
				time.Sleep(time.Second)
				s.ExpectRefused(c)
				s.ExpectRefused(c)
				s.Expect(c, 0)
			})
		})
	}
}

// The first write lands unanswered, and the second never arrives. Then the fence is stored, and the unit fails over.
func TestOnlyAFencedWriteThatNeverLandedIsRepeatedOnASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		other := s.Connect("w2", "g2")
		var answers [][2]string
		for _, name := range s.Names {
			answers = append(answers, [2]string{name, "w1"})
		}
		s.Must(s.Cut(answers, true))
		landed := s.BeginWrite(c, 0, 4096, '2')
		time.Sleep(time.Second)
		s.Isolate(true, "w1")
		unsent := s.BeginWrite(c, 4096, 4096, '2')
		s.FenceAttach()
		s.Expect(other, '2')
		s.Write(s.Connect("w3", "g2"), '3')
		s.Must(s.Kill(s.A))
		s.Isolate(false, "w1")
		s.Must(s.Cut(answers, false))
		s.Must(landed())
		s.Must(unsent())
		s.ExpectAt(c, map[int64]byte{0: '3', 4096: '2'})
	})
}

// Behind a relay, its client may have given the write up. The later look must not hide the twin.
func TestAFencedWriteIsNotRepeatedAfterATwinHasWrittenAndLeft(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		twin, detachTwin := s.ConnectByAttach("w1+c")
		defer detachTwin()
		s.Write(twin, '3')
		twin.Disconnect(s.Context())
		s.FenceAttach()
		s.Isolate(false, "w1")
		if !s.GaveEIO(outcome()) {
			s.Error("the write was repeated")
		}
		s.Expect(c, '3')
	})
}

func TestAWriteToASharedVolumeOutwaitsALookThatStays(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		_, detachTwin := s.ConnectByAttach("w1+b")
		defer detachTwin()
		s.Isolate(false, "w1")
		s.Must(outcome())
		s.Expect(c, '2')
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

// The second write waits behind the first, and so never meets the fence itself.
func TestAHeldWriteIsNotSentAfterATwinHasWritten(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		first, held := s.BeginWrite(c, 0, 4096, '2'), s.BeginWrite(c, 0, 4096, '3')
		twin, detachTwin := s.ConnectByAttach("w1+c")
		defer detachTwin()
		s.Write(twin, '4')
		twin.Disconnect(s.Context())
		s.Isolate(false, "w1")
		if !s.GaveEIO(first()) || !s.GaveEIO(held()) {
			s.Error("a write was sent under the new generation")
		}
		s.Expect(c, '4')
		s.ExpectHungUpOn(c, c.Write(sim.BlockOf('x'), 0))
		c = s.Reopen(c)
		s.Expect(c, '4')
		s.Write(c, '5')
		s.Expect(c, '5')
	})
}

func TestAWriteToASharedVolumeOutwaitsTwoLooksThatOverlap(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, _, detach := s.AttachWatched(time.Hour)
		defer detach()
		s.Write(c, '1')
		s.Isolate(true, "w1")
		outcome := s.BeginWrite(c, 0, 4096, '2')
		first, detachFirst := s.ConnectByAttach("w1+b")
		defer detachFirst()
		second, detachSecond := s.ConnectByAttach("w1+c")
		defer detachSecond()
		first.Disconnect(s.Context())
		second.Disconnect(s.Context())
		s.Isolate(false, "w1")
		s.Must(outcome())
		s.Expect(c, '2')
	})
}
