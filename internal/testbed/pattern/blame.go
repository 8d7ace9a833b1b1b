package pattern

import (
	"iter"
	"math/bits"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/matrix"
	"causeway/internal/control/verdict"
)

// blame follows the verdicts that a rule gives against healthy nodes.
type blame struct {
	Harm
	settings cluster.Settings
	labelled map[verdict.Key]bool
	// nodes is by ID. A node that a label blames has no entry.
	nodes []*accused
}

type accused struct {
	// The current run of verdicts against it.
	from, to          time.Duration
	blamed, evacuated bool
}

func newBlame(p *Pattern, s cluster.Settings) *blame {
	b := &blame{settings: s, labelled: map[verdict.Key]bool{}, nodes: make([]*accused, 1+p.Servers+p.Gateways)}
	for i := range b.nodes {
		b.nodes[i] = &accused{}
	}
	for _, l := range p.Labels {
		key := verdict.KeyOf(l.Verdict)
		b.labelled[key] = true
		if l.Kind != cluster.VerdictSlow { // which excuses no other verdict
			b.nodes[culprit(key)] = nil
		}
	}
	b.nodes[0] = nil
	return b
}

// culprit returns the node that a verdict blames, or zero.
func culprit(k verdict.Key) cluster.NodeID {
	if k.Kind == cluster.VerdictLink {
		return 0
	}
	return max(k.Server, k.Gateway)
}

// see takes the verdicts that stand at one moment.
func (b *blame) see(now time.Duration, keys iter.Seq[verdict.Key]) {
	for k := range keys {
		a := b.nodes[culprit(k)]
		if a == nil || b.labelled[k] {
			continue
		}
		if !a.blamed || now-a.to > b.settings.Window {
			a.from = now
		}
		a.to = now
		switch {
		case !a.blamed && k.Gateway != 0:
			b.Fenced++
		case !a.blamed:
			b.Blamed++
		case k.Server != 0 && !a.evacuated && now-a.from >= b.settings.EvacuateAfter:
			a.evacuated = true
			b.Evacuated++
		}
		a.blamed = true
	}
}

// condemned yields the servers that have that many settled cuts.
func condemned(m *matrix.Matrix, reporters int) iter.Seq[verdict.Key] {
	return func(yield func(verdict.Key) bool) {
		rows := m.Rows()
		for i, n := range m.Side(matrix.Servers) {
			cuts := 0
			for k, w := range rows[i].Settled {
				cuts += bits.OnesCount64(w & rows[i].Bad[k])
			}
			if cuts >= reporters && !yield(verdict.Key{Kind: cluster.VerdictServer, Server: n.ID}) {
				return
			}
		}
	}
}
