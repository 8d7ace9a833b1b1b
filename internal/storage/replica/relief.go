package replica

import (
	"slices"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/storage/store"
)

// Two copies take a deputy's log (deputy.go). The dropped one does so to relieve a primary that has failed.
// And a primary that has restarted does so before it leads, as it would compare itself with a partner (meeting.go).
//
// # Why a copy that relieves has every acknowledged write
//
// It applies a change only if its own mark is the one that the change follows: head, term and salt. So it stays a prefix of the
// primary's history, as in a catch-up (catchup.go). The gate (gate.go) and the way of its return (return.go) keep it one. Once the deputy has shut the primary
// out, the log's end is final in this epoch. The copy is whole if it has reached that end. It is also whole if it is
// trusted and the log has no change from the epoch that named the deputy, since the primary has then answered nothing.
//
// The request may commit at any time in this epoch. So the copy takes no session until the next, which a primary that lives asks for.
// It obeys the rules of any drop too: see limit.go.
//
// A deputy that has restarted may be on an old disk. Its log counts only once an operator has given the primary's disk
// up, and the copy then checks itself like any restarted one (trust.go). A log whose end is in doubt gives no relief at all.
// The copy still applies what that log has, so that an operator who accepts the copy loses no more than the rest. So does one that is no prefix: see salvage.go.

// TakeLog is an Output. The caller asks for as long as AwaitsPage holds, and gives the answer to LogTaken.
// The copy asks on while earlier pages wait for its disk, so that they share a sync. It is for the caller to bound those.
type TakeLog struct {
	To  cluster.NodeID
	Msg wire.TakeLog
	// Returning is set if the primary works, so that no client waits for the page.
	Returning bool
	// Unpaid is then the part of the last page that counts as a resync's bytes do. The caller may wait for that, and ask AwaitsPage.
	Unpaid int
	// attempt tells the answer to this request from those to earlier ones.
	attempt int
	// recalls is set if the copy's disk has the first changes that it asks for. See recall.go. For salvages, see salvage.go.
	recalls, salvages bool
}

func (TakeLog) output() {}

// longestReliefPause bounds the pause after a relief that was not granted. Each costs a primary that lives an entry of the log.
const longestReliefPause = 4 * time.Second

// taking is how far a copy has come with the log, in this epoch and since its last session.
type taking uint8

const (
	// behindLog lasts until the copy has all that the deputy had at its last answer.
	behindLog taking = iota
	levelWithLog
	// whole means that the deputy has since shut the primary out, and the copy has all that it needs.
	whole
	// apartFromLog means that the log is of no use to this copy.
	apartFromLog
)

// relief takes the deputy's log.
type relief struct {
	*env
	local    *local
	trust    *trust
	receiver *receiver

	state taking
	// asking is set while the answer to the last attempt is awaited.
	asking  bool
	attempt int
	// awaitsEntry is set if the log was of no use only because its primary had yet to enter it, and may still.
	awaitsEntry bool
	// givenBy names the deputy's process that gave the last page.
	givenBy cluster.Epoch
	// restarted is set if the deputy's answer came from another process than the record names.
	restarted bool
	// lacksReceipt is set once a manager has shown a write that the whole copy lacks. Its requests are then not sent.
	lacksReceipt bool
	// shut is set once the deputy has been asked to shut the primary out. pause follows an epoch in which it was.
	shut      bool
	pause     time.Duration
	notBefore time.Time
	// returning is set once the copy has put off a session. See return.go.
	returning bool
	// askedToReturn is the purpose of the last attempt. Those have brought so many bytes, of which the last page's are unpaid.
	askedToReturn bool
	taken         int64
	unpaid        int
	// added is as in the primary's last Open. The copy has yet to take free bytes of that.
	added, free int64
	// lacksSpace is set if the last page did not fit on this disk.
	lacksSpace bool
	meeting    meeting
	recall     recall
	salvage    salvage
	primarys   primaryHistory
}

// purpose is why the log is asked for.
type purpose uint8

const (
	toLead purpose = iota
	// toShut also has the deputy shut the primary out.
	toShut
	toReturn
	// toMeet asks the dropped copy, and not the deputy.
	toMeet
	toRecall
	toSalvage
)

