package bench

import (
	"context"
	"errors"
	"math/rand/v2"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// Virtual machines pause for 20 to 70 ms. Each does so about once in hiccupEvery, and in a small lab leastHiccups do each second.
const (
	shortestHiccup, longestHiccup = 20 * time.Millisecond, 70 * time.Millisecond
	hiccupEvery, leastHiccups     = 10 * time.Second, 3
)

// amongHiccups starts a fault once the servers outside the victim's rack have hiccuped for a while.
func amongHiccups(plan func(stage) fault) func(stage) fault {
	return func(s stage) fault {
		f := plan(s)
		return fault{hiccups: s.racks(1, s.Racks-1), during: &f, gap: 2 * time.Second, lost: f.lost}
	}
}

// hiccup pauses some servers at random, until the returned function is called. It signals them itself, which takes no time.
func (t *trial) hiccup(ctx context.Context, servers string) (stop func() error, err error) {
	nodes, err := t.Lab.Select(servers)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(ctx)
	every := min(hiccupEvery, time.Duration(len(nodes))*time.Second/leastHiccups)
	var all errgroup.Group
	for i, n := range nodes {
		random := rand.New(rand.NewPCG(uint64(t.spec.Number), uint64(i)))
		all.Go(func() error {
			for n.PID > 0 && Sleep(ctx, time.Duration(random.ExpFloat64()*float64(every))) == nil {
				stopped := syscall.Kill(n.PID, syscall.SIGSTOP)
				time.Sleep(shortestHiccup + time.Duration(random.Int64N(int64(longestHiccup-shortestHiccup))))
				if err := errors.Join(stopped, syscall.Kill(n.PID, syscall.SIGCONT)); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return func() error {
		cancel()
		return all.Wait()
	}, nil
}
