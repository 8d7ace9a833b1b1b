package overload

import (
	"errors"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// With one unit the queue is in the gateway. With many it is in the servers, and some units get no answer for longer than the deadline.
func TestRequestsQueuedForASlowDiskDoNotFail(t *testing.T) {
	const size, piece = 128 << 20, 128 << 10
	t.Parallel()
	for name, unitSize := range map[string]int64{"one unit": size, "many units": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			sim.EitherWay(t, admin.NewVolume{Size: size, UnitSize: unitSize, Shared: true}, func(s *sim.Story, dial load.Dialer) {
				clients, data := []*nbdclient.Client{s.Tagged(dial, "a"), s.Tagged(dial, "b")}, make([]byte, piece)
				s.SlowDisks(600 * time.Millisecond)
				took, errs := sim.Flood(size/piece, func(i int) error { return clients[i%2].Write(data, int64(i)*piece) })
				allServed(s, took, errs)
			})
		})
	}
}

// The deadline is for requests with no route, so shortening it must not shorten the queues that are allowed.
func TestAShortDeadlineFailsNoQueuedRequest(t *testing.T) {
	const size, piece = 128 << 20, 128 << 10
	sim.EitherWay(t, admin.NewVolume{Size: size, UnitSize: 1 << 20, Shared: true}, func(s *sim.Story, dial load.Dialer) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2s"})
		s.Must(err)
		clients, data := []*nbdclient.Client{s.Tagged(dial, "a"), s.Tagged(dial, "b")}, make([]byte, piece)
		s.SlowDisks(600 * time.Millisecond)
		took, errs := sim.Flood(size/piece, func(i int) error { return clients[i%2].Write(data, int64(i)*piece) })
		allServed(s, took, errs)
	})
}

func allServed(s *sim.Story, took []time.Duration, errs []error) {
	s.Helper()
	var failed int
	var longest time.Duration
	for i, err := range errs {
		if longest = max(longest, took[i]); err != nil {
			failed++
		}
	}
	s.Log("the longest wait was", longest)
	if failed > 0 || s.Decided("degrade") > 0 {
		s.Fatalf("%d of %d requests failed, with %d degraded-write approvals", failed, len(errs), s.Decided("degrade"))
	}
	if longest < sim.Deadline+time.Second {
		s.Fatalf("the longest wait was %v, which is no overload", longest)
	}
}

func TestThousandsOfRequestsWithNoRouteFailAtTheDeadline(t *testing.T) {
	sim.EitherWay(t, admin.NewVolume{}, func(s *sim.Story, dial load.Dialer) {
		c := s.Open(dial)
		s.Write(c, 1)
		s.Disk(s.A).HangSyncs(true)
		s.Disk(s.B).HangSyncs(true)
		defer time.AfterFunc(2*sim.Deadline, c.Close).Stop() // or a gateway that never gave up would hang the test
		took, errs := sim.Flood(5000, func(i int) error {
			if i%2 == 0 {
				return c.Write(sim.BlockOf(2), 0)
			}
			time.Sleep(time.Millisecond) // behind a write
			return c.Read(make([]byte, 4096), 0)
		})
		for i, err := range errs {
			if !errors.Is(err, nbd.EIO) || took[i] < sim.Deadline || took[i] > sim.Deadline+time.Second {
				s.Fatalf("request %d gave %v after %v", i, err, took[i])
			}
		}
	})
}
