// Command outside checks a causeway binary against its promises, as a user would. See README.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"time"
)

// scenario is one story, played on a lab of its own.
type scenario struct {
	name string
	play func(*trial)
}

// The longest come first, so that they run beside the rest.
var scenarios = slices.Concat(threeScenarios, machineScenarios, randomScenarios,
	steadyScenarios, mendingScenarios, briefScenarios, hastyScenarios, hedgeScenarios, cutScenarios, routeScenarios, unitScenarios,
	powerScenarios, diskScenarios, logScenarios, lossScenarios, readScenarios, ownerScenarios, guestScenarios, claimScenarios, lastCopyScenarios,
	closerScenarios, attachScenarios, lateScenarios, operatorScenarios, iscsiScenarios, snapshotScenarios, cloneScenarios)

type options struct {
	binary  string
	seed    uint64
	verbose bool
}

func main() {
	if os.Getenv(programVariable) != "" {
		dialForParent()
		return
	}
	var o options
	flag.StringVar(&o.binary, "binary", "", "the causeway `program` to check")
	flag.Uint64Var(&o.seed, "seed", 1, "picks the random faults and requests")
	flag.BoolVar(&o.verbose, "v", false, "print each scenario's steps")
	only := flag.String("only", "", "play the scenarios whose `name` matches this regular expression")
	parallel := flag.Int("parallel", max(2, runtime.NumCPU()/2), "how many labs run at once")
	flag.Parse()

	pattern, err := regexp.Compile(*only)
	if err != nil {
		refuse("--only: %v", err)
	}
	chosen := slices.DeleteFunc(slices.Clone(scenarios), func(s scenario) bool { return !pattern.MatchString(s.name) })
	if info, err := os.Stat(o.binary); err != nil || info.IsDir() {
		refuse("--binary must name a causeway program: build one with `go build ./cmd/causeway`")
	} else if len(chosen) == 0 || *parallel < 1 || flag.NArg() > 0 {
		refuse("nothing to play: outside/README.md has the usage and the scenarios' names")
	}
	if o.binary, err = filepath.Abs(o.binary); err != nil {
		refuse("--binary: %v", err)
	}
	os.Exit(playAll(chosen, o, *parallel))
}

func refuse(format string, args ...any) {
	fmt.Fprintf(os.Stderr, "outside: "+format+"\n", args...)
	os.Exit(2)
}

// playAll returns 0 if every promise held, 1 if one was broken, and otherwise 2 if a scenario could not be played.
func playAll(chosen []scenario, o options, parallel int) int {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	defer stop()
	began, counts, requests, rescued := time.Now(), map[outcome]int{}, 0, 0
	var mu sync.Mutex
	var playing sync.WaitGroup
	slots := make(chan struct{}, parallel)
	for _, s := range chosen {
		if slots <- struct{}{}; ctx.Err() != nil {
			break
		}
		playing.Go(func() {
			defer func() { <-slots }()
			t := play(ctx, s, o)
			mu.Lock()
			defer mu.Unlock()
			counts[t.outcome()]++
			requests += int(t.requests.Load())
			rescued += t.rescued
			fmt.Print(t.report())
		})
	}
	playing.Wait()
	fmt.Printf("%d scenarios, %d requests, %d answered by hedges, %.0f s, seed %d: %d held, %d met a documented limit, %d found a fault, %d could not be played\n",
		len(chosen), requests, rescued, time.Since(began).Seconds(), o.seed, counts[held], counts[limited], counts[faulty], counts[unplayed])
	switch {
	case counts[faulty] > 0:
		return 1
	case counts[held]+counts[limited] < len(chosen):
		return 2
	}
	return 0
}
