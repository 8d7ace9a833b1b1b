package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// The managers lose power, and a server dies before they are back. Their disks are whole, but they cannot know that.
func TestCopyWaitsForAPartnerThatIsUnheardSinceAGap(t *testing.T) {
	for name, release := range map[string]func(s *story){
		"until it returns":          func(s *story) { s.must(s.Start(s.a)) },
		"until it is given up":      func(s *story) { s.diskLost(s.a) },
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
				s.expectOneWayOut(s.a)
				release(s)
				s.expect(c, '1')
				s.must(s.Start(s.a))
				s.write(c, '2')
			})
		})
	}
}

// The log is put back to when the first server had the only copy. In its lost
// end the second had it. Each goes on alone in one history, and neither copy is given up for the other.
func TestCopiesThatWentSeparateWaysWaitForAnOperator(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		c := s.connect("w1", "g1")
		s.must(s.Stop(s.b, true))
		s.write(c, '1')
		time.Sleep(3 * time.Second)
		// The other servers go back too, or their catalogs would give the old log away at once.
		rewind := s.copyDisks(slices.DeleteFunc(append(s.named("m"), s.named("s")...), func(name string) bool { return name == s.b })...)
		s.must(s.Start(s.b))
		s.whole()
		s.must(s.Stop(s.a, true))
		s.write(c, '2')

		others := slices.DeleteFunc(slices.Concat(s.named("s"), s.named("g")), func(name string) bool { return name == s.a || name == s.b })
		for _, name := range append(others, s.b) {
			s.must(s.Stop(name, true))
		}
		rewind()
		s.restart(others...)
		_, err := s.Admin().Drain(s.Context(), s.b, true) // so that the unit takes an epoch after the gap
		s.must(err)
		time.Sleep(10 * time.Second)
		s.write(s.connect("w2", "g2"), '3')

		s.must(s.Start(s.b))
		time.Sleep(10 * time.Second)
		s.restart(s.named("s")...)
		_, err = s.Admin().FinishRestore(s.Context(), nil)
		s.must(err)
		s.restart(s.named("g")...)
		c = s.connect("w1", "g1")
		s.expectUnavailable(c)
		s.acceptLoss(s.b)
		s.expect(c, '2')
	})
}
