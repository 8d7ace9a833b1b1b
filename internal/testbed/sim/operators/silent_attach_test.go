package operators

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func tryToDelete(s *sim.Story) error {
	_, err := s.Admin().DeleteVolume(s.Context(), s.Volume(), admin.DeleteOptions{})
	return err
}

func TestAVolumeStaysOpenThroughAnAttachThatFallsSilent(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *sim.Story, detach func()){
		"until it stops, at another gateway": func(s *sim.Story, detach func()) {
			s.CutBetween(false, []string{"w1"}, []string{"g2"})
			time.Sleep(time.Minute)
			detach()
		},
		"until an operator says that it is gone": func(s *sim.Story, _ func()) {
			s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				dial, detach := s.Socket("w1")
				defer detach()
				s.Expect(s.Open(dial), 0)
				s.Unplug(true, "w1")
				time.Sleep(time.Minute)
				s.ExpectRefusal(tryToDelete(s), "in use by w1")
				end(s, detach)
				s.Must(tryToDelete(s))
			})
		})
	}
}

func TestAnAttachThatFallsSilentWithNoClientKeepsNothingOpen(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		c.Disconnect(s.Context())
		time.Sleep(time.Second)
		s.Unplug(true, "w1")
		time.Sleep(5 * time.Second)
		s.Must(tryToDelete(s))
	})
}

func TestASilentAttachOutlastsItsGateways(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Expect(c, 0)
		s.Unplug(true, "w1")
		s.Restart(s.Named("g")...)
		time.Sleep(10 * time.Second)
		s.ExpectRefusal(tryToDelete(s), "in use by w1")
		s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))
		s.Must(tryToDelete(s))
	})
}

func TestReleasingAnOwnerForgetsNoOtherSilentAttach(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		reader, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Expect(reader, 0)
		owner, detachOwner := s.ConnectByAttach("w2")
		defer detachOwner()
		s.Write(owner, '1')
		s.Unplug(true, "w1")
		s.Unplug(true, "w2")
		time.Sleep(time.Minute)
		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{})
		s.Must(err)
		err = tryToDelete(s)
		s.ExpectRefusal(err, "in use by w1")
		if strings.Contains(err.Error(), "w2") {
			s.Fatalf("the old owner still counts: %v", err)
		}
	})
}

func TestASilentAttachOutlastsAnotherWithItsCredential(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c, detach := s.ConnectByAttach("w1")
		defer detach()
		s.Expect(c, 0)
		s.Unplug(true, "w1")
		time.Sleep(10 * time.Second)
		_, detachTwin := s.ConnectByAttach("w1+b")
		detachTwin()
		time.Sleep(10 * time.Second)
		s.ExpectRefusal(tryToDelete(s), "in use by w1")
		s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))
		s.Must(tryToDelete(s))
	})
}

func TestAnAttachThatHasEndedKeepsNothingOpenOnceTheGatewaysRestart(t *testing.T) {
	t.Parallel()
	for name, crashes := range map[string]bool{"it stops": false, "it crashes, and starts again with no client": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
				c, detach := s.ConnectByAttach("w1")
				s.Expect(c, 0)
				s.Unplug(crashes, "w1")
				detach()
				time.Sleep(time.Minute)
				if crashes {
					s.Restart(s.Named("g")...)
					s.Unplug(false, "w1")
					time.Sleep(10 * time.Second)
					s.ExpectRefusal(tryToDelete(s), "in use by w1")
					_, detach = s.Socket("w1")
					defer detach()
					time.Sleep(time.Second)
					s.Unplug(true, "w1")
				}
				s.Restart(s.Named("g")...)
				time.Sleep(10 * time.Second)
				s.Must(tryToDelete(s))
			})
		})
	}
}

func TestASilentReaderOfASnapshotKeepsItsVolumeOpen(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: "s"})
		s.Must(err)
		dial, detach := s.Socket("w1")
		defer detach()
		c, err := s.OpenExport(dial, "v@s")
		s.Must(err)
		defer c.Close()
		s.Unplug(true, "w1")
		time.Sleep(10 * time.Second)
		s.ExpectRefusal(tryToDelete(s), "in use by w1")
		s.Must(s.Admin().ForgetSilentClients(s.Context(), "v"))
		s.Must(tryToDelete(s))
	})
}
