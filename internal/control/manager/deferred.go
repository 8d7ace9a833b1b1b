package manager

import (
	"cmp"
	"slices"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// A holder waives its deferred drops when their partner returns. But it may never have had the answer that granted them.
// Their units would then depend on that one server for good, so the leader enacts such drops, and the partner rejoins.

// waiverWait is ample for a holder to waive a drop.
const waiverWait = 20 * time.Second

// enactForgotten runs for the whole term.
func (l *leader) enactForgotten() {
	var before map[placement.Ref]cluster.Epoch
	for wait.Sleep(l.ctx, waiverWait) {
		var forgotten []placement.Ref
		needless := l.needlessDeferrals()
		for ref, granted := range needless {
			if before[ref] == granted {
				forgotten = append(forgotten, ref)
			}
		}
		before = needless
		slices.SortFunc(forgotten, func(a, b placement.Ref) int { return cmp.Compare(a.Unit, b.Unit) })
		for refs := range slices.Chunk(forgotten, entryClaims) {
			if _, err := l.propose(l.ctx, &placement.Command{Enact: refs}); err != nil {
				l.cfg.Log.Debug("deferred drops were not enacted", "error", err)
			}
		}
	}
}

// needlessDeferrals returns the epoch of each deferred drop whose partner is not down.
func (l *leader) needlessDeferrals() map[placement.Ref]cluster.Epoch {
	needless := map[placement.Ref]cluster.Epoch{}
	l.Survey(func(s *placement.State) {
		for u := range s.EachDeferred() {
			if !s.Node(u.Deferred.Partner).Down {
				needless[u.Ref()] = u.Deferred.Granted
			}
		}
	})
	return needless
}
