package owners

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of a gateway that has missed a change of access, while the servers have heard of it.

func threeClients() admin.NewVolume {
	return admin.NewVolume{Readers: []string{sim.NetworkOf("w1"), sim.NetworkOf("w3")}, Writers: []string{sim.NetworkOf("w2")}}
}

// healWithoutManagers lets g1 reach some nodes again, once no manager can tell it anything.
func healWithoutManagers(s *sim.Story, nodes []string) {
	s.Helper()
	s.Isolate(true, s.Named("m")...)
	for _, name := range nodes {
		s.Must(s.Cut([][2]string{{"g1", name}, {name, "g1"}}, false))
	}
	time.Sleep(5 * time.Second)
}

func TestARemovedReaderGetsNoLaterWriteWhenItsGatewaysCutHeals(t *testing.T) {
	sim.Tell(t, threeClients(), func(s *sim.Story) {
		reader := s.Connect("w1", "g1")
		s.Expect(reader, 0)
		s.Isolate(true, "g1")
		s.RemoveReader()
		s.TakeTurn('2')
		s.Must(s.Cut([][2]string{{"g1", s.A}, {s.A, "g1"}, {"g1", s.B}, {s.B, "g1"}}, false))
		s.ExpectError("a read", reader.Read(sim.BlockOf(0), 0), nbd.EPERM)
	})
}

func TestAReadThatWaitsOutACutIsJudgedAgain(t *testing.T) {
	sim.Tell(t, threeClients(), func(s *sim.Story) {
		reader := s.Connect("w1", "g1")
		s.Expect(reader, 0)
		s.Isolate(true, "g1")
		outcome := make(chan error, 1)
		go func() { outcome <- reader.Read(sim.BlockOf(0), 0) }()
		s.RemoveReader()
		s.TakeTurn('2')
		s.Isolate(false, "g1")
		s.ExpectError("the read", <-outcome, nbd.EPERM)
	})
}

func TestAGatewayThatHearsNoManagerServesOnlyTheReadersThatAreLeft(t *testing.T) {
	t.Parallel()
	for name, fenced := range map[string]bool{"itself": false, "through another": true} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, threeClients(), func(s *sim.Story) {
				removed, left, reached := s.Connect("w1", "g1"), s.Connect("w3", "g1"), s.Named("s")
				if fenced {
					for _, server := range reached {
						s.Must(s.Cut([][2]string{{"g1", server}}, true))
					}
					s.Await("the fence", func() bool { return s.Decided("fence") > 0 })
					time.Sleep(time.Second)
					reached = []string{"g2"}
				}
				s.Isolate(true, "g1")
				s.RemoveReader()
				s.TakeTurn('2')
				healWithoutManagers(s, reached)
				s.Expect(left, '2')
				s.Must(left.Read(make([]byte, 1<<20), 0))
				s.ExpectError("a small read", removed.Read(sim.BlockOf(0), 0), nbd.EPERM)
				s.ExpectError("a large read", removed.Read(make([]byte, 1<<20), 0), nbd.EPERM)
			})
		})
	}
}

func TestAnAttachThatWasShutOutReadsNothingThroughAGatewayThatMissedIt(t *testing.T) {
	t.Parallel()
	for name, shutOut := range map[string]func(*sim.Story){
		"removed": (*sim.Story).RemoveReader,
		"revoked": func(s *sim.Story) {
			_, err := s.Admin().Revoke(s.Context(), admin.Revocation{Names: []string{"w1"}})
			s.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, threeClients(), func(s *sim.Story) {
				var clients []*nbdclient.Client
				for _, workstation := range []string{"w1", "w3"} {
					c, detach := s.ConnectByAttach(workstation)
					defer detach()
					s.Expect(c, 0)
					clients = append(clients, c)
				}
				s.Isolate(true, "g1")
				for _, other := range s.Named("g")[1:] {
					s.Must(s.Cut([][2]string{{"w1", other}, {other, "w1"}, {"w3", other}, {other, "w3"}}, true))
				}
				shutOut(s)
				s.TakeTurn('2')
				healWithoutManagers(s, s.Named("s"))
				s.Expect(clients[1], '2')
				if clients[0].Read(sim.BlockOf(0), 0) == nil {
					s.Error("it was given what was written after it was shut out")
				}
			})
		})
	}
}
