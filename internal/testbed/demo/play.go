package demo

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
)

const (
	verdictLimit = 20 * time.Second
	settleLimit  = 90 * time.Second
	// recoveryLimit is the promise: service within 30 s of a heal.
	recoveryLimit = 30 * time.Second
	// dwell keeps a cut in place after its verdict, to show I/O under the reaction.
	dwell = 3 * time.Second
)

// Outcome is what came of one cut, from its start until the cluster was calm again.
type Outcome struct {
	Name           string              `json:"name"`
	Verdict        cluster.VerdictKind `json:"verdict"`
	VerdictSeconds float64             `json:"verdict_seconds"`
	Decisions      []admin.Decision    `json:"decisions"`
	// LongestStall is that of the volumes that had a safe route.
	LongestStall float64 `json:"longest_stall_ms"`
	Errors       int64   `json:"errors"`
	BytesMoved   int64   `json:"bytes_moved"`
	// RecoverySeconds runs from the heal until the volumes that had no route were served.
	RecoverySeconds float64 `json:"recovery_seconds,omitempty"`
	// Problems lists whatever was not as it should be.
	Problems []string `json:"problems,omitempty"`
}

func (o *Outcome) require(ok bool, format string, args ...any) {
	if !ok {
		o.Problems = append(o.Problems, fmt.Sprintf(format, args...))
	}
}

// take is one scene being played.
type take struct {
	*demo
	scene
	Outcome
	cutAt time.Time
	told  cluster.Epoch // the last decision that was printed
}

func (d *demo) play(ctx context.Context, number int, plan func(stage) scene) (Outcome, error) {
	t := &take{demo: d}
	err := t.play(ctx, number, plan)
	return t.Outcome, err
}

func (t *take) play(ctx context.Context, number int, plan func(stage) scene) error {
	stage, err := t.stage(ctx)
	if err != nil {
		return err
	}
	t.scene = plan(stage)
	t.Name = t.name
	t.printf("\n== %d. %s ==\n%s\n", number, t.name, t.story)
	if err := t.setCopies(ctx); err != nil {
		return err
	}
	before, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}

	t.told, t.cutAt = before.Epoch, time.Now()
	for _, step := range []func(context.Context) error{t.strike, t.awaitVerdict, t.tell, t.endure, t.tell, t.heal} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	after, err := t.Await(ctx, settleLimit, "the verdict to be lifted and every copy to be current", bench.Calm)
	if err != nil {
		return err
	}
	if err := t.tell(ctx); err != nil {
		return err
	}
	t.BytesMoved = after.BytesMoved - before.BytesMoved
	t.judge()
	t.printOutcome()
	return nil
}

func (t *take) setCopies(ctx context.Context) error {
	if t.copies == 0 {
		return nil
	}
	began := time.Now()
	for _, volume := range t.volumesOtherThan(nil) {
		if _, err := t.Admin.SetCopies(ctx, volume, t.copies); err != nil {
			return err
		}
	}
	if _, err := t.Await(ctx, settleLimit, "the further copies", bench.Calm); err != nil {
		return err
	}
	meanwhile := t.run.Window(began, time.Now())
	t.line("copies", "%d of every unit, after %.1f s", t.copies, time.Since(began).Seconds())
	t.require(meanwhile.Errors == 0, "%d requests failed while the copies were made: %v", meanwhile.Errors, meanwhile.LastError)
	return nil
}

func (t *take) strike(context.Context) error {
	if t.kills {
		return t.Lab.Kill(strings.Join(t.from, ","))
	}
	return t.Lab.Cut(strings.Join(t.from, ","), strings.Join(t.to, ","), lab.Fault{})
}

func (t *take) repair() error {
	if t.kills {
		return t.Lab.Start(strings.Join(t.from, ","))
	}
	return t.Lab.HealAll()
}

func (d *demo) stage(ctx context.Context) (s stage, err error) {
	if s.nodes, err = d.Lab.Nodes(); err != nil {
		return s, err
	}
	if s.units, err = d.Admin.Placement(ctx, ""); err != nil {
		return s, err
	}
	for _, u := range s.units {
		if u.Volume == d.clients[0].Volume.Name() {
			s.gateway, s.primary, s.secondary = d.Gateway(0).Name, u.Copies[0], u.Copies[1]
		}
	}
	return s, nil
}

