package sim

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of a gateway that is short of memory, and a unit with a bad block whose other copy is away.

const rottenAt = 4096

func (s *story) rotWithTheOtherCopyAway(c *nbdclient.Client) {
	s.write(c, '1')
	s.must(c.Write(blockOf('r'), rottenAt))
	time.Sleep(30 * time.Second)
	s.rot(s.a, blockOf('r'))
	s.must(s.kill(s.b))
	s.write(c, '2')
}

func TestALargeWriteMendsABadBlockAtAFullGateway(t *testing.T) {
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{Size: nbd.MaxPayload, UnitSize: nbd.MaxPayload}, func(s *story) {
		c := s.connect("w1", "g1")
		s.rotWithTheOtherCopyAway(c)
		for i := range 8 { // these wait for the absent copy, and fill the pool that all share
			reader := s.connect(fmt.Sprint("w", i+2), "g1")
			s.must(reader.Start(&nbdclient.Request{Command: load.Read, Data: make([]byte, nbd.MaxPayload), Done: func(error) {}}))
		}
		time.Sleep(time.Second)
		data, got := bytes.Repeat([]byte{'3'}, 8*mib), make([]byte, 8*mib)
		s.within(2*time.Second, "a write that begins at the bad block", func() { s.must(c.Write(data, rottenAt)) })
		if s.must(c.Read(got, rottenAt)); !bytes.Equal(got, data) {
			s.Error("the unit does not hold what was written")
		}
	})
}

// crowdAtABadBlock has workstations fill a gateway with reads that have the bad block in their middle.
func crowdAtABadBlock(t *testing.T, script func(s *story, c *nbdclient.Client, results chan error)) {
	const workstations, depth = 16, 16
	tellOn(t, Shape{Managers: 3, Racks: 2, Servers: 2, Gateways: 1}, admin.NewVolume{}, func(s *story) {
		var clients []*nbdclient.Client
		for i := range workstations {
			c, detach := s.attach(fmt.Sprint("w", i))
			defer detach()
			if clients = append(clients, c); i == 0 {
				s.rotWithTheOtherCopyAway(c)
			}
		}
		results := make(chan error, workstations*depth)
		for _, c := range clients {
			room := make([]byte, mib)
			for range depth {
				s.must(c.Start(&nbdclient.Request{Command: load.Read, Data: room, Done: func(err error) { results <- err }}))
			}
		}
		script(s, clients[0], results)
	})
}

func TestReadsOfABadBlockFailOnTimeAtAFullGateway(t *testing.T) {
	crowdAtABadBlock(t, func(s *story, c *nbdclient.Client, results chan error) {
		s.within(deadline+3*time.Second, "the errors", func() {
			time.Sleep(5 * time.Second)
			s.within(time.Second, "a read of a sound block", func() { s.expect(c, '2') })
			for range cap(results) {
				s.expectError("a read of the bad block", <-results, nbd.EIO)
			}
		})
	})
}

func TestReadsOfABadBlockAtAFullGatewayAreServedWhenTheCopyReturns(t *testing.T) {
	crowdAtABadBlock(t, func(s *story, _ *nbdclient.Client, results chan error) {
		time.Sleep(3 * time.Second)
		s.must(s.Start(s.b))
		for range cap(results) {
			s.must(<-results)
		}
	})
}
