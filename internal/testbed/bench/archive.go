package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// ArchiveConfig says what Archive measures.
type ArchiveConfig struct {
	Lab        lab.Options
	Rows       []string // none means all
	Runs       int
	Duration   time.Duration // of each run
	VolumeSize int64
	// Measured, if set, gets each figure as it is ready.
	Measured func(Figure)
}

// ArchiveRows returns the names of the rows that Archive can run, in their order.
func ArchiveRows() (names []string) {
	for _, r := range archiveRows() {
		names = append(names, r.name)
	}
	return names
}

// archiveLab has an archived film, and another volume that is being edited.
type archiveLab struct {
	wide
	film, edited load.Client
	archive      admin.Archive
	// run counts those of the row so far.
	run int
}

// Archive measures reads of an archive, playback through faults, and what encoding and repair do to editors.
// Any error or wrong answer fails it.
func Archive(ctx context.Context, config ArchiveConfig) (figures []Figure, err error) {
	for _, name := range config.Rows {
		if !slices.Contains(ArchiveRows(), name) {
			return nil, fmt.Errorf("there is no row %q: choose from %s", name, strings.Join(ArchiveRows(), ", "))
		}
	}
	if err := (VideoConfig{Runs: config.Runs, Duration: config.Duration, VolumeSize: config.VolumeSize}).check(); err != nil {
		return nil, err
	}
	config.Lab.Racks, config.Lab.Servers = 4, 12
	l := &archiveLab{wide: wide{config: WideConfig{Lab: config.Lab, Duration: config.Duration, VolumeSize: config.VolumeSize}}}
	if l.Cluster, err = Start(ctx, config.Lab, history.Light); err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, l.Close()) }()
	owners, err := l.filledVolumes(ctx, 2, admin.NewVolume{Name: "film", Size: config.VolumeSize})
	if err != nil {
		return nil, err
	}
	l.film, l.edited = owners[0], owners[1]
	if err := l.encode(ctx); err != nil {
		return nil, err
	}
	for _, row := range archiveRows() {
		if len(config.Rows) > 0 && !slices.Contains(config.Rows, row.name) {
			continue
		}
		measured, err := l.play(ctx, row, config.Runs)
		if err != nil {
			return figures, fmt.Errorf("row %s: %w", row.name, err)
		}
		for _, f := range measured {
			if figures = append(figures, f); config.Measured != nil {
				config.Measured(f)
			}
		}
	}
	return figures, l.Verify(ctx, []load.Client{l.film.Reading(l.archive.Name), l.edited})
}

func (l *archiveLab) play(ctx context.Context, row archiveRow, runs int) ([]Figure, error) {
	figures := slices.Clone(row.figures)
	for l.run = range runs {
		if err := errors.Join(l.awaitCalm(ctx), l.awaitWhole(ctx)); err != nil {
			return nil, err
		}
		values, err := row.run(l, ctx)
		if err != nil {
			return nil, err
		}
		for i, value := range values {
			figures[i].Row = row.name
			figures[i].Add(value, false)
		}
	}
	return figures, nil
}

// encode makes the film's archive, in place of any that it has.
func (l *archiveLab) encode(ctx context.Context) (err error) {
	volume := l.film.Volume.Name()
	if l.archive.Name != "" {
		if _, err := l.Admin.DeleteArchive(ctx, admin.ArchiveRef{Volume: volume}, true); err != nil {
			return err
		}
	}
	if l.archive, err = l.Admin.CreateArchive(ctx, admin.NewArchive{Volume: volume, KeepCopies: true}); err != nil {
		return err
	}
	return l.awaitWhole(ctx)
}

func (l *archiveLab) awaitWhole(ctx context.Context) error {
	return l.awaitArchive(ctx, func(a admin.Archive) bool { return a.State == admin.ArchiveReady && a.Spare == cluster.Parity })
}

func (l *archiveLab) awaitArchive(ctx context.Context, is func(admin.Archive) bool) error {
	ctx, cancel := context.WithTimeout(ctx, 10*time.Minute)
	defer cancel()
	for {
		all, err := l.Admin.Archives(ctx, l.film.Volume.Name())
		if err != nil {
			return fmt.Errorf("wait for the archive, which was last %+v: %w", l.archive, err)
		}
		if l.archive = all[0]; is(l.archive) {
			return nil
		}
		_ = Sleep(ctx, 20*time.Millisecond) // the next question fails too
	}
}

// holder returns a server with a shard of data, since parity is not read. Each run has another.
func (l *archiveLab) holder(ctx context.Context) (lab.Node, error) {
	sets, err := l.Admin.ArchiveSets(ctx, admin.ArchiveRef{Volume: l.film.Volume.Name()})
	if err != nil {
		return lab.Node{}, err
	}
	shards := sets[0].Shards
	nodes, err := l.Lab.Select(shards[l.run%(len(shards)-cluster.Parity)].Server)
	if err != nil {
		return lab.Node{}, err
	}
	return nodes[0], nil
}

// archiveReads sums the gateways' counts of pieces.
func (l *archiveLab) archiveReads(ctx context.Context) (all, decoded float64, _ error) {
	for _, g := range l.Gateways {
		sums := map[string]float64{}
		if err := addMetrics(ctx, g.Health, sums); err != nil {
			return 0, 0, fmt.Errorf("read the metrics of %s: %w", g.Name, err)
		}
		all, decoded = all+sums["causeway_gateway_archive_reads_total"], decoded+sums["causeway_gateway_decoded_reads_total"]
	}
	return all, decoded, nil
}
