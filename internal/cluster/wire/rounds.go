package wire

// Rounds says who exchanges receipts with the managers for a request. member/rounds.go has the rule.
type Rounds uint8

const (
	// AtLevel7 is what an attach sends, or a gateway of the last release that has yet to hear of level 8.
	// It is served like ByServer, but its reply has no Note.
	AtLevel7 Rounds = iota
	// ByServer has the copy ask the managers before it begins, and tell them before it answers.
	ByServer
	// ByGateway says that the gateway has asked, and will tell, as far as the request needs that.
	ByGateway
)

// Note is the byte that follows the Timed, if there is one, in a good reply to a request that is not AtLevel7.
type Note uint8

const (
	// NeverReverted says that the server of each current copy has never_put_back, so that a request ByServer makes no round.
	NeverReverted Note = 1 << iota
	// WroteLast says that the unit's last write is of the generation that a read names.
	WroteLast
	// The next bit is taken: dae66154's servers set it for readers of a volume with no owner.
)

// CutNote decodes a Note from the start of b, and returns the rest.
func CutNote(b []byte) (_ Note, rest []byte) {
	if len(b) == 0 {
		return 0, nil
	}
	return Note(b[0]), b[1:]
}

// Covers reports whether r proves all that another receipt does, given that one process has had both from the unit's copies.
// One of a later term or epoch may be of another history even then.
func (r Receipt) Covers(other Receipt) bool {
	return r.Since == other.Since && r.Head.Epoch == other.Head.Epoch && r.Head.Seq >= other.Head.Seq
}

// Supersedes reports whether r is of a later term than another receipt, or higher in the same.
func (r Receipt) Supersedes(other Receipt) bool {
	return r.Since > other.Since || r.Since == other.Since && r.Head.Compare(other.Head) > 0
}
