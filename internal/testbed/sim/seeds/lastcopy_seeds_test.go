package seeds

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// TestNoLastCopyIsDeleted holds one invariant under random faults and commands: no server deletes
// or overwrites the last good copy of an acknowledged block, unless an operator gives that up.
//
// This operator does everything else, however unwise. Each block is written once, and a disk that is
// taken out goes on a shelf. So after every step, each acknowledged block must still be on some disk.
func TestNoLastCopyIsDeleted(t *testing.T) {
	t.Parallel()
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.TellOn(t, sim.Shapes[seed%uint64(len(sim.Shapes))], admin.NewVolume{Size: hoardChunks * sim.MiB, UnitSize: hoardUnit}, func(s *sim.Story) {
				newHoard(s, seed).run(func() {})
			})
		})
	}
}

// TestNoLastCopyOfThreeIsDeleted is the same with three copies. The operator also changes that number, and a second server often fails.
func TestNoLastCopyOfThreeIsDeleted(t *testing.T) {
	t.Parallel()
	shapes := []sim.Shape{sim.FourRacks, sim.Shapes[0], sim.Shapes[1], sim.Shapes[3]}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.TellOfThree(t, shapes[seed%uint64(len(shapes))], admin.NewVolume{Size: hoardChunks * sim.MiB, UnitSize: hoardUnit}, func(s *sim.Story) {
				h := newHoard(s, seed)
				h.run(h.stepOfThree)
			})
		})
	}
}

func (h *hoard) stepOfThree() {
	switch n := h.random.IntN(12); n {
	case 0, 1, 2:
		copies := min(2+n, 3)
		h.diary = append(h.diary, fmt.Sprint("ask for ", copies))
		h.try(nil, h.SetCopies(h.soon(), "v", copies))
	case 3, 4:
		server := h.victim()
		h.diary = append(h.diary, "also stop "+server)
		h.Must(h.Stop(server, true))
	}
}

// run calls more before each step.
func (h *hoard) run(more func()) {
	const steps = 40
	for range steps {
		more()
		h.step()
		time.Sleep([]time.Duration{0, time.Second, 5 * time.Second, 15 * time.Second, 45 * time.Second}[h.random.IntN(5)])
		h.check()
	}
	if len(h.acknowledged) == 0 {
		h.Error("no write was acknowledged")
	}
}

const hoardChunks, hoardUnit = 6, 2 * sim.MiB

// hoard is a cluster, the disks that have been taken out of it, and the blocks that must survive.
type hoard struct {
	*sim.Story
	random       *rand.Rand
	shelf        map[string][]*disk.Mem
	backups      [][]byte
	cutOff       string
	written      int
	acknowledged map[int64]byte
	rotted       map[int64]bool
	diary        []string
}

func newHoard(s *sim.Story, seed uint64) *hoard {
	h := &hoard{Story: s, random: rand.New(rand.NewPCG(seed, 2)), shelf: map[string][]*disk.Mem{}, acknowledged: map[int64]byte{}, rotted: map[int64]bool{}}
	s.RebuildsSoon()
	h.backUp("")
	h.writeMore("")
	return h
}

func (h *hoard) step() {
	steps := []struct {
		name   string
		weight int
		do     func(server string)
	}{
		{"write", 2, h.writeMore},
		{"write without", 3, func(server string) { h.Must(h.Stop(server, true)); h.writeMore("") }},
		{"lose the only copy, beside", 2, h.loseOnlyCopy},
		{"start all", 3, func(string) { h.startAll("") }},
		{"cut the power, and start all but", 1, h.cutPower},
		{"cut off or heal", 1, h.cutOrHeal},
		{"change the disk of", 4, h.swapDisk},
		{"rot a block on", 3, h.rotBlock},
		{"back up", 1, h.backUp},
		{"restore, perhaps without", 2, h.restore},
		{"disk-lost", 2, h.declareLost},
		{"accept-loss", 5, h.onRisks((*admin.Client).Stuck, (*admin.Client).AcceptLoss)},
		{"use-aside", 3, h.onRisks((*admin.Client).Aside, (*admin.Client).UseAside)},
		{"drain or undrain", 3, func(server string) { h.try(h.Admin().Drain(h.soon(), server, h.random.IntN(2) == 0)) }},
		{"remove", 1, func(server string) { h.try(h.Admin().Remove(h.soon(), server)) }},
	}
	var deck []int
	for i, step := range steps {
		deck = append(deck, slices.Repeat([]int{i}, step.weight)...)
	}
	step, server := steps[pick(h.random, deck)], h.victim()
	h.diary = append(h.diary, step.name+" "+server)
	step.do(server)
}

