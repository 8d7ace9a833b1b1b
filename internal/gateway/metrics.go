package gateway

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// latencyBounds are the upper bounds of all but the last of wire.Served.Took, in seconds.
var latencyBounds = [len(wire.Served{}.Took) - 1]float64{.00025, .001, .005, .025, .1, .25, 1, 5}

// counters has what a process's NBD clients have seen. An attach passes that on to a gateway, which counts it as its own.
type counters struct {
	clients, forwarded      atomic.Int64
	readBytes, writtenBytes atomic.Int64
	failed, timedOut        atomic.Int64
	took                    [len(wire.Served{}.Took)]atomic.Int64
	micros                  atomic.Int64
}

func (c *counters) finished(req *frontend.Request, code wire.Code, took time.Duration) {
	bucket, _ := slices.BinarySearch(latencyBounds[:], took.Seconds())
	c.took[bucket].Add(1)
	c.micros.Add(took.Microseconds())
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

// pair calls f with each counter and its field in s.
func (c *counters) pair(s *wire.Served, f func(*atomic.Int64, *int64)) {
	f(&c.readBytes, &s.ReadBytes)
	f(&c.writtenBytes, &s.WrittenBytes)
	f(&c.failed, &s.Failed)
	f(&c.timedOut, &s.TimedOut)
	f(&c.micros, &s.Micros)
	for i := range c.took {
		f(&c.took[i], &s.Took[i])
	}
}

// take returns the counts, and starts them again.
func (c *counters) take() (s wire.Served) {
	c.pair(&s, func(counter *atomic.Int64, field *int64) { *field = counter.Swap(0) })
	return s
}

func (c *counters) add(s *wire.Served) {
	c.pair(s, func(counter *atomic.Int64, field *int64) { counter.Add(max(*field, 0)) })
}

func (c *counters) collectLatency(out chan<- prometheus.Metric) {
	buckets, count := map[float64]uint64{}, uint64(0)
	for i := range c.took {
		count += uint64(c.took[i].Load())
		if i < len(latencyBounds) {
			buckets[latencyBounds[i]] = count
		}
	}
	desc := prometheus.NewDesc("causeway_gateway_request_seconds", "Time from a request's arrival to its answer.", nil, nil)
	out <- prometheus.MustNewConstHistogram(desc, count, float64(c.micros.Load())/1e6, buckets)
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
	counter("hedged_reads", "Pieces of reads that were late, and were sent once more to do without a slow copy.", &g.routes.hedger.hedged)
	counter("diverted_reads", "Pieces of reads that went to a secondary first, because the primary was slow.", &g.routes.hedger.diverted)
	counter("rescued_reads", "Pieces of reads, hedged or diverted, that were answered without the slow copy.", &g.routes.hedger.won)
	counter("forwarded", "Calls served for workstations and fenced gateways.", &c.forwarded)
	registry.MustRegister(prometheus.CollectorFunc(c.collectLatency), prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "causeway_gateway_clients", Help: "Open NBD connections."},
		func() float64 { return float64(c.clients.Load()) }))
	return registry
}