// forget runs when the copy takes a newer record, or a session.
func (t *relief) forget() {
	t.state, t.asking, t.lacksReceipt, t.notBefore = behindLog, false, false, time.Time{}
	t.returning, t.lacksSpace, t.meeting, t.taken, t.unpaid = false, false, meeting{}, 0, 0
	t.recall, t.added, t.free = recall{}, 0, 0
	t.salvage.goOn(t.rec.Deputy)
	if !t.rec.MayRelieve(t.Self) {
		t.pause = 0
	} else if t.shut {
		t.pause = min(max(2*t.pause, reopenSoon), longestReliefPause)
		t.notBefore = t.now.Add(t.pause)
	}
	t.shut = false
}

// reviewDeputy runs at each step. A log that was of no use may be after the deputy's next start, which may be on its right disk.
func (t *relief) reviewDeputy() {
	if t.state != apartFromLog || !t.rec.MayRelieve(t.Self) && !t.isOnOldDisk() {
		return
	}
	if deputy := t.Host.Node(t.rec.Deputy.Server); deputy != nil && deputy.Joined > t.givenBy {
		t.state, t.givenBy = behindLog, deputy.Joined
		t.salvage.goOn(t.rec.Deputy)
	}
}

// takeToRelieve runs at each step while there is cause to relieve the primary. It reports whether the log may be asked.
// A salvage undoes part of a refill, so it waits until the primary is gone.
func (t *relief) takeToRelieve(primaryIsGone bool) bool {
	switch {
	case t.mustSalvage() && primaryIsGone:
		t.takeToSalvage()
	case t.mayBeHalfFilled():
	case t.receiver.following != nil && t.receiver.lastEpoch >= t.rec.Epoch && !t.Host.HearsLeader():
		// Asking for the log ends the session. A primary that has asked to have this copy counted could then not go on without a leader.
		t.wantTick()
	case t.state == behindLog, t.state == apartFromLog && t.awaitsEntry:
		t.ask(toLead)
	case t.state == levelWithLog && t.restarted && (!t.rec.Deputy.PrimaryGivenUp || t.rec.Deputy.MayBeShort):
	case t.state == levelWithLog && t.mustRecall():
		t.ask(toRecall)
	case t.state == levelWithLog && !t.Host.HearsLeader(): // with none, a primary that is shut out could not go on either
		t.wantTick()
	case t.state == levelWithLog:
		t.ask(toShut)
	case t.state == whole:
		return t.stored()
	}
	return false
}

// mayBeHalfFilled reports whether a copy with no head may hold anything but a unit that was never written.
// An empty one can take a log that begins with the unit's first change, unless an accepted loss has begun the count anew.
func (t *relief) mayBeHalfFilled() bool {
	l, id := t.local, t.rec.ID
	if t.trust.trusted || l.head != (cluster.Head{}) {
		return false
	}
	isEmpty := l.durable == l.submitted && t.Store.Reached(id) == cluster.Head{} && len(t.Store.LayerBytes(id)) == 0 && l.layers.IsZero()
	return !isEmpty || t.rec.Accepted != 0
}

// TakesLog reports whether the copy may yet gain writes from the deputy's log, if it is left to relieve the primary.
// One that has yet to hear of the log may.
func (r *Replica) TakesLog() bool {
	t := &r.relief
	switch {
	case !t.rec.HasDeputy():
		return !t.Store.Usage().Failed
	case t.isOnOldDisk():
		return t.gainsOnOldDisk() || t.local.durable < t.local.submitted && !t.Store.Usage().Failed
	case !t.rec.MayRelieve(t.Self) || t.Store.Usage().Failed:
		return false
	case t.mustSalvage():
		return true
	case t.state == behindLog:
		return !t.mayBeHalfFilled()
	}
	mayGrow := t.state == levelWithLog && !t.restarted // until the primary is shut out
	return mayGrow || t.local.durable < t.local.submitted
}