// victim is most often a server that has, or had, the first unit: faults that fall far apart are all survived.
func (h *hoard) victim() string {
	servers := h.Named("s")
	h.View(func(s *placement.State) {
		if u := s.Unit(cluster.UnitOf(1, 0)); u != nil {
			servers = slices.Concat(servers, s.Names(u.Retained()), slices.Repeat(s.Names(u.Copies()), len(servers)))
		}
	})
	return pick(h.random, servers)
}

func pick[T any](random *rand.Rand, from []T) T { return from[random.IntN(len(from))] }

func (h *hoard) soon() context.Context {
	ctx, cancel := context.WithTimeout(h.Context(), 20*time.Second)
	h.Cleanup(cancel)
	return ctx
}

// try notes a refusal, which is a fine answer to most of what this operator asks.
func (h *hoard) try(_ any, err error) {
	if err != nil {
		h.diary[len(h.diary)-1] += fmt.Sprintf(" (refused: %.60v)", err)
	}
}

func (h *hoard) declareLost(server string) {
	risks, _ := h.Admin().OnlyCopies(h.soon(), server)
	h.try(h.Admin().DiskLost(h.soon(), server, risks))
}

// onRisks gives a command to one of the servers for which it lists anything.
func (h *hoard) onRisks(
	list func(*admin.Client, context.Context, string) ([]admin.Risk, error),
	act func(*admin.Client, context.Context, string, []admin.Risk) (admin.Done, error),
) func(string) {
	return func(string) {
		servers := h.Named("s")
		for _, i := range h.random.Perm(len(servers)) {
			if risks, _ := list(h.Admin(), h.soon(), servers[i]); len(risks) > 0 {
				h.diary[len(h.diary)-1] += ", or rather " + servers[i]
				h.try(act(h.Admin(), h.soon(), servers[i], risks))
				return
			}
		}
	}
}

// loseOnlyCopy writes without a server, and then changes the disk of the first unit's primary.
func (h *hoard) loseOnlyCopy(stale string) {
	h.Must(h.Stop(stale, true))
	h.writeMore("")
	primary := stale
	h.View(func(s *placement.State) {
		if u := s.Unit(cluster.UnitOf(1, 0)); u != nil {
			primary = s.Name(u.Primary)
		}
	})
	h.swapDisk(primary)
	h.Must(h.Start(stale))
}

// writeMore writes a new block in each unit. Each block has a byte of its own.
func (h *hoard) writeMore(string) {
	conn, err := h.Dial("w1", "g1")(h.soon())
	if err != nil {
		return
	}
	c, err := nbdclient.Connect(h.soon(), conn, nbdclient.Tagged("v", conn), nbdclient.Options{})
	if err != nil {
		return
	}
	defer c.Disconnect(h.soon())
	for unit := range int64(hoardChunks * sim.MiB / hoardUnit) {
		h.written++
		offset := unit*hoardUnit + h.random.Int64N(hoardUnit/sim.MiB)*sim.MiB + int64(h.written)*cluster.BlockSize
		if c.Write(sim.BlockOf(byte(h.written)), offset) == nil {
			h.acknowledged[offset] = byte(h.written)
		}
	}
}

func (h *hoard) startAll(but string) {
	for _, name := range h.Names {
		if name != but {
			h.Must(h.Start(name))
		}
	}
}

func (h *hoard) stopAll() {
	for _, name := range h.Names {
		h.Must(h.Stop(name, true))
	}
}

