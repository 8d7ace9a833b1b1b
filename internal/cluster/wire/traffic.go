package wire

import (
	"cmp"
	"time"
)

// These messages say what clients get. Nothing is decided by them. Thousands may travel at once, so their fields have numbers for names.

// Served is what some clients have seen in some time. An attach passes it on to a gateway, which counts it as its own.
type Served struct {
	ReadBytes    int64 `cbor:"1,keyasint,omitempty"`
	WrittenBytes int64 `cbor:"2,keyasint,omitempty"`
	// Took counts the requests by the buckets of package traffic. Time is their whole time, and Longest the slowest one's.
	Took    [62]int64     `cbor:"3,keyasint,omitzero"`
	Time    time.Duration `cbor:"4,keyasint,omitempty"`
	Longest time.Duration `cbor:"5,keyasint,omitempty"`
	// Failed counts the errors by their Code.
	Failed [32]int64 `cbor:"6,keyasint,omitzero"`
	// Stalled is how long a connection has had requests, and no answer.
	Stalled time.Duration `cbor:"7,keyasint,omitempty"`
	// Unfinished counts the requests that were under way at the end.
	Unfinished int64 `cbor:"8,keyasint,omitempty"`
}

// ClientState is how a client has fared in the last few seconds. A higher one is worse.
type ClientState uint8

// The states.
const (
	ClientServed ClientState = iota
	// ClientBacklogged waits behind its own requests, so its waits are no Harm.
	ClientBacklogged
	ClientSlowed
	ClientFailing
)

// Use is a client's use of a volume.
type Use struct {
	Volume string `cbor:"20,keyasint,omitempty"`
	Client string `cbor:"21,keyasint,omitempty"`
}

// Compare orders by the names.
func (u Use) Compare(o Use) int {
	return cmp.Or(cmp.Compare(u.Volume, o.Volume), cmp.Compare(u.Client, o.Client))
}

// Rates are for each second.
type Rates struct {
	ReadBytes    int64 `cbor:"1,keyasint,omitempty"`
	WrittenBytes int64 `cbor:"2,keyasint,omitempty"`
	Requests     int64 `cbor:"3,keyasint,omitempty"`
}

// Bytes counts both ways.
func (r Rates) Bytes() int64 { return r.ReadBytes + r.WrittenBytes }

// Plus returns the sum of two.
func (r Rates) Plus(o Rates) Rates {
	return Rates{r.ReadBytes + o.ReadBytes, r.WrittenBytes + o.WrittenBytes, r.Requests + o.Requests}
}

// Activity is one Use at one gateway, in the last few seconds. A list of them answers KindActivity.
type Activity struct {
	Use
	Rates
	P99 time.Duration `cbor:"4,keyasint,omitempty"`
	// Longest includes a wait that has not ended.
	Longest time.Duration `cbor:"5,keyasint,omitempty"`
	// HeldUp is as in frontend.Session.
	HeldUp time.Duration `cbor:"6,keyasint,omitempty"`
	// Errors counts from when the client came to the gateway.
	Errors int64 `cbor:"7,keyasint,omitempty"`
	// Connections counts each attach as one.
	Connections int         `cbor:"8,keyasint,omitempty"`
	State       ClientState `cbor:"9,keyasint,omitempty"`
}

// Traffic is the sum of a gateway's Activities, for its reports.
type Traffic struct {
	Rates
	Longest time.Duration `cbor:"4,keyasint,omitempty"`
	// Clients counts the Uses that are connected. Failing counts those that the cluster has failed, and Slowed the others that it keeps waiting.
	Clients int `cbor:"5,keyasint,omitempty"`
	Failing int `cbor:"6,keyasint,omitempty"`
	Slowed  int `cbor:"7,keyasint,omitempty"`
	// Busiest moves BusiestBytes a second.
	Busiest      Use   `cbor:"8,keyasint,omitzero"`
	BusiestBytes int64 `cbor:"9,keyasint,omitempty"`
	// Harms is the Seq of the last Harm.
	Harms uint64 `cbor:"10,keyasint,omitempty"`
	// Connections counts each attach as one.
	Connections int `cbor:"11,keyasint,omitempty"`
}

// Late is the shortest wait that counts as Harm by itself.
const Late = 100 * time.Millisecond

// Harm is one second in which some of a gateway's clients got errors or late answers. A list of them answers KindHarm.
type Harm struct {
	// Seq counts from 1 in each process.
	Seq uint64 `cbor:"1,keyasint,omitempty"`
	// Age is how long ago the second ended.
	Age time.Duration `cbor:"2,keyasint,omitempty"`
	// Hurt has the worst off among so many Clients. Errors counts for them all.
	Hurt    []Hurt `cbor:"3,keyasint,omitempty"`
	Clients int    `cbor:"4,keyasint,omitempty"`
	Errors  int64  `cbor:"5,keyasint,omitempty"`
	// Longest is the longest wait of any.
	Longest time.Duration `cbor:"6,keyasint,omitempty"`
	// Serious means that a client was Failing or Slowed, and not only late once.
	Serious bool `cbor:"7,keyasint,omitempty"`
}

// Hurt is what one client has suffered.
type Hurt struct {
	Use
	Errors  int64         `cbor:"1,keyasint,omitempty"`
	Longest time.Duration `cbor:"2,keyasint,omitempty"`
}

// WorstFirst is an order.
func WorstFirst(a, b Hurt) int {
	return cmp.Or(cmp.Compare(b.Errors, a.Errors), cmp.Compare(b.Longest, a.Longest), a.Compare(b.Use))
}
