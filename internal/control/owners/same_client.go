package owners

import (
	"iter"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// On a shared volume, a write that a client has given up must not land on that client's later one. This is the one rule
// for which writers may be the same client:
//
//	Two writers are one client if they share a name. A connection with a tag has that name alone, under any
//	certificate. Any other has its identity and, on an attach's socket, its process.
//
// Those are all that a client keeps when it moves. Every step that orders writers asks clientNames.has, so no way in
// (a gateway, a port, a socket) needs a rule for each of the others. The steps are:
//
//   - A first write replaces the client's earlier plain connections (shared_writers.go).
//   - A registration has the client's other writers asked whether a write that was given up can still land, and
//     fences those that cannot say no (toSettle). Its writes carry that fence.
//   - A process that stays connected to two sockets registers again before each write (gateway/twins.go).
//   - A socket that was fenced meanwhile is overtaken, so its old connections never write again (arrivals.go).
//
// To take two clients for one costs a wait, a connection or an error, and never data. Before level 8 a client had only
// one name, its identity.

// MaxProcesses bounds a socket's list. At the bound its writer is refused: to forget a process could lose a write.
const MaxProcesses = 16_384

// clientNames are the names of a writer's client.
type clientNames struct {
	identity, tag string
	// sockets are the other writers that have listed one of its processes.
	sockets []cluster.Writer
}

// has reports whether a writer may be this client's.
func (c clientNames) has(w cluster.Writer) bool {
	if c.tag != "" {
		return cluster.TagOf(w.Identity) == c.tag
	}
	return w.Identity == c.identity || slices.ContainsFunc(c.sockets, w.Same)
}

// clientOf returns the names of a registration's client.
func (t Change) clientOf(v Volume, q *wire.Register) clientNames {
	c := clientNames{identity: q.Writer.Identity}
	if !v.Shared || t.before(8) {
		return c
	}
	c.tag = cluster.TagOf(c.identity)
	for w := range t.otherSockets(v, q) {
		c.sockets = append(c.sockets, w)
	}
	return c
}

// client returns the names by which a client record replaces plain connections. Those have no process.
func (v *ClientRecord) client() clientNames {
	c := clientNames{identity: v.Identity}
	if v.ByTag {
		c.tag = cluster.TagOf(v.Identity)
	}
	return c
}

// socketID names an open arrival.
type socketID struct{ token, incarnation cluster.Nonce }

func (v Volume) openArrivals() map[socketID]*openArrival {
	all := map[socketID]*openArrival{}
	for _, a := range v.Arrivals {
		for i, o := range a.Open {
			all[socketID{o.Token, o.Incarnation}] = &a.Open[i]
		}
	}
	return all
}

// otherSockets yields the other writers that may have a registration's process, with their records.
// A registration that names no one process, as a renewal does, speaks for all those of its socket.
//
// A socket that has listed no process may have any of its host's. It opened before level 8, or its attach is that old.
func (t Change) otherSockets(v Volume, q *wire.Register) iter.Seq2[cluster.Writer, *openArrival] {
	processes := []cluster.Nonce{q.Process}
	if q.Process == 0 {
		processes = distinct(slices.Clone(q.Processes))
	}
	isOwn := func(process cluster.Nonce) bool {
		_, found := slices.BinarySearch(processes, process)
		return found
	}
	onHost := map[cluster.Nonce]bool{}
	for _, e := range t.clients.ClientTables[v.Name] {
		if e.kind == socketWriter && e.Boot == q.Boot && q.Boot != 0 && !q.Plain && !t.before(9) {
			onHost[e.Token] = true
		}
	}
	return func(yield func(cluster.Writer, *openArrival) bool) {
		for _, a := range v.Arrivals {
			for i, o := range a.Open {
				w := cluster.Writer{Identity: a.Identity, Token: o.Token, Incarnation: o.Incarnation}
				mayShare := slices.ContainsFunc(o.Processes, isOwn) || onHost[o.Token] && (o.Listing == 0 || q.Listing == 0)
				if mayShare && !w.Same(q.Writer) && !yield(w, &a.Open[i]) {
					return
				}
			}
		}
	}
}

// followProcesses takes a socket's list of processes, and overtakes the fenced sockets that they have used.
// Those cannot be told that a process now writes here. It adds what the other sockets mean for this one to the answer.
func (t Change) followProcesses(v Volume, q *wire.Register, a *wire.Registered) {
	renews := q.Since != 0 && q.Since != a.Generation
	for w, other := range t.otherSockets(v, q) {
		if v.Ownership.find(w) < 0 {
			if a.BesideFenced = true; other.Listing == 0 && !t.before(9) { // it compares itself with this one as it renews
				continue
			}
			other.Overtaken = v.Ownership.Fence.Horizon
		}
		// The log may have lacked this socket's list as the other opened, since a restore loses it.
		a.Overtaken = a.Overtaken || renews && other.Generation > q.Since
	}
	arrivals := v.arrivalOf(q.Writer.Identity)
	if arrivals == nil {
		return
	}
	own := &arrivals.Open[arrivals.find(q.Writer.Token, q.Writer.Incarnation)]
	a.Overtaken = a.Overtaken || renews && own.Overtaken > q.Since
	if q.Listing > own.Listing { // otherwise it is a late copy
		own.Processes, own.Listing = slices.Clone(q.Processes), q.Listing
	}
}
