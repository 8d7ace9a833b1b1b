package overload

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/sim"
	"causeway/internal/testbed/simnet"
	"causeway/internal/transport/link"
)

// narrowLink is in bytes a second.
const narrowLink = 16 << 20

// heavyLoad keeps eight large requests under way over the start of a volume, until stop is called.
type heavyLoad struct {
	bytes, slowest atomic.Int64
	stop           func()
}

func startHeavyLoad(s *sim.Story, span int64, do func(p []byte, offset int64) error) *heavyLoad {
	const size, depth = 256 << 10, 8
	ctx, cancel := context.WithCancel(s.Context())
	var workers sync.WaitGroup
	var next atomic.Int64
	f := &heavyLoad{stop: func() { cancel(); workers.Wait() }}
	for range depth {
		workers.Go(func() {
			for p := make([]byte, size); ctx.Err() == nil; time.Sleep(depth * size * time.Second / (4 * narrowLink)) {
				n, began := next.Add(1), time.Now()
				p[0] = byte(n)
				if err := do(p, n*7*size%span); err != nil {
					s.Error(err)
					return
				}
				f.bytes.Add(size)
				f.slowest.Store(max(f.slowest.Load(), int64(time.Since(began))))
			}
		})
	}
	return f
}

// awaitCopying returns once the first unit's primary has sent a learner something new.
func awaitCopying(s *sim.Story) {
	before := s.Copied(s.A)
	s.Await("the copy to begin", func() bool { return s.Copied(s.A) > before })
}

// fallBehind rewrites the volume while its secondary is away, and has that refilled over a narrow link.
func fallBehind(s *sim.Story, c *nbdclient.Client, size int) {
	outdate := s.OutdateLater(s.B, func() { s.Write(c, '0') })
	s.Must(s.Stop(s.B, false))
	s.Must(c.Write(bytes.Repeat([]byte{1}, size), 0))
	outdate()
	s.Net.Throttle(s.B, narrowLink)
	s.Must(s.Start(s.B))
	awaitCopying(s)
}

func TestResyncEndsThoughWritersOutrunTheLink(t *testing.T) {
	const size = 24 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		fallBehind(s, c, size)
		writers := startHeavyLoad(s, size, c.Write)
		time.Sleep(size * time.Second / (narrowLink / 6))
		degraded := s.Unit().Degraded
		if writers.stop(); degraded {
			s.Fatal("the resync did not get even a sixth of the link")
		}
		if slowest := time.Duration(writers.slowest.Load()); slowest > time.Second {
			s.Errorf("a write waited for %v", slowest)
		}
		s.Whole()
	})
}

func TestAReturnThroughTheLogEndsThoughWritersOutrunTheLink(t *testing.T) {
	const size = 24 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, false))
		s.Must(c.Write(bytes.Repeat([]byte{1}, size), 0))
		s.Net.Throttle(s.B, narrowLink)
		s.Must(s.Start(s.B))
		s.Await("the return to begin", func() bool { return s.CopiedByAll() > 0 })
		writers := startHeavyLoad(s, size, c.Write)
		time.Sleep(size * time.Second / (narrowLink / 6))
		degraded := s.Unit().Degraded
		if writers.stop(); degraded {
			s.Fatal("the return did not get even a sixth of the link")
		}
		if slowest := time.Duration(writers.slowest.Load()); slowest > time.Second {
			s.Errorf("a write waited for %v", slowest)
		}
		s.ExpectNoWriteOnOneDisk()
		s.Whole()
	})
}

func TestThrottledWritersDoNotWaitForALearnerThatHasGone(t *testing.T) {
	const size = 24 << 20
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		fallBehind(s, c, size)
		writers := startHeavyLoad(s, 2<<20, c.Write)
		time.Sleep(time.Second)
		// The learner has one of the two chunks, and gets that one's writes. They can fill its link and the 4 MiB of backlog, and no more.
		if slowest := time.Duration(writers.slowest.Load()); !s.Unit().Degraded || writers.bytes.Load() > 2*(narrowLink+4<<20) || slowest < 20*time.Millisecond {
			s.Errorf("the writers are not being throttled: they wrote %d bytes, and waited for at most %v", writers.bytes.Load(), slowest)
		}
		s.Must(s.Stop(s.B, true))
		time.Sleep(20 * time.Millisecond)
		before := writers.bytes.Load()
		time.Sleep(130 * time.Millisecond)
		if writers.bytes.Load() == before {
			s.Error("150 ms after the learner's death, the writers still wait for it")
		}
		time.Sleep(1350 * time.Millisecond)
		writers.stop()
		if slowest := time.Duration(writers.slowest.Load()); slowest > 600*time.Millisecond {
			s.Errorf("a write waited for %v", slowest)
		}
	})
}

