package e2e

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
)

// scrapeAll returns the metrics of every node.
func (r *rig) scrapeAll() string {
	nodes, err := r.Lab.Nodes()
	r.must(err)
	var all strings.Builder
	for _, n := range nodes {
		resp, err := http.Get("http://" + n.Health + "/metrics")
		r.must(err)
		_, err = io.Copy(&all, resp.Body)
		r.must(err)
		r.must(resp.Body.Close())
	}
	return all.String()
}

func TestTheDashboardsQueriesParseAndTheirMetricsExist(t *testing.T) {
	r := newRig(t, "promtool")
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	text, err := os.ReadFile("../../../packaging/dashboard.json")
	r.must(err)
	r.decode(text, &dashboard)
	rules := []byte("groups:\n- name: dashboard\n  rules:\n")
	for i, panel := range dashboard.Panels {
		for j, query := range panel.Targets {
			rules = fmt.Appendf(rules, "  - {record: q%d_%d, expr: %q}\n", i, j, strings.ReplaceAll(query.Expr, "$__rate_interval", "1m"))
		}
	}
	file := filepath.Join(t.TempDir(), "rules.yml")
	r.must(os.WriteFile(file, rules, 0o600))
	r.run("promtool", "check", "rules", file)

	// Some series exist only while a client is busy, or gets errors. One of two writers does.
	r.create(admin.NewVolume{Name: "a", Size: 1 << 20})
	opened := make(chan struct{})
	for _, export := range []string{"a/one", "a/other"} {
		r.keepAsking(0, export, 1, func(c *nbdclient.Client, _ int64) error {
			select {
			case <-opened:
			case <-r.Context().Done():
			}
			return c.Write(stamp(export, 0), 0)
		})
	}
	close(opened)
	names := regexp.MustCompile(`causeway_\w+`).FindAllString(string(rules), -1)
	if len(names) == 0 {
		t.Fatal("the dashboard names no metric")
	}
	scraped := ""
	for _, name := range names {
		series := regexp.MustCompile(`\n` + name + `[ {]`)
		r.until(name, func() bool {
			if !series.MatchString(scraped) {
				scraped = r.scrapeAll()
			}
			return series.MatchString(scraped)
		})
	}
}
