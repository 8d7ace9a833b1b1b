package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestPowerCutHasOneWayOut(t *testing.T) {
	t.Parallel()
	for name, afterwards := range map[string]func(s *sim.Story){
		"the server is removed": func(s *sim.Story) {
			s.Await("the rebuild", func() bool { return s.Status().Units.Degraded == 0 })
			_, err := s.Admin().Remove(s.Context(), s.A)
			s.Must(err)
		},
		"it returns at once with its disk": func(s *sim.Story) {
			s.Must(s.Start(s.A))
			time.Sleep(time.Minute)
			if units := s.Status().Units; units.Degraded > 0 {
				s.Fatalf("the units are %+v, though other servers could take their copies: %q", units, s.Status().Notes)
			}
			copies, err := s.Admin().Aside(s.Context(), s.A)
			s.Must(err)
			_, err = s.Admin().DiscardAside(s.Context(), s.A, copies)
			s.Must(err)
		},
		"it returns on an empty disk": func(s *sim.Story) {
			s.Must(s.Wipe(s.A))
			s.Must(s.Start(s.A))
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: 24 << 20, UnitSize: 1 << 20}, func(s *sim.Story) {
				s.Write(s.Connect("w1", "g1"), '1')
				s.PowerCut(s.A, func() {})
				s.ExpectOneWayOut(s.A)
				s.DiskLost(s.A)
				afterwards(s)
				c := s.Connect("w1", "g1")
				s.Expect(c, '1')
				s.Must(c.Read(make([]byte, 24<<20), 0))
				s.Whole()
				if notes := s.Status().Notes; len(notes) > 0 {
					s.Errorf("something is left to do: %q", notes)
				}
			})
		})
	}
}

// The survivor's disk is older than its writes. The one way out loses none of them, whether or not the log can tell.
func TestWayOutOfAPowerCutDestroysNothing(t *testing.T) {
	t.Parallel()
	for name, logged := range map[string]bool{"the log knows of the write": true, "it does not": false} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				revert, err := s.CopyDisk(s.B)
				s.Must(err)
				s.Isolate(!logged, s.Named("m")...) // or their files would have its receipt
				if s.Write(c, '2'); logged {
					time.Sleep(3 * time.Second)
				}
				s.PowerCut(s.A, func() {
					s.Must(revert())
					s.Isolate(false, s.Named("m")...)
				})
				s.ExpectOneWayOut(s.A)
				s.DiskLost(s.A)
				if c = s.Connect("w1", "g1"); logged {
					s.ExpectUnavailable(c)
					if waits := s.Status().Waits; !slices.ContainsFunc(waits, func(w admin.Wait) bool { return w.For == s.A }) {
						s.Errorf("the waits are %+v, and none says to bring %s back", waits, s.A)
					}
				} else {
					s.Expect(c, '1')
				}
				c.Disconnect(s.Context())
				time.Sleep(time.Minute)

				s.Must(s.Start(s.A))
				time.Sleep(time.Minute)
				_, err = s.Admin().ReleaseVolume(s.Context(), s.Volume(), admin.Releasing{NoBar: true})
				s.Must(err)
				copies, err := s.Admin().Aside(s.Context(), s.A)
				s.Must(err)
				_, err = s.Admin().UseAside(s.Context(), s.A, copies)
				s.Must(err)
				s.Expect(s.Connect("w1", "g1"), '2')
			})
		})
	}
}
