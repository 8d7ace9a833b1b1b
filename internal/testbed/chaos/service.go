package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
)

const (
	// recovery is P4's limit, and probation how long service must then be faultless.
	recovery  = 30 * time.Second
	probation = 3 * time.Second
	// patience is how long a client waits before it reconnects. A gateway answers
	// within its deadline, unless it has lost power and left the connection silent.
	patience = 20 * time.Second
	// aftermath is how long after its gateway's fault a client may still give up the connection.
	aftermath = patience + patience/4
)

// workstation is a client, and the gateway that its connection goes to. That is empty for attach.
type workstation struct {
	load.Client
	gateway string
	// inspect goes the same way as Dial. To a gateway it comes as another
	// identity, so that it cannot be taken for the workstation's return.
	inspect load.Dialer
}

func clientsOf(stations []workstation) (clients []load.Client) {
	for _, w := range stations {
		clients = append(clients, w.Client)
	}
	return clients
}

func inspectorsOf(stations []workstation) (clients []load.Client) {
	for _, w := range stations {
		clients = append(clients, load.Client{Volume: w.Volume, Dial: w.inspect})
	}
	return clients
}

// checkRecovery holds the cluster to P4: within 30 s of now, a spell begins in
// which no client's request fails or sticks, and every block can be read.
func checkRecovery(ctx context.Context, run *load.Run, stations []workstation, inspectors []load.Client, since string) error {
	limit := time.Now().Add(recovery + probation)
	wait.Sleep(ctx, probation)
	for {
		now := time.Now()
		var failing error
		for _, c := range stations {
			s := run.Window(now.Add(-probation), now, c.Group)
			if s.Errors+s.Hangs+s.FailedDials > 0 || s.Reads+s.Writes == 0 || s.LongestStall >= probation {
				failing = errors.Join(failing, fmt.Errorf("%s on %s: %s", c.Group, c.Volume.Name(), describe(s)))
			}
		}
		if failing == nil { // the workloads are skewed, and may have missed a unit
			reading, cancel := context.WithDeadline(ctx, limit.Add(probation))
			err := load.ReadBack(reading, inspectors)
			cancel()
			if err != nil {
				left := limit.Add(probation).Sub(now).Round(time.Millisecond)
				failing = fmt.Errorf("every client was served, but reading all blocks in the %v left failed: %w", left, err)
			}
		}
		if failing == nil {
			return nil
		}
		if time.Until(limit) <= 0 {
			return fmt.Errorf("P4: no recovery %v after %s: %w", recovery, since, failing)
		}
		if !wait.Sleep(ctx, time.Second) {
			return ctx.Err()
		}
	}
}

// describe tells a request that is stuck from a client that is still working off its backlog.
func describe(s load.Stats) string {
	mean := s.Sent.Total / time.Duration(max(s.Reads+s.Writes+s.Errors, 1))
	return fmt.Sprintf("%v (last error: %v); once sent, requests took %v on average and %v at most",
		s, s.LastError, mean.Round(time.Microsecond), s.Sent.Longest.Round(time.Microsecond))
}

// checkFailures holds each failure of some stations to its proper form, second by second. EIO
// comes only at the deadline. A connection hangs or ends only for a fault in
// the client's own gateway or its path there, and so never through attach.
func checkFailures(run *load.Run, stations, all []workstation, schedule Schedule, began time.Time) (broken error) {
	deadline := cluster.DefaultSettings().Deadline
	for _, w := range stations {
		for at := time.Duration(0); at < time.Since(began); at += time.Second {
			s := run.Window(began.Add(at), began.Add(at+time.Second), w.Group)
			var what string
			if s.Hangs+s.Dropped > 0 && !w.excused(schedule, at, s.Hangs > 0, all) {
				what = "a connection hung or ended, though its gateway was running and in reach"
			} else if errors.Is(s.LastError, nbd.EIO) && s.LongestStall < deadline {
				what = "EIO came before the deadline"
			}
			if what != "" {
				broken = errors.Join(broken, fmt.Errorf("P4: %s on %s at %v: %s: %v (last error: %v)", w.Group, w.Volume.Name(), at, what, s, s.LastError))
				break
			}
		}
	}
	return errors.Join(broken, checkNeverLockedOut(run, stations))
}

// excused reports whether a fault explains a connection's end. gaveUp says that the client ended it, for want of an answer.
func (w workstation) excused(schedule Schedule, at time.Duration, gaveUp bool, stations []workstation) bool {
	isWorkstation := func(name string) bool {
		return slices.ContainsFunc(stations, func(o workstation) bool { return o.Group == name })
	}
	return slices.ContainsFunc(schedule, func(f Fault) bool {
		if at+2*time.Second < f.At || at > f.At+f.For+aftermath {
			return false
		}
		ends := slices.Concat(f.Nodes, f.Others)
		// Its packets take as long as in a queue, where a request may wait for longer than these clients do.
		if f.Kind == HalfLost && gaveUp && (slices.Contains(ends, w.Group) || !slices.ContainsFunc(ends, isWorkstation)) {
			return true
		}
		if f.Others == nil {
			return slices.Contains(f.Nodes, w.gateway)
		}
		return slices.Contains(ends, w.Group) && slices.Contains(ends, w.gateway)
	})
}

// checkStanding holds the cluster to the other half of P4: service returns under a cut that stays.
func checkStanding(ctx context.Context, target Target, stations []workstation, cfg Config) error {
	run, err := startLoad(ctx, stations, cfg.Seed+1)
	if err != nil {
		return err
	}
	began, pairs := time.Now(), cfg.Standing.pairs()
	if err = target.Cut(pairs, true); err == nil {
		err = checkRecovery(ctx, run, stations, inspectorsOf(stations), fmt.Sprintf("%v were cut from %v for good", cfg.Standing.Nodes, cfg.Standing.Others))
	}
	run.Stop()
	return errors.Join(err, checkFailures(run, stations, stations, nil, began), target.Cut(pairs, false))
}
