package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"causeway/internal/cluster"
)

// CutsConfig says what Cuts measures.
type CutsConfig struct {
	Rows []string
	// All replaces Rows with every row that the number of copies allows, or with Reads, those that have a target for reads.
	All bool
	// Each row gets Trials trials, numbered from First.
	Trials, First int
	// Labs is how many trials run side by side, each on its own share of the cores.
	Labs int
	// IOPS is each lab's load. Zero means half of the measured peak.
	IOPS float64
	// Against, if set, is another build, whose nodes play every trial too, in turn with this one's.
	Against string
	// Reuse plays all rows of a trial in one lab, which saves starting and filling a large one for each.
	Reuse bool
	TrialOptions
	// Played, if set, is told of each trial as it ends, one at a time, and of the build that played it.
	Played func(row, binary string, t Trial)
}

// CutsResult is the stall table.
type CutsResult struct {
	Labs        int `json:"labs"`
	CoresPerLab int `json:"cores_per_lab"`
	// PeakIOPS and PeakMiBps are the median lab's, with all labs saturated at once. They are zero if the load was given.
	PeakIOPS  float64  `json:"peak_iops"`
	PeakMiBps float64  `json:"peak_mib_per_s"`
	IOPS      float64  `json:"iops"`
	Rows      []CutRow `json:"rows"`
	// Against has the same rows for the other build.
	Against []CutRow `json:"against,omitempty"`
}

// CutRow is one row of the stall table.
type CutRow struct {
	Name string `json:"name"`
	// Goal is for the median, and Limit for the worst. They are zero where latency is not judged.
	Goal   float64 `json:"goal_ms"`
	Limit  float64 `json:"limit_ms"`
	Median float64 `json:"median_stall_ms"`
	// Worst is the trial with the longest stall, but with the worst of all trials
	// for its other measures (bar SlowestSync), the sum of their errors, and all of their verdicts.
	Worst  Trial   `json:"worst"`
	Result string  `json:"result"`
	Trials []Trial `json:"trials"`
	// Apart needs TrialOptions.Reads.
	Apart *ApartRow `json:"apart,omitempty"`
}

// The values of CutRow.Result.
const (
	metGoal     = "goal"
	withinLimit = "limit"
	missed      = "MISS"
	// Failed means an error, a wrong answer or no recovery.
	Failed = "FAILED"
)

const leastKept, mostResent = 90, 1 // percent

// judge holds a trial, or the worst of a row's, to the limit, and the row's median stall to the goal.
func (r row) judge(t Trial, median float64) string {
	switch {
	case t.Failure != "" || t.Errors > 0:
		return Failed
	case t.FalseDowns > 0 || r.healthy && (len(t.Verdicts) > 0 || t.DegradedWrites > 0 || t.Resent >= mostResent):
		return missed
	case r.keepsTwo && t.DegradedWrites > 0:
		return missed
	case r.healthy:
		return metGoal
	case t.Stall > milliseconds(r.limit) || t.Kept < leastKept && !r.strands || r.named && !t.inTime():
		return missed
	case median > milliseconds(r.goal):
		return withinLimit
	}
	return metGoal
}

