package pattern

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/verdict"
)

// Commit returns the verdicts that stand once a result is committed whole.
func Commit(standing []cluster.Verdict, r verdict.Result) (next []cluster.Verdict) {
	for i, v := range standing {
		if s := r.Standing[i].State; s != verdict.Cleared && s != verdict.Superseded {
			next = append(next, v)
		}
	}
	for _, f := range r.New {
		next = append(next, f.Verdict)
	}
	return next
}

// None stands for no verdict in an Answer.
const None cluster.VerdictKind = "none"

// Answer is what became of one label, as of the moment before the heal. A
// verdict that no label called for is an Answer with Want None.
type Answer struct {
	Want, Got cluster.VerdictKind
	// After is the time from the fault's start, or from a later failover, until the right verdict.
	After time.Duration
}

// Harm counts a rule's wrong reactions to one pattern. A node is healthy if no label blames it.
type Harm struct {
	// Fenced and Blamed count healthy gateways and servers that had a verdict
	// against them at any moment, and Evacuated the servers whose verdict stood
	// long enough to move units.
	Fenced, Blamed, Evacuated int
}

// Outcome is how one pattern went.
type Outcome struct {
	Answers []Answer
	// Idle is set if some fault lay wholly on links with no I/O.
	Idle bool
	Harm
	// Lifted counts the right verdicts that were lifted before their faults healed.
	Lifted int
	// Left counts the verdicts that still stood 30 s after the heal.
	Left int
	// Changes counts the rounds before the heal that changed a verdict.
	Changes int
	// Rivals is the harm that the same reports cause under each of Rivals.
	Rivals [len(Rivals)]Harm
}

// Rivals are simpler rules. Each condemns a server once this many gateways'
// links to it have been failing for the window, and never fences a gateway.
var Rivals = [...]struct {
	Name      string
	Reporters int
}{{"per-pair time-out", 1}, {"reporter count", 2}}

// Play runs a pattern under default settings, committing every result at once.
// With failover, a leader that knows only the committed verdicts takes over at
// a random moment of the pattern's first seconds.
func Play(p *Pattern, failover bool) Outcome {
	s := cluster.DefaultSettings()
	nodes, world := p.Nodes(), NewWorld(p)
	newMatrix := func() *matrix.Matrix {
		m := matrix.New()
		m.SetNodes(nodes)
		return m
	}
	m, classifier, plain := newMatrix(), verdict.New(0), newMatrix()
	var failAt, electedAt time.Duration
	if failover {
		r := rand.New(rand.NewPCG(p.Seed, 3))
		failAt = 2*time.Second + time.Duration(r.Int64N(int64(p.Heal-s.EvacuateAfter)))
		electedAt = failAt + time.Duration(r.Int64N(int64(2*time.Second)))
	}

	var (
		out      Outcome
		standing []cluster.Verdict
		since    = map[verdict.Key]time.Duration{}
		ours     = newBlame(p, s)
		rivals   = [len(Rivals)]*blame{newBlame(p, s), newBlame(p, s)}
	)
	deliver := func(now time.Duration, from cluster.NodeID, r wire.Report) {
		m.Report(now, from, r)
		plain.Report(now, from, r)
	}
	for now := time.Duration(0); now < p.Heal+2*s.Window || len(standing) > 0 && now < p.Heal+30*time.Second; {
		now = world.Step(deliver)
		if failAt <= now && now < electedAt+Tick {
			m, classifier = newMatrix(), verdict.New(now)
			continue
		}
		if found := p.Choked.From + 300*time.Millisecond; found >= electedAt || now < failAt { // a later leader does not know
			for _, id := range p.Choked.Nodes {
				m.SetSlowness(id, map[bool]*wire.Slowness{true: {Link: true}}[Span{found, p.Choked.To + time.Second}.has(now)])
			}
		}
		result := classifier.Classify(now, m, s, standing)
		world.Sweep(result.Sweeps)
		if next := Commit(standing, result); len(result.New) > 0 || len(next) != len(standing) {
			if now < p.Heal {
				out.Changes++
			}
			standing = next
			restamp(since, standing, now, func(k verdict.Key) {
				if now < p.Heal && ours.labelled[k] {
					out.Lifted++
				}
			})
		}
		ours.see(now, maps.Keys(since))
		if now < p.Heal {
			plain.Advance(now, s)
			for i, rival := range Rivals {
				rivals[i].see(now, condemned(plain, rival.Reporters))
			}
			if now+Tick >= p.Heal {
				out.Answers = answers(p, standing, since, electedAt)
			}
		}
	}
	out.Idle = slices.ContainsFunc(p.Labels, func(l Label) bool { return !world.Felt(l.Verdict) })
	out.Harm, out.Left = ours.Harm, len(standing)
	for i, b := range rivals {
		out.Rivals[i] = b.Harm
	}
	return out
}

// restamp makes since hold when each standing verdict began.
func restamp(since map[verdict.Key]time.Duration, standing []cluster.Verdict, now time.Duration, lifted func(verdict.Key)) {
	old := maps.Clone(since)
	clear(since)
	for _, v := range standing {
		key := verdict.KeyOf(v)
		if since[key] = now; old[key] != 0 {
			since[key] = old[key]
		}
		delete(old, key)
	}
	for key := range old {
		lifted(key)
	}
}

func answers(p *Pattern, standing []cluster.Verdict, since map[verdict.Key]time.Duration, electedAt time.Duration) (all []Answer) {
	used := make([]bool, len(standing))
	for _, l := range p.Labels {
		key := verdict.KeyOf(l.Verdict)
		a := Answer{Want: l.Kind, Got: None}
		for i, v := range standing {
			// A hold is right only if it names every node of the block.
			if verdict.KeyOf(v) == key && (l.Kind != cluster.VerdictAmbiguous || namesAll(v, l.Verdict)) {
				a.Got, used[i] = l.Kind, true
				from := l.Since
				if since[key] > electedAt {
					from = max(from, electedAt)
				}
				a.After = max(0, since[key]-from)
			}
		}
		for i, v := range standing {
			if a.Got == None && v.Kind != l.Kind && (slices.Contains(v.Servers, key.Server) || slices.Contains(v.Gateways, key.Gateway) ||
				l.Kind == cluster.VerdictAmbiguous && namesAll(l.Verdict, v)) {
				a.Got, used[i] = v.Kind, true
			}
		}
		all = append(all, a)
	}
	for i, v := range standing {
		if !used[i] {
			all = append(all, Answer{Want: None, Got: v.Kind})
		}
	}
	return all
}

func namesAll(v, of cluster.Verdict) bool {
	missing := func(in []cluster.NodeID) func(cluster.NodeID) bool {
		return func(id cluster.NodeID) bool { return !slices.Contains(in, id) }
	}
	return !slices.ContainsFunc(of.Servers, missing(v.Servers)) && !slices.ContainsFunc(of.Gateways, missing(v.Gateways))
}
