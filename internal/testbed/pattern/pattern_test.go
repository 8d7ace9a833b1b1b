package pattern

import (
	"fmt"
	"reflect"
	"slices"
	"testing"
)

// A quick subset of `causeway bench verdicts`. Its times are simulated, so a slow machine changes nothing.
func TestGeneratedPatterns(t *testing.T) {
	for _, failover := range []bool{false, true} {
		t.Run(fmt.Sprint("failover=", failover), func(t *testing.T) {
			t.Parallel()
			s, err := Run(t.Context(), Trials{FirstSeed: 100, Count: 100, Workers: 2, Failover: failover})
			if err != nil {
				t.Fatal(err)
			}
			if len(s.Wrong) > 0 {
				t.Errorf("mistakes on seeds %v: %+v", s.Wrong, s)
			}
			for _, kind := range Kinds {
				if s.Confusion[kind][kind] == 0 {
					t.Errorf("no pattern was rightly called %s", kind)
				}
			}
			if clear := s.Times[clearBusy]; !failover && clear.InTime < clear.Patterns {
				t.Errorf("clear patterns were named late: %+v", clear)
			}
			for _, rival := range s.Rules[1:] {
				if rival.Evacuated == 0 {
					t.Errorf("the patterns are too easy, or the scoring is blind: %+v", rival)
				}
			}
		})
	}
}

func TestASeedReplays(t *testing.T) {
	for seed := range uint64(5) {
		p, q := Generate(seed), Generate(seed)
		if a, b := Play(&p, true), Play(&q, true); !reflect.DeepEqual(a, b) {
			t.Errorf("seed %d gave %+v and then %+v", seed, a, b)
		}
	}
}

// The scoring must notice a wrong fence, and a wrong or missing verdict.
func TestScoringSeesMistakes(t *testing.T) {
	p := Generate(0)
	for seed := uint64(1); p.Family != "gateway" || !p.Clear; seed++ {
		p = Generate(seed)
	}
	p.Labels = nil
	if out := Play(&p, false); out.Fenced != 1 || len(out.Answers) != 1 || out.Answers[0].Want != None {
		t.Errorf("with its label taken away, a gateway fault scored %+v", out)
	}
}

// In each, a block or rack flaps in step with outages barely long enough to
// notice, and most links are idle, so a gateway can seem its only victim.
func TestBrieflyFlappingBlockFencesNobody(t *testing.T) {
	for _, seed := range []uint64{20852, 22367, 24025, 34399, 5004700, 5005225} {
		p := Generate(seed)
		if out := Play(&p, false); out.Fenced > 0 {
			t.Errorf("seed %d fenced %d healthy gateways", seed, out.Fenced)
		}
	}
}

// The smaller of the same patterns, on machines with four disks.
func TestGeneratedPatternsOnMachinesHarmNobody(t *testing.T) {
	t.Parallel()
	for seed := uint64(100); seed < 200; seed++ {
		p := Generate(seed).WithDisks(4)
		if p.Servers > 240 {
			continue
		}
		out := Play(&p, false)
		misnamed := slices.ContainsFunc(out.Answers, func(a Answer) bool { return a.Got != a.Want })
		if out.Fenced+out.Evacuated+out.Left > 0 || p.Clear && misnamed {
			t.Errorf("seed %d: %+v", seed, out)
		}
	}
}
