package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

const (
	// rebuildAfter replaces the setting while a fault lasts, and repairing bounds the wait for what comes of it.
	rebuildAfter = 10 * time.Second
	repairing    = 3 * time.Minute
	// steady is for how many seconds a note must stand, with nothing being copied, to count as the answer.
	steady = 5
	// A SlowLink carries linkRate. The heavy writer sends about twice that, to one unit of heavySize.
	linkRate   = 4 << 20
	heavyRate  = 16
	heavySize  = 32 << 20
	fallBehind = 4 * time.Second
)

// Lasting is a fault that stays until the cluster has made up for it, or has said why it cannot.
// It hits one copy of a new unit, which a client writes and trims heavily all the while.
type Lasting struct {
	// Kind is Kill, HangDisk, FailDisk, FullDisk or SlowLink. The last two hit a copy that has fallen behind.
	Kind    Kind
	Primary bool
	// Bystander has a second server die too, which may be more than the brakes allow.
	Bystander bool
}

func (l Lasting) String() string {
	s := fmt.Sprint(l.Kind, " on a unit's secondary")
	if l.Primary {
		s = fmt.Sprint(l.Kind, " on a unit's primary")
	}
	if l.Bystander {
		s += ", and another server dead"
	}
	return s
}

// DrawLasting returns the seed's lasting fault. Consecutive seeds take the kinds in turn.
func DrawLasting(seed uint64, fleet Fleet) *Lasting {
	kinds := slices.Concat([]Kind{Kill}, slices.Compact(slices.Clone(fleet.DiskFaults)))
	if fleet.SlowLinks {
		kinds = append(kinds, SlowLink)
	}
	r := rand.New(rand.NewPCG(seed, 5))
	return &Lasting{Kind: kinds[seed%uint64(len(kinds))], Primary: r.IntN(2) == 0, Bystander: r.IntN(4) == 0}
}

// ordeal is one Lasting fault on a cluster.
type ordeal struct {
	Lasting
	target Target
	volume string
	// copies are those that its unit began with.
	copies []string
	// hit has the victim, and then any bystander.
	hit []string
}

// checkLasting holds the cluster to its promise that redundancy returns, or status says why not. It needs a whole cluster.
func checkLasting(ctx context.Context, target Target, record *history.History, cfg Config) error {
	setRebuildAfter := func(d time.Duration) error {
		_, err := target.Admin().Set(ctx, map[string]string{"rebuild-after": d.String()})
		return err
	}
	for _, server := range target.Fleet().Servers { // a Drain's end may have found no leader
		if _, err := target.Admin().Drain(ctx, server, false); err != nil {
			return fmt.Errorf("end the drain of %s: %w", server, err)
		}
	}
	cfg.VolumeSize, cfg.UnitSize = heavySize, heavySize
	volume, err := makeVolume(ctx, target, record, cfg, "heavy")
	if err != nil {
		return err
	}
	units, err := target.Admin().Placement(ctx, volume.Name())
	if err = errors.Join(err, setRebuildAfter(rebuildAfter)); err != nil {
		return fmt.Errorf("prepare a lasting fault: %w", err)
	}
	o := &ordeal{Lasting: *cfg.Lasting, target: target, volume: volume.Name(), copies: units[0].Copies}
	o.choose(units[0].Copies)

	writer := load.Client{Volume: volume, Group: "w2", Dial: target.Dial("w2", target.Fleet().Gateways[0]),
		Workload: load.Workload{Mix: heavy(), Depth: writerDepth, Rate: heavyRate}}
	run, err := startLoad(ctx, []workstation{{Client: writer}}, cfg.Seed+2)
	if err != nil {
		return err
	}
	if err = o.begin(ctx); err == nil {
		err = o.awaitAnswer(ctx)
	}
	run.Stop()
	reset := setRebuildAfter(cluster.DefaultSettings().RebuildAfter)
	if err = errors.Join(err, o.end()); err == nil {
		err = AwaitWhole(ctx, target)
	}
	if len(o.hit) > 1 && admin.IsPending(reset) { // two faults can leave a single rack to save it
		reset = setRebuildAfter(cluster.DefaultSettings().RebuildAfter)
	}
	err = errors.Join(err, reset)
	if err == nil {
		err = load.ReadBack(ctx, []load.Client{{Volume: volume, Dial: target.Dial("inspector", target.Fleet().Gateways[0])}})
	}
	if err != nil {
		return fmt.Errorf("under a lasting %v (%s): %w", o.Lasting, strings.Join(o.hit, ", "), err)
	}
	return nil
}

func heavy() []load.Class {
	return []load.Class{
		{Op: load.Write, Weight: 85, Size: 256 << 10, MaxSize: 1 << 20},
		{Op: load.Read, Weight: 10, Size: cluster.BlockSize, MaxSize: 256 << 10},
		{Op: load.Trim, Weight: 5, Size: cluster.BlockSize, MaxSize: 8 << 20},
	}
}

func (o *ordeal) choose(copies []string) {
	if o.hit = []string{copies[1]}; o.Primary {
		o.hit = []string{copies[0]}
	}
	servers := o.target.Fleet().Servers
	if i := slices.IndexFunc(servers, func(s string) bool { return !slices.Contains(copies, s) }); o.Bystander && i >= 0 {
		o.hit = append(o.hit, servers[i])
	}
}

