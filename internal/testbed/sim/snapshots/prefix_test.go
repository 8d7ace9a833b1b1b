package snapshots

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

var seeds = flag.Uint64("prefix-seeds", 3, "how many seeds TestEverySnapshotIsAPrefix runs")

func randomChange(dice *rand.Rand) change {
	c := change{at: dice.Int64N(volumeSize/block-8) * block, size: (1 + dice.Int64N(8)) * block, with: byte(dice.IntN(255) + 1)}
	c.size = min(c.size, sim.MiB-c.at%sim.MiB) // so that it is one write to one unit
	switch kind := dice.IntN(40); {
	case kind == 0:
		c.at, c.size = c.at/sim.MiB*sim.MiB, sim.MiB
	case kind == 1:
		c = change{c.at / (volumeSize / 2) * (volumeSize / 2), 2 * sim.MiB, 0}
	case kind < 6:
		c.with = 0
	case kind < 9:
		c.at, c.size = c.at+7, 100
	}
	return c
}

// TestEverySnapshotIsAPrefix has writers on two gateways take turns, and go from unit to unit.
// Meanwhile snapshots come and go, and servers, managers and links fail.
func TestEverySnapshotIsAPrefix(t *testing.T) {
	t.Parallel()
	shared := twoUnits
	shared.Shared = true
	for seed := range *seeds {
		t.Run(fmt.Sprint("two copies/", seed), func(t *testing.T) {
			sim.Tell(t, shared, func(s *sim.Story) { prefixes(s, seed) })
		})
		t.Run(fmt.Sprint("three copies/", seed), func(t *testing.T) {
			sim.TellOfThree(t, sim.FourRacks, shared, func(s *sim.Story) { prefixes(s, seed) })
		})
	}
}

// taken is a snapshot. It must have the changes that were acknowledged before it, and none that was sent after it.
type taken struct {
	name        string
	least, most int64
	image       []byte
}

func prefixes(s *sim.Story, seed uint64) {
	o, e := &operator{Story: s}, newEditor(s)
	dice, changes := rand.New(rand.NewPCG(seed, 1)), make([]change, 1<<16)
	for i := range changes {
		changes[i] = randomChange(dice)
	}
	e.edit(changes[0])
	writers := []*nbdclient.Client{e.c, s.Connect("w3", "g3")}
	var acked atomic.Int64
	var over atomic.Bool
	var others sync.WaitGroup
	defer others.Wait()
	defer over.Store(true)
	others.Go(func() {
		for i := int64(1); !over.Load(); i++ {
			acked.Store(i)
			if err := changes[i].send(writers[i%2]); err != nil {
				s.Errorf("change %d: %v", i, err)
				return
			}
			changes[i].applyTo(e.image)
			time.Sleep(time.Duration(i%4) * 3 * time.Millisecond)
		}
	})
	others.Go(func() { failServers(o, rand.New(rand.NewPCG(seed, 2)), &over) })

	var all, kept []*taken
	for end := time.Now().Add(25 * time.Second); time.Now().Before(end) || len(all) < 20; {
		time.Sleep(time.Duration(dice.IntN(500)) * time.Millisecond)
		if len(kept) > 12 {
			i := max(dice.IntN(len(kept)), dice.IntN(2)*(len(kept)-1))
			kept[i].image = o.read(kept[i].name)
			s.Must(o.beginDelete(kept[i].name))
			kept = slices.Delete(kept, i, i+1)
		}
		fault := disturb(o, dice)
		one := &taken{least: acked.Load(), name: o.snapshot(), most: acked.Load() + 1}
		all, kept = append(all, one), append(kept, one)
		fault.Wait()
	}
	over.Store(true)
	others.Wait()
	s.Await("the deletions", o.pruned)
	s.Whole()
	o.expectNoStrayLayers()
	e.check(true)
	for _, one := range kept {
		one.image = o.read(one.name)
	}
	image, n := make([]byte, volumeSize), int64(0)
	for _, one := range all {
		for ; n < one.least || !bytes.Equal(one.image, image); n++ {
			if n >= one.most {
				s.Fatalf("snapshot %s holds no prefix of %d to %d changes", one.name, one.least, one.most)
			}
			if n >= one.least && changes[n].isPartlyIn(one.image, image) {
				copy(image, one.image) // later snapshots must have these blocks too
				break
			}
			changes[n].applyTo(image)
		}
	}
}

// failServers stops one server of the volume at a time, and waits for its units to be whole again.
func failServers(o *operator, dice *rand.Rand, over *atomic.Bool) {
	for !over.Load() {
		time.Sleep(time.Duration(1000+dice.IntN(2000)) * time.Millisecond)
		victim := o.units()[dice.IntN(2)].Copies[0]
		err := o.Stop(victim, dice.IntN(2) == 0)
		time.Sleep(time.Duration(dice.IntN(1500)) * time.Millisecond)
		if err := errors.Join(err, o.Start(victim)); err != nil {
			o.Error(err)
		}
		for !over.Load() && slices.ContainsFunc(o.units(), func(u admin.Unit) bool { return u.Degraded }) {
			time.Sleep(100 * time.Millisecond)
		}
	}
}

// disturb has a fault hit the leader within the rounds of the next snapshot, for longer than a hold.
func disturb(o *operator, dice *rand.Rand) *sync.WaitGroup {
	var fault sync.WaitGroup
	leader, kind, after := o.Leader(), dice.IntN(10), time.Duration(dice.Int64N(int64(roundsTake)))
	if leader == "" {
		return &fault
	}
	fault.Go(func() {
		o.awaitPending()
		time.Sleep(after)
		var err error
		switch {
		case kind == 0:
			err = o.Stop(leader, true)
			time.Sleep(time.Second)
			err = errors.Join(err, o.Start(leader))
		case kind < 4:
			o.Isolate(true, leader)
			time.Sleep(80 * time.Millisecond)
			o.Isolate(false, leader)
		case kind < 8:
			o.PauseFor(leader, 50*time.Millisecond)
		}
		if err != nil {
			o.Error(err)
		}
	})
	return &fault
}

// isPartlyIn reports whether got is an image with some whole blocks of the change, as it may be while that is under way.
func (c change) isPartlyIn(got, image []byte) bool {
	after := bytes.Clone(image)
	c.applyTo(after)
	for at := 0; at < len(got); at += block {
		b := got[at : at+block]
		if !bytes.Equal(b, image[at:at+block]) && !bytes.Equal(b, after[at:at+block]) {
			return false
		}
	}
	return !bytes.Equal(got, after)
}