// cannotRelieve reports whether the copy has taken what it can, and has found that this is too little to take over.
// One that has yet to get an answer, from its deputy or from the managers, has found nothing, however long it has waited.
func (r *Replica) cannotRelieve() bool {
	t := &r.relief
	if !t.rec.MayRelieve(t.Self) || r.TakesLog() {
		return t.isOnOldDisk() && !r.TakesLog()
	}
	mayShut := t.state == levelWithLog && t.rec.Deputy.PrimaryGivenUp && !t.rec.Deputy.MayBeShort
	isOnItsWay := mayShut || t.state == whole && !t.lacksReceipt
	return !isOnItsWay || t.Store.Usage().Failed
}

// takeToLead runs at each step of a primary that has yet to lead, and reports whether it may.
func (t *relief) takeToLead() bool {
	if !t.trust.awaitsDeputy() {
		return true
	}
	switch {
	case t.state == behindLog:
		t.ask(toLead)
	case t.mustMeet() && !t.givesMeetingUp():
		t.ask(toMeet)
	case t.stored():
		t.trust.metDeputy, t.asking = true, false
		t.trust.judge()
	}
	return t.trust.metDeputy
}

// stored reports whether all that has been taken is on disk. A step follows each page's sync.
func (t *relief) stored() bool {
	if t.local.durable < t.local.submitted {
		t.wantTick()
	}
	return t.local.durable == t.local.submitted
}

func (t *relief) ask(why purpose) {
	var giver *cluster.Node
	msg := wire.TakeLog{Unit: t.rec.ID, Epoch: t.rec.Epoch, Record: t.rec.Signed, Joined: t.Joined, After: t.local.head, Shut: why == toShut}
	switch {
	case why == toMeet:
		giver, msg.After, msg.Meeting = t.Host.Node(t.rec.lastDropped()), t.meetAfter(), new(t.local.head)
	case why == toRecall:
		giver, msg.After = t.Host.Node(t.rec.Deputy.Server), t.recallAfter()
	case why == toSalvage:
		giver, msg.After, msg.Shut = t.Host.Node(t.rec.Deputy.Server), t.salvage.after, t.salvage.isAtEnd
	case t.rec.HasDeputy():
		giver = t.Host.Node(t.rec.Deputy.Server)
	default:
		giver, msg.Closed = t.Host.Node(t.rec.FormerDeputy.Server), true
	}
	if t.askedToReturn && why != toReturn { // that page may be waiting behind all background work
		t.asking = false
	}
	if t.asking || giver == nil || giver.Removed || !t.due(t.notBefore) {
		return
	}
	t.receiver.close()
	t.asking, t.attempt, t.shut = true, t.attempt+1, t.shut || msg.Shut
	t.askedToReturn = why == toReturn
	t.out.push(TakeLog{giver.ID, msg, why == toReturn, t.unpaid, t.attempt, why != toSalvage && msg.After != t.local.head, why == toSalvage})
}

// awaitsPageToLead reports whether a relief has nothing to decide until its page comes, which brings a step.
// Thousands of copies may wait in one line, so such a copy asks for no ticks.
func (t *relief) awaitsPageToLead() bool {
	return t.asking && !t.askedToReturn && t.rec.MayRelieve(t.Self)
}

// AwaitsPage reports whether the answer to a TakeLog is still of use.
func (r *Replica) AwaitsPage(asked TakeLog) bool {
	t := &r.relief
	return t.asking && asked.attempt == t.attempt && !t.dropped
}

// LogTaken ends a TakeLog.
func (r *Replica) LogTaken(now time.Time, asked TakeLog, code wire.Code, page wire.LogPage, changes []byte) {
	t := &r.relief
	if !r.AwaitsPage(asked) {
		return
	}
	t.now = now
	t.asking, t.taken = false, t.taken+int64(len(changes))
	var applied int
	if code == wire.OK && asked.salvages {
		code = t.salvagePage(page, changes, asked.Msg.Shut)
	} else if code == wire.OK && !asked.recalls {
		applied, code = t.applyAll(changes)
		t.lacksSpace = code == wire.NoSpace
	}
	t.unpaid = t.charge(len(changes))
	switch {
	case asked.Msg.Closed && code != wire.Busy:
		if code != wire.OK || applied == 0 {
			t.state = apartFromLog
		}
	case code == wire.OK && asked.salvages:
	case code == wire.OK && asked.recalls:
		t.takeRecalled(changes)
	case code == wire.NotFound && asked.recalls && !t.isPrimary(): // see recall.go
		t.recall = recall{isOver: true}
	case code == wire.OK && asked.Msg.Meeting != nil:
		t.weighTail(page.End, applied > 0)
	case code == wire.OK:
		t.weigh(page, asked.Msg.Shut, applied > 0)
		isDamaged := len(changes) == 0 && page.End.Head.Seq > t.local.head.Seq
		t.salvage.isApart = page.End.Head.Epoch >= t.rec.Deputy.Named && !isDamaged && !t.local.includes(page.End)
	case code == wire.Corrupt:
		t.state, t.awaitsEntry, t.salvage.isOver = apartFromLog, false, true
	case code == wire.Busy:
		t.notBefore = now.Add(reopenSoon)
	default:
		t.notBefore = now.Add(reopenLater)
	}
	r.Step(now)
}

