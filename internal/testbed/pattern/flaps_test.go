package pattern

import (
	"testing"
	"time"

	"causeway/internal/cluster"
)

// A rack's links to all gateways are down for 0.4 s in every 2.9 s. Most are idle, so each outage is seen on only some.
func TestABrieflyFlappingRackGetsOneVerdict(t *testing.T) {
	t.Parallel()
	p := Pattern{Fleet: Fleet{Servers: 400, Gateways: 120, Racks: 20}, Busy: 0.05, Heal: 20 * time.Second}
	cut := Cut{Span: Span{3 * time.Second, p.Heal}, Down: 400 * time.Millisecond, Up: 2500 * time.Millisecond}
	for i := 0; i < p.Servers; i += p.Racks {
		cut.Servers = append(cut.Servers, p.Server(i))
	}
	for j := range p.Gateways {
		cut.Gateways = append(cut.Gateways, p.Gateway(j))
	}
	p.Cuts = []Cut{cut}
	p.Labels = []Label{{cluster.Verdict{Kind: cluster.VerdictAmbiguous, Servers: cut.Servers, Gateways: cut.Gateways}, cut.From}}

	for p.Seed = range 3 {
		out, given := Play(&p, false), map[cluster.VerdictKind]int{}
		for _, a := range out.Answers {
			if a.Got != None {
				given[a.Got]++
			}
		}
		if out.Harm != (Harm{}) || out.Left > 0 {
			t.Errorf("seed %d: a healthy node was blamed, or a verdict outlasted its fault: %+v", p.Seed, out)
		}
		if len(given) != 1 || given[cluster.VerdictAmbiguous] != 1 {
			t.Errorf("seed %d: the verdicts were %v", p.Seed, given)
		}
	}
}
