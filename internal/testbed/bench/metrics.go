package bench

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"causeway/internal/testbed/lab"
)

// sumMetrics returns every counter and gauge, summed over all nodes and labels.
func (c *Cluster) sumMetrics(ctx context.Context) (map[string]float64, error) {
	nodes, err := c.Lab.Nodes()
	if err != nil {
		return nil, err
	}
	sums := make(map[string]float64)
	for _, n := range nodes {
		if err := addMetrics(ctx, n.Health, sums); err != nil {
			return nil, fmt.Errorf("read the metrics of %s: %w", n.Name, err)
		}
	}
	return sums, nil
}

// Metric returns one node's counter or gauge, summed over its labels.
func Metric(ctx context.Context, n lab.Node, name string) (float64, error) {
	sums := make(map[string]float64)
	if err := addMetrics(ctx, n.Health, sums); err != nil {
		return 0, fmt.Errorf("read the metrics of %s: %w", n.Name, err)
	}
	value, found := sums[name]
	if !found {
		return 0, fmt.Errorf("%s has no metric %s", n.Name, name)
	}
	return value, nil
}

func addMetrics(ctx context.Context, address string, sums map[string]float64) error {
	q, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return err
	}
	q.Header.Set("Accept-Encoding", "identity") // spare the nodes the compression
	a, err := (&http.Client{Timeout: 10 * time.Second}).Do(q)
	if err != nil {
		return err
	}
	defer func() { _ = a.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(a.Body)
	for name, family := range families {
		for _, m := range family.GetMetric() {
			sums[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
	}
	return err
}
