package sim

import (
	"encoding/json"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
)

var bob = cluster.Credential{Identity: cluster.Identity{Name: "bob", Role: cluster.Admin}, Serial: "b0b0123456789abcdef"}

// asBob makes a call at one manager, as its HTTP port would.
func (s *story) asBob(manager, op, args string) admin.Reply {
	s.Helper()
	s.mu.Lock()
	service := s.nodes[manager].running.service
	s.mu.Unlock()
	reply, err := service.Call(s.Context(), admin.Call{Op: op, Args: json.RawMessage(args), Operator: bob.Name, Credential: bob})
	s.must(err)
	return reply
}

func (s *story) expectCode(reply admin.Reply, want admin.Code) {
	s.Helper()
	if reply.Error == nil || reply.Error.Code != want {
		s.Errorf("got %+v and %d bytes, want the code %s", reply.Error, len(reply.Result), want)
	}
}

func (s *story) revokeBob() {
	s.Helper()
	_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{bob.Name}})
	s.must(err)
}

func TestAManagerThatIsBehindLetsNoRevokedOperatorIn(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		follower := s.besides("m", s.Leader())[0]
		s.must(s.BreakDisk(follower, chaos.HangDisk, true))
		s.revokeBob()
		s.expectCode(s.asBob(follower, "delete-volume", `{"name":"v","now":true}`), admin.Denied)
		s.expectCode(s.asBob(follower, "backup", ""), admin.Denied)
		s.volume()
	})
}

func TestAManagerThatIsCutOffGivesNoBackup(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		follower := s.besides("m", s.Leader())[0]
		s.isolate(true, follower)
		s.revokeBob()
		time.Sleep(5 * time.Second)
		s.expectCode(s.asBob(follower, "backup", ""), admin.Unavailable)
	})
}

func TestARestoreLetsNoRevokedOperatorIn(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		restore := s.backUp()
		s.revokeBob()
		restore(true, s.named("s")...)
		s.expectCode(s.asBob("m1", "backup", ""), admin.Refused) // nobody can know yet
		s.restart(s.named("s")...)
		time.Sleep(10 * time.Second)
		for _, manager := range s.named("m") {
			s.expectCode(s.asBob(manager, "backup", ""), admin.Denied)
			s.expectCode(s.asBob(manager, "finish-restore", ""), admin.Denied)
		}
		s.finishRestore()
	})
}

func TestASerialNumberIsRevokedHoweverItIsSpelt(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		for _, text := range []string{"zz", "abc", strings.Repeat("0", 40), strings.Repeat("9", 48)} {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{text}})
			s.expectRefusal(err, "not a credential's serial")
		}
		_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Serials: []string{"0" + bob.Serial, "0x" + bob.Serial, "0B:0B:01:23:45:67:89:AB:CD:EF"}})
		s.must(err)
		revoked, err := s.Admin().Revoked(s.Context())
		if s.must(err); !slices.Equal(revoked, []string{bob.Serial}) {
			s.Errorf("revoked: %q", revoked)
		}
		s.expectCode(s.asBob(s.Leader(), "status", ""), admin.Denied)
	})
}

func TestTheAPIDoesNotRevokeTheCredentialInUse(t *testing.T) {
	tell(t, admin.NewVolume{}, func(s *story) {
		s.expectCode(s.asBob("m1", "revoke", `{"names":["bob"]}`), admin.Refused)
		s.expectCode(s.asBob("m2", "revoke", `{"serials":["0`+bob.Serial+`"]}`), admin.Refused)
		if reply := s.asBob("m3", "status", ""); reply.Error != nil {
			s.Error(reply.Error)
		}
	})
}
