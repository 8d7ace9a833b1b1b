package sim

import (
	"testing"
	"time"

	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// The learner has a change that the primary lost, and that no client was told of. A read has since shown that it did not land.
func TestALearnerNeverGivesAChangeThatItsPrimaryLost(t *testing.T) {
	for name, lost := range map[string]nbdclient.Request{
		"a write": {Command: load.Write, Data: blockOf('x')},
		"a trim":  {Command: load.Trim, Length: mib},
	} {
		t.Run(name, func(t *testing.T) {
			tellSettled(t, func(s *story, c *nbdclient.Client) {
				s.must(s.kill(s.b))
				for chunk := range int64(filledChunks - 1) {
					s.must(c.Write(chunkOf(7), (1+chunk)*mib))
				}
				s.set("copy-rate-server", "1MiB")
				s.must(s.Start(s.b))
				s.await("the resync's start", func() bool { return s.copied(s.a) > 0 })
				s.Disk(s.a).HangSyncs(true)
				s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: mib, Data: blockOf('y'), Done: func(error) {}}))
				time.Sleep(20 * time.Millisecond) // so that the journal is stuck in that write's sync
				lost.Done = func(error) {}
				s.must(c.Start(&lost))
				time.Sleep(100 * time.Millisecond)
				for _, name := range []string{"g1", s.a, s.b} {
					s.must(s.Stop(name, true))
				}
				s.Disk(s.a).HangSyncs(false)
				s.must(s.Start("g1"))
				s.must(s.Start(s.a))
				time.Sleep(10 * time.Second)
				c = s.connect("w1", "g1")
				s.expect(c, 'a')
				time.Sleep(time.Minute / 3) // for a checkpoint
				s.rot(s.a, blockOf('a'))
				s.resyncSecondary()
				s.expectError("a read of the block that only the primary had", c.Read(blockOf(0), 0), nbd.EIO)
			})
		})
	}
}