func (t *take) awaitVerdict(ctx context.Context) error {
	_, err := t.Await(ctx, verdictLimit, fmt.Sprint("a verdict of ", t.verdicts), func(s admin.Status) bool {
		return slices.ContainsFunc(s.Verdicts, func(v admin.Verdict) bool { return t.expects(v.Kind, v.Servers, v.Gateways) })
	})
	if err != nil {
		return err
	}
	t.VerdictSeconds = time.Since(t.cutAt).Seconds()
	if err := bench.Sleep(ctx, dwell); err != nil {
		return err
	}
	status, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}
	matrix, err := t.Admin.Matrix(ctx)
	if err != nil {
		return err
	}
	t.printf("\n%s\n", matrix.Text(true))
	for _, v := range status.Verdicts {
		t.Verdict = v.Kind
		t.line("verdict", "%s, after %.1f s. Suspect: %s", v.Kind, t.VerdictSeconds, v.Suspect)
		t.require(t.expects(v.Kind, v.Servers, v.Gateways), "a wrong verdict stood: %s", v.Reason)
	}
	t.require(t.Verdict != "", "the verdict was lifted during the cut")
	t.require(slices.Equal(status.FencedGateways, t.fenced), "the fenced gateways were %v, not %v", status.FencedGateways, t.fenced)
	return nil
}

// endure keeps the cut until its slow consequences have come.
func (t *take) endure(ctx context.Context) (err error) {
	switch {
	case t.evacuates != "":
		_, err = t.Await(ctx, settleLimit, t.evacuates+" to be emptied", func(s admin.Status) bool {
			units, err := t.Admin.Placement(ctx, "")
			return err == nil && s.Units.Moving == 0 &&
				!slices.ContainsFunc(units, func(u admin.Unit) bool { return slices.Contains(u.Copies, t.evacuates) })
		})
	case len(t.stranded) > 0:
		_, err = t.Await(ctx, settleLimit, "errors at the deadline", func(admin.Status) bool {
			return t.run.Window(t.cutAt, time.Now(), t.stranded...).Errors > 0
		})
		if err == nil {
			t.line("clients", "after %.1f s, %s: %v", time.Since(t.cutAt).Seconds(), strings.Join(t.stranded, ", "),
				t.run.Window(t.cutAt, time.Now(), t.stranded...).LastError)
		}
	}
	return err
}

func (t *take) heal(ctx context.Context) error {
	if err := t.repair(); err != nil {
		return err
	}
	healed := time.Now()
	t.line("healed", "after %.1f s", healed.Sub(t.cutAt).Seconds())
	if len(t.stranded) == 0 {
		return nil
	}
	_, err := t.Await(ctx, recoveryLimit, "service to resume", func(admin.Status) bool {
		return !slices.ContainsFunc(t.stranded, func(volume string) bool {
			s := t.run.Window(healed, time.Now(), volume)
			return s.Reads == 0 || s.Writes == 0
		})
	})
	t.RecoverySeconds = time.Since(healed).Seconds()
	return err
}

// tell prints the decisions that are new.
func (t *take) tell(ctx context.Context) error {
	decisions, err := t.Admin.Decisions(ctx, admin.DecisionFilter{Since: t.told})
	for _, d := range decisions {
		t.told = d.Epoch
		t.line("decision", "epoch %d, %s: %s", d.Epoch, d.Action, d.Reason)
	}
	t.Decisions = append(t.Decisions, decisions...)
	return err
}

func (t *take) judge() {
	now := time.Now()
	all, routed := t.run.Window(t.cutAt, now), t.run.Window(t.cutAt, now, t.volumesOtherThan(t.stranded)...)
	t.Errors, t.LongestStall = all.Errors, routed.LongestStall.Seconds()*1000
	t.require(routed.Errors == 0, "%d requests failed though they had a route: %v", routed.Errors, routed.LastError)
	t.require(all.Dropped == 0, "%d requests lost their connection", all.Dropped)
	t.require((t.BytesMoved > 0) == (t.evacuates != ""), "%d bytes moved", t.BytesMoved)
	t.require(slices.ContainsFunc(t.Decisions, func(d admin.Decision) bool { return d.Verdict == t.Verdict }), "the verdict left no decision")
	// Links heal one by one, so a passing link verdict is right in any scene. Blaming a node is not.
	for _, d := range t.Decisions {
		t.require(d.Verdict == "" || d.Verdict == cluster.VerdictLink || slices.Contains(t.verdicts, d.Verdict),
			"epoch %d rests on a wrong verdict: %s", d.Epoch, d.Reason)
	}
}
