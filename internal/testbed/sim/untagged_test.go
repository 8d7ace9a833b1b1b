package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/simnet"
)

// These are stories of plain clients with no tag.

func (s *story) untagged(dial load.Dialer) *nbdclient.Client {
	s.Helper()
	c, err := s.openExport(dial, "v")
	s.must(err)
	return c
}

// runTool has a client with no tag write and disconnect in order.
func (s *story) runTool(dial load.Dialer, b byte) {
	s.Helper()
	c := s.untagged(dial)
	s.write(c, b)
	c.Disconnect(s.Context())
}

func (s *story) readmit(identity string) {
	s.Helper()
	_, err := s.Admin().Readmit(s.Context(), "v", identity)
	s.must(err)
}

func TestNoUntaggedClientIsTakenForTheOwner(t *testing.T) {
	for how, lose := range map[string]func(*story, *nbdclient.Client){
		"closed":  func(_ *story, c *nbdclient.Client) { c.Close() },
		"restart": func(s *story, _ *nbdclient.Client) { s.restart("g1") },
	} {
		t.Run(how, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				owner := s.untagged(s.Dial("w1", "g1"))
				s.write(owner, '1')
				lose(s, owner)
				s.expectReadOnly(s.untagged(s.Dial("w1", "g2")))
				if v := s.volume(); !v.OwnerUntagged || v.Owner.Connected {
					s.Errorf("the owner is shown as %+v", v.Ownership)
				}
				s.release(true)
				s.runTool(s.Dial("w1", "g2"), '2')
				s.runTool(s.Dial("w1", "g1"), '3')
			})
		})
	}
}

func TestAnUntaggedOwnerKeepsItsVolumeThroughACut(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		owner := s.untagged(s.Dial("w1", "g1"))
		s.write(owner, '1')
		s.isolate(true, "g1")
		s.expectReadOnly(s.untagged(s.Dial("w1+b", "g2")))
		s.isolate(false, "g1")
		time.Sleep(10 * time.Second)
		s.write(owner, '2')
		owner.Disconnect(s.Context())
		s.runTool(s.Dial("w1+b", "g2"), '3')
	})
}

func TestAnUntaggedClientIsOutdatedByAnotherAtItsAddress(t *testing.T) {
	for when, early := range map[string]bool{"lost before the write": true, "lost after it": false} {
		t.Run(when, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				dial := s.Dial("w1", "g1")
				cached := s.untagged(dial)
				if early {
					cached.Close()
					time.Sleep(time.Second)
				}
				s.runTool(dial, '1')
				cached.Close()
				s.expectReadOnly(s.untagged(dial))
				s.readmit(simnet.Addr("w1").String())
				s.runTool(dial, '2')
				s.runTool(dial, '3')
			})
		})
	}
}

func TestUntaggedToolsThatDisconnectInOrderTakeTurns(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.untagged(s.Dial("w3", "g3")) // it stays connected, and so has not moved
		for range 3 {
			s.runTool(s.Dial("w1", "g1"), '1')
			s.untagged(s.Dial("w1", "g2")).Disconnect(s.Context())
			s.runTool(s.Dial("w1", "g2"), '2')
			s.runTool(s.Dial("w2", "g2"), '3')
		}
	})
}

func TestNoUntaggedClientEscapesAtANewAddress(t *testing.T) {
	for name, shutOut := range map[string]func(*story, *nbdclient.Client){
		"barred":              func(s *story, c *nbdclient.Client) { s.write(c, '1'); s.release(false) },
		"outdated and lost":   func(s *story, c *nbdclient.Client) { c.Close(); s.takeTurn('1') },
		"outdated and silent": func(s *story, _ *nbdclient.Client) { s.unplug(true, "w1"); s.takeTurn('1') },
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				shutOut(s, s.untagged(s.Dial("w1", "g1")))
				s.expectReadOnly(s.untagged(s.Dial("w3", "g2")))
				s.takeTurn('2') // a tag is never taken for it
				s.readmit(simnet.Addr("w1").String())
				s.runTool(s.Dial("w3", "g2"), '3')
			})
		})
	}
}

func TestAnUntaggedSharerIsNotForgottenForAnotherAtItsAddress(t *testing.T) {
	tell(t, admin.NewVolume{Shared: true}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.untagged(dial).Close()
		s.runTool(dial, '1')
		s.runTool(dial, '2')
		s.makeAgain(false)
		s.takeTurn('3')
		s.expectReadOnly(s.untagged(dial))
	})
}

// The backup does not list the first client, which may return at any time.
func TestAfterARestoreAnUntaggedWriterVouchesForNoOtherAtItsAddress(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		dial := s.Dial("w1", "g1")
		s.runTool(dial, '1')
		restore := s.backUp()
		s.untagged(dial).Close()
		restore(true)
		s.finishRestore()
		s.runTool(dial, '2')
		s.expectReadOnly(s.untagged(dial))
		if _, err := s.Admin().Readmit(s.Context(), "v", simnet.Addr("w1").String()); err == nil {
			s.Error("an address was readmitted, though a client that the restore forgot may move there")
		}
		s.expectReadOnly(s.untagged(dial))
		_, err := s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: true})
		s.must(err)
		s.runTool(dial, '3')
		s.runTool(dial, '4')
	})
}
