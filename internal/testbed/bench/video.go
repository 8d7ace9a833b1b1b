package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"time"

	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
)

// VideoConfig says what Video measures.
type VideoConfig struct {
	Lab lab.Options
	// Against, if set, is another build, whose lab takes turns with this one's.
	Against    string
	Rows       []string // none means all
	Runs       int
	Duration   time.Duration // of each run
	VolumeSize int64
	// Measured, if set, gets each figure as it is ready.
	Measured func(Figure)
}

// Figure is one figure of a row, from each run of each build.
type Figure struct {
	Row     string    `json:"row"`
	Name    string    `json:"name"`
	Target  string    `json:"target,omitempty"`
	Runs    []float64 `json:"runs"`
	Against []float64 `json:"against,omitempty"`
}

// Add takes one run's value, of this build or of the other.
func (f *Figure) Add(value float64, other bool) {
	if other {
		f.Against = append(f.Against, value)
	} else {
		f.Runs = append(f.Runs, value)
	}
}

// Median returns the middle one of some runs, or the mean of the middle two.
func Median(runs []float64) float64 {
	sorted := slices.Sorted(slices.Values(runs))
	return (sorted[len(sorted)/2] + sorted[(len(sorted)-1)/2]) / 2
}

// VideoRows returns the names of the rows that Video can run, in their order.
func VideoRows() (names []string) {
	for _, r := range videoRows() {
		names = append(names, r.name)
	}
	return names
}

// Video measures large requests from disk and from cache, and what they do to
// their neighbours. Any error or wrong answer fails it.
func Video(ctx context.Context, config VideoConfig) (figures []Figure, err error) {
	if err := config.check(); err != nil {
		return nil, err
	}
	if config.Lab.Binary == "" {
		if config.Lab.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	builds := []string{config.Lab.Binary}
	if config.Against != "" {
		builds = append(builds, config.Against)
	}
	var labs []*videoLab
	for _, binary := range builds {
		l := &videoLab{wide: wide{config: WideConfig{Lab: config.Lab, Duration: config.Duration, VolumeSize: config.VolumeSize}}}
		l.config.Lab.Binary = binary
		if l.Cluster, err = Start(ctx, l.config.Lab, history.Light); err != nil {
			return nil, err
		}
		defer func() { err = errors.Join(err, l.Close()) }()
		if err := l.fill(ctx); err != nil {
			return nil, err
		}
		labs = append(labs, l)
	}
	for _, row := range videoRows() {
		if len(config.Rows) > 0 && !slices.Contains(config.Rows, row.name) {
			continue
		}
		measured, err := row.play(ctx, labs, config.Runs)
		if err != nil {
			return figures, fmt.Errorf("row %s: %w", row.name, err)
		}
		for _, f := range measured {
			if figures = append(figures, f); config.Measured != nil {
				config.Measured(f)
			}
		}
	}
	for _, l := range labs {
		err = errors.Join(err, l.Verify(ctx, l.owners))
	}
	return figures, err
}

func (config VideoConfig) check() error {
	for _, name := range config.Rows {
		if !slices.Contains(VideoRows(), name) {
			return fmt.Errorf("there is no row %q: choose from %s", name, strings.Join(VideoRows(), ", "))
		}
	}
	if config.Runs < 1 {
		return errors.New("a row needs at least one run")
	}
	_, err := WideConfig{Duration: config.Duration, VolumeSize: config.VolumeSize}.choose()
	return err
}

// play runs a row on each lab in turn, starting with another one each time.
func (row videoRow) play(ctx context.Context, labs []*videoLab, runs int) ([]Figure, error) {
	figures := slices.Clone(row.figures)
	for run := range runs {
		for turn := range labs {
			build := (run + turn) % len(labs)
			if err := labs[build].awaitCalm(ctx); err != nil {
				return nil, err
			}
			values, err := row.run(labs[build], ctx)
			if err != nil {
				return nil, err
			}
			for i, value := range values {
				figures[i].Row = row.name
				figures[i].Add(value, build > 0)
			}
		}
	}
	return figures, nil
}
