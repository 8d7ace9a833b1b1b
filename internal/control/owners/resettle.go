package owners

import (
	"slices"

	"causeway/internal/cluster"
)

// A handshake settles which writers of a shared volume are one client (same_client.go), by the rules of its level. But an
// attach's connections outlast any number of upgrades, and those from level 7 were settled by identity alone.
//
// So a rise of the level fences each writer that may be one client with another. It must register before it writes again:
//
//   - Sockets then list their processes. Of two that share one, at least one is overtaken.
//   - Of the connections with one tag, the first to register replaces the others.
//
// A writer with no such partner is left alone. A later handshake finds it by its tag, or as a socket of its host that has listed nothing.

// A fence hurts every process of a socket. So before the rise, the leader asks each socket about the processes that another has
// listed too. That has their next writes ask the other socket, which settles them (gateway/twins.go). Only silence needs the fence.

// Twin is a process that a socket has listed, and another socket too.
type Twin struct {
	Volume         cluster.VolumeID
	Token, Process cluster.Nonce
}

// Twins returns those of a volume, and their sockets' writers.
func (s View) Twins(id cluster.VolumeID) map[Twin]cluster.Writer {
	v, _ := s.cluster.VolumeByID(id)
	arrivals, sockets := v.openArrivals(), map[cluster.Nonce][]cluster.Writer{}
	for _, w := range v.Ownership.Writers {
		if own := arrivals[socketID{w.Token, w.Incarnation}]; own != nil {
			for _, process := range own.Processes {
				sockets[process] = append(sockets[process], w)
			}
		}
	}
	twins := map[Twin]cluster.Writer{}
	for process, writers := range sockets {
		for _, w := range writers {
			if len(writers) > 1 {
				twins[Twin{id, w.Token, process}] = w
			}
		}
	}
	return twins
}

// Resettle has a shared volume's writers register again, if their handshakes may have taken one client for two.
// The sockets of the twins that were asked have answered.
func (t Change) Resettle(v Volume, asked []Twin) {
	if !v.Shared || v.InTrash {
		return
	}
	type name struct {
		tag           string
		boot, process cluster.Nonce
	}
	writing, arrivals := map[cluster.Nonce]bool{}, v.openArrivals()
	for _, w := range v.Ownership.Writers {
		writing[w.Token] = true
	}
	holders, anyUnlisted := map[name][]cluster.Nonce{}, map[cluster.Nonce]bool{}
	for _, e := range t.clients.ClientTables[v.Name] {
		hold := func(n name) { holders[n] = append(holders[n], e.Token) }
		switch own := arrivals[socketID{e.Token, e.Incarnation}]; {
		case e.Volume != v.ID || !writing[e.Token]:
		case e.ignoresItsTag():
			hold(name{tag: cluster.TagOf(e.Identity)})
		case e.kind == socketWriter && own != nil:
			hold(name{boot: e.Boot})
			anyUnlisted[e.Boot] = anyUnlisted[e.Boot] || own.Listing == 0
			for _, process := range own.Processes {
				hold(name{process: process})
			}
		}
	}
	unsettled := map[cluster.Nonce]bool{}
	for n, tokens := range holders {
		unasked := func(token cluster.Nonce) bool { return !slices.Contains(asked, Twin{v.ID, token, n.process}) }
		mayBeOneClient := n.tag != "" || n.process != 0 && slices.ContainsFunc(tokens, unasked) || n.boot != 0 && anyUnlisted[n.boot]
		for _, token := range tokens {
			unsettled[token] = unsettled[token] || mayBeOneClient && len(tokens) > 1
		}
	}
	t.EndWriters(v, true, func(w cluster.Writer) bool { return unsettled[w.Token] })
}

// ignoresItsTag reports whether a shared writer has a tag, but opened when only its identity named its client.
func (v *ClientRecord) ignoresItsTag() bool {
	return v.SharedWriter && v.kind == plainClient && !v.ByTag && cluster.TagOf(v.Identity) != ""
}

// settleTag takes the renewal of such a writer. It replaces the others like it that have its tag, earlier or later.
func (t Change) settleTag(r ClientTable, v Volume, at int) {
	r[at].ByTag = true
	var replaced []cluster.Writer
	for i, e := range r {
		if e.ignoresItsTag() && e.Volume == v.ID && !e.Departed() && r[at].client().has(e.Writer) {
			r[i].Ousted, replaced = true, append(replaced, e.Writer)
		}
	}
	t.EndWriters(v, true, func(w cluster.Writer) bool { return slices.ContainsFunc(replaced, w.Is) })
}
