package admin

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"causeway/internal/base/wait"
)

// Absentees is the dry run of Recover: it lists the absent nodes that the cluster waits for, and checks the evidence against going on
// without them. With no leader, it can name only managers.
func (c *Client) Absentees(ctx context.Context) (Absentees, error) {
	return do(ctx, c, opAbsentees, none{})
}

// Recover goes on without the gateways and servers that Absentees listed. It is refused if one of them is back, or if there is
// now a stranded unit or a doubt that it is not given.
func (c *Client) Recover(ctx context.Context, shown Absentees) (Done, error) {
	return do(ctx, c, opRecover, recovery{shown.Gateways, shown.Servers, shown.Stranded, shown.Doubts})
}

// GoOnWithout gives up all the nodes that Absentees listed, the managers too. The client must accept stale answers.
func (c *Client) GoOnWithout(ctx context.Context, shown Absentees) (done Done, err error) {
	if len(shown.Managers) > 0 { // a release takes no names, so they are checked here
		if err := c.checkSilentManagers(ctx, shown); err != nil {
			return done, err
		}
	}
	if len(shown.Gateways)+len(shown.Servers) > 0 {
		done, err = c.Recover(ctx, shown)
	}
	if err == nil && len(shown.Managers) > 0 {
		done, err = c.ReleaseManagers(ctx)
	}
	return done, err
}

func (c *Client) checkSilentManagers(ctx context.Context, shown Absentees) error {
	now, err := c.Absentees(ctx)
	if err != nil {
		return err
	}
	if !slices.Equal(now.Managers, shown.Managers) || now.Leaderless != shown.Leaderless {
		return errors.New("a manager has come or gone since they were listed, so nothing was done: run the command again")
	}
	if err := (recovery{Doubts: shown.Doubts}).coversDoubts(now); err != nil {
		return fmt.Errorf("%w, so nothing was done: run the command again", err)
	}
	return nil
}

// absenceClock tells the nodes that stay away from those that are still starting. It only paces recovery, and no safety rests on it.
type absenceClock struct {
	// since is when each node that is awaited now began to be.
	since map[string]time.Time
	// most is the highest count of reporting nodes so far. A node that keeps crashing does not raise it for ever.
	most       int
	leaderless bool
	lastNews   time.Time
}

// observe takes the next answer, and returns how long all its nodes have been awaited with no further node arriving.
func (k *absenceClock) observe(a Absentees, now time.Time) time.Duration {
	if k.since == nil || a.Reporting > k.most || a.Leaderless != k.leaderless {
		k.most, k.leaderless, k.lastNews = a.Reporting, a.Leaderless, now
	}
	since, latest := map[string]time.Time{}, k.lastNews
	for _, name := range a.Names() {
		began, known := k.since[name]
		if !known {
			began = now
		}
		if since[name] = began; began.After(latest) {
			latest = began
		}
	}
	k.since = since
	return now.Sub(latest)
}

// AwaitAbsentees asks until all units are served, or the answer has stood for a while. It tells watch each answer.
// The client must accept stale answers.
func (c *Client) AwaitAbsentees(ctx context.Context, steadyFor time.Duration, watch func(Absentees)) (Absentees, error) {
	var clock absenceClock
	fewest := -1
	for {
		a, err := c.Absentees(ctx)
		if err != nil {
			return a, err
		}
		if nobodyAbsent := len(a.Names()) == 0; nobodyAbsent && a.Unavailable == 0 && !a.Leaderless {
			return a, nil
		} else if nobodyAbsent && (fewest < 0 || a.Unavailable < fewest) { // units are still coming back
			fewest, clock = a.Unavailable, absenceClock{}
		}
		if clock.observe(a, time.Now()) >= steadyFor {
			return a, nil
		}
		if watch(a); !wait.Sleep(ctx, time.Second) {
			return a, ctx.Err()
		}
	}
}
