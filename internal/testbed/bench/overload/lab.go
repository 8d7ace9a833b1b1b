package overload

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/labchaos"
	"causeway/internal/testbed/load"
)

// Config says what Measure does.
type Config struct {
	Lab lab.Options
	// Against, if set, is another build, which plays every run too.
	Against  string
	Rows     []string // none means all
	Runs     int
	Seed     uint64        // of the first run; each later one has the next
	Duration time.Duration // of a flood
	// Measured, if set, gets each figure as it is ready.
	Measured func(bench.Figure)
}

// Measure plays each run of each row on a new lab.
func Measure(ctx context.Context, c Config) (figures []bench.Figure, err error) {
	rows, uncapped, err := c.choose()
	switch {
	case err != nil:
		return nil, err
	case c.Runs < 1:
		return nil, errors.New("a row needs at least one run")
	case c.Duration < time.Second:
		return nil, errors.New("a run must last at least 1s")
	case c.Lab.Binary == "":
		if c.Lab.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	for _, row := range rows {
		measured, err := c.measure(ctx, row)
		if err != nil {
			return figures, err
		}
		figures = append(figures, measured...)
		for _, f := range measured {
			if c.Measured != nil {
				c.Measured(f)
			}
		}
	}
	if len(uncapped) == 0 {
		return figures, nil
	}
	more, err := bench.Video(ctx, bench.VideoConfig{
		Lab: c.Lab, Against: c.Against, Rows: uncapped, Runs: c.Runs, Duration: c.Duration, VolumeSize: 192 * mib, Measured: c.Measured,
	})
	return append(figures, more...), err
}

func (c Config) choose() (rows []Row, uncapped []string, err error) {
	if len(c.Rows) == 0 {
		c.Rows = RowNames()
	}
	for _, name := range c.Rows {
		if slices.Contains(uncappedRows, name) {
			uncapped = append(uncapped, name)
			continue
		}
		named, err := Rows(name)
		if err != nil {
			return nil, nil, err
		}
		rows = append(rows, named...)
	}
	return rows, uncapped, nil
}

// measure has the builds take turns, and start in turn.
func (c Config) measure(ctx context.Context, row Row) ([]bench.Figure, error) {
	builds, figures := []string{c.Lab.Binary}, slices.Clone(row.Figures)
	if c.Against != "" {
		builds = append(builds, c.Against)
	}
	for run := range c.Runs {
		for turn := range builds {
			build, seed := (run+turn)%len(builds), c.Seed+uint64(run)
			values, err := c.play(ctx, row, builds[build], seed)
			if err != nil {
				return nil, fmt.Errorf("row %s, seed %d, with %s: %w", row.Name, seed, builds[build], err)
			}
			for i, value := range values {
				figures[i].Add(value, build > 0)
			}
		}
	}
	return figures, nil
}

func (c Config) play(ctx context.Context, row Row, binary string, seed uint64) (_ []float64, err error) {
	c.Lab.Binary, c.Lab.Gateways = binary, cmp.Or(row.gateways, c.Lab.Gateways)
	cluster, err := bench.Start(ctx, c.Lab, history.Light)
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, cluster.Close()) }()
	target, err := labchaos.New(cluster)
	if err != nil {
		return nil, err
	}
	if _, err := cluster.AwaitLinks(ctx); err != nil {
		return nil, err
	}
	return row.Play(ctx, labBed{target, cluster, binary}, seed, c.Duration)
}

type labBed struct {
	*labchaos.Target
	cluster *bench.Cluster
	binary  string
}

func (b labBed) AttachAt(ctx context.Context, _, volume, gateway string) (load.Dialer, error) {
	return b.cluster.StartAttach(ctx, b.binary, volume, gateway)
}

func (labBed) CountsOnePort() bool { return false }

func (b labBed) SentBytes(ctx context.Context, node string) (float64, error) {
	nodes, err := b.cluster.Lab.Select(node)
	if err != nil {
		return 0, err
	}
	return bench.Metric(ctx, nodes[0], "causeway_link_sent_bytes_total")
}
