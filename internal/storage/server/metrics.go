package server

import (
	"sync/atomic"

	"causeway/internal/cluster/wire"

	"github.com/prometheus/client_golang/prometheus"
)

type counters struct {
	reads, readBytes, writes, writtenBytes  atomic.Uint64
	degradedWrites, duplicates              atomic.Uint64
	stale, fenced                           atomic.Uint64
	copiedBytes, replayedBytes              atomic.Uint64
	scrubbedBytes, deputyBytes, yieldedLogs atomic.Uint64
	repaired, unreadable, hedged            atomic.Uint64
	quorumReads, managerConfirmed           atomic.Uint64
}

// add counts a request that has been answered.
func (c *counters) add(q *request) {
	if q.Duplicate {
		c.duplicates.Add(1)
	}
	switch {
	case q.Code == wire.Stale:
		c.stale.Add(1)
	case q.Code == wire.Fenced:
		c.fenced.Add(1)
	case q.Code != wire.OK || q.IO.Length == 0:
	case q.IO.Op.Writes():
		c.writes.Add(1)
		c.writtenBytes.Add(uint64(len(q.Data.B)))
		if q.OnOneDisk {
			c.degradedWrites.Add(1)
		}
	default:
		if q.Hedged {
			c.managerConfirmed.Add(1)
		}
		c.reads.Add(1)
		c.readBytes.Add(uint64(len(q.read.B)))
	}
}

// Collector returns the server's metrics.
func (s *Server) Collector() prometheus.Collector {
	registry := prometheus.NewRegistry()
	counter := func(name, help string, n *atomic.Uint64) {
		registry.MustRegister(prometheus.NewCounterFunc(
			prometheus.CounterOpts{Name: "causeway_server_" + name + "_total", Help: help},
			func() float64 { return float64(n.Load()) }))
	}
	gauge := func(name, help string, value func() int64) {
		registry.MustRegister(prometheus.NewGaugeFunc(
			prometheus.GaugeOpts{Name: "causeway_server_" + name, Help: help},
			func() float64 { return float64(value()) }))
	}
	c := &s.counts
	counter("reads", "Reads answered.", &c.reads)
	counter("read_bytes", "Bytes in those reads.", &c.readBytes)
	counter("writes", "Writes acknowledged as primary.", &c.writes)
	counter("written_bytes", "Bytes written as primary.", &c.writtenBytes)
	counter("degraded_writes", "Writes acknowledged on one copy, under an approval.", &c.degradedWrites)
	counter("duplicate_writes", "Re-sent writes that had already taken effect.", &c.duplicates)
	counter("stale_refusals", "Requests refused for an old epoch.", &c.stale)
	counter("fenced_refusals", "Requests refused from fenced gateways.", &c.fenced)
	counter("copied_bytes", "Bytes sent for moves and resyncs, or taken from deputies' logs.", &c.copiedBytes)
	counter("replayed_bytes", "Of those, recent writes sent from memory to a copy that was briefly away.", &c.replayedBytes)
	counter("deputy_bytes", "Bytes of writes logged as a deputy, while a copy was away.", &c.deputyBytes)
	counter("deputy_logs_yielded", "Logs that gave their space to live ones, since a restore of the managers had found no copy of their units.", &c.yieldedLogs)
	counter("scrubbed_bytes", "Bytes checked by the scrub.", &c.scrubbedBytes)
	counter("repaired_blocks", "Bad blocks here that were rewritten from the other copy.", &c.repaired)
	counter("unreadable_blocks", "Bad blocks found for which no current copy had good data.", &c.unreadable)
	counter("hedged_reads", "Reads that the other copy answered because this disk was late.", &c.hedged)
	counter("manager_confirmed_reads", "Reads that most managers confirmed, because another copy was slow.", &c.managerConfirmed)
	counter("quorum_reads", "Calls to the managers to confirm such reads.", &c.quorumReads)
	counter("rounds", "Exchanges of receipts with the managers, for requests whose gateways made none.", &s.member.Rounds().Made)
	counter("late_managers", "Times that requests began to go on without the managers.", &s.member.Rounds().FoundLate)
	gauge("used_bytes", "Bytes stored.", func() int64 { return s.store.Usage().Used })
	gauge("deputy_log_bytes", "Of those, bytes in the logs that it keeps as a deputy.", s.deputies.files.Bytes)
	gauge("capacity_bytes", "Bytes that may be stored.", func() int64 { return s.store.Usage().Capacity })
	gauge("tail_bytes", "Memory for recent writes that another copy may lack.", s.tails.bytes.Load)
	registry.MustRegister(s.phases.Collector("causeway_server", phasesHelp))
	return registry
}
