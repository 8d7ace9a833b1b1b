package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"causeway/internal/base/words"
	"causeway/internal/control/admin"
)

// recoverSteadyFor is how long nodes must stay away, with no other arriving, before `recover` offers to give them up.
const recoverSteadyFor = 10 * time.Second

func init() {
	register(func(a *app) *cobra.Command {
		var r recoverRun
		cmd := a.operate("recover", "After a power cut, go on without the nodes that have not come back", cobra.ExactArgs(0),
			func(ctx context.Context, c *admin.Client, _ []string) error {
				r.app, r.client = a, c
				c.AcceptStale = true // there is no leader until the absent managers are given up
				if r.dryRun {
					return r.show(ctx)
				}
				return r.run(ctx)
			})
		cmd.Flags().BoolVar(&r.dryRun, "dry-run", false, "only show who is absent, and what the evidence says")
		cmd.Flags().BoolVar(&r.force, "force", false, "go on even if the evidence casts doubt on that")
		return yesFlag(cmd, &r.yes)
	})
}

// recoverRun is one run of `causeway recover`.
type recoverRun struct {
	*app
	client             *admin.Client
	yes, force, dryRun bool
}

// recovered is its result.
type recovered struct {
	GivenUp     []string `json:"given_up"`
	Unavailable int      `json:"unavailable"`
}

func (r *recoverRun) show(ctx context.Context) error {
	absent, err := r.client.Absentees(ctx)
	if err != nil {
		return err
	}
	return r.emit(absent, func() { r.printf("%s", describeAbsentees(absent)) })
}

// run asks once for each list of absent nodes. Servers and gateways can join only under a leader, so absent managers make a list of their own.
func (r *recoverRun) run(ctx context.Context) error {
	result := recovered{GivenUp: []string{}}
	for anyServers := false; ; {
		absent, err := r.await(ctx)
		names := absent.Names()
		isNew := func(name string) bool { return !slices.Contains(result.GivenUp, name) }
		switch {
		case err != nil:
			return err
		case !slices.ContainsFunc(names, isNew):
			return r.finish(result, absent, anyServers)
		}
		if err := r.agree(ctx, absent); err != nil {
			return err
		}
		if _, err := r.client.GoOnWithout(ctx, absent); err != nil {
			return err
		}
		r.notef("Going on without %s.\n", some(names))
		result.GivenUp = append(result.GivenUp, slices.DeleteFunc(names, func(name string) bool { return !isNew(name) })...)
		anyServers = anyServers || len(absent.Servers) > 0
	}
}

func (r *recoverRun) await(ctx context.Context) (admin.Absentees, error) {
	var last string
	return r.client.AwaitAbsentees(ctx, recoverSteadyFor, func(a admin.Absentees) {
		progress := fmt.Sprintf("%s unavailable", words.Count(a.Unavailable, "unit"))
		if names := a.Names(); len(names) > 0 {
			progress = fmt.Sprintf("giving %s %s to arrive", some(names), recoverSteadyFor)
		} else if a.Leaderless {
			progress = "waiting for a leader"
		}
		if progress != last {
			r.notef("%s  %s\n", time.Now().Format(time.TimeOnly), progress)
		}
		last = progress
	})
}

func (r *recoverRun) agree(ctx context.Context, absent admin.Absentees) error {
	r.notef("%s", describeAbsentees(absent))
	if len(absent.Doubts) > 0 && !r.force {
		return errors.New("the evidence casts doubt on going on, so these nodes were not given up: clear up each doubt, or add --force to accept it")
	}
	return r.confirm(ctx, r.yes, "going on without these nodes loses nothing after a plain power cut. But if a disk was reverted to an earlier state, "+
		"or a machine was cloned, they may be the last to know of some writes, and old data is then served")
}

func (r *recoverRun) finish(result recovered, left admin.Absentees, anyServers bool) error {
	result.Unavailable = left.Unavailable
	done := "No absent node holds the cluster up"
	if len(result.GivenUp) > 0 {
		done = "The cluster goes on without " + some(result.GivenUp)
	}
	switch {
	case left.Leaderless:
		return errors.New("no leader is in reach, and no manager waits for an absent one: see `causeway status`")
	case left.Unavailable > 0:
		return fmt.Errorf("%s, but it does not serve %s: `causeway status` says why", strings.ToLower(done[:1])+done[1:], words.Count(left.Unavailable, "unit"))
	case len(left.StrandedArchives) > 0:
		return fmt.Errorf("%s, but %s", strings.ToLower(done[:1])+done[1:], describeStrandedArchives(left))
	}
	return r.emit(result, func() {
		r.printf("%s, and every unit is served.\n", done)
		if anyServers {
			r.printf("The absent servers' units are being rebuilt. If one of those servers returns, see docs/runbook.md#if-the-server-returns\n")
		}
	})
}

// describeAbsentees names every node, since the command acts on no other.
func describeAbsentees(a admin.Absentees) string {
	var b strings.Builder
	line := func(label, format string, args ...any) {
		fmt.Fprintf(&b, "%-9s %s\n", label, fmt.Sprintf(format, args...))
	}
	if len(a.Names()) == 0 && a.Leaderless {
		return "No leader is in reach, and no manager waits for an absent one.\n"
	} else if len(a.Names()) == 0 && len(a.StrandedArchives) > 0 {
		return "No absent node holds a unit up, but " + describeStrandedArchives(a) + ".\n"
	} else if len(a.Names()) == 0 {
		return "No absent node holds the cluster up.\n"
	}
	if len(a.Managers) > 0 {
		line("managers", "%s: absent; each catches up at its next start", strings.Join(a.Managers, ", "))
	}
	if len(a.Gateways) > 0 {
		line("gateways", "%s: absent; each is removed, and joins again at its next start", strings.Join(a.Gateways, ", "))
	}
	if len(a.Servers) > 0 {
		line("servers", "%s: absent; their copies are quarantined, and their units are rebuilt", describeServers(a))
	}
	switch {
	case a.Leaderless:
		line("units", "all wait, since there is no leader; absent servers and gateways are listed once there is one")
	case len(a.Stranded) == 0:
		line("units", "%d waiting, and running servers have a current copy of each, or a copy and a deputy's log", a.Waiting)
	default:
		line("units", "%d waiting; only absent servers have a current copy of %s of %s, which cannot be served until they return",
			a.Waiting, words.Count(len(a.Stranded), "unit"), some(a.StrandedVolumes))
	}
	if len(a.StrandedArchives) > 0 {
		line("archives", "%s", describeStrandedArchives(a))
	}
	for _, doubt := range a.Doubts {
		line("DOUBT", "%s", doubt)
	}
	if len(a.Doubts) == 0 {
		line("evidence", "a majority is back, and none of it shows an old or empty disk")
	}
	return b.String()
}

func describeStrandedArchives(a admin.Absentees) string {
	return some(a.StrandedArchives) + " cannot be read until absent servers return with their shards: keep their disks"
}

// describeServers puts the servers of one machine together.
func describeServers(a admin.Absentees) string {
	var parts []string
	alone := slices.Clone(a.Servers)
	for _, machine := range slices.Sorted(maps.Keys(a.Machines)) {
		servers := a.Machines[machine]
		parts = append(parts, fmt.Sprintf("machine %s (%s)", machine, strings.Join(servers, ", ")))
		alone = slices.DeleteFunc(alone, func(name string) bool { return slices.Contains(servers, name) })
	}
	return strings.Join(append(parts, alone...), ", ")
}
