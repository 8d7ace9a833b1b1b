package consensus

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"causeway/internal/base/disk"
)

var seeds = flag.Int("seeds", 8, "how many seeds TestChaos runs")

// TestChaos draws faults at random while every manager proposes. Only a
// minority at a time has forgotten anything, so some copy of each entry is left.
func TestChaos(t *testing.T) {
	for seed := range uint64(*seeds) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			simulate(t, 3+2*int(seed%2), seed, func(g *group) {
				c := &chaos{group: g, rand: rand.New(rand.NewPCG(seed, 0)), copies: map[string][]*disk.Mem{}, forgot: map[string]int{}}
				g.converge()
				stop := c.propose()
				for range 150 {
					c.fault()
					time.Sleep(time.Duration(c.rand.ExpFloat64() * float64(300*time.Millisecond)))
				}
				c.repair()
				stop()
				g.converge()
			})
		})
	}
}

type chaos struct {
	*group
	rand   *rand.Rand
	copies map[string][]*disk.Mem
	// forgot holds the managers that have not yet applied a command made after
	// they lost their disks, with the last serial number before that.
	forgot map[string]int
}

func (c *chaos) propose() (stop func()) {
	var proposers sync.WaitGroup
	done := make(chan struct{})
	for _, name := range c.names {
		proposers.Go(func() {
			for {
				select {
				case <-done:
					return
				case <-time.After(30 * time.Millisecond):
					c.try(c.process(name), 100*time.Millisecond)
				}
			}
		})
	}
	return func() {
		close(done)
		proposers.Wait()
	}
}

func (c *chaos) pick() string {
	if leader := c.leader(); leader != nil && c.rand.IntN(3) == 0 {
		return leader.name
	}
	return c.names[c.rand.IntN(len(c.names))]
}

func (c *chaos) fault() {
	name := c.pick()
	say := func(what string) { c.t.Logf("%s %s: %s", time.Now().Format("04:05.000"), name, what) }
	switch c.rand.IntN(16) {
	case 0:
		say("killed")
		c.kill(name)
	case 1:
		say("power cut and restart")
		c.cutPower(name)
		c.start(name)
	case 2:
		say("power cut and restart of all")
		for _, name := range c.names {
			c.cutPower(name)
		}
		c.start(c.names...)
	case 3, 4, 5:
		if c.mayForget(name) {
			say("forgets")
			c.forget(name)
		}
	case 6, 7:
		say("isolated")
		c.isolate(name, c.others(name)...)
	case 8:
		to := c.pick()
		say("cut towards " + to)
		c.net.Cut(name, to)
	case 9:
		if c.process(name) != nil {
			say("paused")
			c.net.Host(name).Pause()
		}
	case 10:
		if c.process(name) != nil {
			say("disk hangs")
			c.disks[name].HangSyncs(true)
		}
	case 11, 12:
		c.copies[name] = append(c.copies[name], c.disks[name].Crash())
	default:
		say("all mended")
		c.repair()
	}
}

func (c *chaos) mayForget(name string) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	for other, serial := range c.forgot {
		if p := c.running[other]; p != nil && len(p.commands) > 0 {
			var last int
			if _, _ = fmt.Sscanf(p.commands[len(p.commands)-1], "c%d", &last); last > serial {
				delete(c.forgot, other)
			}
		}
	}
	_, already := c.forgot[name]
	return already || len(c.forgot) < len(c.names)/2
}

func (c *chaos) forget(name string) {
	c.cutPower(name)
	c.mu.Lock()
	c.forgot[name] = c.serial
	c.mu.Unlock()
	switch copies := c.copies[name]; {
	case c.rand.IntN(4) == 0:
		data, _ := disk.ReadFile(c.disks[name], logFile)
		c.disks[name].FlipBit(logFile, c.rand.Int64N(int64(len(data))))
	case len(copies) == 0 || c.rand.IntN(3) == 0:
		c.disks[name] = disk.NewMem(c.rand.Uint64())
	default:
		c.disks[name] = copies[c.rand.IntN(len(copies))].Clone()
	}
	c.start(name)
}

func (c *chaos) repair() {
	c.net.HealAll()
	for _, name := range c.names {
		c.disks[name].HangSyncs(false)
		if c.process(name) == nil {
			c.start(name)
		}
		c.net.Host(name).Resume()
	}
}
