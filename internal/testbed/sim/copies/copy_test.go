package copies

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
)

// Writes arrive at every step of a resync and of a move. Each has a chunk to
// itself, so no later write can make up for one that the new copy missed.
func TestWritesAtEveryStepOfACopyReachIt(t *testing.T) {
	t.Parallel()
	const chunks = 5000
	for name, begin := range map[string]func(*sim.Story, *nbdclient.Client){
		"resync": func(s *sim.Story, c *nbdclient.Client) {
			s.Must(s.Stop(s.B, false))
			s.Write(c, '2')
			time.Sleep(10 * time.Second) // until its verdict is old enough to lift at once
			s.Must(s.Start(s.B))
		},
		"move": func(s *sim.Story, _ *nbdclient.Client) {
			_, err := s.Admin().Drain(s.Context(), s.B, true)
			s.Must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: chunks * cluster.ChunkSize, UnitSize: chunks * cluster.ChunkSize}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				s.Write(c, '1')
				begin(s, c)
				done := make(chan error, chunks)
				for chunk := range int64(chunks) {
					s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: chunk * cluster.ChunkSize, Data: sim.BlockOf('3'), Done: func(err error) { done <- err }}))
					time.Sleep(300 * time.Microsecond)
				}
				for range chunks {
					s.Must(<-done)
				}
				if s.Decided("rejoin")+s.Decided("finish-move") == 0 {
					s.Fatal("the copy outlasted the writes, so its last steps met none")
				}
				s.Whole()
			})
		})
	}
}

// A copy catches up, and dies while the request to count it waits in a slow
// log. That request may yet commit, so the primary must not go back to writing alone.
func TestNoWriteAloneWhileARejoinMayCommit(t *testing.T) {
	sim.TellOfASlowRejoin(t, func(s *sim.Story, c *nbdclient.Client) {
		s.LeaveARejoinInAHungLog()
		s.Must(s.Stop(s.B, false))
		s.ExpectError("a write", c.Write(sim.BlockOf('1'), 0), nbd.EIO)
		s.HangLog(false)
		s.Write(c, '2')
		s.Must(s.Start(s.B))
		s.Whole()
	})
}
