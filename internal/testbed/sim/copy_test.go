package sim

import (
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// Writes arrive at every step of a resync and of a move. Each has a chunk to
// itself, so no later write can make up for one that the new copy missed.
func TestWritesAtEveryStepOfACopyReachIt(t *testing.T) {
	const chunks = 5000
	for name, begin := range map[string]func(*story, *nbdclient.Client){
		"resync": func(s *story, c *nbdclient.Client) {
			s.must(s.Stop(s.b, false))
			s.write(c, '2')
			time.Sleep(10 * time.Second) // until its verdict is old enough to lift at once
			s.must(s.Start(s.b))
		},
		"move": func(s *story, _ *nbdclient.Client) {
			_, err := s.Admin().Drain(s.Context(), s.b, true)
			s.must(err)
		},
	} {
		t.Run(name, func(t *testing.T) {
			tell(t, admin.NewVolume{Size: chunks * cluster.ChunkSize, UnitSize: chunks * cluster.ChunkSize}, func(s *story) {
				c := s.connect("w1", "g1")
				s.write(c, '1')
				begin(s, c)
				done := make(chan error, chunks)
				for chunk := range int64(chunks) {
					s.must(c.Start(&nbdclient.Request{Command: load.Write, Offset: chunk * cluster.ChunkSize, Data: blockOf('3'), Done: func(err error) { done <- err }}))
					time.Sleep(300 * time.Microsecond)
				}
				for range chunks {
					s.must(<-done)
				}
				if s.decided("rejoin")+s.decided("finish-move") == 0 {
					s.Fatal("the copy outlasted the writes, so its last steps met none")
				}
				s.whole()
			})
		})
	}
}

// tellOfASlowRejoin starts a story with the secondary stopped, and so far behind that it will need 8 s to catch up.
func tellOfASlowRejoin(t *testing.T, script func(s *story, c *nbdclient.Client)) {
	tell(t, admin.NewVolume{Size: 8 << 20, UnitSize: 8 << 20}, func(s *story) {
		_, err := s.Admin().Set(s.Context(), map[string]string{"copy-rate-server": "1MiB"})
		s.must(err)
		c := s.connect("w1", "g1")
		s.must(s.Stop(s.b, false))
		s.must(c.Write(make([]byte, 8<<20), 0))
		script(s, c)
	})
}

func (s *story) hangLog(on bool) {
	s.eachManager(func(name string) error { return s.BreakDisk(name, chaos.HangDisk, on) })
}

// leaveARejoinInAHungLog goes on from tellOfASlowRejoin.
func (s *story) leaveARejoinInAHungLog() {
	s.must(s.Start(s.b))
	// A primary asks only a log that has just committed something, so the log works until the last chunk has been sent.
	for i := 0; s.copied(s.a) < 8<<20; i++ {
		if i%50 == 0 {
			s.set("copy-rate-server", "1MiB")
		}
		time.Sleep(2 * time.Millisecond)
	}
	if !s.unit().Degraded {
		s.Fatal("the resync was over too soon")
	}
	s.hangLog(true)
	time.Sleep(30 * time.Second)
}

// A copy catches up, and dies while the request to count it waits in a slow
// log. That request may yet commit, so the primary must not go back to writing alone.
func TestNoWriteAloneWhileARejoinMayCommit(t *testing.T) {
	tellOfASlowRejoin(t, func(s *story, c *nbdclient.Client) {
		s.leaveARejoinInAHungLog()
		s.must(s.Stop(s.b, false))
		s.expectError("a write", c.Write(blockOf('1'), 0), nbd.EIO)
		s.hangLog(false)
		s.write(c, '2')
		s.must(s.Start(s.b))
		s.whole()
	})
}
