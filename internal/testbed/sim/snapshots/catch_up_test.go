package snapshots

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// absence is a family whose volumes have one unit each, and a server that is briefly cut off.
type absence struct {
	*family
	away string
	// replayed and refilled are the bytes that its last return cost.
	replayed, refilled int64
}

// tellOfAbsences runs a story with two copies and with three. "v" has a snapshot, and has been written since.
func tellOfAbsences(t *testing.T, shape sim.Shape, script func(a *absence, snapshot string)) {
	t.Parallel()
	for copies := 2; copies <= 3; copies++ {
		t.Run(fmt.Sprint(copies, " copies"), func(t *testing.T) {
			volume := admin.NewVolume{Size: 2 * sim.MiB, UnitSize: 2 * sim.MiB, Copies: copies}
			sim.TellOn(t, shape, volume, func(s *sim.Story) {
				a := &absence{family: newFamily(s)}
				a.edit("v", change{0, 64 << 10, 'a'}, change{sim.MiB, 64 << 10, 'a'})
				snapshot := a.snapshot("v")
				a.edit("v", change{4096, 8192, 'b'})
				script(a, snapshot)
			})
		})
	}
}

// leave cuts off a volume's last copy, and has it dropped.
func (a *absence) leave(volume string) {
	units, err := a.Admin().Placement(a.Context(), volume)
	a.Must(err)
	a.away = units[0].Copies[len(units[0].Copies)-1]
	a.use(volume, func(c *nbdclient.Client) {
		a.Isolate(true, a.away)
		(&editor{a.Story, c, a.images[volume]}).edit(change{8192, 8192, 'c'})
	})
}

// rejoin heals the cut, and compares the disks.
func (a *absence) rejoin() {
	a.Helper()
	copied, replayed := a.Total(copiedBytes), a.Total(replayedBytes)
	a.Isolate(false, a.away)
	a.Whole()
	a.replayed = a.Total(replayedBytes) - replayed
	a.refilled = a.Total(copiedBytes) - copied - a.replayed
}

const copiedBytes, replayedBytes = "causeway_server_copied_bytes_total", "causeway_server_replayed_bytes_total"

func (a *absence) expectCatchUp() {
	a.Helper()
	if a.rejoin(); a.replayed == 0 || a.refilled != 0 {
		a.Errorf("%d bytes were replayed and %d refilled, want only a replay", a.replayed, a.refilled)
	}
	a.checkOnReturnedCopy()
}

func (a *absence) expectRefill() {
	a.Helper()
	if a.rejoin(); a.replayed != 0 || a.refilled == 0 {
		a.Errorf("%d bytes were replayed and %d refilled, want only a refill", a.replayed, a.refilled)
	}
	a.checkOnReturnedCopy()
}

// checkOnReturnedCopy reads every export once the primary of "v" has gone.
func (a *absence) checkOnReturnedCopy() {
	a.Helper()
	if primary := a.Unit().Copies[0]; primary != a.away {
		a.Must(a.Stop(primary, true))
		time.Sleep(2 * time.Second)
	}
	a.checkAll()
}

func TestACatchUpCarriesSnapshotsAndFences(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, _ string) {
		a.leave("v")
		a.snapshot("v")
		a.edit("v", change{100, 9000, 'd'}, change{sim.MiB, sim.MiB, 0}) // each is a new writer, and fences the last
		a.snapshot("v")
		a.edit("v", change{sim.MiB, 4096, 'e'})
		a.expectCatchUp()
	})
}

// A merge waits for a stale copy, so a replay has only its changes that were in flight. The copy leaves at each of its steps.
func TestACatchUpCarriesAMerge(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, _ string) {
		a.SlowDisks(10 * time.Millisecond)
		var drops int
		for round := range 16 {
			snapshot, copies := a.snapshot("v"), a.Unit().Copies
			a.edit("v", change{4096, 8192, byte('d' + round)}, change{sim.MiB + 4096, 8192, byte('d' + round)})
			a.away = copies[len(copies)-1]
			time.AfterFunc(time.Duration(round)*10*time.Millisecond, func() { a.Isolate(true, a.away) })
			a.Must(a.tryDelete(snapshot))
			time.Sleep(2 * time.Second)
			drops += len(copies) - a.Unit().Current
			if a.rejoin(); a.refilled != 0 {
				a.Errorf("round %d: %d bytes were refilled", round, a.refilled)
			}
		}
		if drops == 0 {
			a.Error("no merge had a copy dropped")
		}
		a.checkOnReturnedCopy()
	})
}

// The copy that is accepted has kept running, and so has one that is a prefix of it.
func TestNoCatchUpCrossesAnAcceptedLoss(t *testing.T) {
	sim.TellOfThree(t, sim.FourRacks, admin.NewVolume{Size: sim.MiB, UnitSize: sim.MiB}, func(s *sim.Story) {
		s.WithoutDeputies()
		a, copies := &absence{family: newFamily(s)}, s.Unit().Copies
		a.edit("v", change{0, 4096, 'a'})
		a.leave("v")
		a.Isolate(true, copies[1])
		a.edit("v", change{4096, 4096, 'b'}) // this one may yet arrive, once the cut heals
		a.edit("v", change{0, 4096, 'b'})    // only on the primary
		a.Must(a.Stop(a.A, true))
		a.Isolate(false, copies[1:]...)
		a.Must(a.Wipe(a.A))
		a.Must(a.Start(a.A))
		time.Sleep(5 * time.Second)
		a.AcceptLoss(copies[1])
		time.Sleep(5 * time.Second)
		if replayed := a.Total(replayedBytes); replayed != 0 {
			a.Errorf("%d bytes were replayed", replayed)
		}
		a.ExpectIn(fmt.Sprint("v/since-", a.Record().Accepted), map[int64]byte{0: 'a', 8192: 'c'})
	})
}

