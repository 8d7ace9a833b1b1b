package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// runTool has a client with no tag write and disconnect in order.
func runTool(s *sim.Story, dial load.Dialer, b byte) {
	s.Helper()
	c := s.Untagged(dial)
	s.Write(c, b)
	c.Disconnect(s.Context())
}

func TestNoUntaggedClientIsTakenForTheOwner(t *testing.T) {
	t.Parallel()
	for how, lose := range map[string]func(*sim.Story, *nbdclient.Client){
		"closed":  func(_ *sim.Story, c *nbdclient.Client) { c.Close() },
		"restart": func(s *sim.Story, _ *nbdclient.Client) { s.Restart("g1") },
	} {
		t.Run(how, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				owner := s.Untagged(s.Dial("w1", "g1"))
				s.Write(owner, '1')
				lose(s, owner)
				expectReadOnly(s, s.Untagged(s.Dial("w1", "g2")))
				if v := s.Volume(); !v.OwnerUntagged || v.Owner.Connected {
					s.Errorf("the owner is shown as %+v", v.Ownership)
				}
				s.Release(true)
				runTool(s, s.Dial("w1", "g2"), '2')
				runTool(s, s.Dial("w1", "g1"), '3')
			})
		})
	}
}

func TestAnUntaggedOwnerKeepsItsVolumeThroughACut(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		owner := s.Untagged(s.Dial("w1", "g1"))
		s.Write(owner, '1')
		s.Isolate(true, "g1")
		expectReadOnly(s, s.Untagged(s.Dial("w1+b", "g2")))
		s.Isolate(false, "g1")
		time.Sleep(10 * time.Second)
		s.Write(owner, '2')
		owner.Disconnect(s.Context())
		runTool(s, s.Dial("w1+b", "g2"), '3')
	})
}

func TestAnUntaggedClientIsOutdatedByAnotherAtItsAddress(t *testing.T) {
	t.Parallel()
	for when, early := range map[string]bool{"lost before the write": true, "lost after it": false} {
		t.Run(when, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				dial := s.Dial("w1", "g1")
				cached := s.Untagged(dial)
				if early {
					cached.Close()
					time.Sleep(time.Second)
				}
				runTool(s, dial, '1')
				cached.Close()
				expectReadOnly(s, s.Untagged(dial))
				s.Readmit(simnet.Addr("w1").String())
				runTool(s, dial, '2')
				runTool(s, dial, '3')
			})
		})
	}
}

func TestUntaggedToolsThatDisconnectInOrderTakeTurns(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.Tagged(s.Dial("w3", "g3"), "viewer") // it stays connected
		handBack := func(host string) {
			expectReadOnly(s, s.Untagged(s.Dial(host, "g1")))
			s.Readmit(simnet.Addr(host).String())
		}
		for round := range 3 {
			runTool(s, s.Dial("w1", "g1"), '1')
			s.Untagged(s.Dial("w1", "g2")).Disconnect(s.Context())
			runTool(s, s.Dial("w1", "g2"), '2')
			if round > 0 {
				handBack("w2")
			}
			runTool(s, s.Dial("w2", "g2"), '3')
			handBack("w1")
		}
	})
}

func TestNoUntaggedClientEscapesAtANewAddress(t *testing.T) {
	t.Parallel()
	for name, shutOut := range map[string]func(*sim.Story, *nbdclient.Client){
		"barred":              func(s *sim.Story, c *nbdclient.Client) { s.Write(c, '1'); s.Release(false) },
		"outdated and lost":   func(s *sim.Story, c *nbdclient.Client) { c.Close(); s.TakeTurn('1') },
		"outdated and silent": func(s *sim.Story, _ *nbdclient.Client) { s.Unplug(true, "w1"); s.TakeTurn('1') },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				old := s.Untagged(s.Dial("w1", "g1"))
				shutOut(s, old)
				expectReadOnly(s, s.Untagged(s.Dial("w3", "g2")))
				s.TakeTurn('2') // a tag is never taken for it
				old.Close()
				s.Readmit(simnet.Addr("w1").String())
				runTool(s, s.Dial("w3", "g2"), '3')
			})
		})
	}
}

func TestAnUntaggedSharerIsNotForgottenForAnotherAtItsAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		s.Untagged(dial).Close()
		runTool(s, dial, '1')
		runTool(s, dial, '2')
		makeAgain(s, false)
		s.TakeTurn('3')
		expectReadOnly(s, s.Untagged(dial))
	})
}

// The backup does not list the first client, which may return at any time.
func TestAfterARestoreAnUntaggedWriterVouchesForNoOtherAtItsAddress(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		dial := s.Dial("w1", "g1")
		runTool(s, dial, '1')
		restore := s.BackUp()
		s.Untagged(dial).Close()
		restore(true)
		s.FinishRestore()
		runTool(s, dial, '2')
		expectReadOnly(s, s.Untagged(dial))
		if _, err := s.Admin().Readmit(s.Context(), "v", simnet.Addr("w1").String()); err == nil {
			s.Error("an address was readmitted, though a client that the restore forgot may move there")
		}
		expectReadOnly(s, s.Untagged(dial))
		_, err := s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: true})
		s.Must(err)
		runTool(s, dial, '3')
		runTool(s, dial, '4')
	})
}
