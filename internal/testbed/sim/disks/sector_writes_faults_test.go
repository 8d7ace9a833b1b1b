package disks

import (
	"bytes"
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// These are stories of faults that come while a write to part of a bad block has given its number up.

func expectRepairedBlock(s *sim.Story, c *nbdclient.Client, want []byte) {
	s.Helper()
	got := make([]byte, len(want))
	if s.Must(c.Read(got, rottenAt)); !bytes.Equal(got, want) {
		s.Errorf("the block's first sectors hold %q, %q and %q", got[0], got[512], got[1024])
	}
}

func TestASectorWriteThatHasEndedNeverLandsOnALaterWrite(t *testing.T) {
	t.Parallel()
	for name, end := range map[string]func(s *sim.Story, c *nbdclient.Client, outcome func() error) (next *nbdclient.Client){
		"it fails": func(s *sim.Story, c *nbdclient.Client, outcome func() error) *nbdclient.Client {
			s.ExpectError("the write", outcome(), nbd.EIO)
			return c
		},
		"its client hangs up": func(s *sim.Story, c *nbdclient.Client, _ func() error) *nbdclient.Client {
			c.Close()
			s.Release(false)
			return s.Connect("w2", "g2")
		},
		"its client is replaced": func(s *sim.Story, _ *nbdclient.Client, _ func() error) *nbdclient.Client {
			s.Release(false)
			return s.Connect("w2", "g2")
		},
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
				s.BeginWrite(c, rottenAt, 512, 'x')
				outcome := s.BeginWrite(c, rottenAt, 1024, 'y')
				time.Sleep(3 * time.Second)
				next := end(s, c, outcome)
				s.Must(next.Write(sim.BlockOf('m'), rottenAt))
				s.Must(s.Start(s.B))
				s.Whole()
				expectRepairedBlock(s, next, sim.BlockOf('m'))
			})
		})
	}
}

func TestSectorWritesKeepTheirOrderThroughFaults(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(s *sim.Story){
		"the primary restarts": func(s *sim.Story) { s.Restart(s.A) },
		"the gateways are cut": func(s *sim.Story) {
			s.Isolate(true, "g1", "g2")
			time.Sleep(4 * time.Second)
			s.Isolate(false, "g1", "g2")
		},
		"the workstation is cut": func(s *sim.Story) { s.Isolate(true, "w1"); time.Sleep(4 * time.Second); s.Isolate(false, "w1") },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
				outcomes := []func() error{s.BeginWrite(c, rottenAt, 1536, 'x'), s.BeginWrite(c, rottenAt, 1024, 'y')}
				time.Sleep(3 * time.Second)
				s.Must(s.Start(s.B))
				fault(s)
				outcomes = append(outcomes, s.BeginWrite(c, rottenAt, 512, 'z'))
				for _, outcome := range outcomes {
					s.Must(outcome())
				}
				s.Whole()
				s.Must(s.Kill(s.Unit().Copies[0]))
				expectRepairedBlock(s, c, bytes.Join([][]byte{sim.BlockOf('z')[:512], sim.BlockOf('y')[:512], sim.BlockOf('x')[:512], sim.BlockOf('r')[1536:]}, nil))
			})
		})
	}
}

func TestManyWritesToOneSectorOfABadBlockHoldUpNoOthers(t *testing.T) {
	t.Parallel()
	for name, each := range map[string]func(second int) int{
		"steadily": func(int) int { return 1 },
		"at once":  func(second int) int { return max(20-20*second, 0) },
	} {
		t.Run(name, func(t *testing.T) {
			tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
				var outcomes []func() error
				for second := range 40 {
					for range each(second) {
						outcomes = append(outcomes, s.BeginWrite(c, rottenAt, 512, 'x'))
					}
					s.Within(3*time.Second, "a write of a sound block", func() { s.Write(c, '3') })
					time.Sleep(time.Second)
				}
				s.Within(sim.Deadline+3*time.Second, "the errors", func() {
					for _, outcome := range outcomes {
						s.ExpectError("a write to part of the bad block", outcome(), nbd.EIO)
					}
				})
			})
		})
	}
}

func TestSectorWritesBehindOneThatFailedLandInOrder(t *testing.T) {
	t.Parallel()
	tellOfSectorWrites(t, func(s *sim.Story, c *nbdclient.Client) {
		first := s.BeginWrite(c, rottenAt, 2048, 'w')
		time.Sleep(sim.Deadline - 2*time.Second)
		outcomes := []func() error{s.BeginWrite(c, rottenAt, 1536, 'x'), s.BeginWrite(c, rottenAt, 1024, 'y'), s.BeginWrite(c, rottenAt, 512, 'z')}
		s.ExpectError("the first write", first(), nbd.EIO)
		s.Must(s.Start(s.B))
		for _, outcome := range outcomes {
			s.Must(outcome())
		}
		expectRepairedBlock(s, c, bytes.Join([][]byte{sim.BlockOf('z')[:512], sim.BlockOf('y')[:512], sim.BlockOf('x')[:512], sim.BlockOf('r')[1536:]}, nil))
	})
}
