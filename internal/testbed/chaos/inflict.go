package chaos

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
)

// Target is a cluster that faults can be inflicted on. Its methods are called one at a time.
type Target interface {
	Fleet() Fleet
	Admin() *admin.Client
	// Dial returns a way for a workstation to reach a gateway's NBD port. Each workstation is an identity of its own.
	Dial(workstation, gateway string) load.Dialer
	// Attach returns a way to a volume through `causeway attach`, which runs until ctx ends.
	Attach(ctx context.Context, workstation, volume string) (load.Dialer, error)

	// Cut drops, or lets through again, what the first of each pair sends to the second.
	Cut(pairs [][2]string, on bool) error
	// Stop ends a node's process, and does nothing if it has ended.
	Stop(node string, powerLoss bool) error
	Start(node string) error
	Pause(node string, on bool) error
	// Wipe empties a stopped node's disk.
	Wipe(node string) error
	// CopyDisk returns a way to put a node's disk, once it is stopped, back as it is now.
	CopyDisk(node string) (restore func() error, err error)
	// BreakDisk begins or ends a HangDisk, FailDisk, FullDisk or LoseCache.
	BreakDisk(node string, kind Kind, on bool) error
	// Throttle caps the bytes a second that a node sends, and that it receives. Zero lifts the cap.
	Throttle(node string, rate int64) error
}

// GreyTarget is a Target that can lose some packets. If its Fleet has GreyCuts, Draw gives it Lossy, LargeOnly and Reject cuts.
type GreyTarget interface {
	// Impair begins or ends such a cut on what the first
	// of each pair sends to the second. Each beginning has its own end.
	Impair(pairs [][2]string, kind Kind, on bool) error
}

// Outcome says what became of the disks that a schedule meant to empty or revert.
type Outcome struct {
	// Spared counts those that were left alone because they may have held an only copy.
	Spared   int
	replaced []replacement
}

// stage applies overlapping faults, so that a cut or a stop lasts until the last fault that wants it ends.
type stage struct {
	target Target

	mu      sync.Mutex
	cuts    map[[2]string]int
	stopped map[string]int
	paused  map[string]int
	outcome Outcome
	err     error
}

// Inflict runs a schedule to its end, or until ctx ends, and undoes every fault.
func Inflict(ctx context.Context, target Target, schedule Schedule) (Outcome, error) {
	s := &stage{target: target, cuts: map[[2]string]int{}, stopped: map[string]int{}, paused: map[string]int{}}
	var faults sync.WaitGroup
	for _, f := range schedule {
		faults.Go(func() {
			if wait.Sleep(ctx, f.At) {
				s.inflict(ctx, f)
			}
		})
	}
	faults.Wait()
	return s.outcome, s.err
}

