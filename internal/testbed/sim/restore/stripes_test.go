package restore

import (
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// threeWide has groups of 12 MiB.
func threeWide(name string, size int64) admin.NewVolume {
	return admin.NewVolume{Name: name, Size: size, UnitSize: 4 * sim.MiB, Striping: admin.Striping{Stripe: sim.MiB, StripeWidth: 3}}
}

// eachRun has a letter of its own for each of the first runs.
func eachRun(runs int64) map[int64]byte {
	blocks := map[int64]byte{}
	for run := range runs {
		blocks[run*sim.MiB] = 'a' + byte(run)
	}
	return blocks
}

func TestARestoreTakesAStripeFromTheCatalogs(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore := s.BackUp()
		s.Create(threeWide("new", 20*sim.MiB))
		s.WriteTo("new", eachRun(20))
		restore(true)
		s.FinishRestore()
		s.ExpectIn("new", eachRun(20))
	})
}

// The growth adds no unit, and only the first of the three shows it.
func TestARestoreSeesGrowthWithinAGroup(t *testing.T) {
	sim.Tell(t, threeWide("", 6*sim.MiB), func(s *sim.Story) {
		restore := s.BackUp()
		_, err := s.Admin().ResizeVolume(s.Context(), "v", 7*sim.MiB)
		s.Must(err)
		s.WriteTo("v", eachRun(7))
		restore(false)
		s.FinishRestore()
		s.ExpectIn("v", eachRun(7))
	})
}

func TestRecoveryGuessesNoLayout(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		restore, v := s.BackUp(), threeWide("new", 20*sim.MiB)
		s.Create(v)
		s.WriteTo("new", eachRun(19))
		restore(false)
		s.FinishRestore()
		state := func(size, unitSize int64, striping admin.Striping) error {
			_, err := s.Admin().RecoverVolume(s.Context(), admin.Recovery{Name: "recovered-2", As: "new", Size: size, UnitSize: unitSize, Striping: striping})
			return err
		}
		for _, wrong := range []struct {
			err   error
			words string
		}{
			{state(v.Size, 0, admin.Striping{}), "state the volume's layout"},
			{state(v.Size, v.UnitSize, admin.Striping{}), "state the volume's layout"},
			{state(v.Size, 0, v.Striping), "state the volume's layout"},
			{state(v.Size, 2*sim.MiB, v.Striping), "its units are larger"},
			{state(18*sim.MiB, v.UnitSize, v.Striping), "past that size"}, // the last unit would fit
		} {
			if wrong.err == nil || !strings.Contains(wrong.err.Error(), wrong.words) {
				s.Fatalf("got %v, want a refusal with %q", wrong.err, wrong.words)
			}
		}
		s.Must(state(v.Size, v.UnitSize, v.Striping))
		_, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "new", Open: true})
		s.Must(err)
		s.ExpectIn("new", eachRun(19))
	})
}
