package initiators

import (
	"testing"
	"time"

	"causeway/internal/cluster/iqn"
	"causeway/internal/testbed/iscsiclient"
	"causeway/internal/testbed/sim"
)

// Linux drops a session whose command is late. It then waits out its replacement_timeout only while logins fail.
func TestAnAttachTakesNoLoginWhileCommandsHaveNoRoute(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		const deadline = time.Minute
		other, _, detach := s.AttachWatched(deadline)
		defer detach()
		other.Disconnect(s.Context())
		beginOutage := func() {
			c := logIn(s, "w1", "w1")
			s.Must(write(c, '1'))
			s.Isolate(true, s.A)
			s.Isolate(true, s.B)
			time.AfterFunc(10*time.Second, c.Drop)
			_ = write(c, '2')
			time.Sleep(deadline / 2)
			_, err := iscsiclient.Login(dial(s, "w1", "w1"), nameOf("w1"), iqn.Target{Volume: "v"}.String())
			if err == nil {
				s.Fatal("a login succeeded in the outage")
			}
		}
		beginOutage()
		s.Isolate(false, s.A)
		s.Isolate(false, s.B)
		time.Sleep(10 * time.Second)
		beginOutage()
		time.Sleep(deadline)
		logIn(s, "w1", "w1")
	})
}