func (s *stage) inflict(ctx context.Context, f Fault) {
	each := func(do func(node string) error) {
		s.mu.Lock()
		defer s.mu.Unlock()
		for _, node := range f.Nodes {
			s.err = errors.Join(s.err, do(node))
		}
	}
	kill := func(node string) error { return s.stop(node, f.Kind == PowerLoss) }
	switch f.Kind {
	case Cut, OneWay:
		s.cut(f, 1)
		wait.Sleep(ctx, f.For)
		s.cut(f, -1)
	case Lossy, HalfLost, LargeOnly, Reject:
		s.impair(f, true)
		wait.Sleep(ctx, f.For)
		s.impair(f, false)
	case Flap:
		for end := time.Now().Add(f.For); time.Until(end) > 0 && ctx.Err() == nil; {
			s.cut(f, 1)
			wait.Sleep(ctx, min(f.Period/2, time.Until(end)))
			s.cut(f, -1)
			wait.Sleep(ctx, min(f.Period/2, time.Until(end)))
		}
	case Kill, PowerLoss:
		each(kill)
		wait.Sleep(ctx, f.For)
		each(s.start)
	case Pause:
		each(func(node string) error { return s.pause(node, 1) })
		wait.Sleep(ctx, f.For)
		each(func(node string) error { return s.pause(node, -1) })
	case Wipe, OldDisk:
		replace := func() error { return s.target.Wipe(f.Nodes[0]) }
		if f.Kind == OldDisk {
			each(func(node string) (err error) { replace, err = s.target.CopyDisk(node); return err })
			wait.Sleep(ctx, f.For)
		}
		each(kill)
		if f.Kind == Wipe {
			wait.Sleep(ctx, f.For)
		}
		epoch, expendable := s.expendable(ctx, f.Nodes[0])
		each(func(node string) error {
			if expendable && replace != nil {
				if epoch != 0 {
					s.outcome.replaced = append(s.outcome.replaced, replacement{node, epoch})
				}
				return replace()
			}
			s.outcome.Spared++
			return nil
		})
		each(s.start)
	case HangDisk, FailDisk, FullDisk, LoseCache:
		each(func(node string) error { return s.target.BreakDisk(node, f.Kind, true) })
		wait.Sleep(ctx, f.For)
		each(func(node string) error { return s.target.BreakDisk(node, f.Kind, false) })
		if f.Kind == FailDisk || f.Kind == LoseCache {
			each(kill)
			each(s.start)
		}
	case Drain:
		s.drain(ctx, f.Nodes[0], true)
		wait.Sleep(ctx, f.For)
		s.drain(ctx, f.Nodes[0], false)
	}
}

// expendable reports whether a stopped node's disk can go without taking a unit's only
// current copy, and for a server, as of which epoch.
func (s *stage) expendable(ctx context.Context, node string) (cluster.Epoch, bool) {
	if !slices.Contains(s.target.Fleet().Servers, node) {
		return 0, true
	}
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	client := s.target.Admin()
	status, err := client.Status(ctx)
	if err != nil || status.Stale {
		return 0, false
	}
	// In this order, a move that finishes meanwhile shows in one answer or the other.
	if due, err := dueOnlyCopy(ctx, client, node); err != nil || due {
		return 0, false
	}
	only, err := client.OnlyCopies(ctx, node)
	return status.Epoch, err == nil && len(only) == 0
}

// dueOnlyCopy reports whether a unit's only current copy is moving to the server.
// That move may yet finish, though the server is dead, and leave it the only one.
// The target of a rebuild replaces the stale copy, so its disk can go.
func dueOnlyCopy(ctx context.Context, client *admin.Client, server string) (bool, error) {
	volumes, err := client.Volumes(ctx)
	if err != nil {
		return false, err
	}
	for _, v := range volumes {
		units, err := client.Placement(ctx, v.Name)
		if err != nil {
			return false, err
		}
		if slices.ContainsFunc(units, func(u admin.Unit) bool { return u.Degraded && u.MovingTo == server && u.Leaving == u.Copies[0] }) {
			return true, nil
		}
	}
	return false, nil
}

// drain is an operator's attempt, which may well find no leader.
func (s *stage) drain(ctx context.Context, server string, on bool) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	_, _ = s.target.Admin().Drain(ctx, server, on)
}

func (s *stage) cut(f Fault, by int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	var changed [][2]string
	for _, pair := range f.pairs() {
		if s.cuts[pair] += by; s.cuts[pair] == max(by, 0) {
			changed = append(changed, pair)
		}
	}
	if len(changed) > 0 {
		s.err = errors.Join(s.err, s.target.Cut(changed, by > 0))
	}
}

func (s *stage) impair(f Fault, on bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.err = errors.Join(s.err, s.target.(GreyTarget).Impair(f.pairs(), f.Kind, on))
}

func (s *stage) stop(node string, powerLoss bool) error {
	s.stopped[node]++
	return s.target.Stop(node, powerLoss)
}

func (s *stage) start(node string) error {
	if s.stopped[node]--; s.stopped[node] > 0 {
		return nil
	}
	return s.target.Start(node)
}

func (s *stage) pause(node string, by int) error {
	if s.paused[node] += by; s.stopped[node] > 0 {
		return nil
	}
	return s.target.Pause(node, s.paused[node] > 0)
}
