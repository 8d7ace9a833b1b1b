package sim

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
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
