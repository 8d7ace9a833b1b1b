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
	since cluster.Epoch
	// base is the archive to which each unit is first closed, or zero.
	base     cluster.VolumeID
	left     []inheritance
	gateways rota
}

// inheritance is one unit's range.
type inheritance struct {
	wire.Flatten
	// open is the flattening's base, until the unit has promised to shed nothing more to it.
	open cluster.VolumeID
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
			done = &placement.Flattened{Volume: id, Since: f.since, Base: f.base}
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
		v := s.Volume(id)
		if f.since = s.Epoch(); v == nil {
			return
		}
		base, _ := v.Base()
		f.base = base.ID
		for i, u := range s.UnitsOf(id) {
			end := max(u.Inherited, v.Layout().Reach(i, base.Size))
			f.left = append(f.left, inheritance{Flatten: wire.Flatten{Unit: u.ID, To: end}, open: base.ID})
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
				err = l.flattenPrefix(ctx, f, q)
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
func (l *leader) flattenPrefix(ctx context.Context, f *flattening, q *inheritance) error {
	gateways := &f.gateways
	working := l.workingGateways()
	choices := slices.DeleteFunc(slices.Clone(working), func(name string) bool { return slices.Contains(q.failed, name) })
	if len(choices) == 0 && len(q.failed) < flattenTries {
		choices = working
	}
	if len(choices) == 0 {
		return fmt.Errorf("%s, because no gateway could copy its unit %d in time: "+
			"see `causeway status`, and run the command again to go on", f.unfinished(), q.Unit.Index())
	}
	if !wait.Sleep(ctx, time.Duration(min(len(q.failed), flattenTries-1))*flattenPause) {
		return ctx.Err()
	}
	gateway := gateways.choose(choices)
	next, err := l.flattenBy(ctx, gateway, q)
	switch {
	case err == nil && next > q.From:
		q.From, q.failed = next, nil
		gateways.succeeded(gateway)
		return nil
	case errors.Is(err, wire.NoSpace):
		return fmt.Errorf("%s, because its unit %d has no space: free some, or add servers, "+
			"and run the command again", f.unfinished(), q.Unit.Index())
	case f.base != 0 && errors.Is(err, wire.Corrupt):
		return fmt.Errorf("%s, because the part that its unit %d has shed cannot be read: see `causeway archive list`",
			f.unfinished(), q.Unit.Index())
	case f.base != 0 && err != nil: // a gateway may have yet to hear of the archive
		q.failed = append(q.failed, gateway)
		gateways.failed(gateway)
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
// A unit with a base is closed first, or a late call could shed what has been copied.
func (l *leader) flattenBy(ctx context.Context, gateway string, q *inheritance) (next int64, err error) {
	if q.open != 0 {
		if _, err := askPrimary[struct{}](ctx, l, q.Unit, wire.KindCloseBase, wire.CloseBase{Unit: q.Unit, Archive: q.open}); err != nil {
			return 0, err
		}
		q.open = 0
	}
	copied := q.Flatten
	copied.To, err = askToFlatten[int64](ctx, l, gateway, wire.KindFlatten, q.Flatten)
	if err != nil {
		return 0, err
	}
	return askPrimary[int64](ctx, l, q.Unit, wire.KindInherits, copied)
}

func askToFlatten[A, Q any](ctx context.Context, l *leader, node string, kind wire.Kind, q Q) (A, error) {
	ctx, cancel := context.WithTimeout(ctx, flattenWait)
	defer cancel()
	return link.Ask[Q, A](ctx, l.cfg.Link.Peer(node, link.Main), kind, q)
}

func askPrimary[A, Q any](ctx context.Context, l *leader, unit cluster.UnitID, kind wire.Kind, q Q) (none A, _ error) {
	primary, err := l.primaryOf(unit)
	if err != nil {
		return none, err
	}
	return askToFlatten[A](ctx, l, primary, kind, q)
}

func (l *leader) primaryOf(unit cluster.UnitID) (name string, _ error) {
	l.View(func(s *placement.State) {
		if u := s.Unit(unit); u != nil {
			name = s.Name(u.Primary)
		}
	})
	if name == "" {
		return "", placement.ErrVolumeGone
	}
	return name, nil
}

// unfinished begins the sentence of a failure.
func (f *flattening) unfinished() string {
	if f.base != 0 {
		return "the volume still depends on its archive"
	}
	return "the volume is still a clone"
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
