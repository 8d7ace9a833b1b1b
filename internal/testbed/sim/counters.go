package sim

import "github.com/prometheus/client_golang/prometheus"

// RescuedReads counts the reads that did without a slow copy.
const RescuedReads = "causeway_gateway_rescued_reads_total"

// Total returns the sum of a counter over the servers and gateways that run now.
func (c *Cluster) Total(name string) (sum int64) {
	var collectors []prometheus.Collector
	c.mu.Lock()
	for _, n := range c.nodes {
		switch p := n.running; {
		case p == nil:
		case p.server != nil:
			collectors = append(collectors, p.server.Collector())
		case p.Gateway != nil:
			collectors = append(collectors, p.Gateway.Collector())
		}
	}
	c.mu.Unlock()
	for _, collector := range collectors {
		n, _ := counter(collector, name)
		sum += n
	}
	return sum
}

// Rescued returns the RescuedReads of every gateway that has run.
func (c *Cluster) Rescued() int64 { return c.rescuedBefore.Load() + c.Total(RescuedReads) }

func (c *Cluster) keepCount(ending *Process) {
	if ending.Gateway != nil {
		n, _ := counter(ending.Gateway.Collector(), RescuedReads)
		c.rescuedBefore.Add(n)
	}
}

// UsedBytes returns the bytes that a running server says it stores.
func (c *Cluster) UsedBytes(server string) int64 {
	n, _ := counter(c.Server(server).Collector(), "causeway_server_used_bytes")
	return n
}

// counter reads a gauge too.
func counter(of prometheus.Collector, name string) (n int64, found bool) {
	registry := prometheus.NewRegistry()
	registry.MustRegister(of)
	families, _ := registry.Gather() // whatever could be gathered
	for _, f := range families {
		if f.GetName() == name {
			return int64(f.Metric[0].GetCounter().GetValue() + f.Metric[0].GetGauge().GetValue()), true
		}
	}
	return 0, false
}

// ProbeRounds returns how often the leader has asked probers about a server.
func (c *Cluster) ProbeRounds() int64 {
	return c.managersTotal("causeway_manager_witness_rounds_total")
}

// DropRequests returns how often servers have asked the leader to go on without another.
func (c *Cluster) DropRequests() int64 {
	return c.managersTotal("causeway_manager_drop_requests_total")
}

func (c *Cluster) managersTotal(name string) (sum int64) {
	for _, p := range c.RunningManagers() {
		n, _ := counter(p.Manager.Collector(), name)
		sum += n
	}
	return sum
}

// ForwardedBy returns how many calls a running gateway has served for others.
func (c *Cluster) ForwardedBy(gateway string) int64 {
	c.mu.Lock()
	defer c.mu.Unlock()
	n, _ := counter(c.nodes[gateway].running.Gateway.Collector(), "causeway_gateway_forwarded_total")
	return n
}
