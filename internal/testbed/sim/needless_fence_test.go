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
