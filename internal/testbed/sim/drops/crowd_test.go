package drops

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
)

// machines are the round trips and disks of a cluster.
type machines struct {
	// A packet takes latency and up to jitter more. The managers' take toManagers more.
	latency, jitter, toManagers, sync time.Duration
}

var (
	quiet = machines{latency: 100 * time.Microsecond, jitter: 100 * time.Microsecond, sync: 300 * time.Microsecond}
	// busy has the bare round trips that 48 virtual machines had: about 5 ms, and 10 with a manager.
	busy = machines{latency: time.Millisecond, jitter: 3 * time.Millisecond, toManagers: 2500 * time.Microsecond, sync: time.Millisecond}
)

func (m machines) apply(s *sim.Story) {
	conditions := simnet.DefaultConditions()
	conditions.Latency, conditions.Jitter = m.latency, m.jitter
	s.Net.SetConditions(conditions)
	for _, name := range s.Named("m") {
		s.Net.Delay(name, m.toManagers)
	}
	for _, name := range s.Fleet().Servers {
		s.Disk(name).SetLatency(m.sync)
	}
}

// crowd has a volume for each gateway, and a client for each unit. A few are far busier than the rest. Every read is checked.
type crowd struct {
	s     *sim.Story
	stop  context.CancelFunc
	all   sync.WaitGroup
	units []*crowdUnit

	mu sync.Mutex
}

type crowdUnit struct {
	copies  []string
	longest time.Duration // guarded by the crowd's mu
}

// startCrowd has the slowest clients pause for about so long between their requests, and the busiest for a tenth of that.
func startCrowd(s *sim.Story, unitsEach, copies int, pause time.Duration) *crowd {
	ctx, stop := context.WithCancel(s.Context())
	c := &crowd{s: s, stop: stop}
	for _, gateway := range s.Named("g") {
		volume := "of-" + gateway
		s.Create(admin.NewVolume{Name: volume, Size: int64(unitsEach) * sim.MiB, UnitSize: sim.MiB})
		if copies > 2 {
			s.Must(s.SetCopies(ctx, volume, copies))
			s.Whole()
		}
		placed, err := s.Admin().Placement(ctx, volume)
		s.Must(err)
		conn, err := s.Dial("w-"+gateway, gateway)(ctx)
		s.Must(err)
		client, err := nbdclient.Connect(ctx, conn, nbdclient.Tagged(volume, conn), nbdclient.Options{})
		s.Must(err)
		s.Cleanup(client.Close)
		for i := range placed {
			u, random := &crowdUnit{copies: placed[i].Copies}, rand.New(rand.NewPCG(uint64(len(c.units)), 1))
			c.units = append(c.units, u)
			c.all.Go(func() { c.run(ctx, u, client, int64(i)*sim.MiB, random, pause*time.Duration(min(1+i, 10))/10) })
		}
	}
	return c
}

func (c *crowd) run(ctx context.Context, u *crowdUnit, client *nbdclient.Client, offset int64, random *rand.Rand, pause time.Duration) {
	block := make([]byte, 4096)
	for value := uint64(0); wait.Sleep(ctx, time.Duration(random.ExpFloat64()*float64(pause))); {
		began, request := time.Now(), client.Read
		if value == 0 || random.IntN(2) == 0 {
			value, request = value+1, client.Write
			binary.LittleEndian.PutUint64(block, value)
		}
		err := request(block, offset)
		if got := binary.LittleEndian.Uint64(block); err == nil && got != value {
			err = fmt.Errorf("read %d after %d was written", got, value)
		}
		if err != nil {
			c.s.Errorf("a unit on %v: %v", u.copies, err)
			return
		}
		c.mu.Lock()
		u.longest = max(u.longest, time.Since(began))
		c.mu.Unlock()
	}
}

// takeWaits returns the longest wait of each unit that has a copy on some servers, in order. It then forgets every unit's.
func (c *crowd) takeWaits(servers ...string) (waits []time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, u := range c.units {
		if slices.ContainsFunc(u.copies, func(name string) bool { return slices.Contains(servers, name) }) {
			waits = append(waits, u.longest)
		}
		u.longest = 0
	}
	slices.Sort(waits)
	return waits
}

// partners counts the ordered pairs of a lost server and one that shares a unit with it.
func (c *crowd) partners(lost ...string) int {
	pairs := map[[2]string]bool{}
	for _, u := range c.units {
		for _, a := range u.copies {
			for _, b := range u.copies {
				if slices.Contains(lost, a) && !slices.Contains(lost, b) {
					pairs[[2]string{a, b}] = true
				}
			}
		}
	}
	return len(pairs)
}

func (c *crowd) end() {
	c.stop()
	c.all.Wait()
}
