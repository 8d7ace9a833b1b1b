package archives

import (
	"bytes"
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// studio edits a volume at random, while its operator takes it round from copies to shards and back, and servers fail.
type studio struct {
	*film
	// turn is held for each edit, and for each snapshot. Waiting for a mutex would stop the simulator's clock.
	turn      chan struct{}
	snapshots map[string][]byte
}

// edit writes, trims or reads anything from a sector to two chunks. Half of the edits are in the first three chunks.
func (s *studio) edit(c *nbdclient.Client, random *rand.Rand) {
	s.turn <- struct{}{}
	defer func() { <-s.turn }()
	grain := []int{512, block, mib}[random.IntN(3)]
	at := random.IntN([]int{3 * mib, len(s.image)}[random.IntN(2)]) / grain * grain
	length := min(grain*(1+random.IntN(2)), len(s.image)-at)
	switch random.IntN(6) {
	case 0:
		s.film.edit(c, at, string(bytes.Repeat([]byte{byte(1 + random.IntN(255))}, length)))
	case 1:
		s.trim(c, at, length)
	default:
		s.Must(s.read(c, at, length))
	}
}

// insist repeats a command that a fault may have had refused.
func (s *studio) insist(what string, command func() error) {
	s.Helper()
	s.Await(what, func() bool { return command() == nil })
}

// goRound leaves the volume with no snapshot. It is then on its own copies, or on an archive for the next round to replace.
func (s *studio) goRound(random *rand.Rand, round int) {
	pause := func() { time.Sleep(time.Duration(random.Int64N(int64(4 * time.Second)))) }
	names := []string{fmt.Sprint("archived-", round), fmt.Sprint("later-", round)}
	take := func(name string) {
		s.turn <- struct{}{}
		defer func() { <-s.turn }()
		s.insist("a snapshot", func() error {
			_, err := s.Admin().CreateSnapshot(s.Context(), admin.NewSnapshot{Volume: "v", Name: name})
			return err
		})
		s.snapshots[name] = slices.Clone(s.image)
	}
	drop := func(name string) {
		s.expectExport("v@"+name, s.snapshots[name])
		delete(s.snapshots, name)
		s.insist("a deletion", func() error {
			_, err := s.Admin().DeleteSnapshot(s.Context(), admin.SnapshotRef{Volume: "v", Name: name})
			return err
		})
	}
	take(names[0])
	s.insist("an archive", func() error {
		_, err := s.Admin().CreateArchive(s.Context(), admin.NewArchive{Volume: "v"})
		return err
	})
	take(names[1])
	s.awaitReady()
	flattens := true
	if pause(); random.IntN(3) > 0 {
		s.awaitShed()
		drop(names[random.IntN(2)])
		pause()
		flattens = random.IntN(2) == 0
	}
	if flattens {
		s.insist("the flattening", s.flatten)
	}
	s.insist("the end of the archives that it does not need", func() error {
		all, err := s.Admin().Archives(s.Context(), "v")
		for i := 0; i < len(all) && err == nil && (flattens || i < len(all)-1); i++ {
			_, err = s.Admin().DeleteArchive(s.Context(), admin.ArchiveRef{Volume: "v", Name: all[i].Name}, true)
		}
		return err
	})
	for _, name := range slices.Sorted(maps.Keys(s.snapshots)) {
		drop(name)
	}
}

// One server fails at a time, so every request must succeed.
func TestSeededEditsAndFaultsWhileAVolumeIsShedAndFlattened(t *testing.T) {
	v := admin.NewVolume{Size: 35*mib + 512, UnitSize: 9*mib + 3*block}
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+max(*sim.Seeds/8, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tell(t, wide, v, func(f *film) {
				s := &studio{film: f, turn: make(chan struct{}, 1), snapshots: map[string][]byte{}}
				f.Set("copy-rate-server", "2MiB")
				ctx, stop := context.WithCancel(f.Context())
				var others sync.WaitGroup
				c := f.Connect("w1", "g1")
				others.Go(func() {
					for random := rand.New(rand.NewPCG(seed, 1)); ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
						s.edit(c, random)
					}
				})
				others.Go(func() {
					for random := rand.New(rand.NewPCG(seed, 2)); ctx.Err() == nil; {
						servers := f.Named("s")
						mend := strikes[random.IntN(6)](f, servers[random.IntN(len(servers))])
						time.Sleep(time.Duration(random.Int64N(int64(3 * time.Second))))
						mend()
						time.Sleep(5 * time.Second)
						f.Must(chaos.AwaitWhole(f.Context(), f.Cluster))
					}
				})
				func() {
					defer others.Wait()
					defer stop()
					for round := range 3 {
						s.goRound(rand.New(rand.NewPCG(seed, uint64(3+round))), round)
					}
				}()
				f.expectVolume()
				f.Whole()
			})
		})
	}
}
