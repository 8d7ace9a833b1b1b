package operators

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func revokeBob(s *sim.Story) {
	s.Helper()
	_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{sim.Bob.Name}})
	s.Must(err)
}

func TestAManagerThatIsBehindLetsNoRevokedOperatorIn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		follower := s.Besides("m", s.Leader())[0]
		s.Must(s.BreakDisk(follower, chaos.HangDisk, true))
		revokeBob(s)
		s.ExpectCode(s.AsBob(follower, "delete-volume", `{"name":"v","now":true}`), admin.Denied)
		s.ExpectCode(s.AsBob(follower, "backup", ""), admin.Denied)
		s.Volume()
	})
}

func TestAManagerThatIsBehindAsksTheOthersAboutAnOperator(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		leader := s.Leader()
		follower := s.Besides("m", leader)[0]
		s.Must(s.BreakDisk(follower, chaos.HangDisk, true))
		revokeBob(s)
		s.ExpectCode(s.AsBob(follower, "release-managers", ""), admin.Denied)
		time.Sleep(time.Second)
		s.Isolate(true, leader)
		time.Sleep(10 * time.Second)
		s.ExpectCode(s.AsBob(follower, "volumes", ""), admin.Denied)
	})
}

func TestAManagerThatIsCutOffAnswersNoRevokedOperator(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		follower := s.Besides("m", s.Leader())[0]
		s.Isolate(true, follower)
		revokeBob(s)
		time.Sleep(5 * time.Second)
		known.Bug(s, known.Always, s.AsBob(follower, "volumes", "").Error == nil, "nobody could tell it of the revocation")
	})
}

func TestAManagerThatIsCutOffGivesNoBackup(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		follower := s.Besides("m", s.Leader())[0]
		s.Isolate(true, follower)
		revokeBob(s)
		time.Sleep(5 * time.Second)
		s.ExpectCode(s.AsBob(follower, "backup", ""), admin.Unavailable)
	})
}

func TestARestoreLetsNoRevokedOperatorIn(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		restore := s.BackUp()
		revokeBob(s)
		restore(true, s.Named("s")...)
		s.ExpectCode(s.AsBob("m1", "backup", ""), admin.Refused) // nobody can know yet
		s.Restart(s.Named("s")...)
		time.Sleep(10 * time.Second)
		for _, manager := range s.Named("m") {
			s.ExpectCode(s.AsBob(manager, "backup", ""), admin.Denied)
			s.ExpectCode(s.AsBob(manager, "finish-restore", ""), admin.Denied)
		}
		s.FinishRestore()
	})
}

func TestASerialNumberIsRevokedHoweverItIsSpelt(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		for _, text := range []string{"zz", "abc", strings.Repeat("0", 40), strings.Repeat("9", 48)} {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{text}})
			s.ExpectRefusal(err, "not a credential's serial")
		}
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{"0" + sim.Bob.Serial, "0x" + sim.Bob.Serial, "0B:0B:01:23:45:67:89:AB:CD:EF"}})
		s.Must(err)
		revoked, err := s.Admin().Revoked(s.Context())
		if s.Must(err); !slices.Equal(revoked, []string{sim.Bob.Serial}) {
			s.Errorf("revoked: %q", revoked)
		}
		s.ExpectCode(s.AsBob(s.Leader(), "status", ""), admin.Denied)
	})
}

func TestTheAPIDoesNotRevokeTheCredentialInUse(t *testing.T) {
	sim.Tell(t, admin.NewVolume{}, func(s *sim.Story) {
		s.ExpectCode(s.AsBob("m1", "revoke", `{"names":["bob"]}`), admin.Refused)
		s.ExpectCode(s.AsBob("m2", "revoke", `{"serials":["0`+sim.Bob.Serial+`"]}`), admin.Refused)
		if reply := s.AsBob("m3", "status", ""); reply.Error != nil {
			s.Error(reply.Error)
		}
	})
}
