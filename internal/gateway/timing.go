package gateway

import (
	"time"

	"causeway/internal/transport/timing"
)

// These follow from the table in package timing.
const (
	// reviewEvery is how often waiting pieces are looked at, so that none of the link's evidence waits longer to be used.
	reviewEvery = timing.Tick
	// restPerPiece makes reviews rarer when very many pieces are under way. A review holds the lock that every answer needs,
	// and spends a small part of this on each piece.
	restPerPiece = 2 * time.Microsecond
	// On a machine that is short of processors, every piece is slow, and a review spends most of that on each. So the rest
	// grows five times as fast until it is busyRest. Only a gateway with a backlog has so many pieces that this counts.
	busyRest = 3 * reviewEvery
	// A refused piece is sent again after its age divided by backoffShare, so a retry adds little to any stall.
	// maxBackoff bounds that, and with it how long after a heal a piece is still waiting.
	backoffShare, maxBackoff = 16, timing.Beat / 4
	// AskNextAfter is how long one gateway has to answer before the next is tried as well. It covers a handshake on a busy host.
	AskNextAfter = timing.Beat / 4
	// hintEvery is less than wire.HintHold, so that a hint is always waiting for the outcome.
	hintEvery = timing.Beat / 4
	// OpenWait bounds a handshake's wait to learn whether its client may write. It outlasts several elections.
	OpenWait = 5 * timing.Grace
	// LeaveWait is how long a connection's close waits for the log to hear of it.
	LeaveWait = OpenWait / 3
	// forgetAfter is how long idle flows and logged failures are remembered.
	forgetAfter = 6 * timing.Memory

	beatEvery, grace = timing.Beat, timing.Grace
)

// restBetweenReviews takes the number of pieces that are under way.
func restBetweenReviews(pieces int) time.Duration {
	rest := time.Duration(pieces) * restPerPiece
	return max(reviewEvery, min(5*rest, busyRest), rest)
}

// restAfterReview leaves most of the time to the answers, however slow the processor is. A review that was merely paused earns little.
func restAfterReview(pieces int, took time.Duration) time.Duration {
	const times = 8
	return min(times*took, times*time.Duration(pieces)*restPerPiece)
}
