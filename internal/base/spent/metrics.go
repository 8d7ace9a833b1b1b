package spent

import (
	"math"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// Collector exports a table as PREFIX_traced_seconds and PREFIX_phase_seconds_total. The help names the phases.
func (t *Table) Collector(prefix, phasesHelp string) prometheus.Collector {
	return collector{
		table: t,
		traced: prometheus.NewDesc(prefix+"_traced_seconds",
			"How long one read or write in eight took. Over 64 KiB is large.", []string{"op", "size"}, nil),
		phases: prometheus.NewDesc(prefix+"_phase_seconds_total",
			"The time of those in `traced_seconds`, by its bucket: "+phasesHelp, []string{"op", "size", "bucket", "phase"}, nil),
	}
}

type collector struct {
	table          *Table
	traced, phases *prometheus.Desc
}

func (c collector) Describe(out chan<- *prometheus.Desc) {
	out <- c.traced
	out <- c.phases
}

func (c collector) Collect(out chan<- prometheus.Metric) {
	for i, op := range []string{"read", "write"} {
		for j, size := range []string{"small", "large"} {
			c.collectKind(out, &c.table.kinds[i][j], op, size)
		}
	}
}

// collectKind leaves out the phases of empty bands, but for the first.
func (c collector) collectKind(out chan<- prometheus.Metric, k *kind, op, size string) {
	var requests uint64
	var seconds float64
	buckets := map[float64]uint64{}
	for b := range k {
		band, end := &k[b], math.Inf(1)
		inBand := band.requests.Load()
		requests += inBand
		if b < bands-1 {
			end = (shortest << b).Seconds()
			buckets[end] = requests
		}
		if inBand == 0 && b > 0 {
			continue
		}
		bucket := strconv.FormatFloat(end, 'g', -1, 64)
		for p, phase := range c.table.phases {
			spent := time.Duration(band.spent[p].Load()).Seconds()
			seconds += spent
			out <- prometheus.MustNewConstMetric(c.phases, prometheus.CounterValue, spent, op, size, bucket, phase)
		}
	}
	out <- prometheus.MustNewConstHistogram(c.traced, requests, seconds, buckets, op, size)
}
