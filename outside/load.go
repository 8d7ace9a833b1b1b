package main

import (
	"cmp"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// load is a client that reads and writes a few blocks of each unit, and reconnects when it must.
type load struct {
	name     string
	stopping atomic.Bool
	running  sync.WaitGroup
	// served counts the answers that a client of its kind lives on: a writer's writes, or a reader's reads.
	served, failures atomic.Int64
}

// habits says how a load behaves.
type habits struct {
	writes bool
	// stay, if set, bounds a connection's life. It then ends with a goodbye, or half the time without.
	stay time.Duration
	// patience, if set, is when it gives a request up.
	patience time.Duration
	// traffic is atTheEdges unless it is set.
	traffic *traffic
}

// traffic says what requests a load makes.
type traffic struct {
	depth int
	rest  time.Duration
	pick  func(*volume, *rand.Rand) (block, n int64)
}

// atTheEdges goes near the edge of a unit, so that clients collide, and some requests span two units.
var atTheEdges = &traffic{4, 4 * time.Millisecond, func(v *volume, random *rand.Rand) (block, n int64) {
	unit := v.record.UnitBlocks
	block = max(0, random.Int64N(v.blocks/unit)*unit+random.Int64N(8)-4)
	if random.IntN(50) == 0 {
		return block, 32 // large reads are confirmed in another way
	}
	return block, 1 + random.Int64N(3)
}}

// hotBlocks keeps many requests queued for the two blocks on either side of the first unit's end.
var hotBlocks = &traffic{12, 8 * time.Millisecond, func(v *volume, random *rand.Rand) (block, n int64) {
	return v.record.UnitBlocks - 1 + random.Int64N(2), 1 + random.Int64N(8)/7
}}

// fewBlocks suits a volume of one unit.
var fewBlocks = &traffic{4, 4 * time.Millisecond, func(_ *volume, random *rand.Rand) (block, n int64) { return random.Int64N(4), 1 }}

// frames are from 4 KiB to 4 MiB, and half of them start at a whole MiB.
var frames = &traffic{3, 60 * time.Millisecond, func(v *volume, random *rand.Rand) (block, n int64) {
	n = []int64{1, 5, 64, 64, 256, 256, 300, 1024}[random.IntN(8)]
	if block = random.Int64N(v.blocks - n); random.IntN(2) == 0 {
		block -= block % (mib / blockSize)
	}
	return block, n
}}

func (t *trial) startLoad(name string, h habits, dial func(*rand.Rand) (*client, error)) *load {
	l, random := &load{name: name}, rand.New(rand.NewPCG(t.random.Uint64(), 0))
	t.atEnd(l.stop)
	l.running.Go(func() {
		for ; !l.stopping.Load(); time.Sleep(50 * time.Millisecond) {
			if c, err := dial(random); err == nil {
				l.visit(c, h, random)
			}
		}
	})
	return l
}

// plainLoad connects to any of some gateways.
func (v *volume) plainLoad(identity string, h habits, gateways ...string) *load {
	return v.t.startLoad(identity+" on "+v.name, h, func(random *rand.Rand) (*client, error) {
		return v.dial(identity, gateways[random.IntN(len(gateways))])
	})
}

func (p *program) load() *load { return p.loadWith(habits{writes: true}) }

func (p *program) loadWith(h habits) *load {
	return p.w.v.t.startLoad(p.mount.Name+" on "+p.w.v.name, h, func(*rand.Rand) (*client, error) { return p.dial() })
}

func (l *load) visit(c *client, h habits, random *rand.Rand) {
	h.traffic = cmp.Or(h.traffic, atTheEdges)
	var over atomic.Bool
	if h.patience > 0 {
		c.patience = h.patience
	}
	if h.stay > 0 {
		abrupt := random.IntN(2) == 0
		defer time.AfterFunc(time.Duration(random.Int64N(int64(h.stay))), func() {
			if over.Store(true); abrupt {
				c.Drop()
			}
		}).Stop()
	}
	var workers sync.WaitGroup
	for range h.traffic.depth {
		random := rand.New(rand.NewPCG(random.Uint64(), 0))
		workers.Go(func() {
			for ; !over.Load() && !l.stopping.Load(); time.Sleep(h.traffic.rest) {
				if err := l.request(c, h, random); err != nil {
					if l.failures.Add(1) == 1 {
						c.v.t.note("%s's first error: %v", l.name, err)
					}
					if !errors.Is(err, syscall.EIO) {
						over.Store(true)
					}
				}
			}
		})
	}
	workers.Wait()
	c.goodbye()
}

func (l *load) request(c *client, h habits, random *rand.Rand) (err error) {
	block, n := h.traffic.pick(c.v, random)
	writes := h.writes && random.IntN(2) == 0
	if writes {
		err = c.write(block, n)
	} else {
		_, err = c.read(block, n)
	}
	if err == nil && writes == h.writes {
		l.served.Add(1)
	}
	return err
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.running.Wait()
}

// expectService records a fault for each load that is not served again within the time for recovery.
func (t *trial) expectService(when string, loads ...*load) {
	end, before := time.Now().Add(recovery), make([]int64, len(loads))
	for i, l := range loads {
		before[i] = l.served.Load()
	}
	for i, l := range loads {
		t.expect(t.within(time.Until(end), func() bool { return l.served.Load() > before[i]+20 }), "%s was not served for %v %s", l.name, recovery, when)
	}
	t.note("checked for service %s", when)
}

// finish stops some loads. If a route was never gone for long, none of them may have seen an error.
func (t *trial) finish(errorsAllowed bool, loads ...*load) {
	for _, l := range loads {
		l.stop()
		t.note("%s: %d served, %d failed", l.name, l.served.Load(), l.failures.Load())
		t.expect(errorsAllowed || l.failures.Load() == 0, "%s saw %d errors, though no fault came near the deadline", l.name, l.failures.Load())
	}
}
