package copies

import (
	"slices"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// The copy that stays loses power just as its deputy is named, with the managers and gateways, and returns on an old disk.
// The dropped copy has the last write, never restarts, and is in reach again before anything is read.
func TestAnOldDiskServesNothingThoughItsDeputyHasLoggedNothing(t *testing.T) {
	t.Parallel()
	for name, roles := range map[string]func(s *sim.Story) (stays, dropped string){
		"the primary stays":   func(s *sim.Story) (string, string) { return s.A, s.B },
		"the secondary stays": func(s *sim.Story) (string, string) { return s.B, s.A },
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Shared: true}, func(s *sim.Story) {
				stays, dropped := roles(s)
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				time.Sleep(3 * time.Second)
				revert, err := s.CopyDisk(stays)
				s.Must(err)
				s.Write(c, '2')
				s.Isolate(true, dropped)
				s.BeginWrite(c, sim.MiB, 4096, '3')
				for s.Record().Deputy == nil {
					time.Sleep(100 * time.Microsecond)
				}
				down := slices.Concat(s.Named("m"), s.Named("g"), []string{stays})
				for _, name := range down {
					s.Must(s.Stop(name, true))
				}
				s.Must(revert())
				s.Isolate(false, dropped)
				for _, name := range down {
					s.Must(s.Start(name))
				}
				time.Sleep(time.Minute)
				if got := s.ByteAt(s.Connect("w2", "g2"), 0); got != '2' && got != sim.Failing {
					s.Errorf("read %q, want '2' or an error; the unit is %+v", got, s.Unit())
				}
			})
		})
	}
}
