package wire

import "causeway/internal/cluster"

// Calls to a unit's deputy, from level 8. It also answers KindConfirm.
const (
	KindOpenLog Kind = 53 // from the primary, with an OpenLog
	KindLog     Kind = 54 // from the primary, with an Apply
	KindTakeLog Kind = 55 // from a copy that lacks the log's changes, with a TakeLog
	// These two, from level 9, ask what is to become of some closed logs. The reply is a list of LogFate.
	KindShowLogs  Kind = 56 // from a former deputy to the leader, with a list of ClosedLog
	KindWeighLogs Kind = 57 // from the leader to a primary, with a WeighLogs
)

// OfferLog, from level 9, names the keeper of a closed log as a deputy that gives no relief: see cluster.Deputy.MayBeShort.
// The leader makes it in the keeper's name. The claim's Since is the epoch that first named the deputy.
const OfferLog ChangeKind = Lead + 1

// A mark tells a copy's history, up to its head, from any other. It has the fields of a Receipt: see replica/catchup.go.

// OpenLog starts a session with a deputy. The refusal Fenced means that a relief has shut the primary out of this epoch.
// NoSpace and Denied mean that the deputy will take no more changes.
type OpenLog struct {
	Session Session
	// Epoch is that of the primary's record, which is in Record.
	Epoch  cluster.Epoch
	Record *Signed
	// From is the mark at which the log begins, unless it has begun already.
	From Receipt
}

// LogOpened answers OpenLog, once all of the log is durable.
type LogOpened struct {
	// End is the mark after the log's last change.
	End    Receipt
	Record *Signed `cbor:",omitempty"` // with Stale, the newer record
	// Unrelieved may go with a refusal. It is an epoch that the deputy had applied before it found that it had given no relief from this log.
	Unrelieved cluster.Epoch `cbor:",omitempty"`
	// NeverReverted is as in Opened.
	NeverReverted bool `cbor:",omitempty"`
}

// TakeLog asks a deputy for the changes that follow a head. The reply is a LogPage, and its body is a run of LoggedChange.
type TakeLog struct {
	Unit cluster.UnitID
	// Epoch and Record are the asker's, and Joined names its process.
	Epoch  cluster.Epoch
	Record *Signed
	Joined cluster.Epoch
	After  cluster.Head
	// Shut has the deputy first end the primary's session, and take no other in this epoch.
	Shut bool `cbor:",omitempty"`
	// Closed, from level 9, asks for the log of the record's FormerDeputy.
	Closed bool `cbor:",omitempty"`
	// Meeting, from level 9, is the head of a restarted primary that asks its dropped copy. That answers from its tail, with its mark as End.
	Meeting *cluster.Head `cbor:",omitempty"`
}

// LogPage answers TakeLog.
type LogPage struct {
	// End is as in LogOpened. It is zero if the deputy has no log.
	End Receipt
	// Joined names the deputy's process.
	Joined cluster.Epoch
	// InDoubt is set, from level 9, if damage may have cut acknowledged changes from the log's end.
	InDoubt bool `cbor:",omitempty"`
}

// LogEnd is how far a unit's log had come.
type LogEnd struct {
	Unit  cluster.UnitID
	Named cluster.Epoch
	End   Receipt
}

// ClosedLog is a log whose deputy's term is over.
type ClosedLog struct {
	LogEnd
	// Bypassed is set if a restarted primary may have gone on without taking it.
	Bypassed bool `cbor:",omitempty"`
}

// WeighLogs tells a primary of the closed logs that a server keeps of its units.
type WeighLogs struct {
	Keeper cluster.NodeID
	Logs   []ClosedLog
}

// LogFate says what a unit needs of a closed log. A log that has none in an answer is needed.
type LogFate struct {
	Unit  cluster.UnitID
	Named cluster.Epoch
	// Primary may read the log.
	Primary cluster.NodeID
	Need    LogNeed `cbor:",omitempty"`
}

// LogNeed says how much a unit needs a closed log.
type LogNeed uint8

const (
	// LogNeeded means that the log may be the last to have some write.
	LogNeeded LogNeed = iota
	// LogYields means that the managers know no such unit. The log may go if a live one needs its space.
	LogYields
	// LogNeedless means that two current copies serve, and have every block that the log could give.
	LogNeedless
)

// LoggedChange is a change as a deputy keeps it.
type LoggedChange struct {
	// Before is the mark that it follows, and Term the one that ordered it.
	Before Receipt
	Term   cluster.Epoch
	Apply
	Data []byte
}

// loggedFixed is the length of the fields that come before the Apply: Before, Term, and the lengths of the Apply and of Data.
const loggedFixed = ReceiptSize + 16

// AppendHeader encodes all of the change but its Data, which must follow.
func (c *LoggedChange) AppendHeader(b []byte) []byte {
	b = le.AppendUint64(c.Before.Append(b), uint64(c.Term))
	b = le.AppendUint32(le.AppendUint32(b, uint32(ApplySize+len(c.Detail))), uint32(len(c.Data)))
	return c.Append(b)
}

// LoggedSize returns the length that the change at the start of b gives for itself, unless b is too short to say.
func LoggedSize(b []byte) (size int64, known bool) {
	if len(b) < loggedFixed {
		return 0, false
	}
	return loggedFixed + int64(le.Uint32(b[ReceiptSize+8:])) + int64(le.Uint32(b[ReceiptSize+12:])), true
}

// Cut decodes the change at the start of b, and returns what follows it. Detail and Data alias b.
func (c *LoggedChange) Cut(b []byte) (rest []byte, code Code) {
	if len(b) < loggedFixed {
		return nil, Invalid
	}
	c.Before, c.Term = ParseReceipt(b[:ReceiptSize]), cluster.Epoch(le.Uint64(b[ReceiptSize:]))
	header, data := int64(le.Uint32(b[ReceiptSize+8:])), int64(le.Uint32(b[ReceiptSize+12:]))
	if b = b[loggedFixed:]; int64(len(b)) < header+data {
		return nil, Invalid
	}
	c.Data = b[header : header+data]
	return b[header+data:], c.Parse(b[:header])
}
