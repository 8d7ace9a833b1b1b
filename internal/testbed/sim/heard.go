package sim

import (
	"sync"

	"causeway/internal/cluster"
)

// heard stands in for the folder in which one workstation's attaches keep revocations.
type heard struct {
	lists       *sync.Map
	workstation string
}

type heardKey struct {
	workstation, gateway string
	in                   cluster.Nonce
}

func (h heard) Recall(in cluster.Nonce, gateway string) cluster.Revocations {
	saved, _ := h.lists.Load(heardKey{h.workstation, gateway, in})
	list, _ := saved.(cluster.Revocations)
	return list
}

func (h heard) Keep(in cluster.Nonce, gateway string, list cluster.Revocations) error {
	h.lists.Store(heardKey{h.workstation, gateway, in}, list)
	return nil
}
