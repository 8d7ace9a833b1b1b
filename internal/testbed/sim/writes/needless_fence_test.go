package writes

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

func TestAFencedAttachRepeatsWritesThatOverlap(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		s.Isolate(true, "w1")
		s.FenceAttach()
		time.AfterFunc(time.Second, func() { s.Isolate(false, "w1") })
		_, errs := sim.Flood(8, func(i int) error {
			time.Sleep(time.Duration(i) * time.Millisecond)
			return c.Write(sim.BlockOf('1'+byte(i)), 0)
		})
		s.Must(errors.Join(errs...))
		s.Expect(c, '8')
	})
}

// Each write overlaps the last, so they are served one at a time.
func TestAFencedAttachRepeatsWritesThatHaveQueuedPastTheirDeadline(t *testing.T) {
	const writes, block = 80, 4096
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		s.SlowDisks(300 * time.Millisecond)
		results := make(chan []error, 1)
		go func() {
			_, errs := sim.Flood(writes, func(i int) error {
				time.Sleep(time.Duration(i) * time.Millisecond)
				return c.Write(make([]byte, 2*block), int64(i)*block)
			})
			results <- errs
		}()
		time.Sleep(sim.Deadline)
		s.Isolate(true, "w1")
		s.FenceAttach()
		if len(results) > 0 {
			s.Error("no write was left to meet the fence")
		}
		s.Isolate(false, "w1")
		s.Must(errors.Join(<-results...))
	})
}

// For all that the attach knows, its write landed before the twin's.
func TestAFencedAttachRepeatsNothingOnASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Write(c, '0')
		s.Isolate(true, "w1")
		first := s.Begin(c, nbdclient.Request{Command: load.Write, Data: sim.BlockOf('1')})
		twin, detach := s.ConnectByAttach("w1+b")
		defer detach()
		s.Write(twin, '2')
		s.Isolate(false, "w1")
		if first() == nil {
			s.Error("a write that met a fence was repeated")
		}
		s.Expect(twin, '2')
	})
}

// The second write is held behind the first when their connection is given up, and a new one writes the block.
func TestAHeldWriteThatWasGivenUpNeverLandsOnASharedVolume(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		old := s.Connect("w1", "g1")
		s.Write(old, '0')
		s.Isolate(true, "g1")
		sim.StartWrite(s, old, '1')
		sim.StartWrite(s, old, '2')
		s.Slowly(time.Minute, old.Close)
		c := s.Connect("w1+b", "g2")
		c = s.TakeOver(c, '3')
		s.Isolate(false, "g1")
		time.Sleep(2 * time.Minute)
		s.Expect(c, '3')
	})
}
