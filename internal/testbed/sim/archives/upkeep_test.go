package archives

import (
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

func (f *film) moves() int { return f.Decided(string(placement.ActionShardMove)) }

// declareLost accepts that some of the volume's own units may be lost too.
func (f *film) declareLost(server string) {
	f.Helper()
	risks, err := f.Admin().OnlyCopies(f.Context(), server)
	f.Must(err)
	_, err = f.Admin().DiskLost(f.Context(), server, risks)
	f.Must(err)
}

func TestLostDisksAreRebuiltAgainAndAgain(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		lost := f.spread(3)
		longest := f.play(func() {
			f.kill(lost...)
			for _, server := range lost {
				f.declareLost(server)
			}
			f.awaitSpare(3)
		}, f.open("g1"))
		if slices.ContainsFunc(lost, func(name string) bool { return slices.Contains(f.holders(), name) }) || longest >= 100*time.Millisecond {
			f.Errorf("the shards are on %v, and the longest wait was %v", f.holders(), longest)
		}
		f.expectSound()
		for shards := range slices.Chunk(f.holders(), 3) { // in the end every shard has been built again, in place
			f.kill(shards...)
			for _, server := range shards {
				f.Must(f.Wipe(server))
			}
			f.start(shards...)
			time.Sleep(5 * time.Second)
			f.awaitSpare(3)
		}
		f.expectArchive()
		f.expectSound()
	})
}

func TestAnOldDisksShardIsRightOrAbsent(t *testing.T) {
	tell(t, wide, reel, func(f *film) {
		f.Set("copy-rate-server", "256KiB")
		f.begin()
		f.Await("some shards", func() bool { return f.shardBytes() > 4*mib })
		rewind := f.CopyDisks(f.holders()[0])
		f.awaitReady()
		f.Must(f.deleteSnapshot())
		c := f.open("g1")
		f.play(rewind, c)
		f.expectAll(c)
		f.awaitSpare(3)
		f.expectSound()
	})
}

func TestTheScrubFindsRotThatNobodyReads(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		time.Sleep(time.Minute)
		f.rot(mib + 7*block)
		built := f.Total("causeway_gateway_shard_bytes_total")
		f.Set("scrub-every", "20s")
		f.AwaitWithin(time.Minute, "the mend", func() bool { return f.Total("causeway_gateway_shard_bytes_total") == built+mib })
		f.awaitSpare(3)
		f.expectSound()
	})
}

func TestShardsDoNotHurryTheScrubOfUnits(t *testing.T) {
	tell(t, tight, reel, func(f *film) {
		f.Set("scrub-every", "10s")
		scrubbed := func() float64 {
			time.Sleep(10 * time.Second)
			before := f.Total("causeway_server_scrubbed_bytes_total")
			time.Sleep(time.Minute)
			return float64(f.Total("causeway_server_scrubbed_bytes_total") - before)
		}
		alone := scrubbed()
		f.archive()
		if beside := scrubbed(); alone == 0 || beside > 1.1*alone {
			f.Errorf("the units' scrub checked %.0f MiB a minute, and %.0f beside an archive", alone/mib, beside/mib)
		}
	})
}

func TestOneAbsentShardWaitsLongerThanTwo(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		const wait = 10 * time.Second
		f.Set("rebuild-after", wait.String())
		f.Set("cooldown", "90s")
		away := f.spread(3)
		f.kill(away[0])
		time.Sleep(5 * wait)
		if a := f.listed(); f.moves() != 0 || a.Spare != 2 || a.Away != 1 || f.Status().Serving.State != "at-risk" {
			f.Fatalf("after %d moves it is listed as %+v", f.moves(), a)
		}
		_, err := f.Admin().MaintainServers(f.Context(), away[1:2], true, false) // or the brakes would hold both
		f.Must(err)
		f.kill(away[1])
		f.AwaitWithin(wait, "the first rebuild", func() bool { return !slices.Contains(f.holders(), away[0]) })
		moved := time.Now()
		f.start(away[1], away[0])
		f.awaitSpare(3)
		f.awaitNoSurplus()

		f.Set("rebuild-after", "1s")
		f.kill(away[2])
		f.Await("the next rebuild", func() bool { return f.moves() > 2 })
		if waited := time.Since(moved); waited < 89*time.Second {
			f.Errorf("the set moved again after %v, within its cooldown", waited)
		}
		f.awaitSpare(3)
		f.expectArchive()
	})
}

