package operators

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestARepeatedChangeOfListsStillSaysWhoCanWrite(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Writers: []string{"10.0.0.0/8"}, Readers: []string{"w1"}}, func(s *sim.Story) {
		for _, server := range s.Named("s") {
			s.Isolate(true, server)
			time.AfterFunc(6*time.Second, func() { s.Isolate(false, server) })
		}
		changed, err := s.Admin().SetAccess(s.Context(), admin.Access{Name: "v", Writers: []string{"10.0.0.0/8"}})
		s.Must(err)
		if len(changed.StillAdmitted) == 0 {
			s.Fatal("nothing says that w1 can now write")
		}
	})
}

func TestARestoreAdmitsNoRevokedOperatorThoughItsFirstServerMissedThat(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		restore := s.BackUp()
		s.Must(s.Kill(s.B))
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{sim.Bob.Serial}})
		s.Must(err)
		restore(true, s.Besides("s", s.B)...)
		s.ExpectCode(s.AsBob(s.Leader(), "remove-manager", `{"name":"m3"}`), admin.Unavailable)
		known.Bug(s, known.Always, s.AsBob(s.Leader(), "volumes", "{}").Error == nil, "the operator listed the volumes")
	})
}
