package node

import (
	"net"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/frontend/stream"
	"causeway/internal/transport/link"
)

// linkCollector exports link.Stats.
type linkCollector struct{ link *link.Node }

func (c linkCollector) Describe(out chan<- *prometheus.Desc) { prometheus.DescribeByCollect(c, out) }

func (c linkCollector) Collect(out chan<- prometheus.Metric) {
	emit := func(name, help string, kind prometheus.ValueType, value uint64) {
		out <- prometheus.MustNewConstMetric(prometheus.NewDesc("causeway_link_"+name, help, nil, nil), kind, float64(value))
	}
	s := c.link.Stats()
	emit("sent_bytes_total", "Bytes sent to other nodes.", prometheus.CounterValue, s.BytesSent)
	emit("resent_bytes_total", "Bytes sent again on a new connection or a detour.", prometheus.CounterValue, s.BytesResent)
	emit("relayed_bytes_total", "Bytes carried for other nodes' detours.", prometheus.CounterValue, s.BytesRelayed)
	emit("received_frames_total", "Messages received from other nodes, pings included.", prometheus.CounterValue, s.Frames)
	emit("races_total", "Silences that set off a search for a detour.", prometheus.CounterValue, s.Searches)
	emit("detours_total", "Detours taken.", prometheus.CounterValue, s.Detours)
	emit("handshakes_total", "TLS handshakes made.", prometheus.CounterValue, s.Handshakes)
	emit("detoured", "Peers now reached by a detour.", prometheus.GaugeValue, uint64(s.Detoured))
}

// backoffCollector exports the waits in clients' sockets, which come after a request has been counted as answered.
func backoffCollector(sockets func() []net.Conn) prometheus.CollectorFunc {
	return func(out chan<- prometheus.Metric) {
		var clients, most int
		for _, socket := range sockets() {
			times := stream.Backoff(socket)
			clients, most = clients+min(times, 1), max(most, times)
		}
		emit := func(name, help string, value int) {
			desc := prometheus.NewDesc("causeway_gateway_"+name, help, nil, nil)
			out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, float64(value))
		}
		emit("clients_backed_off", "Clients to which TCP is sending again after a time-out: their path drops packets, or they sleep.", clients)
		emit("client_backoff", "The most time-outs in a row among those. Each doubles the wait, from 0.2 s.", most)
	}
}
