package member

import "causeway/internal/cluster/wire"

// quorumLevel is the first at which every manager and gateway knows wire.KindLatest.
//
// A server that is cut off cannot tell whether the cluster has reached it. So it needs a quorum below that level too,
// where a node of the last release, which answers wire.Denied, counts as agreeing. The level is raised only once every manager
// and gateway has restarted on a later release. Whoever denies the call after that has itself been cloned or put back.
const quorumLevel = 7

// vote is one node's agreement to a wire.Latest. Only a manager that knows that call says which voters it is one of.
type vote = wire.Granted

// ballot counts the votes of the managers, or of the gateways.
type ballot struct {
	asked int
	votes map[vote]int
}

func newBallot(asked int) ballot { return ballot{asked, map[vote]int{}} }

// add reports whether most now agree. A vote that names no voters counts among those that were asked, and among any that another names.
func (b ballot) add(v vote) (carried bool) {
	b.votes[v]++
	unnamed := b.votes[vote{}]
	for among, count := range b.votes {
		if among.Voters > 0 && count+unnamed > among.Voters/2 {
			return true
		}
	}
	return unnamed > b.asked/2
}
