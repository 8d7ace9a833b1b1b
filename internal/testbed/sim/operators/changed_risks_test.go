package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

func TestCopiesAreNotDiscardedOnRisksFromBeforeTheirServerReturned(t *testing.T) {
	t.Parallel()
	for name, diesAgain := range map[string]bool{"it stays": false, "it dies again": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
				s.GoOnWithAnOldDisk(s.B, s.A)
				s.AwaitRebuild(s.A)
				risks, err := s.Admin().Aside(s.Context(), s.A)
				s.Must(err)
				s.Must(s.Start(s.A))
				time.Sleep(20 * time.Second)
				if diesAgain {
					s.Must(s.Kill(s.A))
				}
				_, err = s.Admin().DiscardAside(s.Context(), s.A, risks)
				s.ExpectRefusal(err, "has changed since the risks were listed")
			})
		})
	}
}

func TestALossNeedsTheDigestThatWasListed(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.WriteAloneOnA()
		only, err := s.Admin().OnlyCopies(s.Context(), s.A)
		s.Must(err)
		_, err = s.Admin().DiskLost(s.Context(), s.A, []admin.Risk{{Unit: only[0].Unit, Epoch: only[0].Epoch, Digest: "made up"}})
		s.ExpectRefusal(err, "has changed since the risks were listed")

		s.Must(s.Kill(s.A))
		s.Must(s.Start(s.B))
		time.Sleep(10 * time.Second)
		stuck, err := s.Admin().Stuck(s.Context(), s.B)
		s.Must(err)
		_, err = s.Admin().AcceptLoss(s.Context(), s.B, []admin.Risk{{Unit: stuck[0].Unit, Epoch: stuck[0].Epoch}})
		s.ExpectRefusal(err, "has no digest")
	})
}