func TestARackThatIsCutOffIsNotRebuiltUntilItIsApproved(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		f.Set("rebuild-after", "5s")
		var rack []string
		for _, server := range f.holders() {
			rack = f.SameRack(server)
			if held := slices.DeleteFunc(f.holders(), func(name string) bool { return !slices.Contains(rack, name) }); len(held) == 2 {
				break
			}
		}
		f.Isolate(true, rack...)
		time.Sleep(time.Minute)
		if f.moves() != 0 || !strings.Contains(f.listed().Waits, "approve-rack") {
			f.Fatalf("after %d moves it is listed as %+v", f.moves(), f.listed())
		}
		_, err := f.Admin().ApproveRack(f.Context(), f.Address(rack[0]).Rack, true)
		f.Must(err)
		f.awaitSpare(3)
		f.expectSound()
	})
}

func TestADrainCopiesShardsAndTheServerCanThenBeRemoved(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		drained := f.spread(2)
		_, err := f.Admin().Remove(f.Context(), drained[0])
		f.ExpectRefusal(err, "still holds")
		built := f.Total("causeway_gateway_shard_bytes_total")
		longest := f.play(func() {
			_, err = f.Admin().DrainServers(f.Context(), drained, true)
			f.Must(err)
			f.Await("the drain", func() bool {
				if len(f.set().Moves) > 1 {
					f.Fatal("two shards of a whole set are moving at once")
				}
				return !slices.Contains(f.holders(), drained[0]) && !slices.Contains(f.holders(), drained[1])
			})
			f.awaitNoSurplus()
		}, f.viewers()...)
		if built = f.Total("causeway_gateway_shard_bytes_total") - built; built > 6*mib || longest >= frame {
			f.Errorf("%d bytes were written, and the longest wait was %v", built, longest)
		}
		f.Await("the removal", func() bool { _, err := f.Admin().Remove(f.Context(), drained[0]); return err == nil })
		f.expectSound()
	})
}

// The drained server's shard is surplus, and must stay while another is away. It then makes the set readable again.
func TestAReplacedShardStaysUntilAllTheSetHasAnswered(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		before := f.holders()
		f.kill(before[1])
		_, err := f.Admin().Drain(f.Context(), before[0], true)
		f.Must(err)
		f.Await("the drain", func() bool { return f.holders()[0] != before[0] })
		time.Sleep(30 * time.Second)
		f.kill(f.holders()[0], before[2], before[3])
		f.AwaitWithin(20*time.Second, "the old shard", func() bool { return f.holders()[0] == before[0] })
		f.expectArchive()
	})
}

func TestNoCommandLeavesASetWithTooFewShards(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		_, err := f.Admin().Drain(f.Context(), "s1", true)
		f.ExpectRefusal(err, "nowhere to go")

		rack := f.SameRack("s1")
		other := f.Besides("s", rack...)[0]
		f.ChangeDisk(other, nil)
		f.awaitSpare(3)
		f.kill(other)
		_, err = f.Admin().MaintainServers(f.Context(), rack, true, false)
		f.ExpectRefusal(err, "5 whole shards")
		f.start(other)
		time.Sleep(15 * time.Second)
		_, err = f.Admin().MaintainServers(f.Context(), rack, true, false)
		f.Must(err)

		f.kill(rack...)
		time.Sleep(5 * time.Second)
		risks, err := f.Admin().OnlyCopies(f.Context(), other)
		f.Must(err)
		_, err = f.Admin().DiskLost(f.Context(), other, risks)
		f.ExpectRefusal(err, "drain it instead")
	})
}

func TestWithNoOtherMachineALostShardWaitsForItsDisk(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		f.kill("s1")
		f.declareLost("s1")
		f.Await("the note", func() bool { return f.Noted("no other machine") })
		room, err := f.Admin().Capacity(f.Context(), admin.CapacityOptions{})
		if err != nil || room.RackLossFits || room.Archives != 1 {
			f.Errorf("the capacity is %+v, %v", room, err)
		}
		f.AddServer("s10", f.Address("s1").Rack)
		f.awaitSpare(3)
		f.expectSound()
	})
}

