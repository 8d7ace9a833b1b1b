package copies

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// The learner has a change that the primary lost, and that no client was told of. A read has since shown that it did not land.
func TestALearnerNeverGivesAChangeThatItsPrimaryLost(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]nbdclient.Request{
		"a write": {Command: load.Write, Data: sim.BlockOf('x')},
		"a trim":  {Command: load.Trim, Length: sim.MiB},
	} {
		t.Run(name, func(t *testing.T) {
			sim.TellSettled(t, func(s *sim.Story, c *nbdclient.Client) {
				s.FailDeputies()
				s.Must(s.Kill(s.B))
				for chunk := range int64(sim.FilledChunks - 1) {
					s.Must(c.Write(sim.ChunkOf(7), (1+chunk)*sim.MiB))
				}
				s.Set("copy-rate-server", "1MiB")
				s.Must(s.Start(s.B))
				s.Await("the resync's start", func() bool { return s.Copied(s.A) > 0 })
				s.Disk(s.A).HangSyncs(true)
				s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: sim.MiB, Data: sim.BlockOf('y'), Done: func(error) {}}))
				time.Sleep(20 * time.Millisecond) // so that the journal is stuck in that write's sync
				lost.Done = func(error) {}
				s.Must(c.Start(&lost))
				time.Sleep(100 * time.Millisecond)
				for _, name := range []string{"g1", s.A, s.B} {
					s.Must(s.Stop(name, true))
				}
				s.Disk(s.A).HangSyncs(false)
				s.Must(s.Start("g1"))
				s.Must(s.Start(s.A))
				time.Sleep(10 * time.Second)
				c = s.Connect("w1", "g1")
				s.Expect(c, 'a')
				time.Sleep(time.Minute / 3) // for a checkpoint
				s.Rot(s.A, sim.BlockOf('a'))
				s.ResyncSecondary()
				s.ExpectError("a read of the block that only the primary had", c.Read(sim.BlockOf(0), 0), nbd.EIO)
			})
		})
	}
}
