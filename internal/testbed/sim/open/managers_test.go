package open

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/testbed/known"
	"causeway/internal/testbed/sim"
	"causeway/internal/transport/link"
)

func timed(do func()) time.Duration {
	began := time.Now()
	do()
	return time.Since(began)
}

// The request to count the target is in the leader's log, and may commit. So the primary may not let the target go.
func TestATargetThatDiesAsTheLogIsAskedToCountItStopsNothing(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		s.Fill(c, 8, '1')
		target := s.MoveSlowly(s.B)
		for i := 0; s.CopiedByAll() < 8*sim.MiB; i++ { // a primary asks only a log that has just committed something
			if i%50 == 0 {
				s.CopyRate("1MiB")
			}
			time.Sleep(2 * time.Millisecond)
		}
		s.HangLog(true)
		time.Sleep(5 * time.Second)
		s.Must(s.Kill(target))
		known.Bug(s, known.Always, s.GaveEIO(c.Write(sim.BlockOf('2'), 0)), "a unit with both its copies waits for a move's dead target")
		s.HangLog(false)
		time.Sleep(sim.Recovery)
		s.Write(c, '3')
		s.Expect(c, '3')
	})
}

// A busy fleet's managers were 25 ms from its other machines, each way.
func TestALostServerCostsLittleThoughTheManagersPortsAreBusy(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		c := s.Connect("w1", "g1")
		for _, name := range s.Named("m") {
			s.Net.Delay(name, 25*time.Millisecond)
		}
		for range 30 {
			s.Write(c, '1')
		}
		s.Must(s.Stop(s.A, true))
		took := timed(func() { s.Write(c, '2') })
		known.Bug(s, known.Always, took > 200*time.Millisecond, fmt.Sprint("a write took ", took))
		s.Expect(c, '2')
	})
}

// The dropped copy has had the deputy shut the primary out, and only an entry of the log can undo that.
func TestAPrimaryGoesOnIfTheManagersDieDuringANeedlessRelief(t *testing.T) {
	sim.Tell(t, sim.OneUnit, func(s *sim.Story) {
		s.CopyRate("1MiB") // so that the dropped copy's return is slow
		c := s.Connect("w1", "g1")
		s.Write(c, '1')
		s.Must(s.Pause(s.B, true))
		s.Fill(c, 8, '2')
		s.Must(s.Pause(s.B, false))
		time.Sleep(500 * time.Millisecond)
		var asked atomic.Bool
		link.Answer(s.LinksOf(s.Leader()), wire.KindChange, func(_ context.Context, _ cluster.Identity, q wire.Change) (wire.Changed, wire.Code) {
			if q.Kind == wire.Degrade { // the leader dies before it has proposed this
				asked.Store(true)
			}
			return wire.Changed{}, wire.OK
		})
		s.Must(s.Pause(s.A, true))
		outcome := s.BeginWrite(c, 0, 4096, '3')
		s.Await("the request to take over", asked.Load)
		s.EachManager(s.Kill)
		s.Must(s.Pause(s.A, false))
		known.Bug(s, known.Always, s.GaveEIO(outcome()), "a unit whose three servers run waits for the managers")
		s.EachManager(s.Start)
		time.Sleep(sim.Recovery)
		s.Write(c, '4')
		s.Expect(c, '4')
	})
}
