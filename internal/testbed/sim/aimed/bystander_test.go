package aimed

import (
	"context"
	"errors"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/testbed/sim"
)

// keepBystander writes and reads the quiet volume once a second, until stop is called.
// While the round has spared a gateway and one of its copies, it must get no error, and while it has harmed nothing, no delay.
func (r *round) keepBystander() (stop func()) {
	r.free(r.quiet)
	copies := r.unitsOf(r.quiet)[0].Copies
	c, err := r.mount(r.quiet.name, "")
	r.Must(err)
	ctx, cancel := context.WithCancel(r.Context())
	var working sync.WaitGroup
	working.Go(func() {
		for turn := 0; wait.Sleep(ctx, time.Second); turn++ {
			began := time.Now()
			err := errors.Join(change{0, turn % watched, 1, r.newStamp()}.send(c, r.quiet), r.read(c, &r.quiet.export, turn%watched, 1))
			took, limit := time.Since(began), sim.Deadline
			if r.harm.count() == 0 {
				limit = 100 * time.Millisecond
			}
			switch {
			case r.harm.touchedAll(copies), r.harm.touchedAll(r.Named("g")):
			case err != nil || took > limit:
				r.fail("the bystander on %v waited %v, and got %v", copies, took, err)
			default:
				r.tally.add("bystander's turns")
			}
		}
	})
	return sync.OnceFunc(func() {
		cancel()
		working.Wait()
		r.unmount(c)
	})
}
