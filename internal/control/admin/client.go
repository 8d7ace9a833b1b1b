package admin

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
)

const (
	// stagger is how long a manager has to answer before the next is asked too.
	stagger = 300 * time.Millisecond
	// retryPause is the time between two attempts at one manager.
	retryPause = 100 * time.Millisecond
	// excuseLasts is how long a manager's reason for not answering holds. One that still had it would have repeated it.
	excuseLasts = 3 * othersWait
)

// Client calls whichever manager answers. It is safe for concurrent use once its fields are set.
// A command that is still pending at its Timeout returns its result along with the error: see IsPending.
type Client struct {
	// Timeout bounds each call.
	Timeout time.Duration
	// AcceptStale lets a question settle for what some manager last knew. It is only for showing things:
	// whoever acts on an answer, or on what it lacks, needs the leader's.
	AcceptStale bool
	// Patience is how long such a question first waits for the leader's answer. After a stale one, it waits only until every manager has been asked.
	Patience time.Duration
	// OnStale, if set, is given a warning for each stale answer before it is returned.
	OnStale func(warning string)

	endpoints  []Endpoint
	vetting    *vetting     // nil unless they are remote
	first      atomic.Int32 // the endpoint that last gave the leader's answer
	leaderless atomic.Bool  // set while the last answer was stale
}

// NewClient returns a client of these managers.
func NewClient(endpoints ...Endpoint) *Client {
	return &Client{Timeout: 15 * time.Second, Patience: 3 * time.Second, endpoints: endpoints}
}

func do[Args, Result any](ctx context.Context, c *Client, o op[Args, Result], args Args) (result Result, err error) {
	call := Call{Op: o.name}
	if call.Args, err = json.Marshal(args); err != nil {
		return result, err
	}
	if o.kind != question {
		call.ID = cluster.NewNonce()
	}
	reply, err := c.race(ctx, call)
	var refusal *Error
	switch {
	case err != nil && o.kind != question:
		return result, fmt.Errorf("%w; the command may or may not have taken effect: see `causeway decisions` once the managers answer", err)
	case errors.As(err, &refusal): // a manager runs, and has said what is wrong
		return result, err
	case err != nil:
		return result, fmt.Errorf("%w; check that the managers are running", err)
	case reply.Stale && c.OnStale != nil:
		c.OnStale(cmp.Or(reply.doubt, "no leader is in reach; this is what "+reply.Manager+" last knew"))
	}
	if reply.Error == nil || reply.Error.Pending {
		err = json.Unmarshal(reply.Result, &result)
	}
	if status, ok := any(&result).(*Status); ok && reply.doubt != "" {
		status.Stale = true
	}
	if reply.Error != nil {
		return result, reply.Error
	}
	return result, err
}

// attempt is the outcome of one call to one endpoint.
type attempt struct {
	endpoint int
	reply    Reply
	err      error
}

// race asks the managers until one gives the leader's answer. It never waits
// for one before it asks the next, because a paused process accepts connections
// and then says nothing. All attempts carry the same ID, so a command takes
// effect once however many of them arrive.
func (c *Client) race(parent context.Context, call Call) (Reply, error) {
	var askers sync.WaitGroup
	defer askers.Wait()
	ctx, cancel := context.WithTimeout(parent, c.Timeout)
	defer cancel()

	attempts := make(chan attempt)
	first, asked := int(c.first.Load()), 0
	askNext := func() {
		if asked < len(c.endpoints) {
			i := (first + asked) % len(c.endpoints)
			asked++
			askers.Go(func() { c.keepAsking(ctx, i, call, attempts) })
		}
	}
	askNext()
	tick := time.NewTicker(stagger)
	defer tick.Stop()

	start := time.Now()
	var stale, pending *Reply
	var ambiguous bool // a manager cannot tell whether its cluster is meant
	cause := errors.New("no manager answered")
	var repliedAt time.Time
	for {
		select {
		case <-tick.C:
		case a := <-attempts:
			var refusal *Error
			if a.err == nil {
				repliedAt = time.Now()
			}
			switch {
			case a.err != nil:
				// What a manager said tells more than another's silence.
				if !errors.As(cause, &refusal) {
					cause = fmt.Errorf("no manager answered (%w)", a.err)
				}
			case a.reply.doubt != "" && (!c.AcceptStale || call.ID != 0 || a.reply.Error != nil): // only an answer can be shown as stale
				cause = errorf(Unavailable, "%s", a.reply.doubt)
			case a.reply.standing == outnumbered && a.reply.Error != nil:
				cause, ambiguous = a.reply.Error, true
				if stale != nil && stale.standing == unjoined {
					stale = nil
				}
			case ambiguous && a.reply.knowsNoCluster(): // it would pass for an outage, and hide the remedy
			case a.reply.Error != nil && a.reply.Error.Pending:
				pending = &a.reply
			case a.reply.Error != nil && a.reply.Error.Code == Unavailable && *a.reply.Error != errRestoring: // only an operator ends a restore
				cause = a.reply.Error
			case a.reply.Stale && !c.AcceptStale:
				cause = errorf(Unavailable, "no leader is in reach, and only it has the answer: see `causeway status`")
			case a.reply.Stale && a.reply.standing == unjoined: // its empty state must not displace what a member knows
				stale = cmp.Or(stale, &a.reply)
			case a.reply.Stale:
				stale = &a.reply
			default:
				c.first.Store(int32(a.endpoint))
				c.leaderless.Store(false)
				return a.reply, nil
			}
		case <-ctx.Done():
			if errors.Is(parent.Err(), context.Canceled) {
				return Reply{}, parent.Err()
			}
			if best := cmp.Or(pending, stale); best != nil {
				return *best, nil
			}
			if silence := time.Since(repliedAt); !repliedAt.IsZero() && silence > excuseLasts {
				cause = errorf(Unavailable, "no manager has answered for %v: the leader is overloaded, or the managers have stopped or are out of reach",
					silence.Round(time.Second))
			}
			return Reply{}, cause
		}
		if stale != nil && time.Since(start) >= c.patience() {
			c.leaderless.Store(true)
			return *stale, nil
		}
		askNext()
	}
}

func (c *Client) patience() time.Duration {
	if c.leaderless.Load() {
		return min(c.Patience, time.Duration(len(c.endpoints))*stagger)
	}
	return c.Patience
}

func (c *Client) keepAsking(ctx context.Context, endpoint int, call Call, attempts chan<- attempt) {
	tell := func(reply Reply, err error) {
		select {
		case attempts <- attempt{endpoint, reply, err}:
		case <-ctx.Done():
		}
	}
	for {
		reply, err := c.endpoints[endpoint].Call(ctx, call)
		if err == nil && c.vetting != nil && needsVouching(call, reply) {
			err = c.vetting.awaitVouching(ctx, call, reply.shown, func(why string) {
				doubted := reply
				doubted.Stale, doubted.doubt = true, why
				tell(doubted, nil)
			})
		}
		if ctx.Err() != nil {
			return
		}
		tell(reply, err)
		if !wait.Sleep(ctx, retryPause) {
			return
		}
	}
}
