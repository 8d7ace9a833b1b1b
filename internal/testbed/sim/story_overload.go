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
)

func (s *Story) AwaitWithin(limit time.Duration, what string, done func() bool) {
	s.Helper()
	s.Within(limit, what, func() { s.Await(what, done) })
}

// CountEIO allows no other error.
func (s *Story) CountEIO(errs []error) (n int) {
	s.Helper()
	for _, err := range errs {
		if errors.Is(err, nbd.EIO) {
			n++
		} else {
			s.Must(err)
		}
	}
	return n
}

const Deadline = 15 * time.Second

// Flood sends so many requests at once, and returns when each was answered, and how.
func Flood(count int, request func(i int) error) (took []time.Duration, errs []error) {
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

// EitherWay tells a story with plain clients, and again through attach.
func EitherWay(t *testing.T, v admin.NewVolume, script func(s *Story, dial load.Dialer)) {
	t.Parallel()
	t.Run("plain", func(t *testing.T) { Tell(t, v, func(s *Story) { script(s, s.Dial("w1", "g1")) }) })
	t.Run("attach", func(t *testing.T) {
		Tell(t, v, func(s *Story) {
			ctx, detach := context.WithCancel(s.Context())
			defer detach()
			dial, err := s.Attach(ctx, "w1", "v")
			s.Must(err)
			script(s, dial)
		})
	})
}

// SlowDisks makes every server's syncs take longer, in one step.
func (s *Story) SlowDisks(sync time.Duration) {
	for _, name := range s.Fleet().Servers {
		s.Disk(name).SetLatency(sync)
	}
}

// Copied returns what a server has sent to learners, and taken from deputies' logs.
func (s *Story) Copied(server string) int64 { return s.Counted(server, "copied_bytes") }

// Counted returns one of a server's counters.
func (s *Story) Counted(server, name string) int64 {
	n, found := counter(s.Server(server).Collector(), "causeway_server_"+name+"_total")
	if !found {
		s.Fatal("no metric counts", name)
	}
	return n
}