func TestOnALinkThatClientsFillARebuildGetsAQuarterAndAMoveGivesWay(t *testing.T) {
	t.Parallel()
	const size, span = 32 << 20, 2 * time.Second
	for name, want := range map[string]struct{ least, most float64 }{"rebuild": {0.2, 0.33}, "move": {0, 0.2}} {
		t.Run(name, func(t *testing.T) {
			sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
				c := s.Connect("w1", "g1")
				if name == "rebuild" {
					fallBehind(s, c, size)
					s.Net.Throttle(s.B, 0)
					s.Net.Throttle(s.A, narrowLink)
				} else {
					s.Must(c.Write(bytes.Repeat([]byte{1}, size), 0))
					s.Net.Throttle(s.A, narrowLink)
					refuse := func(r *link.Request) { r.Reply(wire.Busy, nil, buf.Buf{}) }
					s.LinksOf(s.B).Handle(wire.KindHedge, refuse) // or the readers would go there, and not fill the link
					_, err := s.Admin().Drain(s.Context(), s.B, true)
					s.Must(err)
					awaitCopying(s)
				}
				for _, gateway := range s.Fleet().Gateways {
					defer startHeavyLoad(s, size, s.Connect("w2", gateway).Read).stop()
				}
				time.Sleep(span / 2)
				before := s.Copied(s.A)
				time.Sleep(span)
				share := float64(s.Copied(s.A)-before) / span.Seconds() / narrowLink
				if share < want.least || share > want.most {
					s.Errorf("the copy had %.0f%% of the link", 100*share)
				}
			})
		})
	}
}

// The log comes from the deputy, so it is that server's link which clients fill.
func TestOnALinkThatClientsFillAReturnThroughTheLogGetsAQuarter(t *testing.T) {
	const size, span = 64 << 20, 2 * time.Second
	sim.Tell(t, admin.NewVolume{Size: size, UnitSize: size}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, false))
		for offset := int64(0); offset < size; offset += 256 << 10 {
			s.Must(c.Write(bytes.Repeat([]byte{1}, 256<<10), offset))
		}
		deputy := s.Deputy()
		read := volumeOnlyOn(s, deputy, 8<<20)
		s.Net.Throttle(deputy, narrowLink)
		var readers []*heavyLoad
		for _, gateway := range s.Fleet().Gateways {
			reader, err := s.OpenExport(s.Dial("w2", gateway), read)
			s.Must(err)
			readers = append(readers, startHeavyLoad(s, 8<<20, reader.Read))
			defer readers[len(readers)-1].stop()
		}
		progress := func() (copied, served int64) {
			for _, r := range readers {
				served += r.bytes.Load()
			}
			return s.Copied(s.B), served
		}
		s.Must(s.Start(s.B))
		time.Sleep(span / 2)
		copiedBefore, servedBefore := progress()
		time.Sleep(span)
		copied, served := progress()
		share := func(bytes int64) float64 { return float64(bytes) / span.Seconds() / narrowLink }
		if its, theirs := share(copied-copiedBefore), share(served-servedBefore); its < 0.2 || theirs < 0.5 {
			s.Errorf("the copy had %.0f%% of the link, and the clients %.0f%%", 100*its, 100*theirs)
		}
	})
}

// volumeOnlyOn makes volumes until a server shares one with a bystander. It fills that volume, and stops the bystander.
func volumeOnlyOn(s *sim.Story, server string, size int64) string {
	for i := range 40 {
		name := fmt.Sprint("read", i)
		s.Create(admin.NewVolume{Name: name, Size: size, UnitSize: size})
		units, err := s.Admin().Placement(s.Context(), name)
		s.Must(err)
		copies := units[0].Copies
		if slices.Contains(copies, server) && !slices.Contains(copies, s.A) && !slices.Contains(copies, s.B) {
			c, err := s.TryToOpen(name)
			s.Must(err)
			s.Must(c.Write(bytes.Repeat([]byte{1}, int(size)), 0))
			s.Must(s.Stop(copies[1-slices.Index(copies, server)], false))
			time.Sleep(time.Second)
			return name
		}
	}
	s.Fatalf("%s gets no new volume", server)
	return ""
}

