package manager

import (
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
)

// counts are totals since the manager started.
type counts struct {
	reports, watches, proposals, probeRounds, dropRequests atomic.Uint64
}

// Collector returns the metrics of this manager's own work.
func (m *Manager) Collector() prometheus.Collector {
	return prometheus.CollectorFunc(func(out chan<- prometheus.Metric) {
		emit := func(kind prometheus.ValueType, name, help string, v uint64) {
			out <- prometheus.MustNewConstMetric(prometheus.NewDesc("causeway_manager_"+name, help, nil, nil), kind, float64(v))
		}
		flag := func(name, help string, set bool) {
			v := uint64(0)
			if set {
				v = 1
			}
			emit(prometheus.GaugeValue, name, help, v)
		}
		s := m.Status()
		flag("leader", "1 if this manager leads.", s.Leading)
		flag("has_leader", "1 if this manager knows of a leader.", s.Leader != "")
		flag("waiting", "1 while this manager may not vote.", s.Waiting != "")
		emit(prometheus.GaugeValue, "term", "The Raft term. It rises with each election.", uint64(s.Term))
		emit(prometheus.GaugeValue, "applied_index", "The last log entry that this manager has applied.", s.Applied)
		emit(prometheus.CounterValue, "reports_total", "Reports from servers and gateways.", m.counts.reports.Load())
		emit(prometheus.CounterValue, "watches_total", "Requests for placement changes.", m.counts.watches.Load())
		emit(prometheus.CounterValue, "proposals_total", "Commands that this manager proposed.", m.counts.proposals.Load())
		emit(prometheus.CounterValue, "drop_requests_total", "Servers' requests to go on without another server.", m.counts.dropRequests.Load())
		emit(prometheus.CounterValue, "witness_rounds_total", "Times that probers were asked about a server.", m.counts.probeRounds.Load())
	})
}
