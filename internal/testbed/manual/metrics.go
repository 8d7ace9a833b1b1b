package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"

	dto "github.com/prometheus/client_model/go"
	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"causeway/internal/testbed/lab"
)

// metricsTables describes what the nodes of a small lab export, in a table for each prefix.
func metricsTables(ctx context.Context, scratch string) (string, error) {
	families, err := labMetrics(ctx, scratch)
	if err != nil {
		return "", err
	}
	tables := map[string]*table{}
	for _, name := range slices.Sorted(maps.Keys(families)) {
		rest, ours := strings.CutPrefix(name, "causeway_")
		if !ours {
			continue
		}
		prefix, series, _ := strings.Cut(rest, "_")
		if tables[prefix] == nil {
			tables[prefix] = newTable(literal("causeway_"+prefix+"_"), "meaning")
		}
		tables[prefix].row(literal(series), describe(families[name]))
	}
	var parts []string
	for _, prefix := range slices.Sorted(maps.Keys(tables)) {
		parts = append(parts, tables[prefix].String())
	}
	return strings.Join(parts, "\n"), nil
}

func describe(family *dto.MetricFamily) string {
	text := family.GetHelp()
	if family.GetType() == dto.MetricType_HISTOGRAM {
		text += " A histogram."
	}
	var labels []string
	for _, label := range family.GetMetric()[0].GetLabel() {
		labels = append(labels, literal(label.GetName()))
	}
	if len(labels) > 0 {
		text += " Labels: " + strings.Join(labels, ", ") + "."
	}
	return text
}

func labMetrics(ctx context.Context, scratch string) (families map[string]*dto.MetricFamily, err error) {
	binary := filepath.Join(scratch, "causeway")
	if out, err := exec.CommandContext(ctx, "go", "build", "-o", binary, "causeway/cmd/causeway").CombinedOutput(); err != nil {
		return nil, fmt.Errorf("go build: %w\n%s", err, out)
	}
	l, err := lab.Up(ctx, lab.Options{Dir: filepath.Join(scratch, "lab"), Binary: binary, Managers: 1, Racks: 2, Servers: 2, Gateways: 1})
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	nodes, err := l.Nodes()
	if err != nil {
		return nil, err
	}
	families = map[string]*dto.MetricFamily{}
	for _, n := range nodes {
		exported, err := scrape(ctx, n.Health)
		if err != nil {
			return nil, err
		}
		maps.Copy(families, exported)
	}
	return families, nil
}

func scrape(ctx context.Context, address string) (map[string]*dto.MetricFamily, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+address+"/metrics", nil)
	if err != nil {
		return nil, err
	}
	answer, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer func() { _ = answer.Body.Close() }()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	return parser.TextToMetricFamilies(answer.Body)
}