// writeScattered writes the first block of each of the first chunks.
func writeScattered(s *sim.Story, c *nbdclient.Client, chunks int64, b byte) {
	done := make(chan error, chunks)
	for chunk := range chunks {
		s.Must(c.Start(&nbdclient.Request{Command: load.Write, Offset: chunk * cluster.ChunkSize, Data: sim.BlockOf(b), Done: func(err error) { done <- err }}))
	}
	for range chunks {
		s.Must(<-done)
	}
}

func TestSparseChunksShareRoundTrips(t *testing.T) {
	const chunks, trip = 1000, 4 * time.Millisecond
	sim.Tell(t, admin.NewVolume{Size: chunks << 20, UnitSize: chunks << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Stop(s.B, false))
		writeScattered(s, c, chunks, '1')
		far := simnet.DefaultConditions()
		far.Latency = trip / 2
		s.Net.SetConditions(far)
		s.Must(s.Start(s.B))
		awaitCopying(s)
		time.Sleep(chunks / 10 * trip)
		if sent := s.Copied(s.A) / cluster.BlockSize; sent < chunks {
			s.Errorf("%d chunks were sent in %d round trips", sent, chunks/10)
		}
		s.Whole()
	})
}

func TestATrimAddsOnlyItsOwnChunksToAResync(t *testing.T) {
	const chunks = 16
	sim.Tell(t, admin.NewVolume{Size: chunks << 20, UnitSize: chunks << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(c.Write(bytes.Repeat([]byte{1}, chunks<<20), 0))
		s.Must(s.Stop(s.B, false))
		s.Write(c, '2') // in flight at the approval, so its chunk may go whole
		writeScattered(s, c, 12, '3')
		// Chunk 11 is written before the trim, and 12 while that is not yet durable. Neither may keep its old blocks.
		trimmed := make(chan error, 1)
		s.Must(c.Start(&nbdclient.Request{Command: load.Trim, Offset: 11 << 20, Length: 3 << 20, Done: func(err error) { trimmed <- err }}))
		s.Must(c.Write(sim.BlockOf('4'), 12<<20))
		s.Must(<-trimmed)
		s.Must(c.Write(sim.BlockOf('5'), 11<<20+cluster.BlockSize))
		s.Must(s.Start(s.B))
		s.Whole()
		if sent := s.Status().BytesResynced; sent > 1<<20+12*cluster.BlockSize {
			s.Errorf("resynced %d bytes for 13 changed blocks", sent)
		}
	})
}

// It has no current copy and is no learner, so nothing else would make it check its link.
func TestAServerThatTakesALogThroughANarrowPortIsNamedSlow(t *testing.T) {
	const chunks = 32
	sim.Tell(t, admin.NewVolume{Size: chunks << 20, UnitSize: chunks << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Pause(s.B, true))
		s.Fill(c, chunks, '2')
		s.Deputy()
		s.Net.Throttle(s.B, 1<<20)
		s.Must(s.Pause(s.B, false))
		time.Sleep(20 * time.Second)
		if state := s.StateOf(s.B); state != "slow" {
			s.Errorf("it is %s", state)
		}
		s.Net.Throttle(s.B, 0)
		s.Whole()
	})
}

// The port has one queue, as at a switch, and two deputies' pages fill it.
func TestAServerIsNotNamedSlowForTheQueueOfItsOwnReturn(t *testing.T) {
	const chunks = 120
	shape := sim.Shape{Managers: 3, Racks: 3, Servers: 3, Gateways: 1}
	sim.TellOn(t, shape, admin.NewVolume{Size: chunks << 20, UnitSize: 8 << 20}, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Must(s.Pause("s1", true))
		s.Fill(c, chunks, '2')
		s.Net.Choke("s1", 40<<20)
		s.Must(s.Pause("s1", false))
		s.AwaitWithin(10*time.Second, "the return", func() bool {
			if s.StateOf("s1") == "slow" {
				s.Fatal("it is called slow")
			}
			return s.Status().Units.Degraded == 0
		})
	})
}
