package snapshots

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/control/fact"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/sim"
)

// tellOfARelief makes changes to "v" while one of its two copies is away. The primary's disk is then lost, and every export is checked.
func tellOfARelief(t *testing.T, meanwhile func(a *absence, snapshot string)) {
	sim.Tell(t, admin.NewVolume{Size: 2 * sim.MiB, UnitSize: 2 * sim.MiB}, func(s *sim.Story) {
		a := &absence{family: newFamily(s)}
		a.edit("v", change{0, 64 << 10, 'a'}, change{sim.MiB, 64 << 10, 'a'})
		snapshot := a.snapshot("v")
		a.edit("v", change{4096, 8192, 'b'})
		a.leave("v")
		meanwhile(a, snapshot)
		a.Deputy()
		a.Must(a.Stop(a.A, true))
		a.Isolate(false, a.away)
		a.AwaitRelief(a.away)
		a.checkAll()
		a.Must(a.Wipe(a.A))
		a.Must(a.Start(a.A))
		a.Whole()
		a.checkAll()
	})
}

func TestAReliefCarriesSnapshotsAndFences(t *testing.T) {
	tellOfARelief(t, func(a *absence, _ string) {
		a.snapshot("v")
		a.edit("v", change{100, 9000, 'd'}, change{sim.MiB, sim.MiB, 0}) // each is a new writer, and fences the last
		a.snapshot("v")
		a.edit("v", change{sim.MiB, 4096, 'e'})
	})
}

// The merge waits for the stale copy, so the log has only its beginning.
func TestAReliefCarriesADeletion(t *testing.T) {
	tellOfARelief(t, func(a *absence, snapshot string) {
		a.Must(a.tryDelete(snapshot))
		time.Sleep(3 * time.Second)
		a.edit("v", change{0, 8192, 'd'}, change{sim.MiB + 128<<10, 4096, 'e'})
	})
}

// A rollback's changes are in the unit's order, so the dropped copy applies them as a slow secondary would.
func TestAReliefCarriesARollback(t *testing.T) {
	tellOfARelief(t, func(a *absence, snapshot string) {
		a.rollBackInLog(snapshot)
		a.edit("v", change{0, 4096, 'd'})
	})
}

// The copy that relieves has yet to do the rollback, which the log made after its primary's last change.
func TestAReliefIsFollowedByARollbackThatThePrimaryMissed(t *testing.T) {
	tellOfARelief(t, func(a *absence, snapshot string) {
		a.Must(a.Pause(a.A, true))
		a.rollBackInLog(snapshot)
	})
}

func TestAReliefGoesOnBesideAMove(t *testing.T) {
	tellOfARelief(t, func(a *absence, _ string) {
		a.edit("v", change{0, 2 * sim.MiB, 'd'})
		a.CopyRate("64KiB")
		_, err := a.Admin().Drain(a.Context(), a.A, true)
		a.Must(err)
		a.Await("a move", func() bool { return a.Unit().MovingTo != "" })
		a.edit("v", change{sim.MiB, 4096, 'e'})
		time.AfterFunc(5*time.Second, func() { a.CopyRate("1GiB") })
	})
}

// TestAFamilyReadsRightlyThroughReliefs cuts a copy off amid random operations, and then its primary as it returns.
func TestAFamilyReadsRightlyThroughReliefs(t *testing.T) {
	t.Parallel()
	for seed := range *seeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			sim.TellOn(t, sim.FourRacks, twoUnits, func(s *sim.Story) {
				f, dice := newFamily(s), rand.New(rand.NewPCG(seed, 4))
				f.edit("v", change{sim.MiB / 2, 2 * sim.MiB, 'a'})
				for round := range byte(4) {
					copies, healed := s.Unit().Copies, make(chan struct{})
					away := time.Duration(400+dice.IntN(600)) * time.Millisecond
					s.Isolate(true, copies[1])
					time.AfterFunc(away, func() {
						s.Isolate(false, copies[1])
						s.Isolate(true, copies[0])
					})
					time.AfterFunc(away+3*time.Second, func() {
						s.Isolate(false, copies[0])
						close(healed)
					})
					for began := time.Now(); time.Since(began) < away+time.Second; time.Sleep(300 * time.Millisecond) {
						f.edit("v", change{4096, 4096, 'b' + round})
						f.randomStep(dice)
					}
					<-healed
					f.Whole()
				}
				f.checkAll()
				var reliefs int
				s.View(func(state *placement.State) {
					for _, d := range state.Decisions(0) {
						if d.Fact.Kind == fact.Relieved {
							reliefs++
						}
					}
				})
				if reliefs == 0 {
					s.Error("no primary was relieved")
				}
			})
		})
	}
}
