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

// Resettle has a shared volume's writers register again, if their handshakes may have taken one client for two.
func (t Change) Resettle(v Volume) {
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
		mayBeOneClient := n.tag != "" || n.process != 0 || n.boot != 0 && anyUnlisted[n.boot]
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
