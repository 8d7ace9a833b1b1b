package aimed

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"regexp"
	"testing"

	"causeway/internal/testbed/sim"
)

var (
	only    = flag.String("aim", "", "play only the rounds whose CONDITION/OPERATION/FAULT matches this regular expression")
	diaries = flag.Bool("diaries", false, "log the steps of runs that pass too")
	rounds  = flag.Uint64("rounds", 4, "how many rounds each seed plays")
)

// shapes are small, so that the bystander shares servers with the subject.
var shapes = []sim.Shape{sim.Shapes[1], {Managers: 3, Racks: 4, Servers: 4, Gateways: 2}}

// TestAimedSeeds draws its rounds from all the plans. For more of them:
//
//	go test ./internal/testbed/sim/aimed -run TestAimedSeeds -timeout 2h -seed 1000 -seeds 1000
func TestAimedSeeds(t *testing.T) { playSeeds(t, *only, 3) }

// The next three keep to plans that have lost data before.

func TestAimedAtAMergeOfMissingBlocks(t *testing.T) { playSeeds(t, "missing/merge/cut$", 12) }

func TestAimedAtAPromiseWithOldDisks(t *testing.T) {
	playSeeds(t, "whole/(snapshot|rollback)/put-back-pair", 12)
}

func TestAimedAtARollbackWithAnIsland(t *testing.T) {
	playSeeds(t, "whole/(rollback/island|accept/crash-leader)", 12)
}

// playSeeds plays one in so many of -seeds.
func playSeeds(t *testing.T, pattern string, oneIn uint64) {
	playPlans(t, plansMatching(t, pattern), oneIn)
}

func playPlans(t *testing.T, plans []plan, oneIn uint64) {
	t.Parallel()
	done := newTally()
	t.Cleanup(func() { t.Log(done.counts) })
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+max(*sim.Seeds/oneIn, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			sim.Simulate(t, seed, shapes[seed%uint64(len(shapes))], func(t *testing.T, c *sim.Cluster) {
				r := newRun(&sim.Story{T: t, Cluster: c}, seed, done)
				defer r.showDiary()
				for n := uint64(1); n <= *rounds && !t.Failed(); n++ {
					r.dice = rand.New(rand.NewPCG(seed, n)) // so one round's outcome changes no later plan
					r.play(pick(r.dice, plans))
				}
			})
		})
	}
}

func plansMatching(t *testing.T, pattern string) (plans []plan) {
	wanted, err := regexp.Compile(pattern)
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range conditions {
		for _, o := range operations {
			for _, f := range faults {
				if wanted.MatchString(c.name + "/" + o.name + "/" + f.name) {
					plans = append(plans, plan{c, o, f})
				}
			}
		}
	}
	if len(plans) == 0 {
		t.Fatalf("no round matches %q", pattern)
	}
	return plans
}