// TestAFamilyReadsRightlyThroughBriefAbsences cuts one server after another off, for up to a second, amid random operations.
func TestAFamilyReadsRightlyThroughBriefAbsences(t *testing.T) {
	t.Parallel()
	for seed := range 2 * *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			volume := twoUnits
			volume.Copies = 2 + int(seed%2)
			sim.TellOn(t, sim.FourRacks, volume, func(s *sim.Story) {
				f, dice, servers := newFamily(s), rand.New(rand.NewPCG(seed, 3)), s.Named("s")
				f.edit("v", change{sim.MiB / 2, 2 * sim.MiB, 'a'})
				for range 16 {
					victim := servers[dice.IntN(len(servers))]
					after := time.Duration(dice.IntN(40_000)) * time.Microsecond
					length := time.Duration(dice.IntN(1000)) * time.Millisecond
					time.AfterFunc(after, func() { s.Isolate(true, victim) })
					time.AfterFunc(after+length, func() { s.Isolate(false, victim) })
					f.randomStep(dice)
					f.randomStep(dice)
					time.Sleep(length)
					f.Whole()
				}
				f.checkAll()
				if s.Total(replayedBytes) == 0 {
					s.Error("no copy was caught up")
				}
			})
		})
	}
}

// withAndWithoutDeputies runs a story in which only the copy that a deputy stands in for keeps its head.
func withAndWithoutDeputies(t *testing.T, script func(a *absence, snapshot string)) {
	t.Parallel()
	for name, deputies := range map[string]bool{"with deputies": true, "without deputies": false} {
		t.Run(name, func(t *testing.T) {
			tellOfAbsences(t, sim.FourRacks, func(a *absence, snapshot string) {
				if !deputies {
					a.WithoutDeputies()
				}
				script(a, snapshot)
				if deputies && len(a.Unit().Copies) == 2 {
					a.expectCatchUp()
				} else {
					a.expectRefill()
				}
			})
		})
	}
}

func TestACatchUpCrossesARollbackOnlyBesideADeputy(t *testing.T) {
	withAndWithoutDeputies(t, func(a *absence, snapshot string) {
		a.leave("v")
		a.rollBackInLog(snapshot)
		a.edit("v", change{0, 4096, 'd'})
	})
}

func TestACatchUpFollowsARollback(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, snapshot string) {
		a.Must(a.tryRollBack(snapshot))
		a.edit("v", change{0, 4096, 'd'})
		a.leave("v")
		a.edit("v", change{16384, 4096, 'e'}) // the write that had it dropped may yet arrive, once the cut heals
		a.expectCatchUp()
	})
}

func TestACatchUpCarriesTheFillsOfAClone(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, snapshot string) {
		clone := a.clone(snapshot)
		a.leave(clone)
		a.edit(clone, change{sim.MiB + 100, 200, 'd'})
		a.expectCatchUp()
	})
}

func TestACatchUpGoesOnBesideAMove(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, _ string) {
		a.edit("v", change{0, 2 * sim.MiB, 'd'})
		leaving := a.A
		a.MoveSlowly(leaving)
		a.leave("v")
		a.edit("v", change{sim.MiB, 4096, 'e'})
		if a.rejoin(); a.replayed == 0 {
			a.Error("nothing was replayed")
		}
		a.DrainAway(leaving)
		a.Whole()
		a.checkOnReturnedCopy()
	})
}

func TestARestartedCopyIsCaughtUpOnlyBesideADeputy(t *testing.T) {
	withAndWithoutDeputies(t, func(a *absence, _ string) {
		copies := a.Unit().Copies
		revert := a.Snapshot(copies[len(copies)-1])
		a.leave("v")
		revert()
	})
}

// Neither the tail nor the deputy's log reaches back to its head.
func TestACopyOnAnOldDiskIsNotCaughtUp(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, _ string) {
		copies := a.Unit().Copies
		revert := a.Snapshot(copies[len(copies)-1])
		a.edit("v", change{20480, 4096, 'd'}, change{sim.MiB, 4096, 'd'})
		time.Sleep(3 * time.Second)
		a.leave("v")
		revert()
		a.expectRefill()
	})
}

// The replay reaches the copy, and the log never counts it. The managers are then restored to before its drop.
func TestRestoredManagersLoseNothingToACatchUp(t *testing.T) {
	tellOfAbsences(t, sim.FourRacks, func(a *absence, _ string) {
		backup := a.BackUpManagers()
		a.leave("v")
		a.edit("v", change{sim.MiB, 4096, 'd'})
		a.HangLog(true)
		a.Isolate(false, a.away)
		a.AwaitWithin(5*time.Second, "the replay", func() bool { return a.Total(replayedBytes) > 0 })
		a.CrashAndRestore(backup)
		a.Whole()
		a.checkOnReturnedCopy()
	})
}
