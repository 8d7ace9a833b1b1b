package bench

import (
	"context"
	"os"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/lab"
)

func (t *trial) measureClients(began, healed, end time.Time) {
	r := &t.result
	r.HealedAt, r.CalmAt = healed.Sub(began).Seconds(), end.Sub(began).Seconds()
	// A fault too short to count requests in is counted with its aftermath.
	counted := began.Add(max(healed.Sub(began), afterCalm))
	during := t.run.Window(began, counted)
	r.IOPS, r.MiBps, r.Kept = during.IOPS(), during.MiBps(), 100
	var routed []string
	for _, c := range t.clients {
		whole := t.run.Window(began, end, c.Group)
		r.Errors += whole.Hangs
		if t.strands && c.Group == t.stage.gateway {
			r.Errors += whole.Dropped
			r.Refused += whole.Errors - whole.Dropped
			continue
		}
		routed = append(routed, c.Group)
		r.Errors += whole.Errors
		if s := t.run.Window(began, counted, c.Group); s.Due > 0 {
			r.Kept = min(r.Kept, 100*float64(s.Reads+s.Writes)/float64(s.Due))
		}
	}
	r.OnsetStall = milliseconds(t.run.Window(began, healed, routed...).LongestStall)
	r.HealStall = milliseconds(t.run.Window(healed, end, routed...).LongestStall)
	if t.resumes {
		r.Stall, r.StallAt = milliseconds(t.servedAgain(healed, end).Sub(healed)), r.HealedAt
		return
	}
	at := began
	if t.returns {
		at = healed
	}
	longest := t.run.Window(at, end, routed...).LongestStall
	for at.Before(end) && t.run.Window(at, at.Add(ioGrain), routed...).LongestStall < longest {
		at = at.Add(ioGrain)
	}
	r.Stall, r.StallAt = milliseconds(longest), at.Sub(began).Seconds()
}

// servedAgain returns the end of the first tenth of a second from which on the stranded client got answers in each, and no errors.
func (t *trial) servedAgain(healed, end time.Time) time.Time {
	const step = 100 * time.Millisecond
	last := healed
	for at := healed.Add(step); at.Before(end); at = at.Add(step) {
		if s := t.run.Window(at.Add(-step), at, t.stage.gateway); s.Errors > 0 || s.Reads+s.Writes == 0 {
			last = at
		}
	}
	return last.Add(step)
}

func (t *trial) measureCluster(ctx context.Context, f fault, before admin.Status, counted map[string]float64) error {
	after, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}
	r := &t.result
	r.BytesMoved, r.BytesResynced = after.BytesMoved-before.BytesMoved, after.BytesResynced-before.BytesResynced
	release, err := t.Admin.Upgrade(ctx) // the other build may be of a level that has no brief drops, and refuses to be asked for them
	if err != nil {
		return err
	}
	decisions, err := t.Admin.Decisions(ctx, admin.DecisionFilter{Since: before.Epoch, All: release.Level >= cluster.DeputyLevel})
	if err != nil {
		return err
	}
	var lost []lab.Node
	if f.lost != "" {
		if lost, err = t.Lab.Select(f.lost); err != nil {
			return err
		}
	}
	healthy := func(name string) bool {
		return !slices.ContainsFunc(lost, func(n lab.Node) bool { return n.Name == name })
	}
	for _, d := range decisions {
		if d.Action == string(placement.ActionDown) && slices.ContainsFunc(slices.Concat(d.Servers, d.Gateways), healthy) {
			r.FalseDowns++
		}
		if d.Action == string(placement.ActionDrop) {
			r.Drops++
		}
		if d.Verdict != "" && !slices.Contains(r.Verdicts, string(d.Verdict)) {
			r.Verdicts = append(r.Verdicts, string(d.Verdict))
		}
	}
	now, err := t.sumMetrics(ctx)
	grown := func(name string) float64 { return max(0, now[name]-counted[name]) } // a restart zeroes a node's counters
	r.DegradedWrites = int64(grown("causeway_server_degraded_writes_total"))
	r.Handshakes = int64(grown("causeway_link_handshakes_total") / 2) // both ends count
	r.Cores = grown("process_cpu_seconds_total") / time.Since(r.Began).Seconds()
	if r.Apart != nil {
		r.Apart.Hedged = 100 * grown("causeway_server_manager_confirmed_reads_total") / max(1, grown("causeway_server_reads_total"))
	}
	r.Resent = 100 * grown("causeway_link_resent_bytes_total") / max(1, grown("causeway_link_sent_bytes_total"))
	return err
}

// meanwhile runs a measurement until the returned function is called for its result.
func meanwhile(ctx context.Context, measure func(context.Context) time.Duration) func() time.Duration {
	ctx, cancel := context.WithCancel(ctx)
	result := make(chan time.Duration, 1)
	go func() { result <- measure(ctx) }()
	return func() time.Duration {
		cancel()
		return <-result
	}
}

// timeOnOneCopy returns for how long the leader counted any unit as on one copy.
func (t *trial) timeOnOneCopy(ctx context.Context) (sum time.Duration) {
	for degraded, last := false, time.Now(); Sleep(ctx, t.pollGap()) == nil; {
		s, err := t.Admin.Status(ctx)
		if degraded {
			sum += time.Since(last)
		}
		if last = time.Now(); err == nil && !s.Stale {
			degraded = s.Units.OnOneCopy() > 0
		}
	}
	return sum
}

// timeSyncs measures the slowest sync of one block.
func timeSyncs(f *os.File) func(context.Context) time.Duration {
	return func(ctx context.Context) (slowest time.Duration) {
		for block := make([]byte, cluster.BlockSize); Sleep(ctx, pollEvery) == nil; {
			began := time.Now()
			if _, err := f.WriteAt(block, 0); err == nil && f.Sync() == nil { // a disk that fails is the lab's to report
				slowest = max(slowest, time.Since(began))
			}
		}
		return slowest
	}
}
