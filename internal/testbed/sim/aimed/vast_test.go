package aimed

import (
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// A vast clone has no data, so whatever its trim or rollback takes is uncounted. The model follows only its first chunks.
func TestAVastCloneCostsItsNeighboursNothing(t *testing.T) {
	t.Parallel()
	sim.Simulate(t, 1, shapes[0], func(t *testing.T, c *sim.Cluster) {
		const size, step = 1 << 40, 1 << 30
		r := newRun(&sim.Story{T: t, Cluster: c}, 1, newTally())
		defer r.showDiary()
		r.Create(admin.NewVolume{Name: "vast", Size: size, UnitSize: size})
		vast := emptyVolume("vast", 4)
		r.family = []*volume{vast}
		r.edit(vast)
		r.takeSnapshot(vast)
		r.clone(vast)
		round := r.newRound(r.family[1])
		stop := round.keepBystander()
		defer stop()

		trimUpTo := func(end int64) {
			r.use(round.subject.name, func(c *client) {
				for at := int64(step); at < end; at += step {
					r.Must(c.Zero(at, step))
				}
			})
		}
		trimUpTo(size)
		r.checkFootprints()
		r.takeSnapshot(round.subject)
		trimUpTo(size / 16) // above a snapshot, the manual gives each TiB 8 MiB of memory
		r.checkFootprints()
		r.rollBack(round.subject)
		r.check(&round.subject.export)
		time.Sleep(checkpointed)
		r.checkFootprints()
	})
}
