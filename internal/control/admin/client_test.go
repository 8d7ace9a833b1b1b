package admin

import (
	"context"
	"encoding/json"
	"errors"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/cluster"
)

type endpointFunc func(context.Context, Call) (Reply, error)

func (f endpointFunc) Call(ctx context.Context, c Call) (Reply, error) { return f(ctx, c) }

var (
	paused = endpointFunc(func(ctx context.Context, _ Call) (Reply, error) {
		<-ctx.Done()
		return Reply{}, ctx.Err()
	})
	dead       = endpointFunc(func(context.Context, Call) (Reply, error) { return Reply{}, errors.New("connection refused") })
	leaderless = endpointFunc(func(context.Context, Call) (Reply, error) {
		return Reply{Error: errorf(Unavailable, "m1 knows of no leader")}, nil
	})
)

func answers(name string, stale bool) Endpoint {
	return endpointFunc(func(context.Context, Call) (Reply, error) {
		result, err := json.Marshal(Status{AnsweredBy: name})
		return Reply{Manager: name, Stale: stale, Result: result}, err
	})
}

func TestClientFindsTheBestAnswer(t *testing.T) {
	for name, test := range map[string]struct {
		endpoints []Endpoint
		want      string // the manager that answers, or part of the error
		stale     bool
		within    time.Duration
	}{
		"past dead managers":     {[]Endpoint{dead, dead, answers("m3", false)}, "m3", false, 0},
		"past paused managers":   {[]Endpoint{paused, paused, answers("m3", false)}, "m3", false, 2 * stagger},
		"fresh before stale":     {[]Endpoint{answers("m1", true), paused, answers("m3", false)}, "m3", false, stagger},
		"stale before nothing":   {[]Endpoint{paused, answers("m2", true), dead}, "m2", true, 3 * time.Second},
		"a reason before a hang": {[]Endpoint{paused, leaderless, dead}, "knows of no leader", false, 15 * time.Second},
		"nobody at all":          {[]Endpoint{paused, dead}, "connection refused", false, 15 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, warned, start := NewClient(test.endpoints...), false, time.Now()
				c.AcceptStale, c.OnStale = true, func(string) { warned = true }
				s, err := c.Status(t.Context())
				if s.AnsweredBy != test.want && (err == nil || !strings.Contains(err.Error(), test.want)) {
					t.Errorf("got %q, %v; want %q", s.AnsweredBy, err, test.want)
				}
				if took := time.Since(start); took > test.within || warned != test.stale {
					t.Errorf("took %v and warned=%v; want %v and %v", took, warned, test.within, test.stale)
				}
			})
		})
	}
}

func TestAClientThatHasFoundNoLeaderSettlesSooner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		third := dead.Call
		c := NewClient(answers("m1", true), paused, endpointFunc(func(ctx context.Context, call Call) (Reply, error) { return third(ctx, call) }))
		c.AcceptStale = true
		expect := func(want string, least, most time.Duration) {
			t.Helper()
			start := time.Now()
			s, err := c.Status(t.Context())
			if took := time.Since(start); err != nil || s.AnsweredBy != want || took < least || took > most {
				t.Errorf("%q answered after %v (%v)", s.AnsweredBy, took, err)
			}
		}
		expect("m1", c.Patience, c.Patience)
		expect("m1", 0, time.Second)
		third = answers("m3", false).Call
		expect("m3", 0, time.Second)
		third = dead.Call
		expect("m1", c.Patience, c.Patience)
	})
}

func TestAttemptsShareAnIDAndCommandsDoNot(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mu sync.Mutex
		attempts := map[cluster.Nonce]int{}
		failing := endpointFunc(func(ctx context.Context, c Call) (Reply, error) {
			mu.Lock()
			defer mu.Unlock()
			attempts[c.ID]++
			return leaderless(ctx, c)
		})
		c := NewClient(failing, failing)
		for range 2 {
			if _, err := c.Remove(t.Context(), "g1"); err == nil || !strings.Contains(err.Error(), "may or may not") {
				t.Errorf("an unanswered command gave %v", err)
			}
		}
		if len(attempts) != 2 || attempts[0] != 0 {
			t.Errorf("attempts by ID: %v", attempts)
		}
	})
}

func TestACommandThatIsLeftWaitingDoesNotBlameAnOldCause(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		began := time.Now()
		busy := endpointFunc(func(ctx context.Context, c Call) (Reply, error) {
			if time.Since(began) < time.Second {
				return leaderless(ctx, c)
			}
			return paused(ctx, c)
		})
		_, err := NewClient(busy).CreateVolume(t.Context(), NewVolume{Name: "v"})
		if want := "no manager has answered for 14s: the leader is overloaded"; err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v; want %q", err, want)
		}
	})
}
