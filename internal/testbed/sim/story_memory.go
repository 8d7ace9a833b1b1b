package sim

import (
	"time"

	"causeway/internal/cluster/wire"
	"causeway/internal/transport/link"
)

// The simulation cannot copy a whole process. So a snapshot of memory pauses the process, and
// a fork of its links lives the history that will be forgotten, as a story scripts it.

// SnapshotMemory returns the fork of a node or an attach, and the way to put that back. Its connections to the idle nodes outlast that.
func (s *Story) SnapshotMemory(name string, idle ...string) (fork *link.Node, revert func()) {
	s.mu.Lock()
	links, n := s.links[name], s.nodes[name]
	s.mu.Unlock()
	host, resume := s.Net.Host(name).Fork(idle...)
	fork = links.Fork(host)
	if n != nil {
		fork.Serve(host.Listen(n.Addr))
	}
	return fork, func() {
		resume()
		fork.Close()
	}
}

// WithoutRounds is how long a write takes to be ordered when its gateway and its primary have just lost the managers.
const WithoutRounds = 30 * time.Millisecond

// ForksVersion is the version of every write that a fork takes, and so its salt.
const ForksVersion = 1

// AcknowledgeWrite returns the header with which a primary's fork answers a write, and in it the receipt after the one that it is shown.
func AcknowledgeWrite(question []byte) []byte {
	var io wire.IO
	_ = io.Parse(question)
	header := new(wire.Timed).Append(nil)
	if io.Rounds != wire.AtLevel7 {
		header = append(header, 0) // an empty wire.Note
	}
	io.Seen.Head.Seq++
	io.Seen.Tag = ForksVersion
	return io.Seen.Append(header)
}

// BeSeenBy has a fork probe some nodes, as its process would in the course of a few seconds.
func BeSeenBy(fork *link.Node, witnesses ...string) {
	for range 2 { // the first may only shake hands
		for _, name := range witnesses {
			fork.Peer(name, link.Main).Probe()
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// exitIfReverted ends a node's process as package node does, and starts it again as a service manager would.
func (c *Cluster) exitIfReverted(ended <-chan struct{}, name string, p *Process) {
	select {
	case <-ended:
	case <-p.Links.Reverted():
		c.mu.Lock()
		s := p.server
		c.mu.Unlock()
		if s != nil {
			s.DisownUnwitnessed()
		}
		c.end(name, p, false)
		time.Sleep(restartAfter)
		c.restart(name, p)
	}
}
