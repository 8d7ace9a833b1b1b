package attach

import (
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// maxReceiptsPerBeat bounds the receipts in one heartbeat.
const maxReceiptsPerBeat = 1024

// storedReceipts is the receipts that an attach has left with one process of one gateway.
type storedReceipts struct {
	joined cluster.Epoch // names that process
	left   wire.Receipts
}

// taken notes that a gateway's process has taken some receipts, and reports whether it may lack older ones.
func (dep *storedReceipts) taken(joined cluster.Epoch, sent wire.Receipts) (more bool) {
	if joined != dep.joined || dep.left == nil {
		more = len(dep.left) > 0
		*dep = storedReceipts{joined, wire.Receipts{}}
	}
	for id, r := range sent {
		dep.left[id] = r
	}
	return more || len(sent) == maxReceiptsPerBeat
}
