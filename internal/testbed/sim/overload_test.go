package sim

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

const deadline = 15 * time.Second

// flood sends so many requests at once, and returns when each was answered, and how.
func flood(count int, request func(i int) error) (took []time.Duration, errs []error) {
	took, errs = make([]time.Duration, count), make([]error, count)
	var all sync.WaitGroup
	began := time.Now()
	for i := range count {
		all.Go(func() {
			errs[i] = request(i)
			took[i] = time.Since(began)
		})
	}
	all.Wait()
	return took, errs
}

// eitherWay tells a story with plain clients, and again through attach.
func eitherWay(t *testing.T, v admin.NewVolume, script func(s *story, dial load.Dialer)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { tell(t, v, func(s *story) { script(s, s.Dial("w1", "g1")) }) })
	t.Run("attach", func(t *testing.T) {
		tell(t, v, func(s *story) {
			ctx, detach := context.WithCancel(s.Context())
			defer detach()
			dial, err := s.Attach(ctx, "w1", "v")
			s.must(err)
			script(s, dial)
		})
	})
}

// slowDisks makes every server's syncs take longer, in one step.
func (s *story) slowDisks(sync time.Duration) {
	for _, name := range s.Fleet().Servers {
		s.Disk(name).SetLatency(sync)
	}
}

// With one unit the queue is in the gateway. With many it is in the servers, and some units get no answer for longer than the deadline.
func TestRequestsQueuedForASlowDiskDoNotFail(t *testing.T) {
	const size, piece = 128 << 20, 128 << 10
	t.Parallel()
	for name, unitSize := range map[string]int64{"one unit": size, "many units": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			eitherWay(t, admin.NewVolume{Size: size, UnitSize: unitSize, Shared: true}, func(s *story, dial load.Dialer) {
				clients, data := []*nbdclient.Client{s.tagged(dial, "a"), s.tagged(dial, "b")}, make([]byte, piece)
				s.slowDisks(600 * time.Millisecond)
				s.allServed(flood(size/piece, func(i int) error { return clients[i%2].Write(data, int64(i)*piece) }))
			})
		})
	}
}

// The deadline is for requests with no route, so shortening it must not shorten the queues that are allowed.
func TestAShortDeadlineFailsNoQueuedRequest(t *testing.T) {
	const size, piece = 128 << 20, 128 << 10
	eitherWay(t, admin.NewVolume{Size: size, UnitSize: 1 << 20, Shared: true}, func(s *story, dial load.Dialer) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"deadline": "2s"})
		s.must(err)
		clients, data := []*nbdclient.Client{s.tagged(dial, "a"), s.tagged(dial, "b")}, make([]byte, piece)
		s.slowDisks(600 * time.Millisecond)
		s.allServed(flood(size/piece, func(i int) error { return clients[i%2].Write(data, int64(i)*piece) }))
	})
}

func (s *story) allServed(took []time.Duration, errs []error) {
	s.Helper()
	var failed int
	var longest time.Duration
	for i, err := range errs {
		if longest = max(longest, took[i]); err != nil {
			failed++
		}
	}
	s.Log("the longest wait was", longest)
	if failed > 0 || s.decided("degrade") > 0 {
		s.Fatalf("%d of %d requests failed, with %d degraded-write approvals", failed, len(errs), s.decided("degrade"))
	}
	if longest < deadline+time.Second {
		s.Fatalf("the longest wait was %v, which is no overload", longest)
	}
}

func TestThousandsOfRequestsWithNoRouteFailAtTheDeadline(t *testing.T) {
	eitherWay(t, admin.NewVolume{}, func(s *story, dial load.Dialer) {
		c := s.open(dial)
		s.write(c, 1)
		s.Disk(s.a).HangSyncs(true)
		s.Disk(s.b).HangSyncs(true)
		defer time.AfterFunc(2*deadline, c.Close).Stop() // or a gateway that never gave up would hang the test
		took, errs := flood(5000, func(i int) error {
			if i%2 == 0 {
				return c.Write(blockOf(2), 0)
			}
			time.Sleep(time.Millisecond) // behind a write
			return c.Read(make([]byte, 4096), 0)
		})
		for i, err := range errs {
			if !errors.Is(err, nbd.EIO) || took[i] < deadline || took[i] > deadline+time.Second {
				s.Fatalf("request %d gave %v after %v", i, err, took[i])
			}
		}
	})
}