// A lost disk does not count in its rack, so another shard takes its place there. Then it is replaced.
func TestFourShardsInOneRackWaitForNoCooldown(t *testing.T) {
	tellArchived(t, tight, func(f *film) {
		holders := f.holders()
		replaced := holders[len(holders)-1]
		rack := f.SameRack(replaced)
		other := slices.DeleteFunc(holders, func(name string) bool { return slices.Contains(rack, name) })[0]
		f.kill(replaced, other)
		f.declareLost(replaced)
		f.declareLost(other)
		f.AddServer("s10", f.Address(replaced).Rack)
		f.Await("the other's shard to move", func() bool { return !slices.Contains(f.holders(), other) })
		f.Must(f.Wipe(replaced))
		f.start(replaced)
		f.awaitSpare(3)

		f.AddServer("s11", f.Address(other).Rack)
		f.AwaitWithin(time.Minute, "the fourth shard to leave", func() bool { return slices.Contains(f.holders(), "s11") })
		f.awaitSpare(3)
		f.expectSound()
	})
}

func TestMoreThanThreeLostShardsAreBuiltFromTheSnapshot(t *testing.T) {
	tell(t, wide, admin.NewVolume{Size: reel.Size, UnitSize: 32 * mib}, func(f *film) {
		f.archive()
		lost := slices.DeleteFunc(f.holders(), func(name string) bool { return name == f.A || name == f.B })[:5]
		f.kill(lost...)
		for _, server := range lost {
			f.Must(f.Wipe(server))
		}
		f.start(lost...)
		time.Sleep(5 * time.Second)
		f.awaitSpare(3)
		f.Must(f.deleteSnapshot())
		f.expectArchive()
	})
}

// A digest covers a whole shard, so a new one that lacks a block cannot match it without a remainder.
func TestShardsAreRebuiltAroundARowThatIsLost(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		time.Sleep(time.Minute)
		f.rot(10 * block)
		wiped := f.holders()[1:4]
		f.kill(wiped...)
		for _, server := range wiped {
			f.Must(f.Wipe(server))
		}
		f.start(wiped...)
		time.Sleep(30 * time.Second)
		f.Must(f.read(f.open("g1"), 8*mib, 8*mib))
		if a := f.listed(); a.Lost > 0 {
			f.Fatalf("%d shards are not rebuilt: %s", a.Lost, a.Waits)
		}

		f.Restart(wiped...)
		f.kill(f.holders()[4:7]...)
		f.expectAllBut(10 * block)
	})
}

// expectAllBut takes blocks of the first shard that the second has lost too. All that the other shards have elsewhere must be read.
func (f *film) expectAllBut(lost ...int) {
	f.Helper()
	c := f.open("g1")
	for _, at := range lost {
		if !f.GaveEIO(f.read(c, at+mib, block)) {
			f.Errorf("the block at %d was read, though too few shards have it", at+mib)
		}
	}
	for at := 0; at+block <= len(f.image); at += block {
		inRow := at % (8 * mib)
		if !slices.Contains(lost, at-inRow+inRow%mib) {
			f.Must(f.read(c, at, block))
		}
	}
}

// A server that is only away may still have the blocks, so they are given up only once its disk is.
func TestLostBlocksAreGivenUpOnlyWhenNoShardIsAway(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		time.Sleep(time.Minute)
		f.rot(10 * block)
		f.rot(16*mib + 20*block)
		lost := f.holders()[1:4]
		f.kill(lost...)
		time.Sleep(10 * time.Second)
		f.declareLost(lost[0])
		f.declareLost(lost[1])
		time.Sleep(time.Minute)
		if f.holders()[1] != lost[0] {
			f.Fatal("a shard was rebuilt without blocks that a server which is away may have")
		}
		f.declareLost(lost[2])
		f.Await("the rebuilds", func() bool { a := f.listed(); return a.Lost+a.Away+a.Moving == 0 })
		f.kill(f.holders()[4:7]...)
		f.expectAllBut(10*block, 16*mib+20*block)
	})
}

func TestASalvagedRowIsMendedOnceItsBlockCanBeReadAgain(t *testing.T) {
	tellArchived(t, wide, func(f *film) {
		time.Sleep(time.Minute)
		putBack := f.CopyDisks(f.holders()[0])
		f.rot(10 * block)
		f.rot(16*mib + 20*block)
		wiped := f.holders()[1:4]
		f.kill(wiped...)
		for _, server := range wiped {
			f.Must(f.Wipe(server))
		}
		f.start(wiped...)
		f.Await("the salvage", func() bool { a := f.listed(); return a.Damaged == 4 })
		putBack()
		f.awaitSpare(3)
		f.expectSound()
		f.Restart(wiped...)
		f.awaitSpare(3)
		f.kill(f.holders()[4:7]...)
		f.expectArchive()
	})
}