// applyAll applies a page's changes, up to the first that does not follow the copy's mark.
func (t *relief) applyAll(changes []byte) (applied int, code wire.Code) {
	for rest := changes; len(rest) > 0 && code == wire.OK; applied++ {
		var c wire.LoggedChange
		if rest, code = c.Cut(rest); code != wire.OK || !isOrdered(c.Op) {
			return applied, wire.Corrupt
		}
		if !sameMark(c.Before, t.local.mark()) || !t.rec.HasDeputy() && t.primaryMayLack(&c) {
			break
		}
		code = t.apply(&c, false)
	}
	if applied > 0 {
		_ = t.local.barrier(then{out: WantStep{}}) // if refused, a tick does as well
	}
	return applied, code
}

// copyOf returns a change's data for as long as the event lasts. So no whole page is kept for one change.
func (t *relief) copyOf(logged []byte) buf.Buf {
	data := buf.Get(len(logged))
	copy(data.B, logged)
	t.out.release(data)
	return data
}

func (t *relief) apply(logged *wire.LoggedChange, awaitsHeirs bool) wire.Code {
	c := Change{Apply: logged.Apply, Data: t.copyOf(logged.Data)}
	var op store.Op
	before := t.local.head
	t.local.writingTerm, t.local.tookLast = logged.Term, false // writes were acknowledged without this copy
	code := t.receiver.toOp(&c, &op)
	if op.PendingReplicas != nil && t.trust.awaitsDeputy() && t.local.listsReturning() { // that listing may be later than this change
		op.PendingReplicas = t.local.relisted(op.PendingReplicas, t.rec.lastDropped())
	}
	if code == wire.OK {
		code = t.local.submitOrGate(&op, then{}, awaitsHeirs)
	}
	if code == wire.OK {
		t.local.remember(before, &c.Apply, c.Data)
	}
	t.local.tookLast = false
	return code
}

// weigh takes what the deputy has said of its log, once the page's changes have been applied.
func (t *relief) weigh(page wire.LogPage, shut, advanced bool) {
	t.givenBy, t.restarted = page.Joined, page.Joined != t.rec.Deputy.Joined
	t.meeting.logEnd, t.meeting.logBegun = page.End.Head, page.End != wire.Receipt{}
	answered := page.End.Head.Epoch >= t.rec.Deputy.Named // the primary may have
	hasAll := answered && t.local.includes(page.End) || !answered && t.trust.trusted && !t.restarted
	countsAsRestarted := !hasAll && !answered && t.dropWasOnlyDeferred()
	level := (hasAll || countsAsRestarted) && !page.InDoubt
	t.awaitsEntry = !answered && !level && !t.restarted && !t.isPrimary()
	if answered && t.isPrimary() && (t.isOnOldDisk() || !level && !advanced) {
		t.showLogsEnd(page.End.Head)
	}
	switch {
	case level && shut:
		t.becomeWhole(!countsAsRestarted)
	case level:
		t.state = levelWithLog
	case advanced && t.state == apartFromLog:
		t.state = behindLog
	case !advanced:
		t.state = apartFromLog
		if t.awaitsEntry {
			t.notBefore = t.now.Add(reopenLater)
		}
	}
}

