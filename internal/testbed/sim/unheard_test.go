package sim

import (
	"testing"

	"causeway/internal/control/admin"
)

// The managers lose power, and a server dies before they are back. Their disks are whole, but they cannot know that.
func TestCopyWaitsForAPartnerThatIsUnheardSinceALeap(t *testing.T) {
	for name, release := range map[string]func(s *story){
		"until it returns":          func(s *story) { s.must(s.Start(s.a)) },
		"until an operator accepts": func(s *story) { s.acceptLoss(s.b) },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				s.eachManager(s.kill)
				s.must(s.Stop(s.a, true))
				s.eachManager(s.Start)
				s.expectUnavailable(c)
				s.expectWait(s.b, s.a, "have not heard")
				release(s)
				s.expect(c, '1')
				s.must(s.Start(s.a))
				s.write(c, '2')
			})
		})
	}
}
