package cluster

import (
	"fmt"
	"slices"
)

// SetID is an archive's ID in the upper half, and the set's index in the lower.
type SetID uint64

// SetOf names an archive's set.
func SetOf(archive VolumeID, index int) SetID { return SetID(UnitOf(archive, index)) }

// Archive returns the archive that the set is part of.
func (s SetID) Archive() VolumeID { return VolumeID(s >> 32) }

// Index returns the set's position in its archive.
func (s SetID) Index() int { return int(uint32(s)) }

func (s SetID) String() string { return fmt.Sprintf("%d/%d", s.Archive(), s.Index()) }

// A shard's index in a store is shardMark, then its set's index, and then shardBits for its own. No volume has so many units.
const shardMark, shardBits = 1 << 31, 4

// Shard returns the unit under which a server stores one of the set's shards.
func (s SetID) Shard(shard int) UnitID {
	return UnitID(s.Archive())<<32 | shardMark | UnitID(s.Index()<<shardBits|shard)
}

// IsShard reports whether a store's unit is an archive's shard.
func (u UnitID) IsShard() bool { return u&shardMark != 0 }

// Shard undoes SetID.Shard.
func (u UnitID) Shard() (_ SetID, shard int) {
	index := int(uint32(u) &^ shardMark)
	return SetOf(u.Volume(), index>>shardBits), index % (1 << shardBits)
}

// Digest stands for a shard's content. Package archive/code defines it.
type Digest uint64

// ShardSet is the log's record of a set. A value is never changed, and each new one takes a new Epoch.
type ShardSet struct {
	ID    SetID
	Epoch Epoch
	// Servers has one for each shard. Zero means that a restore found none.
	Servers []NodeID
	// Digests is empty until the set has been encoded, and then never changes. A server is believed only about a shard that matches.
	Digests []Digest `cbor:",omitempty"`
	// Dated is the epoch of the Digests, or of a later restore.
	Dated Epoch `cbor:",omitempty"`
	// Checked is set once all the shards have been read back, and compared with the snapshot.
	Checked bool `cbor:",omitempty"`
	// Data is the bytes of the data shards, and Stored those of all. They are estimates until there are Digests.
	Data, Stored int64
	Moves        []ShardMove `cbor:",omitempty"`
	// Moved is the epoch at which a move last started or ended, or zero. Its cooldown runs as a unit's does.
	Moved Epoch `cbor:",omitempty"`
}

// ShardMove has a Target build a shard, in order to take its server's place.
type ShardMove struct {
	ShardAt
	Cause ShardCause
}

// ShardAt is one of a set's shards, on a server.
type ShardAt struct {
	Shard  int
	Server NodeID
}

// ShardCause is why a shard moves.
type ShardCause string

// The causes.
const (
	ShardLost      ShardCause = "lost"      // its server's disk is lost
	ShardFound     ShardCause = "found"     // its server cannot serve it, and a former one still has it
	ShardCramped   ShardCause = "no-room"   // its server has no room to build it
	ShardRebuild   ShardCause = "rebuild"   // its server has long been down, or its disk has hung
	ShardApproved  ShardCause = "approved"  // an operator has approved the evacuation of its rack
	ShardDrain     ShardCause = "drain"     // an operator drains its server
	ShardEvacuate  ShardCause = "evacuate"  // a server verdict or a slow one has stood
	ShardSpread    ShardCause = "spread"    // its machine or its rack has too many of the set
	ShardRebalance ShardCause = "rebalance" // its server is much fuller than another
)

// Cools reports whether the cause rests on the leader's judgement alone, so that the cooldown applies.
// Too many shards in one rack are a fact, and their move cannot flap, so from level 9 that move does not wait.
func (c ShardCause) Cools(level Level) bool {
	return c == ShardRebuild || c == ShardEvacuate || c == ShardRebalance || c == ShardSpread && level < 9
}

// Loss reports whether the shard cannot be read where it is. Only such moves run beside another of their set.
func (c ShardCause) Loss() bool {
	return c == ShardLost || c == ShardFound || c == ShardCramped || c == ShardRebuild || c == ShardApproved
}

// Code returns its archive's.
func (s *ShardSet) Code() Code { return Code(len(s.Servers) - Parity) }

// Encoded reports whether the set has its Digests.
func (s *ShardSet) Encoded() bool { return len(s.Digests) > 0 }

// Room returns the bytes of its largest shards, which are those of parity.
func (s *ShardSet) Room() int64 { return (s.Stored - s.Data) / Parity }

// MoveOf returns a shard's move, or the zero one.
func (s *ShardSet) MoveOf(shard int) (_ ShardMove, moves bool) {
	if i := slices.IndexFunc(s.Moves, func(m ShardMove) bool { return m.Shard == shard }); i >= 0 {
		return s.Moves[i], true
	}
	return ShardMove{}, false
}

// Places reports whether a server has a shard, or is to have it after a move.
func (s *ShardSet) Places(at ShardAt) bool {
	move, _ := s.MoveOf(at.Shard)
	return at.Server != 0 && at.Shard < len(s.Servers) && (s.Servers[at.Shard] == at.Server || move.Server == at.Server)
}

// Holders lists the servers and the moves' targets.
func (s *ShardSet) Holders() []NodeID {
	holders := without(slices.Clone(s.Servers), 0)
	for _, m := range s.Moves {
		holders = append(holders, m.Server)
	}
	return holders
}
