package placement

import (
	"maps"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Saving is what the servers' catalogs need for an operator's request to outlast the log.
type Saving struct {
	wire.Save
	// Epoch is what a server must have applied first. The description has the effects of later requests too,
	// and a catalog that had those without their keys would let a repeat act twice.
	Epoch cluster.Epoch
	// Affected are the servers whose copies it changed. No other catalog can speak for those.
	Affected []cluster.NodeID
	// Holders are the servers of its volume, which save the description anyway.
	Holders []cluster.NodeID
}

// Saving returns nil if the log has not had the request, or no server takes word from it.
func (s *State) Saving(request cluster.Nonce) *Saving {
	a := s.answerTo(request)
	if a == nil || s.p.Restoring {
		return nil
	}
	saving := &Saving{Save: wire.Save{Done: a.done()}, Epoch: a.Epoch}
	if saving.Done.Refused {
		return saving
	}
	saving.Affected = s.affected(request, saving.Done.Epoch)
	if v := s.volumes[saving.Done.Volume]; v != nil {
		saving.Volume = &wire.Described{Description: s.description(v), At: s.p.Epoch}
		saving.Epoch = s.p.Epoch
		for _, u := range v.Records {
			saving.Holders = append(saving.Holders, u.Copies()...)
		}
		saving.Holders = distinct(saving.Holders)
	}
	return saving
}

// affected returns the servers whose copies a recent request changed in an epoch.
func (s *State) affected(request cluster.Nonce, e cluster.Epoch) []cluster.NodeID {
	if since := s.history.epochsAfter(e - 1); len(since) > 0 && since[0].epoch == e && since[0].request == request {
		return slices.Sorted(maps.Keys(since[0].byServer))
	}
	return nil
}
