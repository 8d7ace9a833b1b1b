package gateway

import (
	"cmp"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/cluster/wire"
	"causeway/internal/gateway/traffic"
)

// latencyBounds are some of package traffic's, in microseconds.
var latencyBounds = []time.Duration{250, 1e3, 5e3, 25e3, 100e3, 250e3, 1e6, 5e6}

// namedInMetrics bounds the series of each metric that names clients.
const namedInMetrics = 5

type counters struct{ clients, forwarded atomic.Int64 }

// collectTotals exports what all clients have seen, those of attaches too.
func (g *Gateway) collectTotals(out chan<- prometheus.Metric) {
	total, seconds := g.pipeline.traffic.Total()
	counter := func(name, help string, n int64) {
		desc := prometheus.NewDesc("causeway_gateway_"+name+"_total", help, nil, nil)
		out <- prometheus.MustNewConstMetric(desc, prometheus.CounterValue, float64(n))
	}
	counter("read_bytes", "Bytes read by NBD clients.", total.ReadBytes)
	counter("written_bytes", "Bytes written by NBD clients.", total.WrittenBytes)
	counter("errors", "NBD requests answered with an error.", traffic.Errors(&total))
	counter("deadline_errors", "NBD requests that found no safe route before the deadline.", total.Failed[wire.TimedOut])
	buckets := map[float64]uint64{}
	for _, bound := range latencyBounds {
		bound *= time.Microsecond
		buckets[bound.Seconds()] = uint64(traffic.Within(&total, bound))
	}
	desc := prometheus.NewDesc("causeway_gateway_request_seconds", "Time from a request's arrival to its answer.", nil, nil)
	out <- prometheus.MustNewConstHistogram(desc, uint64(traffic.Requests(&total)), seconds, buckets)
}

// ranking exports the few clients with the highest values of one measure, leaving out zeros.
type ranking struct {
	desc  *prometheus.Desc
	value func(*wire.Activity) float64
}

func newRanking(name, help string, value func(*wire.Activity) float64) ranking {
	return ranking{prometheus.NewDesc("causeway_gateway_top_"+name, help, []string{"volume", "client"}, nil), value}
}

var rankings = []ranking{
	newRanking("bytes_per_second", "What the busiest clients read and write.",
		func(a *wire.Activity) float64 { return float64(a.Bytes()) }),
	newRanking("wait_seconds", "The longest recent wait of the clients that wait most.",
		func(a *wire.Activity) float64 { return max(a.Longest, a.HeldUp).Seconds() }),
	newRanking("errors", "The errors, since they connected, of the clients that have had most.",
		func(a *wire.Activity) float64 { return float64(a.Errors) }),
}

// topClients is the collector of the rankings.
type topClients struct{ table *traffic.Table }

func (topClients) Describe(out chan<- *prometheus.Desc) {
	for _, r := range rankings {
		out <- r.desc
	}
}

func (t topClients) Collect(out chan<- prometheus.Metric) {
	all := t.table.Activities()
	for _, r := range rankings {
		slices.SortFunc(all, func(a, b wire.Activity) int { return cmp.Or(cmp.Compare(r.value(&b), r.value(&a)), a.Compare(b.Use)) })
		for _, a := range all[:min(len(all), namedInMetrics)] {
			if value := r.value(&a); value > 0 {
				out <- prometheus.MustNewConstMetric(r.desc, prometheus.GaugeValue, value, a.Volume, strings.ToValidUTF8(a.Client, "?"))
			}
		}
	}
}

// Collector returns the gateway's metrics.
func (g *Gateway) Collector() prometheus.Collector {
	c, registry := &g.pipeline.counts, prometheus.NewRegistry()
	counter := func(name, help string, value func() float64) {
		opts := prometheus.CounterOpts{Name: "causeway_gateway_" + name + "_total", Help: help}
		registry.MustRegister(prometheus.NewCounterFunc(opts, value))
	}
	hedger, rounds := &g.routes.hedger, g.member.Rounds()
	counter("hedged_reads", "Pieces of reads that were late, and were sent once more to do without a slow copy.", asFloat(hedger.hedged.Load))
	counter("diverted_reads", "Pieces of reads that went to a secondary first, because the primary was slow.", asFloat(hedger.diverted.Load))
	counter("rescued_reads", "Pieces of reads, hedged or diverted, that were answered without the slow copy.", asFloat(hedger.won.Load))
	archives := g.dispatcher.archives
	counter("archive_reads", "Pieces of clients' reads that were of archives.", func() float64 { return float64(archives.Counts().Reads) })
	counter("decoded_reads", "Those of them that were decoded from other shards.", func() float64 { return float64(archives.Counts().Decoded) })
	counter("shard_bytes", "Bytes written to shards, to encode, repair or move them.", func() float64 { return float64(archives.Counts().BuiltBytes) })
	counter("forwarded", "Calls served for workstations and fenced gateways.", asFloat(c.forwarded.Load))
	counter("rounds", "Exchanges of receipts with the managers.", asFloat(rounds.Made.Load))
	counter("late_managers", "Times that the managers were late, so that their rounds were left to the servers.", asFloat(rounds.FoundLate.Load))
	registry.MustRegister(prometheus.CollectorFunc(g.collectTotals), topClients{&g.pipeline.traffic}, prometheus.NewGaugeFunc(
		prometheus.GaugeOpts{Name: "causeway_gateway_clients", Help: "Open NBD connections."},
		func() float64 { return float64(c.clients.Load()) }))
	registry.MustRegister(g.dispatcher.phases.Collector("causeway_gateway", phasesHelp))
	return registry
}

func asFloat[N int64 | uint64](load func() N) func() float64 {
	return func() float64 { return float64(load()) }
}
