package archives

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/sim"
)

// strike starts a fault at one server, and returns what ends it.
type strike func(f *film, server string) (mend func())

var strikes = []strike{
	func(f *film, s string) func() { f.Must(f.Stop(s, true)); return func() { f.start(s) } },
	func(f *film, s string) func() { f.Must(f.Pause(s, true)); return func() { f.Must(f.Pause(s, false)) } },
	func(f *film, s string) func() { f.Isolate(true, s); return func() { f.Isolate(false, s) } },
	func(f *film, s string) func() { f.kill(s); f.Must(f.Wipe(s)); return func() { f.start(s) } },
	func(f *film, s string) func() {
		f.Must(f.BreakDisk(s, chaos.HangDisk, true))
		return func() { f.Must(f.BreakDisk(s, chaos.HangDisk, false)) }
	},
	func(f *film, s string) func() {
		putBack, err := f.CopyDisk(s)
		f.Must(err)
		return func() { f.Must(f.Stop(s, true)); f.Must(putBack()); f.start(s) }
	},
	func(f *film, s string) func() {
		first := true
		f.RotWhere(s, block, func([]byte) bool { defer func() { first = false }(); return first })
		f.Disk(s).DropCache()
		return func() {}
	},
	func(f *film, s string) func() {
		_, _ = f.Admin().Drain(f.Context(), s, true) // the guards may refuse, or the leader may be away
		return func() {
			f.Await("the drain's end", func() bool { _, err := f.Admin().Drain(f.Context(), s, false); return err == nil })
		}
	},
	func(f *film, s string) func() {
		f.kill(s)
		if risks, err := f.Admin().OnlyCopies(f.Context(), s); err == nil {
			_, _ = f.Admin().DiskLost(f.Context(), s, risks)
		}
		return func() { f.start(s) }
	},
}

// Each round strikes three of the set's servers, and often the leader or a gateway, while repairs are slow enough to be caught half done.
// Every read must succeed. The volume's own units are not protected from that, and are not read.
func TestSeededFaultsAtThreeShardsFailNoRead(t *testing.T) {
	for seed := *sim.FirstSeed; seed < *sim.FirstSeed+max(*sim.Seeds/8, 1); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			tellArchived(t, wide, func(f *film) {
				random := rand.New(rand.NewPCG(seed, 0))
				f.Set("copy-rate-server", "1MiB")
				f.Set("rebuild-after", "1s")
				f.Set("cooldown", "2s")
				pause := func(most time.Duration) { time.Sleep(time.Duration(random.Int64N(int64(most)))) }
				viewers := f.viewers()
				longest := f.play(func() {
					for range 3 {
						holders := f.holders()
						var mends []func()
						for _, i := range random.Perm(len(holders))[:3] {
							mends = append(mends, strikes[random.IntN(len(strikes))](f, holders[i]))
							pause(2 * time.Second)
						}
						var meanwhile sync.WaitGroup
						if other := []string{f.Leader(), "g2", ""}[random.IntN(3)]; other != "" {
							meanwhile.Go(func() { f.Must(f.Stop(other, true)); time.Sleep(2 * time.Second); f.start(other) })
						}
						pause(8 * time.Second)
						meanwhile.Wait()
						for _, mend := range mends {
							mend()
							pause(time.Second)
						}
						f.Await("a sound archive", func() bool {
							time.Sleep(time.Second)
							v, err := f.Admin().VerifyArchive(f.Context(), admin.ArchiveRef{Volume: "v"}, func(admin.Verification) {})
							return err == nil && v.Sound
						})
					}
				}, slices.Delete(viewers, 1, 2)...)
				f.Logf("the longest wait was %v", longest)
				f.awaitSpare(3)
				f.awaitNoSurplus()
				f.kill(f.spread(3)...)
				f.expectArchive()
			})
		})
	}
}
