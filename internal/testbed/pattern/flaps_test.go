package pattern

import (
	"fmt"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/testbed/known"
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

	out, links := Play(&p, false), 0
	for _, a := range out.Answers {
		if a.Got == cluster.VerdictLink {
			links++
		}
	}
	if out.Harm != (Harm{}) || out.Left > 0 {
		t.Errorf("a healthy node was blamed, or a verdict outlasted its fault: %+v", out)
	}
	known.Bug(t, known.Always, links > 0, fmt.Sprintf("%d of the rack's links got verdicts of their own", links))
}
