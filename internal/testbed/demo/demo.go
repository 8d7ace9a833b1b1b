// Package demo shows the main job on a throwaway lab: checked I/O through each
// kind of cut, at production timings.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const (
	// Each volume is one unit, so that a cut takes a volume's route or leaves it.
	privateVolumes = 9
	volumeSize     = 16 << 20
	clientRate     = 100 // requests a second
	clientDepth    = 32
)

// Report is what the demo measured.
type Report struct {
	Scenes []Outcome `json:"scenes"`
	// Requests counts the answers that were checked.
	Requests int64 `json:"requests"`
}

// demo is a cluster under load.
type demo struct {
	*bench.Cluster
	out     io.Writer
	clients []load.Client // grouped by volume; the first is on Gateway(0)
	run     *load.Run
}

func (d *demo) printf(format string, args ...any) { _, _ = fmt.Fprintf(d.out, format, args...) }

// Run narrates the demo to out. It fails unless every answer, verdict and
// reaction was right. Stalls are reported but not judged: they depend on the machine.
func Run(ctx context.Context, o lab.Options, out io.Writer) (report Report, err error) {
	d := &demo{out: out}
	d.printf("Starting 3 managers, 6 servers in 3 racks and 3 gateways. This takes about two minutes in all.\n")
	if d.Cluster, err = bench.Start(ctx, o, history.Full); err != nil {
		return report, err
	}
	defer func() { err = errors.Join(err, d.Close()) }()
	loadCtx, abandon := context.WithCancel(ctx)
	defer abandon()
	if err := d.startLoad(loadCtx); err != nil {
		return report, err
	}

	var wrong []error
	for i, plan := range scenes {
		outcome, err := d.play(ctx, i+1, plan)
		if err != nil {
			return report, errors.Join(fmt.Errorf("%s: %w", outcome.Name, err), d.History.Err())
		}
		report.Scenes = append(report.Scenes, outcome)
		for _, problem := range outcome.Problems {
			wrong = append(wrong, fmt.Errorf("%s: %s", outcome.Name, problem))
		}
	}
	d.run.Stop()
	total := d.run.Total()
	report.Requests = total.Reads + total.Writes
	d.printSummary(report)
	if err := errors.Join(d.Verify(ctx, d.clients), errors.Join(wrong...)); err != nil {
		return report, err
	}
	d.printf("\nAll %d answers were right: every block is linearizable, and no acknowledged write was lost.\n", report.Requests)
	return report, nil
}

func (d *demo) startLoad(ctx context.Context) error {
	info, err := d.Lab.Info()
	if err != nil {
		return err
	}
	if info.NoCuts != "" {
		return fmt.Errorf("the demo must cut links: %s", info.NoCuts)
	}
	for i := range privateVolumes {
		if err := d.addVolume(ctx, fmt.Sprint("edit", i+1), load.Editing(), i); err != nil {
			return err
		}
	}
	if err := d.addVolume(ctx, "shared", load.Hostile(), 0, 1, 2); err != nil {
		return err
	}
	if err := load.Fill(ctx, d.clients); err != nil {
		return err
	}
	if _, err := d.Await(ctx, settleLimit, "a healthy cluster", bench.Calm); err != nil {
		return err
	}
	if d.run, err = load.Start(ctx, load.Config{Clients: d.clients, Seed: 1}); err != nil {
		return err
	}
	if err := bench.Sleep(ctx, 2*time.Second); err != nil {
		return err
	}
	d.printf("Watch it at %s\n", info.Web)
	d.printf("%d NBD clients use %d volumes; three of them share one through different gateways.\n", len(d.clients), privateVolumes+1)
	d.printf("Healthy: %v\n", d.run.Total())
	return nil
}

func (d *demo) addVolume(ctx context.Context, name string, mix []load.Class, gateways ...int) error {
	v, err := d.CreateVolume(ctx, admin.NewVolume{Name: name, Size: volumeSize, Shared: len(gateways) > 1})
	if err != nil {
		return err
	}
	for _, g := range gateways {
		c := d.Client(g, v, load.Workload{Mix: mix, Depth: clientDepth, Rate: clientRate})
		c.Group = name
		d.clients = append(d.clients, c)
	}
	return nil
}

// volumesOtherThan returns the names of the remaining volumes.
func (d *demo) volumesOtherThan(names []string) []string {
	var others []string
	for _, c := range d.clients {
		if !slices.Contains(names, c.Group) && !slices.Contains(others, c.Group) {
			others = append(others, c.Group)
		}
	}
	return others
}