// summarize makes a row of its trials. The controls, if any were played, are in the same order.
func (r row) summarize(trials, controls []Trial) CutRow {
	sorted := slices.SortedFunc(slices.Values(trials), func(a, b Trial) int { return cmp.Compare(a.Stall, b.Stall) })
	w := sorted[len(sorted)-1]
	w.Errors, w.Refused, w.FalseDowns, w.Verdicts = 0, 0, 0, []string{}
	felt := make([]float64, len(trials))
	for i, t := range trials {
		w.Errors += t.Errors
		w.Refused += t.Refused
		w.FalseDowns += t.FalseDowns
		w.Verdicts = append(w.Verdicts, t.Verdicts...)
		w.BytesMoved, w.BytesResynced = max(w.BytesMoved, t.BytesMoved), max(w.BytesResynced, t.BytesResynced)
		w.OneCopy, w.DegradedWrites = max(w.OneCopy, t.OneCopy), max(w.DegradedWrites, t.DegradedWrites)
		w.Kept, w.Resent, w.Failure = min(w.Kept, t.Kept), max(w.Resent, t.Resent), cmp.Or(w.Failure, t.Failure)
		w.Naming = w.worse(t.Naming)
		w.Handshakes = max(w.Handshakes, t.Handshakes)
		if controls == nil || t.Stall > controls[i].Stall+milliseconds(nearControl) {
			felt[i] = t.Stall
		}
	}
	slices.Sort(w.Verdicts)
	w.Verdicts = slices.Compact(w.Verdicts)
	slices.Sort(felt)
	judged := w
	judged.Stall = felt[len(felt)-1]
	return CutRow{
		Name: r.name, Goal: milliseconds(r.goal), Limit: milliseconds(r.limit),
		Median: sorted[len(sorted)/2].Stall, Worst: w, Result: r.judge(judged, felt[len(felt)/2]), Trials: trials,
		Apart: r.summarizeApart(trials),
	}
}

func findRow(name string) (row, error) {
	i := slices.Index(CutRows(), name)
	if i < 0 {
		return row{}, fmt.Errorf("there is no row %q: choose from %s", name, strings.Join(CutRows(), ", "))
	}
	return rows()[i], nil
}

func (c *CutsConfig) check() (chosen []row, err error) {
	if c.Copies != 0 && (c.Copies < cluster.MinCopies || c.Copies > cluster.MaxCopies) {
		return nil, fmt.Errorf("give %d to %d copies", cluster.MinCopies, cluster.MaxCopies)
	}
	playable := func(r row) bool { return !r.needsSpare || c.Copies > cluster.MinCopies }
	if c.All {
		c.Rows = nil
		for _, r := range rows() {
			_, judgesReads := readTargets[r.name]
			if playable(r) && (!c.Reads || judgesReads || r.name == control) {
				c.Rows = append(c.Rows, r.name)
			}
		}
	}
	for _, name := range c.Rows {
		r, err := findRow(name)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(chosen, func(c row) bool { return c.name == name }) {
			return nil, fmt.Errorf("row %s is named twice: use --trials to repeat it", name)
		}
		if !playable(r) {
			return nil, fmt.Errorf("row %s loses two copies of a unit: add --copies 3", name)
		}
		chosen = append(chosen, r.forCopies(c.Copies))
	}
	settings := cluster.DefaultSettings()
	for name, value := range c.Settings {
		if err := settings.Set(name, value); err != nil {
			return nil, err
		}
	}
	switch {
	case len(chosen) == 0:
		return nil, fmt.Errorf("no row was named: choose from %s", strings.Join(CutRows(), ", "))
	case c.Trials < 1 || c.Trials > 1000 || c.Labs < 1:
		return nil, errors.New("give from 1 to 1000 trials, and at least 1 lab")
	case c.First < 0 || !(c.IOPS >= 0) || c.IdleUnits < 0:
		return nil, errors.New("none of the first trial's number, the load and the idle units can be negative")
	case c.Racks < 3 || c.Servers < c.Racks || c.Gateways < 3:
		return nil, errors.New("the lab is too small for the faults: give at least 3 racks, a server for each, and 3 gateways")
	case c.Units < 1 || c.VolumeSize/cluster.ChunkSize < c.Units:
		return nil, fmt.Errorf("the volumes are too small to spread over the servers: give at least %dMiB, and at least 1 unit", c.Units)
	}
	return chosen, settings.Validate()
}

