package fleet

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

// The metrics that are read from more than one place.
const (
	cpuSeconds    = "process_cpu_seconds_total"
	residentBytes = "process_resident_memory_bytes"
	copiedBytes   = "causeway_server_copied_bytes_total"
	raftTerm      = "causeway_manager_term"
	logIndex      = "causeway_manager_applied_index"
)

// reading is one node's metrics, each summed over its labels.
type reading struct {
	at     time.Time
	values map[string]float64
}

// readings are by node.
type readings map[string]reading

func scrapeOne(ctx context.Context, n lab.Node) (reading, error) {
	ctx, cancel := context.WithTimeout(ctx, time.Minute)
	defer cancel()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, "http://"+n.Health+"/metrics", nil)
	if err != nil {
		return reading{}, err
	}
	request.Close = true
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return reading{}, err
	}
	defer func() { _ = response.Body.Close() }()
	r := reading{at: time.Now(), values: map[string]float64{}}
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for name, family := range families {
		for _, m := range family.GetMetric() {
			r.values[name] += m.GetCounter().GetValue() + m.GetGauge().GetValue()
		}
	}
	return r, err
}

// scrape reads the metrics of the nodes that a string names.
func (t *trial) scrape(ctx context.Context, names string) (readings, error) {
	nodes, err := lab.Select(t.nodes, names)
	if err != nil {
		return nil, err
	}
	read := make([]reading, len(nodes))
	err = inParallel(ctx, len(nodes), 8, func(ctx context.Context, i int) (err error) {
		if read[i], err = scrapeOne(ctx, nodes[i]); err != nil {
			return fmt.Errorf("read the metrics of %s: %w", nodes[i].Name, err)
		}
		return nil
	})
	all := readings{}
	for i, n := range nodes {
		all[n.Name] = read[i]
	}
	return all, err
}

func inParallel(ctx context.Context, count, atOnce int, do func(ctx context.Context, i int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(atOnce)
	for i := range count {
		group.Go(func() error { return do(ctx, i) })
	}
	return group.Wait()
}

func (r readings) sum(metric string) (total float64) {
	for _, node := range r {
		total += node.values[metric]
	}
	return total
}

func (r readings) most(metric string) (most float64) {
	for _, node := range r {
		most = max(most, node.values[metric])
	}
	return most
}

// rates returns how fast each metric grew, a second, since earlier readings of the same nodes.
func (r readings) rates(earlier readings) readings {
	rates := readings{}
	for name, now := range r {
		then, rate := earlier[name], reading{values: map[string]float64{}}
		for metric, value := range now.values {
			rate.values[metric] = (value - then.values[metric]) / now.at.Sub(then.at).Seconds()
		}
		rates[name] = rate
	}
	return rates
}

// watch returns the nodes' rates over a time.
func (t *trial) watch(ctx context.Context, names string, d time.Duration) (readings, error) {
	before, err := t.scrape(ctx, names)
	if err != nil {
		return nil, err
	}
	if err := bench.Sleep(ctx, d); err != nil {
		return nil, err
	}
	after, err := t.scrape(ctx, names)
	return after.rates(before), err
}

// names lists the nodes of a role.
// names returns a node of each process of a role.
func (t *trial) names(role cluster.Role) []string {
	var names []string
	for _, n := range t.nodes {
		if n.Role == role {
			names = append(names, n.AllServers()[0]) // any fault of the lab's strikes the others too
		}
	}
	return names
}

// draw picks some of the names.
func (t *trial) draw(names []string, count int) []string {
	names = slices.Clone(names)
	t.rand.Shuffle(len(names), func(i, j int) { names[i], names[j] = names[j], names[i] })
	return names[:count]
}

func list(names []string) string { return strings.Join(names, ",") }

func (t *trial) decisions(ctx context.Context, since cluster.Epoch) ([]admin.Decision, error) {
	return t.Admin.Decisions(ctx, admin.DecisionFilter{Since: since, Changes: true})
}

func did(d admin.Decision, actions ...placement.Action) bool {
	return slices.Contains(actions, placement.Action(d.Action))
}

// givesVerdict reports whether a decision is the first reaction to a fault.
func givesVerdict(d admin.Decision) bool {
	return did(d, placement.ActionDetour, placement.ActionDemote, placement.ActionFence, placement.ActionHold, placement.ActionDown)
}

// count returns how many decisions match, and notes the first few.
func (t *trial) count(decisions []admin.Decision, match func(admin.Decision) bool) (n int) {
	for _, d := range decisions {
		if match(d) {
			if n++; n <= 3 {
				t.notef("Epoch %d, %s: %.200s", d.Epoch, d.Action, d.Reason)
			}
		}
	}
	return n
}

// stands returns a test for a verdict of a kind that names a node.
func stands(kind cluster.VerdictKind, node string) func(admin.Status) bool {
	return func(s admin.Status) bool {
		return slices.ContainsFunc(s.Verdicts, func(v admin.Verdict) bool {
			return v.Kind == kind && (slices.Contains(v.Servers, node) || slices.Contains(v.Gateways, node))
		})
	}
}

// bytesRead returns what a node's process has read from files.
func (t *trial) bytesRead(name string) (uint64, error) {
	nodes, err := t.Lab.Select(name)
	if err != nil {
		return 0, err
	}
	process, err := procfs.NewProc(nodes[0].PID)
	if err != nil {
		return 0, err
	}
	io, err := process.IO()
	return io.RChar, err
}

// proportionalBytes returns the memory of all nodes, with each shared page divided among its users.
func (t *trial) proportionalBytes() (map[cluster.Role]float64, error) {
	total := map[cluster.Role]float64{}
	for _, n := range t.nodes {
		process, err := procfs.NewProc(n.PID)
		if err != nil {
			return nil, err
		}
		memory, err := process.ProcSMapsRollup()
		if err != nil {
			return nil, err
		}
		total[n.Role] += float64(memory.Pss)
	}
	return total, nil
}
