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
	"causeway/internal/transport/timing"
)

// A server whose port is full looks dead to a fresh probe, and to a fresh connection. But it is full because the server
// is answering somebody, who is seldom among six probers. So before a conviction all who call it are asked what they have heard.
// They only look that up, and one question covers all the suspects of the moment.

const (
	// leastSilence is how long a server must have answered nobody. At 2 MiB/s its largest packets come 31 ms apart.
	leastSilence = 50 * time.Millisecond
	// deafAfter is how long a machine that still sends must acknowledge nothing. At 1 MiB/s the largest packets reach it 62 ms apart.
	deafAfter = 80 * time.Millisecond
	// endedSilence is the same for a server that refuses every node. Its partners have waited that long before they ask.
	endedSilence = 10 * time.Millisecond
	// recallLimit is the time in which most nodes reply, unless the leader or the fleet is short of something.
	recallLimit = wire.ProbersWait
	// A recall's first reply gets firstReplyLimit, and all of them longestRecall.
	firstReplyLimit, longestRecall = 3 * recallLimit, timing.Retry
	// mostConnections bounds those that the fleet makes to show that several servers have ended together.
	mostConnections = 1000
)

// silenceLeft returns how much longer a suspect must stay unheard to be convicted, by a recall made at an age of its round.
func (l *leader) silenceLeft(suspect cluster.NodeID, t *testimony, recalled recollection, age time.Duration) time.Duration {
	heard := recalled.Heard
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
	t.excuse = max(t.excuse, l.queueExcuse(suspect, t, recalled.absent, age))
	switch {
	case t.shut() && heard.Answer < t.excuse:
		l.noteBehindQueue(suspect)
		return recallLimit
	case l.noise.queued(l.now(), suspect) && l.queues.wasQuickSince(suspect, l.now()-heard.Answer):
		return queueSilence - heard.Answer // most probers are cut from it, and its packets are only its kernel's
	case l.noise.queued(l.now(), suspect):
		return queueSilence - min(heard.Answer, heard.Packet)
	case t.talkedAt > 0:
		return max(t.talkedAt+deafAfter-age, leastSilence-heard.Answer)
	}
	return leastSilence - min(heard.Answer, heard.Packet)
}

// queueExcuse is for how long queues may explain that a machine is shut and unheard. It takes a sign that they bear on this
// one: it has had a queue, the recall misses many nodes, or a node that is silent still sends packets.
// The last two together count even before any queue has been timed.
func (l *leader) queueExcuse(suspect cluster.NodeID, t *testimony, absent absentees, age time.Duration) time.Duration {
	packets := t.talkedAt > 0 || absent.unreached && absent.packet < age
	switch {
	case packets && absent.unreached:
		return max(l.queueAllowance(), queueMemory)
	case packets, absent.unreached, l.behindQueue(suspect):
		return l.queueAllowance()
	}
	return 0
}

// recallOf is one suspect in a question to everybody. If it is refusing, they also connect to it.
type recallOf struct {
	suspect  cluster.NodeID
	refusing bool
	// withRack leaves its partners out. A rack's are most of the fleet, and some of them are probing it.
	withRack bool
	// awaited are the nodes without whose word the suspect's silence shows nothing.
	awaited []cluster.NodeID
}

// recollection is what everybody has heard of one suspect. It is complete if all who were awaited have replied.
type recollection struct {
	wire.Heard
	complete bool
	absent   absentees
}

// absentees describes those who have not replied to a recall that most were slow to answer.
type absentees struct {
	// unreached is set if the question has yet to reach a quarter of all who were asked. Starved processes do not cause that.
	unreached bool
	// packet is how long ago any of those machines last sent the leader one.
	packet time.Duration
}

func (l *leader) surveyAbsent(names map[cluster.NodeID]string, asked int) absentees {
	unreached, heard := 0, wire.Unheard
	for _, name := range names {
		peer := l.cfg.Link.Peer(name, link.Main)
		if peer.Evidence().Mute || peer.BehindQueue() {
			unreached, heard = unreached+1, heard.With(l.cfg.Link.Heard(name))
		}
	}
	return absentees{4*unreached > asked, heard.Packet}
}

// hasEnded reports whether a server's process has ended, given that its port has refused the leader.
//
// A firewall can refuse too. But one that refuses every node leaves no path by which anybody could be served, and a single node that
// is not refused speaks for the server. So does a recent answer, since a firewall may spare the connections that it has.
//
// That takes a connection from every node to every suspect. For a rack of a large fleet the probers are quicker.
func (l *leader) hasEnded(ctx context.Context, suspect cluster.NodeID) bool {
	l.mu.Lock()
	suspects := len(l.rounds)
	l.mu.Unlock()
	if !l.mayConnectToAll(suspects) {
		return false
	}
	heard, answered := l.recalls.ask(ctx, recallOf{suspect: suspect, refusing: true})
	return answered && heard.Answer >= endedSilence
}

func (l *leader) mayConnectToAll(suspects int) bool {
	var nodes int
	l.View(func(s *placement.State) { nodes = len(s.Nodes()) })
	return suspects <= 1 || suspects*nodes <= mostConnections
}

