package manager

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/matrix"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// A server finds for itself that its link is slow. But if its port has one queue for all packets, whatever it says
// waits there for seconds. So when a suspect turns out to live, and yet its machine is late to accept connections, the
// leader makes the same comparison from outside. Every node counts what the port carries, and three servers must carry ten times that.
//
// As with the server's own word, none of this bears on safety.

const (
	// portLooks is how many connections in a row must be late before anybody is asked.
	portLooks = 2
	// leastMetered is the fewest bytes that show a port to be full. A deaf server sends only a few pings.
	leastMetered = 32 << 10
	// leastTrialRate, in bytes a second, is asked of the others however little was counted. A full port also carries repeats, which nobody counts.
	leastTrialRate = 20 << 20
	// A port is examined for longestLook at most, and the leader then speaks for its server for longestQueue at most.
	longestLook, longestQueue = 5 * time.Second, time.Minute
)

// ports lists the machines whose ports are being examined.
type ports struct {
	examined sync.Map // by cluster.Machine
	// comparisons paces a step that costs every node a message. In a fleet that is driven flat out, many ports are full.
	comparisons *rate.Limiter
}

func newPorts() *ports { return &ports{comparisons: rate.NewLimiter(rate.Every(time.Second/2), 4)} }

// awaited examines the port of a server whose learner holds up writers. It has no copy to lose, so it is nobody's suspect.
func (l *leader) awaited(_ context.Context, _ cluster.Identity, id cluster.NodeID) (struct{}, error) {
	var isServer bool
	l.View(func(s *placement.State) {
		n := s.Node(id)
		isServer = n != nil && n.Role == cluster.Server && !n.Removed
	})
	if !isServer {
		return struct{}{}, wire.Invalid
	}
	go l.examinePort(id)
	return struct{}{}, nil
}

// examinePort has a server's partners go on without it, if its port stays full and is far slower than theirs.
// What is found holds for every server behind that port.
func (l *leader) examinePort(id cluster.NodeID) {
	var machine cluster.Machine
	var behind []cluster.NodeID
	l.View(func(s *placement.State) {
		machine = s.Node(id).Machine()
		for _, n := range s.Nodes() {
			if !n.Removed && n.Role == cluster.Server && n.Machine() == machine {
				behind = append(behind, n.ID)
			}
		}
	})
	if len(behind) == 0 {
		return
	}
	if _, already := l.ports.examined.LoadOrStore(machine, true); already {
		return
	}
	defer l.ports.examined.Delete(machine)
	found := l.findSlowPort(id)
	if found == nil {
		return
	}
	var speaking sync.WaitGroup
	for _, server := range behind {
		if server == id || !l.isOut(server) {
			speaking.Go(func() { l.speakFor(server, found) })
		}
	}
	speaking.Wait()
}

// findSlowPort gives up at the first connection that is accepted quickly, by anybody.
func (l *leader) findSlowPort(id cluster.NodeID) *wire.Slowness {
	var name string
	var stallAfter time.Duration
	l.View(func(s *placement.State) { name, stallAfter = s.Name(id), s.Settings().StallAfter })
	ctx, acquit := context.WithTimeout(l.ctx, longestLook+stallAfter)
	defer acquit()
	quick, began := wire.Allowance(wire.Work{Steps: 1}, stallAfter), time.Now()
	go func() {
		defer acquit()
		l.awaitQuickPort(ctx, id, quick, 0)
	}()
	wait.Sleep(ctx, portLooks*quick)
	for l.ports.comparisons.Wait(ctx) == nil && !l.isOut(id) {
		work, acquitted := l.meterPort(ctx, wire.Meter{Node: id, For: 4 * quick, Quick: quick})
		if acquitted || work.Took < wire.Allowance(work, stallAfter) {
			return nil
		}
		if work.Bytes < leastMetered && (work.Took == 0 || !l.behindQueue(id)) {
			continue
		}
		l.cfg.Log.Info("a server's port is full", "server", name, "bytes", work.Bytes, "took", work.Took)
		l.noise.noteQueue(l.now(), id)
		// A hiccup of the network must have had the time to end.
		quicker := l.tryLinks(ctx, id, work)
		if quicker != nil && wait.Sleep(ctx, stallAfter/4-time.Since(began)) {
			return &wire.Slowness{Link: true, Work: work, Quicker: quicker}
		}
	}
	return nil
}

// speaksFor reports whether the leader has found a server slow, and has yet to hear from it.
func (l *leader) speaksFor(id cluster.NodeID) bool {
	l.evidenceMu.Lock()
	defer l.evidenceMu.Unlock()
	n := l.matrix.Node(id)
	return n != nil && n.Slowness != nil
}

