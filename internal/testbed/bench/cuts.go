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
	// Each row gets Trials trials, numbered from First.
	Trials, First int
	// Labs is how many trials run side by side, each on its own share of the cores.
	Labs int
	// IOPS is each lab's load. Zero means half of the measured peak.
	IOPS float64
	TrialOptions
	// Played, if set, is told of each trial as it ends, one at a time.
	Played func(row string, t Trial)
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
}

// CutRow is one row of the stall table.
type CutRow struct {
	Name string `json:"name"`
	// Goal and Limit are zero where latency is not judged.
	Goal   float64 `json:"goal_ms"`
	Limit  float64 `json:"limit_ms"`
	Median float64 `json:"median_stall_ms"`
	// Worst is the trial with the longest stall, but with the worst of all trials
	// for its other measures (bar SlowestSync), the sum of their errors, and all of their verdicts.
	Worst  Trial   `json:"worst"`
	Result string  `json:"result"`
	Trials []Trial `json:"trials"`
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

func (r row) judge(t Trial) string {
	switch {
	case t.Failure != "" || t.Errors > 0:
		return Failed
	case r.healthy && (len(t.Verdicts) > 0 || t.DegradedWrites > 0 || t.Resent >= mostResent):
		return missed
	case r.saturate:
		return metGoal
	case t.Stall > milliseconds(r.limit) || t.Kept < leastKept && !r.strands:
		return missed
	case t.Stall > milliseconds(r.goal):
		return withinLimit
	}
	return metGoal
}

func (r row) summarize(trials []Trial) CutRow {
	sorted := slices.SortedFunc(slices.Values(trials), func(a, b Trial) int { return cmp.Compare(a.Stall, b.Stall) })
	w := sorted[len(sorted)-1]
	w.Errors, w.Refused, w.Verdicts = 0, 0, []string{}
	for _, t := range trials {
		w.Errors += t.Errors
		w.Refused += t.Refused
		w.Verdicts = append(w.Verdicts, t.Verdicts...)
		w.BytesMoved, w.BytesResynced = max(w.BytesMoved, t.BytesMoved), max(w.BytesResynced, t.BytesResynced)
		w.OneCopy, w.DegradedWrites = max(w.OneCopy, t.OneCopy), max(w.DegradedWrites, t.DegradedWrites)
		w.Kept, w.Resent, w.Failure = min(w.Kept, t.Kept), max(w.Resent, t.Resent), cmp.Or(w.Failure, t.Failure)
	}
	slices.Sort(w.Verdicts)
	w.Verdicts = slices.Compact(w.Verdicts)
	return CutRow{
		Name: r.name, Goal: milliseconds(r.goal), Limit: milliseconds(r.limit),
		Median: sorted[len(sorted)/2].Stall, Worst: w, Result: r.judge(w), Trials: trials,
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
	for _, name := range c.Rows {
		r, err := findRow(name)
		if err != nil {
			return nil, err
		}
		chosen = append(chosen, r)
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
	case c.First < 0 || !(c.IOPS >= 0):
		return nil, errors.New("neither the first trial's number nor the load can be negative")
	case c.VolumeSize < cutUnits*cluster.ChunkSize:
		return nil, fmt.Errorf("the volumes are too small to spread over the servers: give at least %dMiB", cutUnits)
	}
	return chosen, settings.Validate()
}

// Cuts measures the stall table. Every trial has a new lab and its own process.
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

	// The longest go first, so that the labs finish together.
	var jobs []job
	trials := make([][]Trial, len(chosen))
	for i, r := range chosen {
		trials[i] = make([]Trial, config.Trials)
		for n := range config.Trials {
			jobs = append(jobs, job{r, config.First + n, &trials[i][n]})
		}
	}
	slices.SortStableFunc(jobs, func(a, b job) int { return cmp.Or(cmp.Compare(b.hold, a.hold), a.number-b.number) })
	if err := config.play(ctx, cores, jobs, result.IOPS); err != nil {
		return result, err
	}
	for i, r := range chosen {
		result.Rows = append(result.Rows, r.summarize(trials[i]))
	}
	return result, nil
}

// peak saturates every lab at once, since they share the disk and the memory bus, and returns the median.
func (c CutsConfig) peak(ctx context.Context, cores []unix.CPUSet) (Trial, error) {
	full, err := findRow("full-load")
	if err != nil {
		return Trial{}, err
	}
	trials := make([]Trial, len(cores))
	var jobs []job
	for i := range trials {
		jobs = append(jobs, job{full, i, &trials[i]})
	}
	c.Played, c.Logs = nil, ""
	if err := c.play(ctx, cores, jobs, 0); err != nil {
		return Trial{}, err
	}
	slices.SortFunc(trials, func(a, b Trial) int { return cmp.Compare(a.IOPS, b.IOPS) })
	median := trials[len(trials)/2]
	if median.IOPS == 0 {
		return median, fmt.Errorf("the labs served nothing, so there is no peak to halve: %s", median.Failure)
	}
	return median, nil
}

// job is a trial that waits for a lab.
type job struct {
	row
	number int
	result *Trial
}

func (c CutsConfig) play(ctx context.Context, cores []unix.CPUSet, jobs []job, iops float64) error {
	queue := make(chan job, len(jobs))
	for _, j := range jobs {
		queue <- j
	}
	close(queue)
	var telling sync.Mutex
	labs, ctx := errgroup.WithContext(ctx)
	for i := range cores {
		labs.Go(func() (err error) {
			for j := range queue {
				if *j.result, err = runTrialOn(ctx, &cores[i], TrialSpec{j.name, j.number, iops, c.TrialOptions}); err != nil {
					return err
				}
				if c.Played != nil {
					telling.Lock()
					c.Played(j.name, *j.result)
					telling.Unlock()
				}
			}
			return nil
		})
	}
	return labs.Wait()
}
