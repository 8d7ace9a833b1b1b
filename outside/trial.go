package main

import (
	"context"
	"fmt"
	"hash/fnv"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causeway/outside/lab"
)

// recovery is P4's bound, and so how long anything that is promised may take.
const recovery = 30 * time.Second

type outcome string

const (
	held     outcome = "ok"
	limited  outcome = "limit"
	faulty   outcome = "FAULT"
	unplayed outcome = "UNPLAYED"
)

// limit is an exception that the manual makes to a promise.
type limit struct {
	quote string
	// signs has a phrase from each fault that the exception explains. It excuses no other.
	signs []string
}

func (l limit) explains(fault string) bool {
	return slices.ContainsFunc(l.signs, func(sign string) bool { return strings.Contains(fault, sign) })
}

// trial is one playing of a scenario. The methods that can end it are for the scenario's own goroutine.
type trial struct {
	options
	ctx     context.Context
	name    string
	dir     string
	began   time.Time
	took    time.Duration
	random  *rand.Rand
	lab     lab.Lab
	nodes   []lab.Node
	volumes []*volume
	// withThree names the volumes that are created with three copies.
	withThree []string
	// disks is how many servers each machine has, if more than one.
	disks int
	// limit, if set, is the manual's exception that this scenario is aimed at.
	limit limit
	// wasHungUpOn is set once volume.resume has allowed its one hang-up.
	wasHungUpOn bool

	values, requests atomic.Uint64
	// rescued is set as the scenario ends.
	rescued int

	mu       sync.Mutex
	steps    []string
	faults   []string
	excused  []string // by the limit
	obstacle string
	cleanups []func()
}

func play(ctx context.Context, s scenario, o options) *trial {
	name := fnv.New64()
	_, _ = name.Write([]byte(s.name))
	t := &trial{options: o, ctx: ctx, name: s.name, began: time.Now(), random: rand.New(rand.NewPCG(o.seed, name.Sum64()))}
	var playing sync.WaitGroup
	playing.Go(func() {
		var err error
		t.dir, err = os.MkdirTemp("", "outside-")
		t.must(err)
		t.lab = lab.Lab{Binary: o.binary, Dir: filepath.Join(t.dir, "lab")}
		s.play(t)
	})
	playing.Wait()
	t.rescued = t.countRescued()
	for _, cleanup := range slices.Backward(t.cleanups) {
		cleanup()
	}
	for _, v := range t.volumes {
		v.judge()
	}
	t.took = t.now()
	if t.outcome() == held || t.outcome() == limited || ctx.Err() != nil {
		_ = os.RemoveAll(t.dir)
	} else if t.dir != "" {
		_ = os.WriteFile(filepath.Join(t.dir, "steps"), []byte(strings.Join(t.steps, "\n")+"\n"), 0o600)
	}
	return t
}

func (t *trial) now() time.Duration { return time.Since(t.began) }

func (t *trial) atEnd(f func()) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.cleanups = append(t.cleanups, f)
}

func (t *trial) note(format string, args ...any) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.steps = append(t.steps, fmt.Sprintf("%7.3f s  ", t.now().Seconds())+fmt.Sprintf(format, args...))
}

// fault records a broken promise, and the scenario goes on.
func (t *trial) fault(format string, args ...any) {
	fault, kind, list := fmt.Sprintf(format, args...), faulty, &t.faults
	if t.limit.explains(fault) {
		kind, list = limited, &t.excused
	}
	t.note("%s: %s", kind, fault)
	t.mu.Lock()
	defer t.mu.Unlock()
	*list = append(*list, fault)
}

// expect records a fault unless ok.
func (t *trial) expect(ok bool, format string, args ...any) {
	if !ok {
		t.fault(format, args...)
	}
}

// must ends a scenario whose set-up has failed.
func (t *trial) must(err error) {
	if err != nil {
		t.obstacle = err.Error()
		t.note("cannot go on: %v", err)
		runtime.Goexit()
	}
}

func (t *trial) sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-t.ctx.Done():
		t.must(t.ctx.Err())
	}
}

// within reports whether something comes true in time.
func (t *trial) within(d time.Duration, done func() bool) bool {
	for end := time.Now().Add(d); !done(); t.sleep(100 * time.Millisecond) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

// await waits for something that the set-up needs.
func (t *trial) await(what string, done func() bool) {
	if !t.within(2*recovery, done) {
		t.must(fmt.Errorf("waited in vain for %s", what))
	}
	t.note("saw %s", what)
}

func (t *trial) outcome() outcome {
	switch {
	case len(t.faults) > 0:
		return faulty
	case t.obstacle != "":
		return unplayed
	case len(t.excused) > 0:
		return limited
	}
	return held
}

func (t *trial) report() string {
	const shown = 4
	lines := slices.Clone(t.faults[:min(len(t.faults), shown)])
	if len(t.faults) > shown {
		lines = append(lines, fmt.Sprintf("and %d more", len(t.faults)-shown))
	}
	if t.obstacle != "" {
		lines = append(lines, "stopped early: "+t.obstacle)
	}
	if t.outcome() == limited {
		lines = append(slices.Concat(lines, t.excused), "documented: "+t.limit.quote)
	} else if t.outcome() != held && t.ctx.Err() == nil {
		lines = append(lines, "the steps, logs and disks are in "+t.dir)
	}
	if t.verbose {
		lines = append(lines, t.steps...)
	}
	head := fmt.Sprintf("%-8s %-36s %3.0f s %8d requests %6d hedged", t.outcome(), t.name, t.took.Seconds(), t.requests.Load(), t.rescued)
	return strings.Join(append([]string{head}, lines...), "\n    ") + "\n"
}
