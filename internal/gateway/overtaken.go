package gateway

import "causeway/internal/cluster"

// While an attach is fenced on a shared volume, a client of its socket may give its writes up, and write the same blocks through another
// with the credential. The log then calls the old generation overtaken. Those writes may be anywhere: sent, waiting here, unread in the
// socket, or held by a relay for any time. Nothing tells the last kind from new ones, but all are on connections from before the renewal.
//
// So none of those connections writes again. A write that has started fails, and a later one is hung up on, as a replaced plain client's is.

func (w *Writer) wasOvertaken(generation cluster.Generation) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return generation <= w.overtaken
}

// wasOvertaken is the same for a caller that may hold the writer's mu.
func (n *numbering) wasOvertaken(generation cluster.Generation) bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.overtaken != 0 && generation <= n.overtaken
}

// isOvertaken reports whether a connection may never write again. The caller holds its writer's mu.
func (e *export) isOvertaken() bool { return e.writer.overtaken != 0 && e.joined <= e.writer.overtaken }
