package bench

import (
	"context"
	"math"
	"time"

	"causeway/internal/base/words"
	"causeway/internal/testbed/load"
)

// rates shares a step's load out among so many clients.
func (c LoadConfig) rates(step LoadStep, clients int) []float64 {
	rates, sum := make([]float64, clients), 0.0
	for i := range rates {
		rates[i] = math.Pow(float64(i+1), -c.ClientSkew)
		sum += rates[i]
	}
	for i := range rates {
		rates[i] *= step.Rate * float64(clients) / sum
	}
	return rates
}

// runSteps connects the clients once, and takes them through the steps until ctx ends.
func (c LoadConfig) runSteps(ctx context.Context, clients []load.Client) ([]StepResult, error) {
	for i, rate := range c.rates(c.Steps[0], len(clients)) {
		clients[i].Workload = load.Workload{Mix: c.Mix, Depth: c.Depth, Rate: rate}
		if c.ByVolume {
			clients[i].Group = clients[i].Volume.Name()
		}
	}
	// Starting on the clock's second makes the timelines of several hosts line up.
	time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
	config := load.Config{Clients: clients, Seed: c.Seed, Resolution: time.Second, Apart: true}
	run, err := load.Start(context.WithoutCancel(ctx), config)
	if err != nil {
		return nil, err
	}
	defer run.Stop()
	connecting, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	if err := run.Connected(connecting); err != nil {
		return nil, err
	}
	connectSeconds := time.Since(run.Started()).Seconds()
	c.Notef("Connected %s in %.1f s.\n", words.Count(len(clients), "client"), connectSeconds)

	// The first step is timed from the run's start, so that hosts stay in step however long each takes to connect.
	bounds := []time.Time{run.Started(), c.awaitStep(ctx, run, run.Started(), c.Steps[0].Duration)}
	for _, step := range c.Steps[1:] {
		if ctx.Err() != nil {
			break
		}
		if err := run.SetRates(c.rates(step, len(clients))); err != nil {
			return nil, err
		}
		bounds = append(bounds, c.awaitStep(ctx, run, bounds[len(bounds)-1], step.Duration))
	}
	run.Stop()
	bounds[len(bounds)-1] = time.Now()

	results := make([]StepResult, len(bounds)-1)
	for i := range results {
		results[i] = measureStep(run, clients, bounds[i], bounds[i+1])
		results[i].OfferedIOPS = c.Steps[i].Rate * float64(len(clients))
	}
	results[0].ConnectSeconds = connectSeconds
	return results, nil
}

// awaitStep notes each second of a step, and returns the end of its last whole one.
func (c LoadConfig) awaitStep(ctx context.Context, run *load.Run, start time.Time, lasts time.Duration) time.Time {
	end := start
	for end.Sub(start) < lasts && Sleep(ctx, time.Until(end.Add(time.Second))) == nil {
		c.Notef("%s %v\n", end.Format(time.TimeOnly), period(run, end, end.Add(time.Second)))
		end = end.Add(time.Second)
		if caughtUp := time.Since(end) < time.Second; caughtUp && len(c.NextStep) > 0 {
			<-c.NextStep
			break
		}
	}
	return end
}

func measureStep(run *load.Run, clients []load.Client, start, end time.Time) StepResult {
	result := StepResult{Total: period(run, start, end), LongestByVolume: map[string][]int64{}}
	for at := start; at.Before(end); at = at.Add(time.Second) {
		result.Timeline = append(result.Timeline, period(run, at, at.Add(time.Second)))
	}
	for _, client := range clients {
		if client.Group == "" || result.LongestByVolume[client.Group] != nil {
			continue
		}
		for at := start; at.Before(end); at = at.Add(time.Second) {
			longest := run.Window(at, at.Add(time.Second), client.Group).LongestStall
			result.LongestByVolume[client.Group] = append(result.LongestByVolume[client.Group], longest.Milliseconds())
		}
	}
	return result
}
