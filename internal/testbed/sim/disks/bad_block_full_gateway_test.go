package disks

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of a gateway that is short of memory, and a unit with a bad block whose other copy is away.

const rottenAt = 4096

func rotWithTheOtherCopyAway(s *sim.Story, c *nbdclient.Client) {
	s.Write(c, '1')
	s.Must(c.Write(sim.BlockOf('r'), rottenAt))
	time.Sleep(30 * time.Second)
	s.Rot(s.A, sim.BlockOf('r'))
	s.Must(s.Kill(s.B))
	s.Write(c, '2')
}

func TestALargeWriteMendsABadBlockAtAFullGateway(t *testing.T) {
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		rotWithTheOtherCopyAway(s, c)
		for i := range 8 { // these wait for the absent copy, and fill the pool that all share
			reader := s.Connect(fmt.Sprint("w", i+2), "g1")
			s.Must(reader.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		time.Sleep(time.Second)
		data, got := bytes.Repeat([]byte{'3'}, 8*sim.MiB), make([]byte, 8*sim.MiB)
		s.Within(2*time.Second, "a write that begins at the bad block", func() { s.Must(c.Write(data, rottenAt)) })
		if s.Must(c.Read(got, rottenAt)); !bytes.Equal(got, data) {
			s.Error("the unit does not hold what was written")
		}
	})
}

// crowdAtABadBlock has workstations fill a gateway with reads that have the bad block in their middle.
func crowdAtABadBlock(t *testing.T, script func(s *sim.Story, c *nbdclient.Client, results chan error)) {
	const workstations, depth = 16, 16
	sim.TellOn(t, sim.Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *sim.Story) {
		var clients []*nbdclient.Client
		for i := range workstations {
			c, detach := s.ConnectByAttach(fmt.Sprint("w", i))
			defer detach()
			if clients = append(clients, c); i == 0 {
				rotWithTheOtherCopyAway(s, c)
			}
		}
		results := make(chan error, workstations*depth)
		for _, c := range clients {
			room := make([]byte, sim.MiB)
			for range depth {
				s.Must(c.Start(&nbdclient.Request{Command: load.Read, Data: room, Done: func(err error) { results <- err }}))
			}
		}
		script(s, clients[0], results)
	})
}

func TestReadsOfABadBlockFailOnTimeAtAFullGateway(t *testing.T) {
	crowdAtABadBlock(t, func(s *sim.Story, c *nbdclient.Client, results chan error) {
		s.Within(sim.Deadline+3*time.Second, "the errors", func() {
			time.Sleep(5 * time.Second)
			s.Within(time.Second, "a read of a sound block", func() { s.Expect(c, '2') })
			for range cap(results) {
				s.ExpectError("a read of the bad block", <-results, nbd.EIO)
			}
		})
	})
}

func TestReadsOfABadBlockAtAFullGatewayAreServedWhenTheCopyReturns(t *testing.T) {
	crowdAtABadBlock(t, func(s *sim.Story, _ *nbdclient.Client, results chan error) {
		time.Sleep(3 * time.Second)
		s.Must(s.Start(s.B))
		for range cap(results) {
			s.Must(<-results)
		}
	})
}
