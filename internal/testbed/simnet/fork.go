package simnet

import (
	"slices"
	"syscall"
)

// Fork stands for a snapshot of the host's memory. It pauses the host, and returns another that has its name and has
// yet to listen. The host's connections to other machines pass to that history, and so are silent to the host for good.
// Those to the idle machines are left as they are, as if that history had not used them.
//
// putBack cuts the fork's power, and resumes the host in its place.
func (h *Host) Fork(idle ...string) (fork *Host, revert func()) {
	n := h.net
	n.mu.Lock()
	defer n.mu.Unlock()
	fork = &Host{net: n, name: h.name}
	h.paused, n.hosts[h.name] = true, fork
	for _, c := range h.conns {
		if !c.onOneMachine() && !slices.Contains(idle, c.out.route.to) {
			c.sever()
		}
	}
	for _, l := range h.listeners {
		delete(n.listeners, string(l.addr))
	}
	return fork, func() {
		fork.Crash()
		n.mu.Lock()
		defer n.mu.Unlock()
		h.paused, n.hosts[h.name] = false, h
		for _, l := range h.listeners {
			n.listeners[string(l.addr)] = l
		}
		h.wake()
		n.wakeDialsTo(h.name)
	}
}

// sever resets the other end, and leads this one nowhere.
func (c *conn) sever() {
	n := c.host.net
	c.out.end(syscall.ECONNRESET)
	c.wake()
	const nowhere = "nowhere"
	out, in := route{c.host.name, nowhere}, route{nowhere, c.host.name}
	n.cut[out], n.cut[in] = true, true
	c.out, c.in = n.newPipe(out, &conn{host: &Host{}}), n.newPipe(in, c)
}
