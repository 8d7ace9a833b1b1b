package manager

import (
	"context"
	"iter"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
)

// glance is View with the reports. It does not advance the matrix, so no verdict depends on it.
func (m *Manager) glance(f func(Evidence)) {
	m.withEvidence(func(s *placement.State) { f(Evidence{State: s, Matrix: m.matrix, Now: m.now()}) })
}

// Reporting yields the nodes of a role that have a fresh report, and what each says of itself.
func (e Evidence) Reporting(role cluster.Role) iter.Seq2[*placement.Node, *wire.Status] {
	return func(yield func(*placement.Node, *wire.Status) bool) {
		for _, n := range e.State.Nodes() {
			report, at := e.Matrix.Latest(n.ID)
			current := n.Role == role && !n.Removed && report != nil && report.Joined == n.Joined && e.Now-at < matrix.MaxAge
			if current && !yield(n, &report.Status) {
				return
			}
		}
	}
}

// Traffic sums up what the gateways report.
func (e Evidence) Traffic() (sum wire.Traffic) {
	for _, said := range e.Reporting(cluster.Gateway) {
		t := &said.Traffic
		sum.Rates, sum.Longest = sum.Plus(t.Rates), max(sum.Longest, t.Longest)
		sum.Clients, sum.Failing, sum.Slowed = sum.Clients+t.Clients, sum.Failing+t.Failing, sum.Slowed+t.Slowed
		if t.BusiestBytes > sum.BusiestBytes {
			sum.Busiest, sum.BusiestBytes = t.Busiest, t.BusiestBytes
		}
	}
	return sum
}

// Activities asks the gateways what each of their clients gets. Reports have only sums, so they do not grow with the clients.
func (m *Manager) Activities(ctx context.Context) (byGateway map[string][]wire.Activity, silent []string) {
	questions := map[string]struct{}{}
	m.glance(func(e Evidence) {
		for _, n := range e.State.Nodes() {
			if n.Role == cluster.Gateway && !n.Removed {
				silent = append(silent, n.Name)
			}
		}
		for n := range e.Reporting(cluster.Gateway) {
			questions[n.Name] = struct{}{}
		}
	})
	byGateway = askEach[struct{}, []wire.Activity](ctx, m, wire.KindActivity, questions)
	return byGateway, slices.DeleteFunc(silent, func(name string) bool {
		_, answered := byGateway[name]
		return answered
	})
}

const (
	// A chart has a point each second, for ten minutes.
	chartEvery, chartPoints = time.Second, 600
	// copiedOver is how many points the rate of copying covers, as the gateways' rates do.
	copiedOver = 3
)

// Point is the cluster's traffic in the few seconds before a time.
type Point struct {
	Time time.Time
	wire.Traffic
	// Copying is the bytes a second that moves and resyncs send.
	Copying int64
	copied  int64 // since the chart began
}

// chart is the recent traffic. Every manager gets the reports and keeps its own, so a change of leader leaves no gap.
type chart struct {
	mu     sync.Mutex
	points []Point // oldest first
}

// Chart returns the points of the last ten minutes, oldest first.
func (m *Manager) Chart() []Point {
	m.chart.mu.Lock()
	defer m.chart.mu.Unlock()
	return slices.Clone(m.chart.points)
}

func (c *chart) add(p Point) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if len(c.points) > 0 {
		from := c.points[max(0, len(c.points)-copiedOver)]
		p.Copying = int64(float64(p.copied-from.copied) / max(p.Time.Sub(from.Time), chartEvery).Seconds())
	}
	c.points = append(c.points[max(0, len(c.points)+1-chartPoints):], p)
}

// keepChart runs until the manager stops.
func (m *Manager) keepChart() {
	ticks := time.NewTicker(chartEvery)
	defer ticks.Stop()
	copied, last := int64(0), map[cluster.NodeID]int64{}
	for {
		select {
		case <-m.log.Done():
			return
		case <-ticks.C:
		}
		m.glance(func(e Evidence) {
			for n, said := range e.Reporting(cluster.Server) {
				if before, known := last[n.ID]; known {
					copied += max(0, said.Copied-before) // a restart counts from zero
				}
				last[n.ID] = said.Copied
			}
			m.chart.add(Point{Time: time.Now(), Traffic: e.Traffic(), copied: copied})
		})
	}
}
