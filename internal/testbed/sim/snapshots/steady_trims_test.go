package snapshots

import (
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/testbed/sim"
)

func TestSteadyTrimsStopNoDeletion(t *testing.T) {
	sim.Tell(t, oneUnit, func(s *sim.Story) {
		o, e := &operator{Story: s}, newEditor(s)
		images := history(o, e)
		trims := []change{{0, sim.MiB, 0}, {sim.MiB, 2 * sim.MiB, 0}}
		e.edit(trims...)
		s.Disk(s.A).SetLatency(10 * time.Millisecond)
		var trimming errgroup.Group
		var over atomic.Bool
		defer over.Store(true)
		for _, trim := range trims {
			trimming.Go(func() (err error) {
				for err == nil && !over.Load() {
					err = trim.send(e.c)
				}
				return err
			})
		}
		for _, name := range []string{"s3", "s2", "s1"} {
			s.Must(o.beginDelete(name))
			s.AwaitWithin(5*time.Second, "the deletion", o.pruned)
			delete(images, name)
			expectAll(o, e, images)
		}
		over.Store(true)
		s.Must(trimming.Wait())
		s.Whole()
	})
}