func (h *hoard) cutPower(late string) {
	h.stopAll()
	h.startAll(late)
}

func (h *hoard) cutOrHeal(server string) {
	if h.cutOff == "" {
		h.Isolate(true, server)
		h.cutOff = server
	} else {
		h.Isolate(false, h.cutOff)
		h.cutOff = ""
	}
}

// swapDisk restarts a server on an empty disk, or on one that it had before.
func (h *hoard) swapDisk(server string) {
	h.Must(h.Stop(server, true))
	shelf, next := h.shelf[server], disk.NewMem(1)
	if i := h.random.IntN(len(shelf) + 1); i < len(shelf) {
		next = shelf[i]
		shelf = slices.Delete(shelf, i, i+1)
	}
	h.shelf[server] = append(shelf, h.Disk(server))
	h.SetDisk(server, next)
	h.Must(h.Start(server))
}

// rotBlock spoils a block that another disk has too. No block rots twice.
func (h *hoard) rotBlock(server string) {
	copies := h.copies()
	offset := pick(h.random, append(slices.Sorted(maps.Keys(h.acknowledged)), 0))
	if len(copies[offset]) < 2 || h.rotted[offset] {
		return
	}
	h.rotted[offset] = true
	h.Must(h.Kill(server))
	d := h.Disk(server)
	names, err := d.List()
	h.Must(err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, "data-") }) {
		content, err := disk.ReadFile(d, name)
		h.Must(err)
		if at := bytes.Index(content, sim.BlockOf(h.acknowledged[offset])); at >= 0 {
			d.FlipBit(name, int64(at))
		}
	}
	h.Must(h.Start(server))
}

func (h *hoard) backUp(string) {
	if backup, err := h.Admin().Backup(h.soon()); err == nil {
		h.backups = append(h.backups, backup.Data)
	}
}

// restore takes any backup, and gives up every server that it does not hear.
func (h *hoard) restore(server string) {
	h.stopAll()
	h.EachManager(h.Wipe)
	h.Must(manager.Restore(h.Disk("m1"), h.Managers, pick(h.random, h.backups)))
	h.startAll(pick(h.random, []string{server, ""}))
	time.Sleep(15 * time.Second)
	h.try(h.Admin().FinishRestore(h.soon(), h.Named("s")))
}

// copies names the disks from which each acknowledged block could be read after a power loss.
func (h *hoard) copies() map[int64][]string {
	synctest.Wait()
	disks := map[string]*disk.Mem{}
	for _, server := range h.Named("s") {
		disks[server] = h.Disk(server).Crash()
		for i, d := range h.shelf[server] {
			disks[fmt.Sprintf("%s's shelf %d", server, i)] = d.Crash()
		}
	}
	copies, got := map[int64][]string{}, make([]byte, cluster.BlockSize)
	for name, d := range disks {
		st, err := store.Open(d, store.Options{})
		h.Must(err)
		for offset, b := range h.acknowledged {
			if st.Read(cluster.UnitOf(1, int(offset/hoardUnit)), offset%hoardUnit, got) == nil && bytes.Equal(got, sim.BlockOf(b)) {
				copies[offset] = append(copies[offset], name)
			}
		}
		h.Must(st.Close())
	}
	return copies
}

func (h *hoard) check() {
	copies := h.copies()
	h.View(func(s *placement.State) {
		for u := range s.Units() {
			h.diary[len(h.diary)-1] += fmt.Sprintf("\n\t%s at %d: %v, %d current, lost %t, moving to %v, aside or sources %v, dropped %v", u.ID, u.Epoch,
				s.Names(u.Copies()), u.CurrentCount(), u.Lost, s.Name(u.Target), s.Names(u.Retained()), s.Names(u.Dropped))
		}
	})
	for offset := range h.acknowledged {
		if len(copies[offset]) == 0 {
			h.Fatalf("no disk has the block at %d any more, in unit %d (rotted once: %t), after:\n%s",
				offset, offset/hoardUnit, h.rotted[offset], strings.Join(h.diary, "\n"))
		}
	}
}
