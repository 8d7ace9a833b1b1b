package aimed

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/sim"
)

// fault strikes beside an operation, so it has dice of its own. The round's end heals every cut and starts every node.
type fault struct {
	name   string
	strike func(r *round, dice *rand.Rand)
}

var faults = []fault{
	{"crash", func(r *round, dice *rand.Rand) { r.crash(dice, r.victim) }},
	{"crash-pair", func(r *round, dice *rand.Rand) { r.crash(dice, r.primary, r.secondary) }},
	{"crash-leader", func(r *round, dice *rand.Rand) { r.crash(dice, r.leader) }},
	{"power-cut", func(r *round, _ *rand.Rand) { r.restart(true, r.Names...) }},
	{"cut", func(r *round, _ *rand.Rand) { r.cutOff(r.victim) }},
	{"island", island},
	{"heal", func(r *round, _ *rand.Rand) { r.Net.HealAll() }}, // for most operations, no fault at all
	{"put-back", func(r *round, _ *rand.Rand) { r.swapDisks(r.oldDisks, r.victim) }},
	{"put-back-pair", func(r *round, _ *rand.Rand) { r.swapDisks(r.oldDisks, r.primary, r.secondary) }},
	{"lost-disk", func(r *round, _ *rand.Rand) { r.swapDisks(nil, r.primary) }},
}

// crash leaves the nodes down half of the time.
func (r *round) crash(dice *rand.Rand, nodes ...string) {
	power := dice.IntN(2) == 0
	if dice.IntN(2) == 0 {
		r.restart(power, nodes...)
		return
	}
	for _, node := range nodes {
		r.stop(node, power)
	}
}

// island cuts a gateway off with one copy or both. Workstations reach both sides.
func island(r *round, dice *rand.Rand) {
	gateway := pick(dice, r.Named("g"))
	r.cutOff([]string{gateway, r.primary, r.secondary}[:min(2+dice.IntN(3), 3)]...)
	r.harm.maroon(gateway)
}

// swapDisks restarts servers on other disks, or on empty ones. That can lose data only if another server has been harmed too.
func (r *round) swapDisks(with map[string]*disk.Mem, servers ...string) {
	for _, server := range servers {
		r.stop(server, true)
	}
	r.mayLose = r.harm.count() > 1
	for _, server := range servers {
		r.shelf[server] = r.Disk(server)
		r.changeDisk(server, with[server])
		r.start(server)
	}
}

func (r *round) cutOff(side ...string) {
	r.note("cut off %v", side)
	r.harm.touch(side...)
	r.Isolate(true, side...)
}

func (r *round) stop(node string, power bool) {
	r.note("stop %s (power: %t)", node, power)
	r.harm.touch(node)
	r.Must(r.Stop(node, power))
}

func (r *round) start(node string) {
	r.note("start %s", node)
	r.Must(r.Start(node))
}

func (r *round) restart(power bool, nodes ...string) {
	for _, node := range nodes {
		r.stop(node, power)
	}
	for _, node := range nodes {
		r.start(node)
	}
}

// changeDisk gives a stopped server an empty disk for nil.
func (r *round) changeDisk(server string, next *disk.Mem) {
	r.note("change the disk of %s (empty: %t)", server, next == nil)
	r.harm.takeDisk(server)
	if next == nil {
		next = disk.NewMem(r.seed)
	}
	r.SetDisk(server, next)
}

// aim plays an operation, and fires the fault just after one node's disk has made so many changes for it.
// If that disk makes fewer, the fault comes once the operation is over.
func (r *round) aim(o operation, f fault) {
	dice := rand.New(rand.NewPCG(r.dice.Uint64(), 0))
	r.victim = pick(dice, []string{r.primary, r.primary, r.secondary})
	node, step := r.victim, 1+dice.Int64N(o.onServer)
	if dice.IntN(3) == 0 {
		node, step = r.leader, 1+dice.Int64N(o.onLeader)
	}
	delay := pick(dice, []time.Duration{0, upTo(dice, sim.SyncTime)})
	due := make(chan struct{})
	fire := sync.OnceFunc(func() { close(due) })
	var striking sync.WaitGroup
	defer striking.Wait()
	defer fire()
	striking.Go(func() {
		<-due
		time.Sleep(delay)
		r.note("fault: %s", f.name)
		f.strike(r, dice)
	})
	var steps atomic.Int64
	o.do(r, func() {
		r.note("aim at change %d of %s's disk", step, node)
		r.Disk(node).Observe(func() {
			if steps.Add(1) == step {
				fire()
			}
		})
	})
	select {
	case <-due:
		r.tally.add("faults on the mark")
	case <-time.After(3 * time.Second):
	}
}
