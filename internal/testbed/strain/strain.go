// Package strain measures how long the machine makes a lab wait, for its disk and for its cores.
// A failure's report then shows whether the cluster was slow, or was starved by other work.
package strain

import (
	"context"
	"fmt"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/testbed/lab"
)

const (
	syncEvery = 500 * time.Millisecond
	// syncsKept is about half a minute's, which is the time allowed for recovery.
	syncsKept = 60
)

// Gauge times small syncs on a lab's disk.
type Gauge struct {
	lab *lab.Lab

	mu    sync.Mutex
	syncs []time.Duration
	err   error
}

// Watch measures until ctx ends.
func Watch(ctx context.Context, l *lab.Lab) (*Gauge, error) {
	file, err := os.CreateTemp(l.Dir(), "strain-")
	if err != nil {
		return nil, err
	}
	g := &Gauge{lab: l}
	go g.timeSyncs(ctx, file)
	return g, os.Remove(file.Name())
}

func (g *Gauge) timeSyncs(ctx context.Context, file *os.File) {
	defer func() { _ = file.Close() }()
	block := make([]byte, cluster.BlockSize)
	for wait.Sleep(ctx, syncEvery) {
		began := time.Now()
		_, err := file.WriteAt(block, 0)
		if err == nil {
			err = file.Sync()
		}
		g.mu.Lock()
		g.syncs = append(g.syncs[max(len(g.syncs)+1-syncsKept, 0):], time.Since(began))
		g.err = err
		g.mu.Unlock()
	}
}

// String reports on the nodes that still run, so call it before the lab goes down.
func (g *Gauge) String() string {
	var own, others coreTime
	own.add(os.Getpid())
	nodes, _ := g.lab.Nodes() // a lab that is down has none
	for _, n := range nodes {
		others.add(n.PID)
	}
	return fmt.Sprintf("The machine: %s; the nodes %v; this process %v.", g.describeSyncs(), others, own)
}

func (g *Gauge) describeSyncs() string {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.err != nil {
		return fmt.Sprintf("a sync failed (%v)", g.err)
	}
	if len(g.syncs) == 0 {
		return "no sync has finished"
	}
	var total time.Duration
	for _, d := range g.syncs {
		total += d
	}
	const grain = 100 * time.Microsecond
	mean := total / time.Duration(len(g.syncs))
	return fmt.Sprintf("the last %d syncs took %v on average and %v at most", len(g.syncs), mean.Round(grain), slices.Max(g.syncs).Round(grain))
}

// coreTime sums the kernel's accounts of some threads, since each began.
type coreTime struct{ ran, waited time.Duration }

func (c *coreTime) add(pid int) {
	threads, _ := procfs.AllThreads(pid) // a process that has gone has none
	for _, thread := range threads {
		s, _ := thread.Schedstat()
		c.ran += time.Duration(s.RunningNanoseconds)
		c.waited += time.Duration(s.WaitingNanoseconds)
	}
}

func (c coreTime) String() string {
	return fmt.Sprintf("ran for %v and waited %v for a core", c.ran.Round(time.Millisecond), c.waited.Round(time.Millisecond))
}
