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
	// A unit is offered to flattenTries gateways, and each has flattenWait to answer.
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
	since cluster.Epoch
	left  []wire.Flatten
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
			f.left = append(f.left, wire.Flatten{Unit: u.ID, To: u.Inherited})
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
				err = l.flattenPrefix(ctx, q)
			}
			return err
		})
	}
	err := units.Wait()
	f.left = slices.DeleteFunc(f.left, func(q wire.Flatten) bool { return q.From >= q.To })
	return err
}

func (l *leader) flattenPrefix(ctx context.Context, q *wire.Flatten) error {
	gateways := l.workingGateways()
	for try := 0; try < flattenTries && len(gateways) > 0 && wait.Sleep(ctx, time.Duration(try)*flattenPause); try++ {
		next, err := l.flattenBy(ctx, gateways[try%len(gateways)], *q)
		switch {
		case err == nil && next > q.From:
			q.From = next
			return nil
		case errors.Is(err, wire.NoSpace):
			return fmt.Errorf("the volume is still a clone, because its unit %d has no room: free some, or add servers, "+
				"and run the command again", q.Unit.Index())
		case errors.Is(err, wire.Corrupt), errors.Is(err, wire.NotFound), errors.Is(err, wire.NeedsParent):
			return fmt.Errorf("the volume is still a clone, because part of its parent's unit %d cannot be read: see `causeway status`",
				q.Unit.Index())
		}
	}
	return fmt.Errorf("the volume is still a clone, because no gateway could copy its unit %d in time: "+
		"see `causeway status`, and run the command again to go on", q.Unit.Index())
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

// workingGateways returns their names in a random order.
func (l *leader) workingGateways() (names []string) {
	l.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed && !n.Down {
				names = append(names, n.Name)
			}
		}
	})
	rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names
}
