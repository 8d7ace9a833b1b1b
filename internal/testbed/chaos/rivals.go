package chaos

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

const (
	// rivalHost is no volume's owner. It also has a reader, so the schedules cut it
	// off too, and the managers must not take a rival's visit for that reader's return.
	rivalHost = "w4"
	// rivalPause is the longest between a rival's attempts.
	rivalPause = 2 * time.Second
)

// rivals try to write to volumes that workstations own, and must never succeed.
// What they send is in no history, so a write that lands in spite of its error shows as a torn block.
type rivals struct {
	owners []workstation
	// dialers reach each gateway from rivalHost.
	dialers []load.Dialer
	// early were connected before the owners' first writes, so their exports may be writable.
	early []*visit

	stop    context.CancelFunc
	running sync.WaitGroup
	mu      sync.Mutex
	refused int
	broken  error
}

// newRivals connects to each owner's volume, as a stranger and as the owner itself. Call it before the owners connect.
func newRivals(ctx context.Context, target Target, owners []workstation) (*rivals, error) {
	r := &rivals{owners: owners, dialers: dialEach(target, rivalHost), stop: func() {}}
	for _, owner := range owners {
		dialers := []load.Dialer{r.dialers[0], r.dialers[len(r.dialers)-1]}
		if owner.gateway != "" { // through attach, this process would be the owning writer itself
			dialers = append(dialers, owner.Dial)
		}
		for _, dial := range dialers {
			v, err := beginVisit(ctx, dial, owner.Volume)
			if err != nil {
				return nil, fmt.Errorf("connect a rival to volume %s: %w", owner.Volume.Name(), err)
			}
			context.AfterFunc(ctx, v.Close)
			r.early = append(r.early, v)
		}
	}
	return r, nil
}

func dialEach(target Target, workstation string) (dialers []load.Dialer) {
	for _, gateway := range target.Fleet().Gateways {
		dialers = append(dialers, target.Dial(workstation, gateway))
	}
	return dialers
}

// start waits until the owners own their volumes, and sets the rivals going. They must end before the owners disconnect.
func (r *rivals) start(ctx context.Context, run *load.Run, seed uint64) error {
	for _, owner := range r.owners {
		for limit := time.Now().Add(recovery); run.Total(owner.Group).Writes == 0; {
			if time.Until(limit) < 0 || !wait.Sleep(ctx, 10*time.Millisecond) {
				return fmt.Errorf("%s could not take volume %s: %v (last error: %v)", owner.Group, owner.Volume.Name(), run.Total(owner.Group), run.Total(owner.Group).LastError)
			}
		}
	}
	if err := r.tryTwins(ctx); err != nil {
		return err
	}
	ctx, r.stop = context.WithCancel(ctx)
	for i, owner := range r.owners {
		random := rand.New(rand.NewPCG(seed, uint64(100+i)))
		r.running.Go(func() { r.pester(ctx, owner.Volume, random) })
	}
	return nil
}

// pester writes as another identity through any gateway, whatever the export says, and leaves in order or not.
func (r *rivals) pester(ctx context.Context, volume *history.Volume, random *rand.Rand) {
	for wait.Sleep(ctx, time.Duration(random.Int64N(int64(rivalPause)))) {
		v, err := beginVisit(ctx, r.dialers[random.IntN(len(r.dialers))], volume)
		if err != nil {
			continue
		}
		r.try(ctx, v, "another identity")
		if random.IntN(2) == 0 {
			v.leave(ctx)
		}
		v.Close()
	}
}

// tryTwins connects a second program on each owner's host. Call it only while the
// owners are being served: a twin may take the place of a connection that shows no life.
func (r *rivals) tryTwins(ctx context.Context) error {
	for _, owner := range r.owners {
		if owner.gateway == "" {
			continue
		}
		v, err := beginVisit(ctx, owner.Dial, owner.Volume)
		if err != nil {
			return fmt.Errorf("a second connection of %s to volume %s got no export: %w", owner.Group, owner.Volume.Name(), err)
		}
		if !v.Info().ReadOnly {
			r.fail(fmt.Errorf("a second connection of %s to volume %s got a writable export", owner.Group, owner.Volume.Name()))
		}
		r.try(ctx, v, "a second connection of its owner")
		v.leave(ctx)
	}
	return nil
}

func (r *rivals) try(ctx context.Context, v *visit, who string) {
	if v.send(ctx, load.Write, bytes.Repeat([]byte("a rival!"), cluster.BlockSize/8), 0) == nil {
		r.fail(fmt.Errorf("ownership: volume %s acknowledged a write by %s", v.volume.Name(), who))
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.refused++
}

func (r *rivals) fail(err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.broken == nil {
		r.broken = err
	}
}

// end stops the rivals that would find a volume free once its owner has disconnected.
func (r *rivals) end() {
	r.stop()
	r.running.Wait()
}

// tryEarly has the early connections that the faults have spared write to the
// volumes, which their owners have left. What they read when they connected is out of date.
func (r *rivals) tryEarly(ctx context.Context) {
	var trying sync.WaitGroup
	for _, v := range r.early {
		trying.Go(func() {
			r.try(ctx, v, "a connection from before its last owner's first write")
			v.Close()
		})
	}
	trying.Wait()
}

// checkNeverLockedOut fails if a workstation that writes was given a read-only export, since no rival may own its volume.
func checkNeverLockedOut(run *load.Run, stations []workstation) (broken error) {
	for _, w := range stations {
		if n := run.Total(w.Group).ReadOnly; n > 0 {
			broken = errors.Join(broken, fmt.Errorf("ownership: %s came back to volume %s, and was given a read-only export %d times", w.Group, w.Volume.Name(), n))
		}
	}
	return broken
}
