package sim

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

func TestAFencedAttachRepeatsWritesThatOverlap(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		s.isolate(true, "w1")
		s.fenceAttach()
		time.AfterFunc(time.Second, func() { s.isolate(false, "w1") })
		_, errs := flood(8, func(i int) error {
			time.Sleep(time.Duration(i) * ms)
			return c.Write(blockOf('1'+byte(i)), 0)
		})
		s.must(errors.Join(errs...))
		s.expect(c, '8')
	})
}

// Each write overlaps the last, so they are served one at a time.
func TestAFencedAttachRepeatsWritesThatHaveQueuedPastTheirDeadline(t *testing.T) {
	const writes, block = 80, 4096
	tell(t, admin.NewVolume{}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		s.slowDisks(300 * ms)
		results := make(chan []error, 1)
		go func() {
			_, errs := flood(writes, func(i int) error {
				time.Sleep(time.Duration(i) * ms)
				return c.Write(make([]byte, 2*block), int64(i)*block)
			})
			results <- errs
		}()
		time.Sleep(deadline)
		s.isolate(true, "w1")
		s.fenceAttach()
		if len(results) > 0 {
			s.Error("no write was left to meet the fence")
		}
		s.isolate(false, "w1")
		s.must(errors.Join(<-results...))
	})
}

// For all that the attach knows, its write landed before the twin's.
func TestAFencedAttachRepeatsNothingOnASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c, detach := s.attach("w1")
		defer detach()
		s.write(c, '0')
		s.isolate(true, "w1")
		first := s.begin(c, nbdclient.Request{Command: load.Write, Data: blockOf('1')})
		twin, detach := s.attach("w1+b")
		defer detach()
		s.write(twin, '2')
		s.isolate(false, "w1")
		if first() == nil {
			s.Error("a write that met a fence was repeated")
		}
		s.expect(twin, '2')
	})
}

// The second write is held behind the first when their connection is given up, and a new one writes the block.
func TestAHeldWriteThatWasGivenUpNeverLandsOnASharedVolume(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		old := s.connect("w1", "g1")
		s.write(old, '0')
		s.isolate(true, "g1")
		startWrite(s, old, '1')
		startWrite(s, old, '2')
		s.slowly(time.Minute, old.Close)
		c := s.connect("w1+b", "g2")
		s.write(c, '3')
		s.isolate(false, "g1")
		time.Sleep(2 * time.Minute)
		s.expect(c, '3')
	})
}
