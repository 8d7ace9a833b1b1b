package sim

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
)

// powerCut stops every node at once, and starts all but one.
func (s *story) powerCut(dead string, meanwhile func()) {
	for _, name := range s.names {
		s.must(s.Stop(name, true))
	}
	meanwhile()
	for _, name := range s.names {
		if name != dead {
			s.must(s.Start(name))
		}
	}
	time.Sleep(15 * time.Second)
}

// expectOneWayOut checks that one wait has every unavailable unit, and names one command.
func (s *story) expectOneWayOut(absent string) {
	s.Helper()
	status := s.status()
	if w := status.Waits; len(w) != 1 || w[0].For != absent || w[0].Units != status.Units.Unavailable || w[0].Command != "causeway node disk-lost "+absent {
		s.Fatalf("the units are %+v and the waits %+v, want one that gives up %s's disk", status.Units, w, absent)
	}
}

func (s *story) diskLost(server string) {
	s.Helper()
	_, err := s.Admin().DiskLost(s.Context(), server, nil)
	s.must(err)
}

func TestPowerCutHasOneWayOut(t *testing.T) {
	for name, afterwards := range map[string]func(s *story){
		"the server is removed": func(s *story) {
			s.await("the rebuild", func() bool { return s.status().Units.Degraded == 0 })
			_, err := s.Admin().Remove(s.Context(), s.a)
			s.must(err)
		},
		"it returns at once with its disk": func(s *story) {
			s.must(s.Start(s.a))
			time.Sleep(time.Minute)
			if units := s.status().Units; units.Degraded > 0 {
				s.Fatalf("the units are %+v, though other servers could take their copies: %q", units, s.status().Notes)
			}
			copies, err := s.Admin().Aside(s.Context(), s.a)
			s.must(err)
			_, err = s.Admin().DiscardAside(s.Context(), s.a, copies)
			s.must(err)
		},
		"it returns on an empty disk": func(s *story) {
			s.must(s.Wipe(s.a))
			s.must(s.Start(s.a))
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: 24 << 20, UnitSize: 1 << 20}, func(s *story) {
				s.write(s.connect("w1", "g1"), '1')
				s.powerCut(s.a, func() {})
				s.expectOneWayOut(s.a)
				s.diskLost(s.a)
				afterwards(s)
				c := s.connect("w1", "g1")
				s.expect(c, '1')
				s.must(c.Read(make([]byte, 24<<20), 0))
				s.whole()
				if notes := s.status().Notes; len(notes) > 0 {
					s.Errorf("something is left to do: %q", notes)
				}
			})
		})
	}
}

// The survivor's disk is older than its writes. The one way out loses none of them, whether or not the log can tell.
func TestWayOutOfAPowerCutDestroysNothing(t *testing.T) {
	for name, logged := range map[string]bool{"the log knows of the write": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				time.Sleep(3 * time.Second)
				putBack, err := s.CopyDisk(s.b)
				s.must(err)
				if s.write(c, '2'); logged {
					time.Sleep(3 * time.Second)
				}
				s.powerCut(s.a, func() { s.must(putBack()) })
				s.expectOneWayOut(s.a)
				s.diskLost(s.a)
				if c = s.connect("w1", "g1"); logged {
					s.expectUnavailable(c)
					if waits := s.status().Waits; !slices.ContainsFunc(waits, func(w admin.Wait) bool { return w.For == s.a }) {
						s.Errorf("the waits are %+v, and none says to bring %s back", waits, s.a)
					}
				} else {
					s.expect(c, '1')
				}
				c.Disconnect(s.Context())
				time.Sleep(time.Minute)

				s.must(s.Start(s.a))
				time.Sleep(time.Minute)
				_, err = s.Admin().ReleaseVolume(s.Context(), s.volume(), admin.Releasing{NoBar: true})
				s.must(err)
				copies, err := s.Admin().Aside(s.Context(), s.a)
				s.must(err)
				_, err = s.Admin().UseAside(s.Context(), s.a, copies)
				s.must(err)
				s.expect(s.connect("w1", "g1"), '2')
			})
		})
	}
}
