package gateway

import (
	"maps"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// A volume in the trash may come back, and its copies may restart meanwhile. So a gateway is a witness for it as for any other,
// though it has neither its access lists nor its routes. An attach's receipts have a MAC, and need no list. A server's are
// not, and without a route nothing shows that the unit is its own, so they are given back to that server alone.

// maxStoredReceipts bounds the receipts that one server may store for the trash.
const maxStoredReceipts = 1 << 19

// trash is what a gateway keeps for the volumes in it. The dispatcher's lock guards it.
type trash struct {
	volumes map[cluster.VolumeID]bool
	// unshown has the attaches' receipts that the units' copies may not have seen.
	unshown receipts
	stored  map[string]receipts // by server
}

func newTrash() trash {
	return trash{volumes: map[cluster.VolumeID]bool{}, unshown: receipts{}, stored: map[string]receipts{}}
}

func (t *trash) has(id cluster.UnitID) bool { return t.volumes[id.Volume()] }

// storeReceipts reports whether there was room for the receipt.
func (t *trash) storeReceipts(server string, id cluster.UnitID, r wire.Receipt) (kept bool) {
	if t.stored[server] == nil {
		t.stored[server] = receipts{}
	}
	_, known := t.stored[server][id]
	kept = known || len(t.stored[server]) < maxStoredReceipts
	if kept {
		t.stored[server].raise(id, r)
	}
	return kept
}

// follow takes a delta, and returns the unshown receipts of the volumes that have come back.
func (t *trash) follow(d *cluster.Delta) (back receipts) {
	if d.Full {
		clear(t.volumes)
	}
	for _, id := range d.DeletedVolumes {
		delete(t.volumes, id)
	}
	for _, v := range d.Volumes {
		delete(t.volumes, v.ID)
	}
	for _, id := range d.Trashed {
		t.volumes[id] = true
	}
	for _, stored := range t.stored {
		stored.dropDestroyed(d)
	}
	t.unshown.dropDestroyed(d)
	if len(d.Volumes) > 0 {
		back = maps.Clone(t.unshown)
		maps.DeleteFunc(back, func(id cluster.UnitID, _ wire.Receipt) bool { return t.has(id) })
		maps.DeleteFunc(t.unshown, func(id cluster.UnitID, _ wire.Receipt) bool { return !t.has(id) })
	}
	return back
}

// storeAttachReceiptsForTrash keeps those of an attach's receipts that are for volumes in the trash.
func (g *Gateway) storeAttachReceiptsForTrash(left receipts) {
	if len(left) == 0 {
		return
	}
	d := g.dispatcher
	d.mu.Lock()
	defer d.mu.Unlock()
	for id, signed := range left {
		if !g.trash.has(id) {
			continue
		}
		if r := g.member.View().ReceiptKey.Open(id, signed); r != (wire.Receipt{}) {
			d.receipts.raise(id, r)
			g.trash.unshown.raise(id, r)
		}
	}
}
