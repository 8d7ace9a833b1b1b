package pattern

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster"
)

// Kinds are the rows and columns of the confusion matrix.
var Kinds = []cluster.VerdictKind{
	cluster.VerdictLink, cluster.VerdictServer, cluster.VerdictGateway, cluster.VerdictAmbiguous, cluster.VerdictDown, cluster.VerdictSlow, None,
}

// Score sums up many patterns.
type Score struct {
	Patterns int `json:"patterns"`
	// Confusion counts faults by label and then by verdict. A pattern that
	// rightly got no verdict counts once under None and None.
	Confusion map[cluster.VerdictKind]map[cluster.VerdictKind]int `json:"confusion"`
	// Times has the times to verdict of the clear patterns, and then of the others.
	Times []Times `json:"times"`
	// Rules has the classifier, and then Rivals.
	Rules []Rule `json:"rules"`
	// Lifted and Left are as in Outcome, and MostChanges is the highest Changes.
	Lifted      int `json:"lifted_early"`
	Left        int `json:"left_after_heal"`
	MostChanges int `json:"most_changes"`
	// Wrong lists the seeds with a wrong answer, a healthy gateway fenced, a
	// healthy server evacuated, or a verdict lifted early or never.
	Wrong []uint64 `json:"wrong_seeds"`
}

// Times describes how long some patterns took to get all their verdicts.
type Times struct {
	Group    string `json:"group"`
	Patterns int    `json:"patterns"`
	// InTime counts those that were rightly named within the window plus 1 s.
	InTime int `json:"in_time"`
	// The rest are seconds, over the rightly named.
	Median float64 `json:"p50_s"`
	P99    float64 `json:"p99_s"`
	Max    float64 `json:"max_s"`

	samples []time.Duration
}

// Rule is the harm that one rule did in all.
type Rule struct {
	Name      string `json:"name"`
	Fenced    int    `json:"healthy_gateways_fenced"`
	Blamed    int    `json:"healthy_servers_blamed"`
	Evacuated int    `json:"healthy_servers_evacuated"`
	// Harmed counts the patterns with a healthy node fenced or evacuated.
	Harmed int `json:"patterns_harmed"`
}

func (r *Rule) add(h Harm) {
	r.Fenced, r.Blamed, r.Evacuated = r.Fenced+h.Fenced, r.Blamed+h.Blamed, r.Evacuated+h.Evacuated
	if h.Fenced+h.Evacuated > 0 {
		r.Harmed++
	}
}

// Trials says which patterns to play, and how.
type Trials struct {
	FirstSeed      uint64
	Count, Workers int
	Failover       bool
	// Disks is as in Pattern.WithDisks.
	Disks int
}

// The groups of Score.Times.
const (
	clearBusy = iota
	clearIdle
	unclear
)

// Run plays the patterns and scores them.
func Run(ctx context.Context, t Trials) (*Score, error) {
	s := &Score{
		Confusion: map[cluster.VerdictKind]map[cluster.VerdictKind]int{},
		Times:     []Times{clearBusy: {Group: "clear, under I/O"}, clearIdle: {Group: "clear, on idle links only"}, unclear: {Group: "all others"}},
		Rules:     []Rule{{Name: "causeway"}},
		Wrong:     []uint64{},
	}
	for _, k := range Kinds {
		s.Confusion[k] = map[cluster.VerdictKind]int{}
	}
	for _, r := range Rivals {
		s.Rules = append(s.Rules, Rule{Name: r.Name})
	}
	var (
		mu      sync.Mutex
		workers errgroup.Group
	)
	workers.SetLimit(t.Workers)
	for i := 0; i < t.Count && ctx.Err() == nil; i++ {
		workers.Go(func() error {
			p := Generate(t.FirstSeed + uint64(i)).WithDisks(t.Disks)
			out := Play(&p, t.Failover)
			mu.Lock()
			defer mu.Unlock()
			s.add(&p, out)
			return ctx.Err()
		})
	}
	if err := workers.Wait(); err != nil {
		return nil, err
	}
	slices.Sort(s.Wrong)
	for i := range s.Times {
		if g := &s.Times[i]; len(g.samples) > 0 {
			slices.Sort(g.samples)
			at := func(percent int) float64 { return g.samples[(len(g.samples)-1)*percent/100].Round(Tick).Seconds() }
			g.Median, g.P99, g.Max = at(50), at(99), at(100)
		}
	}
	return s, ctx.Err()
}

func (s *Score) add(p *Pattern, out Outcome) {
	s.Patterns++
	right, slowest := true, time.Duration(0)
	for _, a := range out.Answers {
		s.Confusion[a.Want][a.Got]++
		right, slowest = right && a.Want == a.Got, max(slowest, a.After)
	}
	if len(out.Answers) == 0 {
		s.Confusion[None][None]++
	}
	if len(p.Labels) > 0 {
		g := &s.Times[unclear]
		if p.Clear && !out.Idle {
			g = &s.Times[clearBusy]
		} else if p.Clear {
			g = &s.Times[clearIdle]
		}
		g.Patterns++
		if right {
			g.samples = append(g.samples, slowest)
		}
		if right && slowest <= cluster.DefaultSettings().Window+time.Second {
			g.InTime++
		}
	}
	s.Rules[0].add(out.Harm)
	for i, h := range out.Rivals {
		s.Rules[1+i].add(h)
	}
	s.Lifted, s.Left, s.MostChanges = s.Lifted+out.Lifted, s.Left+out.Left, max(s.MostChanges, out.Changes)
	if !right || out.Fenced+out.Evacuated+out.Lifted+out.Left > 0 {
		s.Wrong = append(s.Wrong, p.Seed)
	}
}
