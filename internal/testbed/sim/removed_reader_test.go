package sim

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of a gateway that has missed a change of access, while the servers have heard of it.

func threeClients() admin.NewVolume {
	return admin.NewVolume{Readers: []string{networkOf("w1"), networkOf("w3")}, Writers: []string{networkOf("w2")}}
}

func (s *story) removeReader() {
	s.Helper()
	s.editAccess(admin.AccessEdit{Remove: []string{networkOf("w1")}})
}

// healWithoutManagers lets g1 reach some nodes again, once no manager can tell it anything.
func (s *story) healWithoutManagers(nodes []string) {
	s.Helper()
	s.isolate(true, s.named("m")...)
	for _, name := range nodes {
		s.must(s.Cut([][2]string{{"g1", name}, {name, "g1"}}, false))
	}
	time.Sleep(5 * time.Second)
}

func TestARemovedReaderGetsNoLaterWriteWhenItsGatewaysCutHeals(t *testing.T) {
	tell(t, threeClients(), func(s *story) {
		reader := s.connect("w1", "g1")
		s.expect(reader, 0)
		s.isolate(true, "g1")
		s.removeReader()
		s.takeTurn('2')
		s.must(s.Cut([][2]string{{"g1", s.a}, {s.a, "g1"}, {"g1", s.b}, {s.b, "g1"}}, false))
		s.expectError("a read", reader.Read(blockOf(0), 0), nbd.EPERM)
	})
}

func TestAReadThatWaitsOutACutIsJudgedAgain(t *testing.T) {
	tell(t, threeClients(), func(s *story) {
		reader := s.connect("w1", "g1")
		s.expect(reader, 0)
		s.isolate(true, "g1")
		outcome := make(chan error, 1)
		go func() { outcome <- reader.Read(blockOf(0), 0) }()
		s.removeReader()
		s.takeTurn('2')
		s.isolate(false, "g1")
		s.expectError("the read", <-outcome, nbd.EPERM)
	})
}

func TestAGatewayThatHearsNoManagerServesOnlyTheReadersThatAreLeft(t *testing.T) {
	for name, fenced := range map[string]bool{"itself": false, "through another": true} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeClients(), func(s *story) {
				removed, left, reached := s.connect("w1", "g1"), s.connect("w3", "g1"), s.named("s")
				if fenced {
					for _, server := range reached {
						s.must(s.Cut([][2]string{{"g1", server}}, true))
					}
					s.await("the fence", func() bool { return s.decided("fence") > 0 })
					time.Sleep(time.Second)
					reached = []string{"g2"}
				}
				s.isolate(true, "g1")
				s.removeReader()
				s.takeTurn('2')
				s.healWithoutManagers(reached)
				s.expect(left, '2')
				s.must(left.Read(make([]byte, 1<<20), 0))
				s.expectError("a small read", removed.Read(blockOf(0), 0), nbd.EPERM)
				s.expectError("a large read", removed.Read(make([]byte, 1<<20), 0), nbd.EPERM)
			})
		})
	}
}

func TestAnAttachThatWasShutOutReadsNothingThroughAGatewayThatMissedIt(t *testing.T) {
	for name, shutOut := range map[string]func(*story){
		"removed": (*story).removeReader,
		"revoked": func(s *story) {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"w1"}})
			s.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, threeClients(), func(s *story) {
				var clients []*nbdclient.Client
				for _, workstation := range []string{"w1", "w3"} {
					c, detach := s.attach(workstation)
					defer detach()
					s.expect(c, 0)
					clients = append(clients, c)
				}
				s.isolate(true, "g1")
				for _, other := range s.named("g")[1:] {
					s.must(s.Cut([][2]string{{"w1", other}, {other, "w1"}, {"w3", other}, {other, "w3"}}, true))
				}
				shutOut(s)
				s.takeTurn('2')
				s.healWithoutManagers(s.named("s"))
				s.expect(clients[1], '2')
				if clients[0].Read(blockOf(0), 0) == nil {
					s.Error("it was given what was written after it was shut out")
				}
			})
		})
	}
}