// recall asks, at a time on the manager's clock, how long ago a round's suspect last answered anybody. No answer comes
// if the round ends first.
//
// A machine that is shut may have a full port. Those who fill it are the only ones to hear it, and are in the same queue,
// so they are the last to reply. Such a recall therefore awaits all who have asked to drop the suspect, who are known to live.
func (l *leader) recall(r *round, shut bool, at time.Duration) <-chan recollection {
	answer := make(chan recollection, 1)
	go func() {
		wait.Sleep(r.ctx, at-l.now())
		l.yieldToRack(r.ctx, r.suspect)
		q := recallOf{suspect: r.suspect}
		if shut {
			q.awaited = l.askersOf(r)
		}
		heard, answered := l.recalls.ask(r.ctx, q)
		if answered {
			answer <- heard
		}
	}()
	return answer
}

// askEverybody finds how long ago each suspect in the queue last answered anybody.
// It returns once most have replied, or should have, so that a wait for the last holds up no later question.
func (l *leader) askEverybody() {
	waiting := l.recalls.take()
	if len(waiting) == 0 {
		return
	}
	most, enough := context.WithTimeout(l.ctx, recallLimit)
	defer enough()
	go l.gatherRecalls(l.ctx, enough, waiting)
	<-most.Done()
}

// gatherRecalls answers some tickets. The dead do not reply, so once most have replied the rest get as long again,
// and it then calls enough. Those who are awaited get until the replies dry up.
//
// A reply is as good late as early. And when all are late, the delay is most likely at the leader's own port, which says nothing
// of any suspect. So a recall lasts for as long as replies keep coming. See journal/design/a-late-leader-still-convicts.md.
func (l *leader) gatherRecalls(ctx context.Context, enough func(), waiting []*ticket[recallOf, recollection]) {
	ctx, dryUp := context.WithTimeout(ctx, longestRecall)
	defer dryUp()
	lull := time.AfterFunc(firstReplyLimit, dryUp)
	defer lull.Stop()
	var q wire.Recall
	var awaited, partnersOf []cluster.NodeID
	for _, t := range waiting {
		if !t.request.withRack {
			partnersOf = append(partnersOf, t.request.suspect)
		}
		awaited = append(awaited, t.request.awaited...)
		q.Nodes = append(q.Nodes, t.request.suspect)
		if t.request.refusing {
			q.Refusing = append(q.Refusing, t.request.suspect)
		}
	}
	type reply struct {
		wire.Recalled
		from cluster.NodeID
	}
	began, owing, header := l.now(), l.bystanders(q, awaited, partnersOf), wire.Marshal(q)
	asked, replies := len(owing), make(chan reply, len(owing))
	for id, name := range owing {
		peer := l.cfg.Link.Peer(name, link.Main)
		defer peer.Cancel(peer.Call(wire.KindRecall, header, buf.Buf{}, func(_ wire.Code, header []byte, _ buf.Buf) {
			a := reply{from: id}
			_ = wire.Unmarshal(header, &a.Recalled) // a node that cannot say has heard nothing
			replies <- a
		}))
	}
	heard := slices.Repeat([]wire.Heard{wire.Unheard}, len(q.Nodes))
	gather := func(ctx context.Context, until func() bool) (done bool) {
		for !until() {
			select {
			case a := <-replies:
				delete(owing, a.from)
				lull.Reset(max(recallLimit, l.now()-began))
				for i, h := range a.Heard[:min(len(a.Heard), len(heard))] {
					heard[i] = heard[i].With(h)
				}
			case <-ctx.Done():
				return false
			}
		}
		return true
	}
	gather(ctx, func() bool { return 2*len(owing) < max(asked, 1) })
	took := l.now() - began
	rest, cancel := context.WithTimeout(ctx, max(took, wire.ProbeTime/4))
	defer cancel()
	gather(rest, func() bool { return len(owing) == 0 })
	enough()
	var absent absentees
	if took >= recallLimit {
		absent = l.surveyAbsent(owing, asked)
	}
	owes := func(id cluster.NodeID) bool { return owing[id] != "" }
	for i, t := range waiting {
		complete := gather(ctx, func() bool { return !slices.ContainsFunc(t.request.awaited, owes) })
		t.answer <- recollection{heard[i], complete, absent}
	}
}

// bystanders returns the nodes whose word may count for some suspects. Only gateways and partners have work for a server, but a
// connection may be accepted from any node. A rack's servers can be cut off together and still answer each other.
func (l *leader) bystanders(q wire.Recall, awaited, partnersOf []cluster.NodeID) map[cluster.NodeID]string {
	names := map[cluster.NodeID]string{}
	l.View(func(s *placement.State) {
		racks, partners := map[string]bool{}, map[cluster.NodeID]bool{}
		for _, id := range q.Nodes {
			racks[s.Node(id).Rack] = true
		}
		for _, id := range partnersOf {
			for _, partner := range s.Partners(id) {
				partners[partner] = true
			}
		}
		for _, id := range awaited {
			names[id] = s.Name(id)
		}
		for _, n := range s.Nodes() {
			concerned := n.Role == cluster.Gateway || !racks[n.Rack] && (partners[n.ID] || len(q.Refusing) > 0)
			if concerned && !n.Removed && !n.Down {
				names[n.ID] = n.Name
			}
		}
	})
	return names
}
