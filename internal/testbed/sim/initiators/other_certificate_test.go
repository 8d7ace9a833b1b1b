package initiators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The initiator leaves an attach's port, where it had that certificate's name. It writes nothing more itself.
func TestALoginFencesTheSessionThatItGaveUpUnderAnotherCertificate(t *testing.T) {
	for _, portal := range []string{"g2", "w3"} {
		t.Run(portal, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				for _, host := range []string{"w1", "w3"} {
					_, detach := s.Socket(host)
					defer detach()
				}
				c, other := logIn(s, "w9", "w1"), logIn(s, "w2", "g2")
				s.Must(write(c, '1'))
				s.Unplug(true, "w1")
				c.Write(0, sim.BlockOf('!')).Start()
				time.Sleep(time.Second)
				logIn(s, "w9", portal)
				s.Must(write(other, '2'))
				s.Unplug(false, "w1")
				time.Sleep(20 * time.Second)
				expect(s, other, '2')
			})
		})
	}
}
