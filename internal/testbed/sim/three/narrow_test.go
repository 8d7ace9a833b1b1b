package three

import (
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

const ingestBlock = 64 << 10

// ingest writes to the units of sim.Spread in turn, at a fixed rate and to a depth, until it is stopped.
// That returns the longest that a write took, from when it was due.
func ingest(s *sim.Story, every time.Duration, depth int) (stop func() time.Duration) {
	time.Sleep(3 * time.Second)
	c, began, stopped := s.Connect("w1", "g1"), time.Now(), make(chan struct{})
	s.Write(c, '1')
	longest := make([]time.Duration, depth)
	var all sync.WaitGroup
	for writer := range depth {
		all.Go(func() {
			data := sim.ChunkOf(int64(writer))[:ingestBlock]
			for n := int64(writer); ; n += int64(depth) {
				due := began.Add(100*time.Millisecond + time.Duration(n)*every)
				time.Sleep(time.Until(due))
				select {
				case <-stopped:
					return
				default:
				}
				if err := c.Write(data, n*(7*sim.MiB+ingestBlock)%sim.Spread.Size); err != nil {
					s.Error(err)
				}
				longest[writer] = max(longest[writer], time.Since(due))
			}
		})
	}
	time.Sleep(500 * time.Millisecond)
	return func() time.Duration {
		close(stopped)
		all.Wait()
		return slices.Max(longest)
	}
}

func expectStall(s *sim.Story, stall, limit time.Duration) {
	s.Helper()
	s.Logf("the longest stall was %v, with %d drops", stall, s.Decided("drop-copy"))
	if stall > limit {
		s.Errorf("that is over %v", limit)
	}
}

// dropsBy counts the copies of three that each server has lost.
func dropsBy(s *sim.Story) map[string]int {
	decisions, err := s.Admin().Decisions(s.Context(), admin.DecisionFilter{All: true})
	s.Must(err)
	drops := map[string]int{}
	for _, d := range decisions {
		if d.Action == "drop-copy" {
			drops[d.Servers[len(d.Servers)-1]]++
		}
	}
	return drops
}

// The server leads some units and follows in others. To it, its partners look late.
func TestANarrowPortIsBriefAndCostsOnlyItsOwnCopies(t *testing.T) {
	t.Parallel()
	for _, rate := range []int64{1, 4, 10} {
		t.Run(fmt.Sprint(rate, " MiB a second"), func(t *testing.T) {
			sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
				stop := ingest(s, 500*time.Microsecond, 128)
				s.Must(s.Throttle(s.A, rate<<20))
				time.Sleep(time.Second)
				expectStall(s, stop(), 200*time.Millisecond)
				if drops := dropsBy(s); len(drops) != 1 || drops[s.A] == 0 {
					s.Errorf("%s is narrow, and the drops are %v", s.A, drops)
				}
				expectNeverAlone(s)
			})
		})
	}
}

// The client has few writes in flight, so it comes to the disk's units one after another.
func TestAHungDiskIsFoundOnceForAllItsUnits(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		stop := ingest(s, 4*time.Millisecond, 4)
		end := faults["hung disk"](s, s.A)
		time.Sleep(time.Second)
		end()
		expectStall(s, stop(), 120*time.Millisecond)
		expectNeverAlone(s)
	})
}

func TestEvenlyFullPortsDoNotChurnThirdCopies(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.Spread, func(s *sim.Story) {
		stop := ingest(s, time.Millisecond, 64)
		for _, server := range s.Fleet().Servers {
			s.Must(s.Throttle(server, 2<<20))
		}
		time.Sleep(10 * time.Second)
		stop()
		s.Log("the drops are", dropsBy(s))
		if s.Decided("drop-copy") >= 2*len(s.Fleet().Servers) {
			s.Error("that is two for each server")
		}
	})
}

// Both partners hiccup in turn, before the server is known to have hung. It must not end up with the only copy.
func TestAServerWhoseDiskHangsDropsNoPartnerForAHiccup(t *testing.T) {
	sim.TellOfThree(t, sim.Shapes[0], sim.OneUnit, func(s *sim.Story) {
		w, copies := startWriters(s), s.Unit().Copies
		end := faults["hung disk"](s, copies[0])
		var late sync.WaitGroup
		for i, server := range copies[1:] {
			resume := faults["paused"](s, server)
			late.Go(func() {
				time.Sleep(10 * time.Millisecond)
				s.Within(time.Second, "a write", func() { s.Must(w.c.Write(sim.BlockOf('x'), int64(100+i)*4096)) })
			})
			time.Sleep(70 * time.Millisecond)
			resume()
		}
		time.Sleep(2 * time.Second)
		end()
		late.Wait()
		w.end(time.Second)
		s.Whole()
		w.expectAcked()
	})
}
