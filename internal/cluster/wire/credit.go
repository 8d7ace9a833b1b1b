package wire

import "time"

// A gateway asks a unit's primary for credits; see package fair.
const (
	KindCredit Kind = 190 // with a CreditAsk, answered by a Credit when there is room
	KindSpent  Kind = 191 // with a CreditAsk that is Spent
)

// CreditAsk is a request for a credit, or the return of one.
type CreditAsk struct {
	_             struct{} `cbor:",toarray"`
	Writes, Spent bool
	Client        uint64
	Use           int64
	Ticket        uint64
	Took          time.Duration
}

// Credit lets a client send one piece.
type Credit struct {
	_      struct{} `cbor:",toarray"`
	Ticket uint64
	Bytes  int64
	At     int64 // on the server's clock
}

func init() { callers[KindCredit], callers[KindSpent] = gateways, gateways }
