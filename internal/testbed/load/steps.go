package load

import (
	"context"
	"fmt"
	"slices"
	"time"
)

// step is a stretch of a run in which each client keeps its rate.
type step struct {
	rates   []float64 // by client; nil in the first step, which has the workloads'
	sending context.Context
	end     context.CancelFunc
}

func (r *Run) beginStep(rates []float64) {
	next := &step{rates: rates}
	next.sending, next.end = context.WithCancel(r.sending)
	if last := r.step.Swap(next); last != nil {
		last.end()
	}
}

// SetRates gives each client a new Workload.Rate, on the connection that it has. A client that
// is behind has its wait recorded and its backlog forgotten, so that each step is judged alone.
func (r *Run) SetRates(rates []float64) error {
	if len(rates) != len(r.drivers) {
		return fmt.Errorf("got %d rates for %d clients", len(rates), len(r.drivers))
	}
	for i, d := range r.drivers {
		if err := (Workload{Mix: d.Mix, Depth: d.Depth, Rate: rates[i]}).Validate(); err != nil {
			return fmt.Errorf("client %d: %w", i, err)
		}
	}
	r.beginStep(slices.Clone(rates))
	return nil
}

// sendStep sends until the present step or the connection ends. It reports whether another step follows.
func (s *session) sendStep(pace *time.Timer) bool {
	step := s.run.step.Load()
	if step != s.step && step.rates != nil {
		s.stopClock()
		s.step, s.stepBegan = step, s.run.now()
		s.Rate, s.paced = step.rates[s.index], false
		s.schedule(s.stepBegan)
	}
	for s.sendNext(step.sending, pace) {
	}
	return step != s.run.step.Load() && s.run.sending.Err() == nil
}
