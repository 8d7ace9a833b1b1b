package overload

import (
	"context"
	"slices"
	"time"

	"causeway/internal/testbed/bench"
)

// settling is how long a new cluster takes to make and test its links.
const settling = 6 * time.Second

// idleRow measures what the busiest server and gateway send when no client is connected.
func idleRow() Row {
	return Row{Name: "idle", play: (*trial).idle, Figures: []bench.Figure{
		{Row: "idle", Name: "server, KiB/s", Target: "64"},
		{Row: "idle", Name: "gateway, KiB/s", Target: "64"},
	}}
}

func (t *trial) idle(ctx context.Context) ([]float64, error) {
	nodes := slices.Concat(t.fleet.Servers, t.fleet.Gateways)
	before, began, err := t.sentAfter(ctx, settling, nodes)
	if err != nil {
		return nil, err
	}
	rates, ended, err := t.sentAfter(ctx, t.lasting, nodes)
	if err != nil {
		return nil, err
	}
	for i := range rates {
		rates[i] = (rates[i] - before[i]) / kib / ended.Sub(began).Seconds()
	}
	servers := len(t.fleet.Servers)
	return []float64{slices.Max(rates[:servers]), slices.Max(rates[servers:])}, nil
}

func (t *trial) sentAfter(ctx context.Context, wait time.Duration, nodes []string) (sent []float64, at time.Time, err error) {
	err = bench.Sleep(ctx, wait)
	sent, at = make([]float64, len(nodes)), time.Now()
	for i := 0; i < len(nodes) && err == nil; i++ {
		sent[i], err = t.SentBytes(ctx, nodes[i])
	}
	return sent, at, err
}