func (o *ordeal) begin(ctx context.Context) (err error) {
	t, victim := o.target, o.hit[0]
	for _, bystander := range o.hit[1:] {
		err = t.Stop(bystander, false)
	}
	switch o.Kind {
	case Kill:
		return errors.Join(err, t.Stop(victim, false))
	case HangDisk, FailDisk:
		return errors.Join(err, t.BreakDisk(victim, o.Kind, true))
	}
	err = errors.Join(err, t.Stop(victim, false))
	wait.Sleep(ctx, fallBehind)
	if o.Kind == SlowLink {
		return errors.Join(err, o.throttle(linkRate), t.Start(victim))
	}
	return errors.Join(err, t.BreakDisk(victim, o.Kind, true), t.Start(victim))
}

func (o *ordeal) end() (err error) {
	t, victim := o.target, o.hit[0]
	switch o.Kind {
	case Kill:
		err = t.Start(victim)
	case SlowLink:
		err = o.throttle(0)
	case FailDisk:
		err = errors.Join(t.BreakDisk(victim, o.Kind, false), t.Stop(victim, false), t.Start(victim))
	default:
		err = t.BreakDisk(victim, o.Kind, false)
	}
	for _, bystander := range o.hit[1:] {
		err = errors.Join(err, t.Start(bystander))
	}
	return err
}

// awaitAnswer waits until every unit has two working copies, or status steadily names the obstacle.
// The new unit has no cooldown, so under one fault alone nothing excuses it, if there is a server to spare.
func (o *ordeal) awaitAnswer(ctx context.Context) error {
	var last error
	for end, stood := time.Now().Add(repairing), 0; time.Until(end) > 0 && wait.Sleep(ctx, time.Second); {
		status, err := o.target.Admin().Status(ctx)
		var exposed []string
		if err == nil {
			exposed, err = o.exposed(ctx)
		}
		if last = err; err != nil {
			continue
		}
		if len(exposed) == 0 {
			return nil
		}
		excusable := len(o.hit) > 1 || !slices.Contains(exposed, o.volume) || !o.hasSpare()
		// Writers do not wait for a third copy, so behind a slow link that one may never be filled.
		outrun := o.Kind == SlowLink && len(o.copies) > cluster.MinCopies && !o.onOneCopy(ctx)
		copying := slices.ContainsFunc(status.Copies, func(c admin.Copy) bool {
			return !c.Paused && c.Sent > 0 && (!outrun || c.Volume != o.volume || c.To != o.hit[0])
		})
		if stood++; !excusable || copying || !o.named(status) {
			stood = 0
		}
		if stood == steady {
			return nil
		}
		last = fmt.Errorf("volumes %v; units %+v, copies %+v, verdicts %+v, waits %+v, notes %q", exposed, status.Units, status.Copies, status.Verdicts, status.Waits, status.Notes)
	}
	return fmt.Errorf("after %v, units lack a copy for no good reason: %w", repairing, errors.Join(last, ctx.Err()))
}

// onOneCopy reports whether the unit that was hit may be.
func (o *ordeal) onOneCopy(ctx context.Context) bool {
	units, err := o.target.Admin().Placement(ctx, o.volume)
	return err != nil || units[0].Current == 1
}

// hasSpare reports whether every rack's copies could go to some server besides the victim.
func (o *ordeal) hasSpare() bool {
	racks := o.target.Fleet().Racks
	return len(racks) > len(o.copies) || !slices.ContainsFunc(racks, func(rack []string) bool { return slices.Equal(rack, o.afflicted()) })
}

// afflicted returns the victim, and for a SlowLink the other servers behind its port.
func (o *ordeal) afflicted() []string {
	if o.Kind != SlowLink {
		return o.hit[:1]
	}
	fleet := o.target.Fleet()
	behind := fleet.withNeighbours(o.hit[:1])
	return slices.DeleteFunc(slices.Clone(fleet.Servers), func(server string) bool { return !slices.Contains(behind, server) })
}

func (o *ordeal) throttle(rate int64) (err error) {
	for _, server := range o.afflicted() {
		err = errors.Join(err, o.target.Throttle(server, rate))
	}
	return err
}

// exposed returns the volumes that have a unit without two current copies on working disks.
func (o *ordeal) exposed(ctx context.Context) (names []string, err error) {
	broken := o.hit
	if o.Kind == FullDisk || o.Kind == SlowLink {
		broken = o.hit[1:]
	}
	units, err := o.target.Admin().Placement(ctx, "")
	for _, u := range units {
		if u.Degraded || slices.ContainsFunc(u.Copies, func(s string) bool { return slices.Contains(broken, s) }) {
			names = append(names, u.Volume)
		}
	}
	return slices.Compact(names), err
}

// named reports whether a note or a wait is about one of the servers that were hit.
func (o *ordeal) named(status admin.Status) bool {
	words := strings.FieldsFunc(strings.Join(status.Notes, " "), func(r rune) bool { return strings.ContainsRune(" ,.:`'", r) })
	for _, w := range status.Waits {
		words = append(words, w.Node, w.For)
	}
	return slices.ContainsFunc(o.hit, func(server string) bool { return slices.Contains(words, server) })
}
