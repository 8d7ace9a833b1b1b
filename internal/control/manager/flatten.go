package manager

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

const (
	// flattenFor is how long one step starts new work, and flattenAtOnce on how many units.
	flattenFor    = 2 * time.Second
	flattenAtOnce = 2
	// A unit is offered to every gateway, and at least flattenTries times. Each has flattenWait to answer.
	flattenTries = 3
	flattenWait  = 3 * time.Second
	flattenPause = 200 * time.Millisecond
)

// flattener has gateways copy what clones inherit. A new leader begins again, and passes quickly over what is done.
type flattener struct {
	turns    turns
	progress sync.Map // a *flattening for each volume
}

// flattening has, for each unit, the range that may still be inherited.
type flattening struct {
	since    cluster.Epoch
	left     []inheritance
	gateways rota
}

// inheritance is one unit's range.
type inheritance struct {
	wire.Flatten
	// failed has the gateway of each try since the range last shrank.
	failed []string
}

// Flatten works on a clone for a few seconds, and returns the bytes that it has yet to look at. With none left, it returns the log's command too.
func (m *Manager) Flatten(ctx context.Context, id cluster.VolumeID) (left int64, done *placement.Flattened, _ error) {
	err := m.asLeader(func(l *leader) error {
		endTurn, err := l.flattener.turns.await(ctx, id)
		if err != nil {
			return err
		}
		defer endTurn()
		f := l.flatteningOf(id)
		err = l.flattenSome(ctx, f)
		for _, q := range f.left {
			left += q.To - q.From
		}
		if left == 0 {
			l.flattener.progress.Delete(id)
			done = &placement.Flattened{Volume: id, Since: f.since}
		}
		return err
	})
	return left, done, err
}

func (l *leader) flatteningOf(id cluster.VolumeID) *flattening {
	if f, found := l.flattener.progress.Load(id); found {
		return f.(*flattening)
	}
	f := new(flattening)
	l.View(func(s *placement.State) {
		f.since = s.Epoch()
		for _, u := range s.UnitsOf(id) {
			f.left = append(f.left, inheritance{Flatten: wire.Flatten{Unit: u.ID, To: u.Inherited}})
		}
	})
	l.flattener.progress.Store(id, f)
	return f
}

func (l *leader) flattenSome(ctx context.Context, f *flattening) error {
	units, ctx := errgroup.WithContext(ctx)
	units.SetLimit(flattenAtOnce)
	end := l.now() + flattenFor
	for i := 0; i < len(f.left) && l.now() < end && ctx.Err() == nil; i++ {
		q := &f.left[i]
		units.Go(func() (err error) {
			for q.From < q.To && l.now() < end && err == nil {
				err = l.flattenPrefix(ctx, &f.gateways, q)
			}
			return err
		})
	}
	err := units.Wait()
	f.left = slices.DeleteFunc(f.left, func(q inheritance) bool { return q.From >= q.To })
	if err != nil { // the command has ended, and the next deserves all its tries
		for i := range f.left {
			f.left[i].failed = nil
		}
	}
	return err
}

// flattenPrefix makes one try. It returns an error only if more would be in vain.
func (l *leader) flattenPrefix(ctx context.Context, gateways *rota, q *inheritance) error {
	working := l.workingGateways()
	choices := slices.DeleteFunc(slices.Clone(working), func(name string) bool { return slices.Contains(q.failed, name) })
	if len(choices) == 0 && len(q.failed) < flattenTries {
		choices = working
	}
	if len(choices) == 0 {
		return fmt.Errorf("the volume is still a clone, because no gateway could copy its unit %d in time: "+
			"see `causeway status`, and run the command again to go on", q.Unit.Index())
	}
	if !wait.Sleep(ctx, time.Duration(min(len(q.failed), flattenTries-1))*flattenPause) {
		return ctx.Err()
	}
	gateway := gateways.choose(choices)
	next, err := l.flattenBy(ctx, gateway, q.Flatten)
	switch {
	case err == nil && next > q.From:
		q.From, q.failed = next, nil
		gateways.succeeded(gateway)
		return nil
	case errors.Is(err, wire.NoSpace):
		return fmt.Errorf("the volume is still a clone, because its unit %d has no space: free some, or add servers, "+
			"and run the command again", q.Unit.Index())
	case errors.Is(err, wire.Corrupt), errors.Is(err, wire.NotFound), errors.Is(err, wire.NeedsParent):
		return fmt.Errorf("the volume is still a clone, because part of its parent's unit %d cannot be read: see `causeway status`",
			q.Unit.Index())
	default:
		q.failed = append(q.failed, gateway)
		gateways.failed(gateway)
	}
	return ctx.Err()
}

// flattenBy has a gateway copy a prefix of a range. Since the parent may then be deleted, the unit's primary says how far that got.
func (l *leader) flattenBy(ctx context.Context, gateway string, q wire.Flatten) (next int64, err error) {
	ask := func(node string, kind wire.Kind) (int64, error) {
		ctx, cancel := context.WithTimeout(ctx, flattenWait)
		defer cancel()
		return link.Ask[wire.Flatten, int64](ctx, l.cfg.Link.Peer(node, link.Main), kind, q)
	}
	q.To, err = ask(gateway, wire.KindFlatten)
	if err != nil {
		return 0, err
	}
	var primary string
	l.View(func(s *placement.State) {
		if u := s.Unit(q.Unit); u != nil {
			primary = s.Name(u.Primary)
		}
	})
	if primary == "" {
		return 0, placement.ErrVolumeGone
	}
	return ask(primary, wire.KindInherits)
}

// workingGateways returns their names: first those whose links to this manager are sound, and otherwise in a random order.
func (l *leader) workingGateways() []string {
	var names, sound, others []string
	l.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed && !n.Down {
				names = append(names, n.Name)
			}
		}
	})
	for _, i := range rand.Perm(len(names)) {
		if l.cfg.Link.Peer(names[i], link.Main).Sound() {
			sound = append(sound, names[i])
		} else {
			others = append(others, names[i])
		}
	}
	return append(sound, others...)
}
