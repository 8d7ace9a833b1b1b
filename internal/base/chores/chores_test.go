package chores

import (
	"context"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const ms = time.Millisecond

func TestWhenAChoreRuns(t *testing.T) {
	wake, hurry := (*Chore).Wake, (*Chore).Hurry
	type calls map[time.Duration]func(*Chore)
	for name, c := range map[string]struct {
		plan   Plan
		calls  calls
		during func(*Chore) // the first run
		want   []time.Duration
	}{
		"never unless woken":       {},
		"at once":                  {calls: calls{5 * ms: wake}, want: []time.Duration{5 * ms}},
		"once more for any wakes":  {calls: calls{5 * ms: wake, 7 * ms: wake, 9 * ms: wake}, want: []time.Duration{5 * ms, 15 * ms}},
		"after gathering":          {plan: Plan{Gather: 20 * ms}, calls: calls{5 * ms: wake, 20 * ms: wake}, want: []time.Duration{25 * ms}},
		"after resting":            {plan: Plan{Rest: 20 * ms}, calls: calls{5 * ms: wake, 20 * ms: wake}, want: []time.Duration{5 * ms, 35 * ms}},
		"hurried while it rests":   {plan: Plan{Rest: 20 * ms}, calls: calls{5 * ms: wake, 17 * ms: wake, 20 * ms: hurry}, want: []time.Duration{5 * ms, 20 * ms}},
		"hurried while it runs":    {plan: Plan{Rest: 20 * ms}, calls: calls{5 * ms: wake, 7 * ms: hurry}, want: []time.Duration{5 * ms, 15 * ms}},
		"by itself":                {plan: Plan{Every: 35 * ms}, want: []time.Duration{35 * ms, 80 * ms}},
		"by itself, after a wake":  {plan: Plan{Every: 50 * ms}, calls: calls{5 * ms: wake}, want: []time.Duration{5 * ms, 65 * ms}},
		"when its own work says":   {calls: calls{5 * ms: wake}, during: func(c *Chore) { c.WakeIn(40 * ms) }, want: []time.Duration{5 * ms, 45 * ms}},
		"not after the end":        {calls: calls{5 * ms: wake}, during: func(c *Chore) { c.WakeIn(time.Second) }, want: []time.Duration{5 * ms}},
		"later, once it backs off": {plan: Plan{Rest: ms}, calls: calls{5 * ms: wake, 7 * ms: wake}, during: func(c *Chore) { c.BackOff(50 * ms) }, want: []time.Duration{5 * ms, 65 * ms}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), 100*ms)
				defer cancel()
				var chore Chore
				var runs []time.Duration
				s, began := New(ctx), time.Now()
				s.Add(&chore, c.plan, func() {
					if runs = append(runs, time.Since(began)); len(runs) == 1 && c.during != nil {
						c.during(&chore)
					}
					time.Sleep(10 * ms)
				})
				for at, call := range c.calls {
					time.AfterFunc(at, func() { call(&chore) })
				}
				time.Sleep(2 * time.Second)
				s.Wait()
				if !slices.Equal(runs, c.want) {
					t.Errorf("it ran at %v, want %v", runs, c.want)
				}
			})
		})
	}
}

func TestAChoreThatHangsHoldsUpNoOtherAndNoWakeIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		var hung, other Chore
		var mu sync.Mutex
		var left, waking int
		hung.Wake() // before it is added
		s, hangs := New(ctx), false
		s.Add(&hung, Plan{}, func() { hangs = true; <-ctx.Done() })
		s.Add(&other, Plan{}, func() {
			mu.Lock()
			defer mu.Unlock()
			left = 0
		})
		for range 1000 {
			go func() {
				mu.Lock()
				defer mu.Unlock()
				left, waking = left+1, waking+1
				other.Wake()
			}()
		}
		synctest.Wait()
		if !hangs || left > 0 || waking != 1000 {
			t.Errorf("the first chore hangs: %v; the second missed %d of %d wakes", hangs, left, waking)
		}
		cancel()
		s.Wait()
	})
}