// isOut reports whether a server is down, or known to be slow. One that has got its copies back because too many are slow is to keep them.
func (l *leader) isOut(id cluster.NodeID) (out bool) {
	l.withEvidence(func(s *placement.State) {
		report, _ := l.matrix.Latest(id)
		out = s.Node(id).Down || s.Node(id).Slow || report != nil && report.Status.Slow != nil
	})
	return out
}

// meterPort returns what a port has carried in its busier direction. That is nothing unless
// every node answers, since the one that does not may be the one that keeps the port busy.
func (l *leader) meterPort(ctx context.Context, q wire.Meter) (work wire.Work, acquitted bool) {
	ctx, cancel := context.WithTimeout(ctx, q.For+recallLimit)
	defer cancel()
	questions, metered := map[string]wire.Meter{}, map[string]bool{}
	l.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			process := cluster.ProcessOf(n.Name) // whose servers share their connections
			if n.Machine() != s.Node(q.Node).Machine() && !n.Removed && !n.Down && !metered[process] {
				questions[n.Name], metered[process] = q, true
			}
		}
	})
	answers := askEach[wire.Meter, wire.Metered](ctx, l.Manager, wire.KindMeter, questions)
	var in, out float64 // bytes in q.For
	for _, a := range answers {
		acquitted = acquitted || a.Quick
		share := float64(q.For) / float64(max(a.Took, q.For))
		in, out = in+share*float64(a.In), out+share*float64(a.Out)
	}
	if acquitted || len(answers) < len(questions) {
		return wire.Work{}, acquitted
	}
	return wire.Work{Bytes: int64(max(in, out)), Took: q.For}, false
}

// tryLinks returns the servers that can carry SlowTimes some work, or nil unless most of those asked can.
func (l *leader) tryLinks(ctx context.Context, suspect cluster.NodeID, work wire.Work) (quicker []cluster.NodeID) {
	work.Bytes = max(work.Bytes, int64(work.Took.Seconds()*leastTrialRate/wire.SlowTimes))
	trial := work.Trial(wire.SlowTimes, wire.MaxTrialTime)
	trial.Link, trial.OneWay, trial.Suspect, trial.Calm = true, true, suspect, work.Took/2
	ctx, cancel := context.WithTimeout(ctx, trial.Within+wire.MaxTrialTime)
	defer cancel()
	panel := l.chooseProbers(suspect, suspect)
	l.View(func(s *placement.State) {
		panel = slices.DeleteFunc(panel, func(w prober) bool { return s.Node(w.id).Role != cluster.Server })
	})
	passed := make(chan cluster.NodeID, len(panel)) // zero for one that has not
	for _, w := range panel {
		go func() {
			ok := !l.behindQueue(w.id)
			if ok {
				ok, _ = link.Ask[wire.Trial, bool](ctx, l.peer(w.id), wire.KindTrial, trial) // no answer is no pass
			}
			if !ok {
				w.id = 0
			}
			passed <- w.id
		}()
	}
	for range panel {
		if id := <-passed; id != 0 {
			quicker = append(quicker, id)
		}
		if 2*len(quicker) > len(panel) {
			return quicker
		}
	}
	return nil
}

// speakFor gives a finding to a server's partners and to the classifier, until the server has it too and reports it.
func (l *leader) speakFor(id cluster.NodeID, found *wire.Slowness) {
	var partners []cluster.NodeID
	l.withEvidence(func(s *placement.State) {
		partners = s.Partners(id)
		l.changeMatrix(func(m *matrix.Matrix) { m.SetSlowness(id, found) })
		l.cfg.Log.Warn("a server's full port is far slower than the others'", "server", s.Name(id))
	})
	defer l.withEvidence(func(*placement.State) { l.changeMatrix(func(m *matrix.Matrix) { m.SetSlowness(id, nil) }) })
	l.endRound(id)
	l.tellSlow(id, partners)
	ctx, cancel := context.WithTimeout(l.ctx, longestQueue)
	defer cancel()
	_, _ = link.Ask[*wire.Slowness, struct{}](ctx, l.peer(id), wire.KindFoundSlow, found) // one that never answers is left to the other verdicts
}

// tellSlow has some of a server's partners ask to go on without it, in every unit that they share with it.
func (l *leader) tellSlow(id cluster.NodeID, partners []cluster.NodeID) {
	var window time.Duration
	l.View(func(s *placement.State) { window = s.Settings().Window })
	word := wire.SlowWord{Server: id, Slow: true}
	for _, partner := range partners {
		peer := l.peer(partner)
		call := peer.Call(wire.KindSlow, wire.Marshal(word), buf.Buf{}, nil)
		time.AfterFunc(window, func() { peer.Cancel(call) })
	}
}
