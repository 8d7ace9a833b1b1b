package operators

import (
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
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
		s.ExpectCode(s.AsBob(s.Leader(), "volumes", "{}"), admin.Unavailable)
		if status := string(s.AsBob(s.Leader(), "status", "{}").Result); !strings.Contains(status, "Restart ") || !strings.Contains(status, s.A) {
			s.Errorf("status does not say which servers to start: %s", status)
		}
		s.Must(s.Start(s.A))
		time.Sleep(10 * time.Second)
		s.ExpectCode(s.AsBob(s.Leader(), "finish-restore", "{}"), admin.Denied)
	})
}

// The backup and the disks that report are the same as if nobody had been revoked.
func TestARevokedOperatorCannotGiveUpTheServersThatKnowOfIt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		restore := s.BackUp()
		other := s.Besides("s", append(s.SameRack(s.B), s.A)...)[0]
		s.Must(s.Kill(other))
		s.Must(s.Kill(s.B))
		time.Sleep(5 * time.Second)
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{sim.Bob.Serial}})
		s.Must(err)
		informed := s.Besides("s", other, s.B)
		restore(true, informed...)
		reply := s.AsBob(s.Leader(), "finish-restore", `{"gone":["`+strings.Join(informed, `","`)+`"]}`)
		s.ExpectCode(reply, admin.Denied)
	})
}