// Cuts measures the stall table. Every lab is new, and has its own process.
func Cuts(ctx context.Context, config CutsConfig) (result CutsResult, err error) {
	chosen, err := config.check()
	if err != nil {
		return result, err
	}
	if config.Binary == "" {
		if config.Binary, err = os.Executable(); err != nil {
			return result, err
		}
	}
	cores, err := shareCores(config.Labs)
	if err != nil {
		return result, err
	}
	result = CutsResult{Labs: config.Labs, CoresPerLab: cores[0].Count(), IOPS: config.IOPS}
	if result.IOPS == 0 {
		peak, err := config.peak(ctx, cores)
		if err != nil {
			return result, err
		}
		result.PeakIOPS, result.PeakMiBps, result.IOPS = peak.IOPS, peak.MiBps, peak.IOPS/2
	}

	builds := []string{config.Binary}
	if config.Against != "" {
		builds = append(builds, config.Against)
	}
	played, err := config.play(ctx, cores, config.specs(chosen, builds, result.IOPS))
	if err != nil {
		return result, err
	}
	table := func(binary string) (rows []CutRow) {
		for _, r := range chosen {
			rows = append(rows, r.summarize(played[series{r.name, binary}], played[series{control, binary}]))
		}
		return rows
	}
	result.Rows = table(config.Binary)
	if config.Against != "" {
		result.Against = table(config.Against)
	}
	return result, nil
}

// specs lists the labs to run. The builds take turns, and turns at going first.
func (c CutsConfig) specs(chosen []row, builds []string, iops float64) (specs []TrialSpec) {
	groups := [][]string{c.Rows}
	if !c.Reuse {
		// The longest go first, so that the labs finish together.
		groups = nil
		for _, r := range slices.SortedStableFunc(slices.Values(chosen), func(a, b row) int { return cmp.Compare(b.hold, a.hold) }) {
			groups = append(groups, []string{r.name})
		}
	}
	for n := c.First; n < c.First+c.Trials; n++ {
		for _, names := range groups {
			for i := range builds {
				spec := TrialSpec{Rows: names, Number: n, IOPS: iops, TrialOptions: c.TrialOptions}
				spec.Binary = builds[(n+i)%len(builds)]
				specs = append(specs, spec)
			}
		}
	}
	return specs
}

// peak saturates every lab at once, since they share the disk and the memory bus, and returns the median.
func (c CutsConfig) peak(ctx context.Context, cores []unix.CPUSet) (Trial, error) {
	const full = "full-load"
	specs := make([]TrialSpec, len(cores))
	c.Played, c.Logs = nil, ""
	for i := range specs {
		specs[i] = TrialSpec{Rows: []string{full}, Number: i, TrialOptions: c.TrialOptions}
	}
	played, err := c.play(ctx, cores, specs)
	if err != nil {
		return Trial{}, err
	}
	trials := played[series{full, c.Binary}]
	slices.SortFunc(trials, func(a, b Trial) int { return cmp.Compare(a.IOPS, b.IOPS) })
	median := trials[len(trials)/2]
	if median.IOPS == 0 {
		return median, fmt.Errorf("the labs served nothing, so there is no peak to halve: %s", median.Failure)
	}
	return median, nil
}

// series is one build's trials of one row.
type series struct{ row, binary string }

// play runs the specs, one at a time on each set of cores, and returns each series in the order of its numbers.
func (c CutsConfig) play(ctx context.Context, cores []unix.CPUSet, specs []TrialSpec) (map[series][]Trial, error) {
	queue := make(chan TrialSpec, len(specs))
	for _, spec := range specs {
		queue <- spec
	}
	close(queue)
	var mu sync.Mutex
	played := make(map[series][]Trial)
	labs, ctx := errgroup.WithContext(ctx)
	for i := range cores {
		labs.Go(func() error {
			for spec := range queue {
				err := runTrialsOn(ctx, c.Binary, &cores[i], spec, func(row string, t Trial) {
					mu.Lock()
					defer mu.Unlock()
					s := series{row, spec.Binary}
					played[s] = append(played[s], t)
					if c.Played != nil {
						c.Played(row, spec.Binary, t)
					}
				})
				if err != nil {
					return err
				}
			}
			return nil
		})
	}
	err := labs.Wait()
	for _, trials := range played {
		slices.SortFunc(trials, func(a, b Trial) int { return a.Number - b.Number })
	}
	return played, err
}
