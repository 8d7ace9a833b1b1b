package wire

import "causeway/internal/cluster"

// HedgeSize is the length of the header of KindHedge: an IO that is a Read, and then the highest agreed head that its
// sender knows. The IO's Joined names the secondary's process. The reply is as a primary's. Before level 8 its Receipt is zero.
const HedgeSize = IOSize + HeadSize

// TrailerSize is the length of what ends the header of a server's good reply to a read or write: an agreed head, and a Receipt.
//
// A head is agreed once every required copy has it on disk, so that no failover can take it back. A Receipt's is too,
// but moves only with clients' writes, and is held against copies that lack it. This one only lets a secondary answer reads.
const TrailerSize = HeadSize + ReceiptSize

// ParseAgreed returns the agreed head in a reply's header. Too few bytes give the zero Head.
func ParseAgreed(b []byte) cluster.Head {
	if len(b) < TrailerSize {
		return cluster.Head{}
	}
	return ParseHead(b[len(b)-TrailerSize:])
}

// Stands asks one manager whether a server's records of some units still stand.
type Stands struct {
	Cluster cluster.Nonce
	Joined  cluster.Epoch
	Units   []UnitAt
}

// UnitAt names a record of a unit.
type UnitAt struct {
	_     struct{} `cbor:",toarray"`
	Unit  cluster.UnitID
	Epoch cluster.Epoch
}

// Stood answers Stands. A record stands if most of the Voters say so, under one Roster.
type Stood struct {
	Roster uint64
	Voters int
	Stands []bool // for each of the Units
}
