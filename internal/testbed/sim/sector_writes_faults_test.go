package sim

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
)

// These are stories of faults that come while a write to part of a bad block has given its number up.

func (s *story) expectMendedBlock(c *nbdclient.Client, want []byte) {
	s.Helper()
	got := make([]byte, len(want))
	if s.must(c.Read(got, rottenAt)); !bytes.Equal(got, want) {
		s.Errorf("the block's first sectors hold %q, %q and %q", got[0], got[512], got[1024])
	}
}

func TestASectorWriteThatHasEndedNeverLandsOnALaterWrite(t *testing.T) {
	for name, end := range map[string]func(s *story, c *nbdclient.Client, outcome func() error) (next *nbdclient.Client){
		"it fails": func(s *story, c *nbdclient.Client, outcome func() error) *nbdclient.Client {
			s.expectError("the write", outcome(), nbd.EIO)
			return c
		},
		"its client hangs up": func(s *story, c *nbdclient.Client, _ func() error) *nbdclient.Client {
			c.Close()
			s.release(false)
			return s.connect("w2", "g2")
		},
		"its client is replaced": func(s *story, _ *nbdclient.Client, _ func() error) *nbdclient.Client {
			s.release(false)
			return s.connect("w2", "g2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
				s.beginWrite(c, rottenAt, 512, 'x')
				outcome := s.beginWrite(c, rottenAt, 1024, 'y')
				time.Sleep(3 * time.Second)
				next := end(s, c, outcome)
				s.must(next.Write(blockOf('m'), rottenAt))
				s.must(s.Start(s.b))
				s.whole()
				s.expectMendedBlock(next, blockOf('m'))
			})
		})
	}
}

func TestSectorWritesKeepTheirOrderThroughFaults(t *testing.T) {
	for name, fault := range map[string]func(s *story){
		"the primary restarts":   func(s *story) { s.restart(s.a) },
		"the gateways are cut":   func(s *story) { s.isolate(true, "g1", "g2"); time.Sleep(4 * time.Second); s.isolate(false, "g1", "g2") },
		"the workstation is cut": func(s *story) { s.isolate(true, "w1"); time.Sleep(4 * time.Second); s.isolate(false, "w1") },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
				outcomes := []func() error{s.beginWrite(c, rottenAt, 1536, 'x'), s.beginWrite(c, rottenAt, 1024, 'y')}
				time.Sleep(3 * time.Second)
				s.must(s.Start(s.b))
				fault(s)
				outcomes = append(outcomes, s.beginWrite(c, rottenAt, 512, 'z'))
				for _, outcome := range outcomes {
					s.must(outcome())
				}
				s.whole()
				s.must(s.kill(s.unit().Copies[0]))
				s.expectMendedBlock(c, bytes.Join([][]byte{blockOf('z')[:512], blockOf('y')[:512], blockOf('x')[:512], blockOf('r')[1536:]}, nil))
			})
		})
	}
}

func TestManyWritesToOneSectorOfABadBlockHoldUpNoOthers(t *testing.T) {
	for name, each := range map[string]func(second int) int{
		"steadily": func(int) int { return 1 },
		"at once":  func(second int) int { return max(20-20*second, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
				var outcomes []func() error
				for second := range 40 {
					for range each(second) {
						outcomes = append(outcomes, s.beginWrite(c, rottenAt, 512, 'x'))
					}
					s.within(3*time.Second, "a write of a sound block", func() { s.write(c, '3') })
					time.Sleep(time.Second)
				}
				s.within(deadline+3*time.Second, "the errors", func() {
					for _, outcome := range outcomes {
						s.expectError("a write to part of the bad block", outcome(), nbd.EIO)
					}
				})
			})
		})
	}
}

func TestSectorWritesBehindOneThatFailedLandInOrder(t *testing.T) {
	tellOfSectorWrites(t, func(s *story, c *nbdclient.Client) {
		first := s.beginWrite(c, rottenAt, 2048, 'w')
		time.Sleep(deadline - 2*time.Second)
		outcomes := []func() error{s.beginWrite(c, rottenAt, 1536, 'x'), s.beginWrite(c, rottenAt, 1024, 'y'), s.beginWrite(c, rottenAt, 512, 'z')}
		s.expectError("the first write", first(), nbd.EIO)
		s.must(s.Start(s.b))
		for _, outcome := range outcomes {
			s.must(outcome())
		}
		s.expectMendedBlock(c, bytes.Join([][]byte{blockOf('z')[:512], blockOf('y')[:512], blockOf('x')[:512], blockOf('r')[1536:]}, nil))
	})
}
