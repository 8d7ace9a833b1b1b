package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of writes to part of a bad block whose turn comes when their time is nearly up.

func TestASectorWriteIsServedBehindAWriteThatMendsItsBlock(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		first, whole, last := s.beginWrite(c, rottenAt, 512, 'x'), s.beginWrite(c, rottenAt, 4096, 'm'), s.beginWrite(c, rottenAt, 512, 'z')
		s.expectError("the first write", first(), nbd.EIO)
		s.must(whole())
		s.must(last())
		s.expectMendedBlock(c, bytes.Join([][]byte{blockOf('z')[:512], blockOf('m')[512:]}, nil))
	})
}

func TestSectorWritesThatBeginInAnOutageHoldUpNoOthersAfterIt(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		const outage, recovery = 20, 15 // seconds
		var outcomes []func() error
		s.isolate(true, s.a)
		for second := range outage + recovery + 10 {
			if second == outage {
				s.isolate(false, s.a)
			}
			outcomes = append(outcomes, s.beginWrite(c, rottenAt, 512, 'x'))
			if second >= outage+recovery {
				s.within(3*time.Second, "a write of a sound block", func() { s.write(c, '3') })
			}
			time.Sleep(time.Second)
		}
		for _, outcome := range outcomes {
			s.expectError("a write to part of the bad block", outcome(), nbd.EIO)
		}
	})
}

// The block is sound, so the writes that still have time when the outage ends all land.
func TestSectorWritesThatOutlastAnOutageLandInOrder(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		s.must(c.Write(blockOf('m'), rottenAt))
		s.isolate(true, s.a)
		first := s.beginWrite(c, rottenAt, 2048, 'w')
		time.Sleep(deadline - time.Second)
		outcomes := []func() error{s.beginWrite(c, rottenAt, 2048, 'x'), s.beginWrite(c, rottenAt, 1024, 'y'), s.beginWrite(c, rottenAt, 512, 'z')}
		s.expectError("the first write", first(), nbd.EIO)
		s.isolate(false, s.a)
		for _, outcome := range outcomes {
			s.must(outcome())
		}
		s.expectMendedBlock(c, bytes.Join([][]byte{blockOf('z')[:512], blockOf('y')[:512], blockOf('x')[:1024], blockOf('m')[2048:]}, nil))
	})
}
