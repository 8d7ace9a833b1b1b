package member

import "causeway/internal/cluster/wire"

// vote is one node's agreement to a wire.Latest. Only a manager says which voters it is one of.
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