// dropWasOnlyDeferred reports whether a restarted copy may take over with a log that has no change. Its drop was deferred, and the
// deputy has kept running, so the primary has answered nothing without this copy. It is then as good as a current one that has restarted.
// Like that one, it goes on only once its partner's disk is known to be lost, and it must then reach every floor and receipt.
func (t *relief) dropWasOnlyDeferred() bool {
	d := t.rec.Deputy
	return d.WasDeferred && !t.restarted && !t.isPrimary() && (t.rec.Lost || d.PrimaryGivenUp) && t.local.head.Compare(d.PrimaryFloor) >= 0
}

// becomeWhole takes whether the log, or the copy's own memory, shows that its disk is not old.
func (t *relief) becomeWhole(isVouchedFor bool) {
	if t.local.head.Compare(t.trust.needed()) < 0 || t.restarted && !t.rec.Deputy.PrimaryGivenUp {
		t.state = apartFromLog
		return
	}
	t.state, t.local.tookLast = whole, false
	// The log lets it pass an unheard primary once that is given up.
	t.trust.trusted, t.trust.gateways = isVouchedFor && !t.rec.Deputy.PrimaryGivenUp, unasked
}

// includes reports whether the copy's history has passed through a mark. One term follows one history.
// A catch-up can carry a copy beyond the log's end, and into a later epoch or term of the same primary.
func (l *local) includes(mark wire.Receipt) bool {
	own, reached := l.mark(), l.head
	if later := l.terms.After(mark.Since); len(later) > 0 {
		reached = later[0].Inherited
	}
	isOwnTerm := func(t cluster.Term) bool { return t.Since == mark.Since }
	hadTerm := own.Since == mark.Since || own.Since > mark.Since && (mark.Since == mark.Head.Epoch || slices.ContainsFunc(l.terms, isOwnTerm))
	return sameMark(own, mark) || hadTerm && own.Head.Compare(mark.Head) > 0 && reached.Compare(mark.Head) >= 0 && !l.salts.contradict(mark)
}

// awaitsDeputy reports whether a primary that has restarted has yet to hear from its deputy.
func (t *trust) awaitsDeputy() bool {
	d := t.rec.Deputy
	if d == nil || t.trusted || t.metDeputy || !t.isPrimary() || d.Named > t.Joined || d.GivenUp || d.MayBeShort {
		return false
	}
	node := t.Host.Node(d.Server)
	return node == nil || !node.Removed
}

// watchToRelieve runs at each step of the copy that a deputy was named for.
func (v *failover) watchToRelieve() {
	if v.relief.awaitsPageToLead() {
		return
	}
	id := v.rec.Primary
	quick, slow := v.causesToRelieve(id)
	if quick == 0 && slow == 0 {
		v.relief.takeToReturn()
		return
	}
	isGone := slow == wire.Differs || slow == wire.Stalled || slow != 0 && v.Host.Node(id).Down
	if v.ails() || !v.relief.takeToRelieve(isGone) {
		return
	}
	for _, cause := range []wire.Cause{quick, slow} {
		if cause != 0 {
			claim := v.local.claimToDrop(id, cause)
			claim.Fence = v.fence().Horizon
			v.log.propose(Topic{wire.Degrade, cause, id}, claim)
		}
	}
}

// causesToRelieve returns a cause that needs no probers, and one that may. A primary that is only slow is left alone.
func (v *failover) causesToRelieve(id cluster.NodeID) (quick, slow wire.Cause) {
	node, awaited := v.Host.Node(id), !v.due(v.silentUntil)
	// A copy that returns from a cut finds the primary silent until their link has healed, so its own word is not enough.
	if node != nil && !awaited && v.expectsWrites() && v.Host.ToldOfSilence() {
		awaited = v.Host.Peer(id).Overdue()
	}
	switch {
	case node == nil:
		return 0, 0
	case v.rec.Lost || v.rec.Lacking || node.Failed:
		return 0, wire.Differs
	case !awaited && !node.Down:
		return 0, 0
	}
	if awaited {
		v.out.push(Probe{id})
	}
	// A relief that fails has still cost this copy its session, and may cost the primary its deputy.
	if primary := v.Host.Peer(id); awaited && primary.Overdue() && !primary.Wavers() && v.deputyFor(id) != 0 {
		quick = wire.MissedPing
	}
	if cause := v.causeToDrop(id, nil); cause == wire.Unreachable || cause == wire.Stalled {
		slow = cause
	}
	return quick, slow
}
