package policy

import (
	"slices"
	"sync"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
)

// reviewClosedLogs offers copies the logs that they await (placement/closed_logs.go). It also returns the logs that are gone,
// since their keepers report a working disk with none. One that turns up on another disk is listed again when it is shown.
func (b *Planner) reviewClosedLogs() (offers []placement.Change, gone []placement.UnitLog) {
	heads := sync.OnceValue(b.lostHeads)
	for _, keeper := range b.nodes(cluster.Server) {
		said, fresh := b.report(keeper)
		if !fresh {
			continue
		}
		isBare := !said.HasLogs && !said.DiskFailed
		knowsOfTermsEnd := func(u *placement.Unit) bool { // until then it may yet begin the log
			return b.Applied(keeper) >= u.Epoch || b.state.KnowsItsUnits(&keeper.Node, b.Applied(keeper))
		}
		offer := placement.Change{From: keeper.ID, Change: wire.Change{Joined: keeper.Joined, Kind: wire.OfferLog}, EitherCopy: true}
		for _, u := range b.state.KeptLogs(keeper.ID) {
			if isBare && knowsOfTermsEnd(u) {
				at := slices.IndexFunc(u.Closed, func(l placement.KeptLog) bool { return l.Server == keeper.ID })
				gone = append(gone, placement.UnitLog{Ref: u.Ref(), KeptLog: u.Closed[at]})
			} else if log := b.logToOffer(u, heads); log != nil && log.Server == keeper.ID {
				offer.Claims = append(offer.Claims, wire.Claim{Unit: u.ID, Epoch: u.Epoch, Since: log.Named})
			}
		}
		if len(offer.Claims) > 0 {
			offers = append(offers, offer)
		}
	}
	return offers, gone
}

// logToOffer spares a primary that is back, though its verdict still stands. Its writes would wait until it had dismissed the keeper again.
func (b *Planner) logToOffer(u *placement.Unit, heads func() lostHeads) *cluster.Deputy {
	if !u.MayLackLogged(u.Primary) && b.heardSinceDown(u.Primary) {
		return nil
	}
	for _, taker := range u.LogTakers() {
		if taker == u.Primary && !heads().hasOldCopy(u) {
			continue
		}
		if log := b.state.AwaitedLog(u, taker); log != nil && b.state.MayOfferLog(u, taker, log.Server, log.Named) {
			return log
		}
	}
	return nil
}

// tellCrampedLogs returns what the log lacks of the servers' reports on the room for their logs.
func (b *Planner) tellCrampedLogs() (news []placement.Switch) {
	for _, n := range b.nodes(cluster.Server) {
		if said, fresh := b.report(n); fresh && said.LogsCramped != n.LogsCramped && b.state.Level() >= cluster.ClosedLogsLevel {
			news = append(news, placement.Switch{Name: n.Name, On: said.LogsCramped})
		}
	}
	return news
}

// tendLogs returns the entry's parts that concern deputies' logs.
func (b *Planner) tendLogs() (reactions []placement.Reaction, offers []placement.Change) {
	offers, gone := b.reviewClosedLogs()
	if cramped := b.tellCrampedLogs(); len(gone)+len(cramped) > 0 {
		reactions = []placement.Reaction{{LogsGone: gone, LogsCramped: cramped}}
	}
	return reactions, offers
}
