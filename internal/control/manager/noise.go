package manager

import (
	"cmp"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// hiccups remembers the longest silence that a suspect has lately come back from. No evidence tells the first long
// hiccup from a death. But where they happen as a matter of course, the short ones earn patience for the longer ones.
type hiccups struct {
	// The patience is times the longest, up to most, and halves in each halfLife.
	times, most, halfLife time.Duration
	longest, at           time.Duration
}

// Whole machines and networks drop out seldom, and briefly. A starved fleet's processes are late all the time, and
// for seconds. The two are remembered apart, so that a starved fleet still gives up a dead machine quickly.
var (
	machineHiccups = hiccups{times: 2, most: 250 * time.Millisecond, halfLife: 30 * time.Second}
	processHiccups = hiccups{times: 3, most: 2 * time.Second, halfLife: 5 * time.Second}
)

// shortFault is the longest silence that counts as a hiccup although it had a verdict, unless hiccups have been almost as long.
const shortFault = 250 * time.Millisecond

func (h *hiccups) recent(now time.Duration) time.Duration {
	return h.longest >> ((now - h.at) / h.halfLife)
}

func (h *hiccups) patience(now time.Duration) time.Duration {
	return min(h.times*h.recent(now), h.most)
}

// note takes a silence that has ended.
func (h *hiccups) note(now, silence time.Duration, convicted bool) {
	fault := convicted && silence > max(shortFault, 2*h.patience(now))
	if silence = min(silence, h.most); !fault && silence >= h.recent(now) {
		h.longest, h.at = silence, now
	}
}

// A server that was heard from while its machine answered no connection has a full port. Repeats, and other packets
// that nobody counts, can fill that queue next. So for queueMemory that server must be unheard for queueSilence.
const queueSilence, queueMemory = 750 * time.Millisecond, 3 * time.Second

// noise is what a leader has learnt from silences that ended.
type noise struct {
	mu                  sync.Mutex
	machines, processes hiccups
	racks               map[string]hiccups // of each as a whole
	queuedUntil         map[cluster.NodeID]time.Duration
}

func newNoise() *noise {
	return &noise{machines: machineHiccups, processes: processHiccups,
		racks: map[string]hiccups{}, queuedUntil: map[cluster.NodeID]time.Duration{}}
}

// patience is the least time for which probers must miss a server, given what its machine does.
func (n *noise) patience(now time.Duration, machine wire.Machine) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	switch machine {
	case wire.MachineAccepts:
		return n.processes.patience(now)
	case wire.MachineRefuses:
		return 0
	}
	return n.machines.patience(now)
}

// note takes a server's silence that has ended.
func (n *noise) note(now time.Duration, id cluster.NodeID, machine wire.Machine, silence time.Duration, convicted bool) {
	if machine == wire.MachineSilent && !convicted {
		n.noteQueue(now, id)
	}
	n.mu.Lock()
	defer n.mu.Unlock()
	if machine == wire.MachineAccepts {
		n.processes.note(now, silence, convicted)
	} else {
		n.machines.note(now, silence, convicted)
	}
}

// rackPatience is the least time for which probers must miss a whole rack.
func (n *noise) rackPatience(now time.Duration, rack string) time.Duration {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := cmp.Or(n.racks[rack], machineHiccups)
	return h.patience(now)
}

// noteRack takes a whole rack's silence that has ended.
func (n *noise) noteRack(now time.Duration, rack string, silence time.Duration, convicted bool) {
	n.mu.Lock()
	defer n.mu.Unlock()
	h := cmp.Or(n.racks[rack], machineHiccups)
	h.note(now, silence, convicted)
	n.racks[rack] = h
}

func (n *noise) noteQueue(now time.Duration, id cluster.NodeID) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.queuedUntil[id] = now + queueMemory
}

func (n *noise) queued(now time.Duration, id cluster.NodeID) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return now < n.queuedUntil[id]
}

// starved reports whether processes have lately been silent for as long as a verdict would take.
func (n *noise) starved(now time.Duration) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.processes.recent(now) >= wire.ProbersWait
}
