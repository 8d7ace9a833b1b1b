package gateway

import (
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

type counters struct {
	clients                     atomic.Int64
	readBytes, writtenBytes     atomic.Int64
	failed, timedOut, forwarded atomic.Int64
	latency                     prometheus.Histogram
}

func newLatency() prometheus.Histogram {
	return prometheus.NewHistogram(prometheus.HistogramOpts{
		Name:    "causeway_gateway_request_seconds",
		Help:    "Time from a request's arrival to its answer.",
		Buckets: []float64{.00025, .001, .005, .025, .1, .25, 1, 5},
	})
}

func (c *counters) finished(req *frontend.Request, code wire.Code, took time.Duration) {
	c.latency.Observe(took.Seconds())
	switch {
	case code == wire.TimedOut:
		c.timedOut.Add(1)
		c.failed.Add(1)
	case code != wire.OK:
		c.failed.Add(1)
	case req.Op == frontend.OpRead:
		c.readBytes.Add(req.Length)
	case req.Op == frontend.OpWrite:
		c.writtenBytes.Add(req.Length)
	}
}

// Collector returns the gateway's metrics.
func (g *Gateway) Collector() prometheus.Collector {
	c, registry := &g.pipeline.counts, prometheus.NewRegistry()
	counter := func(name, help string, n *atomic.Int64) {
		registry.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "causeway_gateway_" + name + "_total", Help: help},
			func() float64 { return float64(n.Load()) }))
	}
	counter("read_bytes", "Bytes read by NBD clients.", &c.readBytes)
	counter("written_bytes", "Bytes written by NBD clients.", &c.writtenBytes)
	counter("errors", "NBD requests answered with an error.", &c.failed)
	counter("deadline_errors", "NBD requests that found no safe route before the deadline.", &c.timedOut)
	counter("forwarded", "Calls served for workstations and fenced gateways.", &c.forwarded)
	registry.MustRegister(c.latency, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "causeway_gateway_clients", Help: "Open NBD connections."},
		func() float64 { return float64(c.clients.Load()) }))
	return registry
}
