package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/slowdisk"
)

// throttled caps the victim's link. The trials take the ways in turn, and then the rates, which are in MiB/s.
func throttled(rates []int64, ways ...lab.Way) func(stage) fault {
	return func(s stage) fault {
		return fault{throttle: s.server, way: ways[s.trial%len(ways)], rate: rates[s.trial/len(ways)%len(rates)] << 20}
	}
}

func narrowGateway(s stage) fault {
	return fault{throttle: s.gateway, rate: []int64{10, 4, 25}[s.trial%3] << 20}
}

// lossyServer leaves no clean route to the victim.
func lossyServer(s stage) fault {
	return fault{pairs: []lab.Pair{{s.server, "all"}}, Fault: lab.Fault{Loss: 30}}
}

// evenLinks leaves no server slower than another.
func evenLinks(s stage) fault {
	return fault{throttle: "servers", rate: []int64{20, 4}[s.trial%2] << 20}
}

func slowDisk(s stage) fault { return fault{disks: s.server, ops: 50} }

func hungDisk(s stage) fault { return fault{disks: s.server, ops: slowdisk.Hung} }

func evenDisks(s stage) fault { return fault{disks: "servers", ops: []int{200, 50}[s.trial%2]} }

// slowDisks names the servers whose disks some row caps.
func (spec TrialSpec) slowDisks() string {
	var names []string
	for _, r := range rows() {
		if disks := r.plan(newStage(spec.Shape, spec.Number, "")).disks; disks != "" && slices.Contains(spec.Rows, r.name) {
			names = append(names, disks)
		}
	}
	return strings.Join(names, ",")
}

// mountDisks restarts those servers on disks that can be capped.
func (t *trial) mountDisks(ctx context.Context) error {
	names := t.spec.slowDisks()
	if names == "" {
		return nil
	}
	nodes, err := t.Lab.Select(names)
	if err = errors.Join(err, t.Lab.Stop(names)); err != nil {
		return err
	}
	t.disks = map[string]*slowdisk.Disk{}
	for _, n := range nodes {
		d, err := slowdisk.Mount(n.Dir)
		if err != nil {
			return err
		}
		t.disks[n.Name] = d
	}
	if err := errors.Join(t.Lab.Start(names), t.Lab.WaitJoined(ctx, names)); err != nil {
		return err
	}
	for _, n := range nodes { // FUSE is unfit for a store, so the managers drain it
		if _, err := t.Admin.Drain(ctx, n.Name, false); err != nil {
			return err
		}
	}
	return nil
}

func (t *trial) unmountDisks() (err error) {
	for name, d := range t.disks {
		d.Cap(0)
		err = errors.Join(err, t.Lab.Kill(name), d.Unmount())
	}
	return err
}

func (t *trial) capDisks(names string, ops int) error {
	nodes, err := t.Lab.Select(names)
	for _, n := range nodes {
		t.disks[n.Name].Cap(ops)
	}
	return err
}

// A slow server is to be named within namedWithin. From then on, p99 is to be within mostP99 times what it was before the fault.
const namedWithin, mostP99 = 10, 2

// Naming is what followed the verdict `slow`, in the rows that are to get it.
type Naming struct {
	// NamedAt counts from the fault's start. It is zero, and Unnamed is set, if the verdict did not come while the fault lasted.
	NamedAt float64 `json:"named_at_s,omitempty"`
	Unnamed bool    `json:"unnamed,omitempty"`
	// P99Times is the p99 from then until the fault ended, divided by that just before the fault.
	P99Times float64 `json:"p99_times,omitempty"`
}

func (n Naming) inTime() bool { return !n.Unnamed && n.NamedAt <= namedWithin && n.P99Times <= mostP99 }

func (n Naming) worse(o Naming) Naming {
	return Naming{max(n.NamedAt, o.NamedAt), n.Unnamed || o.Unnamed, max(n.P99Times, o.P99Times)}
}

// NamingSummary is to follow a list of verdicts.
func (n Naming) NamingSummary() string {
	switch {
	case n.Unnamed:
		return " (not named)"
	case n.NamedAt > 0:
		return fmt.Sprintf(" (at %.1f s, then p99 × %.1f)", n.NamedAt, n.P99Times)
	}
	return ""
}

func (t *trial) measureNaming(ctx context.Context, before admin.Status, healed time.Time) error {
	if !t.named {
		return nil
	}
	r := &t.result
	decisions, err := t.Admin.Decisions(ctx, admin.DecisionFilter{Since: before.Epoch})
	named := healed
	for _, d := range decisions {
		if d.Action == string(placement.ActionSideline) && d.Time.Before(named) {
			named = d.Time
		}
	}
	if r.Unnamed = named.Equal(healed); !r.Unnamed {
		healthy := t.run.Window(r.Began.Add(-cutWarmUp*3/4), r.Began).P99
		r.NamedAt, r.P99Times = named.Sub(r.Began).Seconds(), float64(t.run.Window(named, healed).P99)/float64(max(healthy, 1))
	}
	return err
}
