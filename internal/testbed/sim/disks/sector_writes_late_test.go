package disks

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of writes to part of a bad block whose turn comes when their time is nearly up.

func TestASectorWriteIsServedBehindAWriteThatMendsItsBlock(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		first, whole, last := s.BeginWrite(c, rottenAt, 512, 'x'), s.BeginWrite(c, rottenAt, 4096, 'm'), s.BeginWrite(c, rottenAt, 512, 'z')
		s.ExpectError("the first write", first(), nbd.EIO)
		s.Must(whole())
		s.Must(last())
		expectRepairedBlock(s, c, bytes.Join([][]byte{sim.BlockOf('z')[:512], sim.BlockOf('m')[512:]}, nil))
	})
}

func TestSectorWritesThatBeginInAnOutageHoldUpNoOthersAfterIt(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		const outage, recovery = 20, 15 // seconds
		var outcomes []func() error
		s.Isolate(true, s.A)
		for second := range outage + recovery + 10 {
			if second == outage {
				s.Isolate(false, s.A)
			}
			outcomes = append(outcomes, s.BeginWrite(c, rottenAt, 512, 'x'))
			if second >= outage+recovery {
				s.Within(3*time.Second, "a write of a sound block", func() { s.Write(c, '3') })
			}
			time.Sleep(time.Second)
		}
		for _, outcome := range outcomes {
			s.ExpectError("a write to part of the bad block", outcome(), nbd.EIO)
		}
	})
}

// The block is sound, so the writes that still have time when the outage ends all land.
func TestSectorWritesThatOutlastAnOutageLandInOrder(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		s.Must(c.Write(sim.BlockOf('m'), rottenAt))
		s.Isolate(true, s.A)
		first := s.BeginWrite(c, rottenAt, 2048, 'w')
		time.Sleep(sim.Deadline - time.Second)
		outcomes := []func() error{s.BeginWrite(c, rottenAt, 2048, 'x'), s.BeginWrite(c, rottenAt, 1024, 'y'), s.BeginWrite(c, rottenAt, 512, 'z')}
		s.ExpectError("the first write", first(), nbd.EIO)
		s.Isolate(false, s.A)
		for _, outcome := range outcomes {
			s.Must(outcome())
		}
		expectRepairedBlock(s, c, bytes.Join([][]byte{sim.BlockOf('z')[:512], sim.BlockOf('y')[:512], sim.BlockOf('x')[:1024], sim.BlockOf('m')[2048:]}, nil))
	})
}
