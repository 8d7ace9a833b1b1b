package manager

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

func TestHowManyProbesConvict(t *testing.T) {
	const never = 0
	var (
		missed  = wire.Probed{}
		accepts = wire.Probed{Machine: wire.MachineAccepts}
		refuses = wire.Probed{Machine: wire.MachineRefuses}
		late    = wire.Probed{Late: true}
		excused = wire.Probed{Excused: true}
		waited  = wire.Probed{Machine: wire.MachineAccepts, Unanswered: time.Second}
	)
	type says = []wire.Probed // one for each probe, and the last again and again
	for name, c := range map[string]struct {
		panel  []says // of five; the rest do not answer
		noise  time.Duration
		probes int
	}{
		"a dead machine":                     {[]says{{missed}, {missed}, {missed}}, 0, 1},
		"a process that has gone":            {[]says{{refuses}, {refuses}, {refuses}}, 0, 1},
		"a process that is still going":      {[]says{{accepts, accepts, refuses}, {missed}, {missed}}, 0, 3},
		"one connection gets through":        {[]says{{accepts, missed}, {missed}, {missed}}, 0, 6},
		"a minority":                         {[]says{{missed}, {missed}}, 0, 13},
		"most are late themselves":           {[]says{{missed}, {late}, {late}, {late, late, missed}, {missed}}, 0, 3},
		"all are late":                       {[]says{{late}, {late}, {late}}, 0, never},
		"one knows that it is slow":          {[]says{{missed}, {missed}, {missed}, {excused, excused, excused, missed}}, 0, 4},
		"most have waited already":           {[]says{{waited}, {waited}, {waited}}, 0, 1},
		"one has waited already":             {[]says{{waited}, {accepts}, {accepts}}, 0, 6},
		"they have waited, in a noisy fleet": {[]says{{waited}, {waited}, {waited}}, 200 * time.Millisecond, 10},
		"a noisy fleet":                      {[]says{{missed}, {missed}, {missed}}, 120 * time.Millisecond, 6},
	} {
		said := testimony{panel: 5, livePatience: wire.ProbersWait, probers: map[cluster.NodeID]account{}}
		probes := never
		for probe := 1; probe < 100 && probes == never; probe++ {
			for i, answers := range c.panel {
				said.add(cluster.NodeID(i+1), answers[min(probe, len(answers))-1], wire.ProbeTime)
			}
			if said.convicts(c.noise) {
				probes = probe
			}
		}
		if probes != c.probes {
			t.Errorf("%s: convicted after %d probes, want %d", name, probes, c.probes)
		}
	}
}

func TestHiccupsEarnPatienceAndFaultsDoNot(t *testing.T) {
	const ms = time.Millisecond
	h, now := processHiccups, time.Duration(0)
	for _, step := range []struct {
		after, silence time.Duration
		convicted      bool
		patience       time.Duration
	}{
		{0, 650 * ms, true, 0},
		{0, 100 * ms, false, 300 * ms},
		{0, 30 * ms, false, 300 * ms},
		{0, 500 * ms, true, 1500 * ms},
		{0, 1400 * ms, false, 2000 * ms},
		{15 * time.Second, 0, false, 525 * ms},
	} {
		now += step.after
		if h.note(now, step.silence, step.convicted); h.patience(now) != step.patience {
			t.Fatalf("after %+v the patience is %v", step, h.patience(now))
		}
	}
}
