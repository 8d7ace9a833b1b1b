package overload

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
)

func TestALargeWriteIsNotMuchSlowerBesideSmallOnesOnSlowDisks(t *testing.T) {
	sim.Tell(t, admin.NewVolume{Size: 64 << 20, UnitSize: 64 << 20, Shared: true}, func(s *sim.Story) {
		for _, name := range s.Named("s") {
			s.Disk(name).SetLatency(20 * time.Millisecond)
		}
		large, small := s.Connect("w1", "g1"), s.Connect("w2", "g1")
		meanOfLarge := func() time.Duration {
			const writes = 30
			began := time.Now()
			for i := range int64(writes) {
				s.Must(large.Write(bytes.Repeat([]byte{1}, sim.MiB), (1+i)*sim.MiB))
			}
			return time.Since(began) / writes
		}
		meanOfLarge()
		alone := meanOfLarge()
		ctx, stop := context.WithCancel(s.Context())
		ended := make(chan error)
		go func() {
			var err error
			for ctx.Err() == nil && err == nil {
				err = small.Write(sim.BlockOf('s'), 0)
			}
			ended <- err
		}()
		time.Sleep(time.Second)
		beside := meanOfLarge()
		stop()
		s.Must(<-ended)
		known.Bug(s, known.Sometimes, beside > 3*alone, fmt.Sprintf("a large write took %v alone, and %v beside small ones", alone, beside))
	})
}
