package seeds

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/manager"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// TestNoWrongAnswerWhileTheNumberOfCopiesChanges gives up no write, so every read is right or an error, and in the end all is served.
// Moves are slow, so that restores, cuts, drains and disks that are reverted fall in the middle of them. It runs a third of -seeds.
func TestNoWrongAnswerWhileTheNumberOfCopiesChanges(t *testing.T) {
	t.Parallel()
	shapes := []sim.Shape{sim.FourRacks, sim.Shapes[0], sim.Shapes[1], sim.Shapes[3]}
	volume := admin.NewVolume{Size: hoardChunks * sim.MiB, UnitSize: hoardUnit, Shared: true}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+*sim.Seeds/3; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.TellOn(t, shapes[seed%uint64(len(shapes))], volume, func(s *sim.Story) {
				s.CopyRate("1MiB")
				h := newHoard(s, seed)
				for range 25 {
					h.stepWithoutLoss()
					time.Sleep(pick(h.random, []time.Duration{0, time.Second / 2, 2 * time.Second, 5 * time.Second, 15 * time.Second}))
					h.check()
					h.readBack()
				}
				if h.cutOff != "" {
					h.cutOrHeal("")
				}
				h.startAll("")
				time.Sleep(time.Minute)
				if served := h.readBack(); served < len(h.acknowledged) {
					h.Fatalf("%d of %d blocks are served, and the waits are %+v, after:\n%s", served, len(h.acknowledged), h.Status().Waits, strings.Join(h.diary, "\n"))
				}
				h.Must(h.CompareCopies())
			})
		})
	}
}

func (h *hoard) stepWithoutLoss() {
	server := h.victim()
	note := func(what string) { h.diary = append(h.diary, what) }
	switch n := h.random.IntN(20); {
	case n < 5:
		copies := pick(h.random, []int{2, 3, 3})
		note(fmt.Sprint("ask for ", copies))
		h.try(nil, h.SetCopies(h.soon(), "v", copies))
	case n < 7:
		note("write")
		h.writeMore("")
	case n < 9:
		note("write without " + server)
		h.Must(h.Stop(server, true))
		h.writeMore("")
	case n < 11:
		note("start all")
		h.startAll("")
	case n < 12:
		note("cut off or heal " + server)
		h.cutOrHeal(server)
	case n < 14:
		note("drain or undrain " + server)
		h.try(h.Admin().Drain(h.soon(), server, h.random.IntN(2) == 0))
	case n < 15:
		note("back up")
		h.backUp("")
	case n < 17:
		note("restore")
		h.restoreWithAll()
	case n < 18:
		note("cut the power, and start all but " + server)
		h.cutPower(server)
	default:
		note("put back a copy")
		h.revertAllButOne()
	}
}

func (h *hoard) restoreWithAll() {
	if h.cutOff != "" {
		h.cutOrHeal("")
	}
	h.stopAll()
	h.EachManager(h.Wipe)
	h.Must(manager.Restore(h.Disk("m1"), h.Managers, pick(h.random, h.backups)))
	h.startAll("")
	time.Sleep(15 * time.Second)
	_, err := h.Admin().FinishRestore(h.soon(), nil)
	h.Must(err)
}

// revertAllButOne writes, and cuts the power. Some disks return from before that write, but no unit has all its current copies
// on those. Another server is late.
func (h *hoard) revertAllButOne() {
	servers := slices.Compact([]string{h.victim(), h.victim()})
	var restores []func() error
	for _, name := range servers {
		restore, err := h.CopyDisk(name)
		h.Must(err)
		restores = append(restores, restore)
	}
	h.writeMore("")
	spared := false
	h.View(func(s *placement.State) {
		spared = !slices.ContainsFunc(slices.Collect(s.Units()), func(u *placement.Unit) bool {
			return u.Target != 0 || !u.AllCurrent() || !slices.ContainsFunc(s.Names(u.Copies()), func(name string) bool { return !slices.Contains(servers, name) })
		})
	})
	if !spared {
		return
	}
	late := h.victim()
	h.diary[len(h.diary)-1] += fmt.Sprintf(" on %v, and start all but %s", servers, late)
	h.stopAll()
	for _, restore := range restores {
		h.Must(restore())
	}
	h.startAll(late)
	time.Sleep(15 * time.Second)
	h.readBack()
	h.startAll("")
	time.Sleep(15 * time.Second)
}

// readBack reads all acknowledged blocks at once, and returns how many were served.
func (h *hoard) readBack() (served int) {
	conn, err := h.Dial("w2", "g2")(h.soon())
	if err != nil {
		return 0
	}
	c, err := nbdclient.Connect(h.soon(), conn, nbdclient.Tagged("v", conn), nbdclient.Options{})
	if err != nil {
		return 0
	}
	defer c.Disconnect(h.soon())
	giveUp := time.AfterFunc(time.Second/2, c.Close)
	defer giveUp.Stop()
	offsets := slices.Sorted(maps.Keys(h.acknowledged))
	_, errs := sim.Flood(len(offsets), func(i int) error {
		got, want := make([]byte, cluster.BlockSize), h.acknowledged[offsets[i]]
		err := c.Read(got, offsets[i])
		if err == nil && !bytes.Equal(got, sim.BlockOf(want)) {
			h.Errorf("the block at %d reads %d and not %d, after:\n%s", offsets[i], got[0], want, strings.Join(h.diary, "\n"))
		}
		return err
	})
	if h.Failed() {
		h.FailNow()
	}
	return len(slices.DeleteFunc(errs, func(err error) bool { return err != nil }))
}
