package wire

import (
	"math"
	"slices"
	"time"

	"causeway/internal/cluster"
)

// Opening counts the times that an attach's first client has come, or its last has gone.
// So of two that it has told to different gateways, the higher is the later.
type Opening uint64

// Stopped is the Opening of an attach that has ended.
const Stopped Opening = math.MaxUint64 - 1

// Open reports whether the attach had a client.
func (o Opening) Open() bool { return o%2 == 1 }

// LastWords asks a gateway, from level 7, for the LastWord of each attach of a volume.
type LastWords struct {
	Volume cluster.VolumeID
	// Forget first drops those that had it open. An attach that lives says so again with its next heartbeat.
	Forget bool `cbor:",omitempty"`
	// Only, unless empty, limits that to some credentials.
	Only []string `cbor:",omitempty"`
}

// LastWord is the last that a gateway has heard from an attach, and how long ago.
type LastWord struct {
	Volume         cluster.VolumeID
	Identity       string
	Process, Place cluster.Nonce
	Opening        Opening
	Age            time.Duration
	// Busy means that it was not Idle. That is all that an attach of c42e6f0d tells, which counts no Opening.
	Busy bool `cbor:",omitempty"`
}

// Follows reports whether one attach, if it spoke later, shows that another has ended. One with no Place may have been anywhere.
func (w LastWord) Follows(earlier LastWord) bool {
	return w.Identity == earlier.Identity && (w.Place == earlier.Place || earlier.Place == 0)
}

// Open reports whether the attach had a client.
func (w LastWord) Open() bool { return w.Opening.Open() || w.Opening == 0 && w.Busy }

// Forgets reports whether a word is to be dropped.
func (q *LastWords) Forgets(w LastWord) bool {
	return q.Forget && w.Open() && (len(q.Only) == 0 || slices.Contains(q.Only, w.Identity))
}

// LastWordKept is how long a gateway keeps one: as long as a client may sleep.
const LastWordKept = 7 * 24 * time.Hour
