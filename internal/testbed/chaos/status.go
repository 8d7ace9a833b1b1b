package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
)

// noticing is how long the managers may take to count a unit that has stopped being served.
const noticing = 8 * time.Second

// statusWatch asks every second what the managers count as unavailable, as an operator's script would.
type statusWatch struct {
	cancel   context.CancelFunc
	watching sync.WaitGroup
	answers  []statusAnswer
}

type statusAnswer struct {
	asked, answered time.Time
	volumes         []admin.Volume
}

func watchStatus(ctx context.Context, target Target) *statusWatch {
	w := &statusWatch{}
	ctx, w.cancel = context.WithCancel(ctx)
	w.watching.Go(func() {
		for wait.Sleep(ctx, time.Second) {
			asked := time.Now()
			volumes, err := target.Admin().Volumes(ctx)
			if err != nil { // a failure misleads nobody
				continue
			}
			w.answers = append(w.answers, statusAnswer{asked, time.Now(), volumes})
		}
	})
	return w
}

func (w *statusWatch) stop() {
	w.cancel()
	w.watching.Wait()
}

// check compares the answers with what the clients saw. A request that ends in EIO has waited
// for a whole deadline, and late in that wait its volume must never have had 0 units unavailable.
func (w *statusWatch) check(run *load.Run, stations []workstation, schedule Schedule, began time.Time) (broken error) {
	w.stop()
	late := cluster.DefaultSettings().Deadline - noticing
	for _, station := range stations {
		for _, a := range w.answers {
			s := run.Window(a.answered.Add(time.Second), a.asked.Add(late), station.Group)
			at := a.asked.Sub(began)
			if a.answered.Sub(a.asked) > time.Second || !errors.Is(s.LastError, nbd.EIO) || station.cutOff(schedule, at) {
				continue
			}
			if i := slices.IndexFunc(a.volumes, func(v admin.Volume) bool { return v.Name == station.Volume.Name() }); i >= 0 && a.volumes[i].Units.Unavailable == 0 {
				broken = errors.Join(broken, fmt.Errorf("at %v no unit of %s was counted as unavailable, while %s waited for an EIO", at, station.Volume.Name(), station.Group))
				break
			}
		}
	}
	return broken
}

// cutOff reports whether the workstation's own network had a fault within a deadline of a time. No node can see that.
func (w workstation) cutOff(schedule Schedule, at time.Duration) bool {
	return slices.ContainsFunc(schedule, func(f Fault) bool {
		return at >= f.At-aftermath && at <= f.At+f.For+aftermath && slices.Contains(slices.Concat(f.Nodes, f.Others), w.Group)
	})
}
