package manager

import (
	"context"
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

// A server whose port is full looks dead to a fresh probe, and to a fresh connection. But it is full because the server
// is answering somebody, who is seldom among six witnesses. So before a conviction all who call it are asked what they have heard.
// They only look that up, and one question covers all the suspects of the moment.

const (
	// leastSilence is how long a server must have answered nobody. At 2 MiB/s its largest packets come 31 ms apart.
	leastSilence = 50 * time.Millisecond
	// deafAfter is how long a machine that still sends must acknowledge nothing. At 1 MiB/s the largest packets reach it 62 ms apart.
	deafAfter = 80 * time.Millisecond
	// endedSilence is the same for a server that refuses every node. Its partners have waited that long before they ask.
	endedSilence = 10 * time.Millisecond
	// recallLimit bounds the wait for most nodes' answers.
	recallLimit = wire.WitnessWait
)

// silenceLeft returns how much longer a suspect must stay unheard to be convicted, by a recall made at an age of its round.
func (l *leader) silenceLeft(suspect cluster.NodeID, t *testimony, heard wire.Heard, age time.Duration) time.Duration {
	l.cfg.Log.Debug("recalled", "server", suspect, "heard", heard, "machine", t.machine(), "shut", t.shut())
	if t.machine() == wire.MachineRefuses {
		return leastSilence - heard.Answer
	}
	if !t.shut() { // a kernel does all that for a paused process too
		heard.Packet, heard.Acknowledges = heard.Answer, false
	}
	// An answer counts if it came well within the round, even from a node that was last heard in the middle of a frame.
	if 3*heard.Answer < age || heard.Acknowledges {
		l.noise.noteQueue(l.now(), suspect)
		go l.examinePort(suspect)
	}
	if t.shut() && heard.Packet < age && t.talkedAt == 0 {
		t.talkedAt = age
	}
	switch {
	case l.noise.queued(l.now(), suspect):
		return queueSilence - min(heard.Answer, heard.Packet)
	case t.talkedAt > 0:
		return max(t.talkedAt+deafAfter-age, leastSilence-heard.Answer)
	}
	return leastSilence - min(heard.Answer, heard.Packet)
}

// recallOf is one suspect in a question to everybody. If it is refusing, they also connect to it.
type recallOf struct {
	suspect  cluster.NodeID
	refusing bool
}

// hasEnded reports whether a server's process has ended, given that its port has refused the leader.
//
// A firewall can refuse too. But one that refuses every node leaves no path by which anybody could be served, and a single node that
// is not refused speaks for the server. So does a recent answer, since a firewall may spare the connections that it has.
func (l *leader) hasEnded(ctx context.Context, suspect cluster.NodeID) bool {
	heard, answered := l.recalls.ask(ctx, recallOf{suspect, true})
	return answered && heard.Answer >= endedSilence
}

// recall asks, at a time on the manager's clock, how long ago the suspect last answered anybody. No answer comes if ctx ends first.
func (l *leader) recall(ctx context.Context, suspect cluster.NodeID, at time.Duration) <-chan wire.Heard {
	answer := make(chan wire.Heard, 1)
	go func() {
		wait.Sleep(ctx, at-l.now())
		if ago, answered := l.recalls.ask(ctx, recallOf{suspect: suspect}); answered {
			answer <- ago
		}
	}()
	return answer
}

// askEverybody finds how long ago each suspect in the queue last answered anybody.
func (l *leader) askEverybody() {
	waiting := l.recalls.take()
	if len(waiting) == 0 {
		return
	}
	var q wire.Recall
	for _, t := range waiting {
		q.Nodes = append(q.Nodes, t.request.suspect)
		if t.request.refusing {
			q.Refusing = append(q.Refusing, t.request.suspect)
		}
	}
	for i, ago := range l.gatherRecalls(q) {
		waiting[i].answer <- ago
	}
}

// gatherRecalls returns how long ago each of the nodes last answered anybody. The dead do not
// reply, so once most have replied the rest get as long again.
func (l *leader) gatherRecalls(q wire.Recall) []wire.Heard {
	ctx, cancel := context.WithTimeout(l.ctx, recallLimit)
	defer cancel()
	began, names, header := l.now(), l.bystanders(q), wire.Marshal(q)
	replies := make(chan wire.Recalled, len(names))
	for _, name := range names {
		peer := l.cfg.Link.Peer(name, link.Main)
		defer peer.Cancel(peer.Call(wire.KindRecall, header, buf.Buf{}, func(_ wire.Code, header []byte, _ buf.Buf) {
			var a wire.Recalled
			_ = wire.Unmarshal(header, &a) // a node that cannot say has heard nothing
			replies <- a
		}))
	}
	ago := slices.Repeat([]wire.Heard{wire.Unheard}, len(q.Nodes))
	for replied := range names {
		if replied == len(names)/2+1 {
			defer time.AfterFunc(max(l.now()-began, wire.WitnessProbe/4), cancel).Stop()
		}
		select {
		case a := <-replies:
			for i, d := range a.Heard[:min(len(a.Heard), len(ago))] {
				ago[i] = ago[i].With(d)
			}
		case <-ctx.Done():
			return ago
		}
	}
	return ago
}

// bystanders returns the nodes whose word may count for some suspects. Only gateways and partners have work for a server, but a
// connection may be accepted from any node. A rack's servers can be cut off together and still answer each other.
func (l *leader) bystanders(q wire.Recall) (names []string) {
	l.View(func(s *placement.State) {
		racks, partners := map[string]bool{}, map[cluster.NodeID]bool{}
		for _, id := range q.Nodes {
			racks[s.Node(id).Rack] = true
			for _, partner := range s.Partners(id) {
				partners[partner] = true
			}
		}
		for _, n := range s.Nodes() {
			concerned := n.Role == cluster.Gateway || !racks[n.Rack] && (partners[n.ID] || len(q.Refusing) > 0)
			if concerned && !n.Removed && !n.Down {
				names = append(names, n.Name)
			}
		}
	})
	return names
}
