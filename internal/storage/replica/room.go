package replica

import "causeway/internal/cluster/wire"

// A follower that cannot store a write is no longer equal to the primary, and the unit is on one copy
// until a resync. So the primary refuses a write for which a follower has no room. Every reply says how
// full the follower's disk is, but another program may have filled it since. So if there has been no
// reply lately, the primary asks before any but a small write.

// unaskedBytes is how much may be on its way to a follower that has not replied lately. Its ballast has that much room.
const unaskedBytes = 256 << 10

// room says whether every required copy has room for a write, or that they must be asked.
// An overwrite needs less room, since a file system on a full volume must be able to delete files.
func (p *primary) room(q *Request) (code wire.Code, ask bool) {
	from, to := q.hold.from, q.hold.to
	if usage := p.Store.Usage(); usage.Full && (usage.Spent || !p.local.stored(from, to)) {
		return wire.NoSpace, false
	}
	for _, f := range p.followers {
		if !f.required {
			continue
		}
		space := f.peer.Space()
		switch known := space.Recent || q.askedForRoom; {
		case !space.Full && (known || int64(f.backlog)+to-from <= unaskedBytes):
		case !space.Spent && p.local.stored(from, to):
		case known:
			return wire.NoSpace, false
		default:
			ask = true
		}
	}
	return wire.OK, ask
}

// askForRoom has a write keep its range, and wait among the reads for a confirmation.
// The replies say how full the followers are. It counts as unread, so the confirmation does
// not answer it: popRead sends it through admit again.
func (c *clients) askForRoom(q *Request) {
	q.askedForRoom, q.unread, q.number = true, true, c.primary.confirmRead()
	c.reads.Push(q)
	c.wantTick()
}
