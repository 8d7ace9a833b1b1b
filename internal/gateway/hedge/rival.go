package hedge

import (
	"time"

	"causeway/internal/cluster"
	"causeway/internal/transport/timing"
)

// A gateway whose port is narrow is never silent, and refuses nothing. So when a workstation's requests are late, it races
// its gateway against the spare: a few pieces are sent through both. The spare wins if it moves data half as fast
// again as the workstation has just been served. If the cause is a server, or the workstation's own port or appetite,
// it cannot. journal/design/a-sick-gateway.md has the options.

const (
	// A race takes what the gateway moves in raceWorth, within these bounds, and at most RacePieces.
	raceWorth                     = mostRest / bytesPerRaced
	leastRaceBytes, mostRaceBytes = 256 << 10, cluster.ChunkSize
	RacePieces                    = 16
	// RaceMargin is how far ahead the spare must be with a piece. Both gateways answer together when a server's stall ends.
	RaceMargin = timing.Tick
	// longestRace keeps a piece that waits for a server from spoiling its race, and putting off the next.
	longestRace = 2 * timing.Stall
	// near is the round trip that the other times allow for.
	near = timing.Tick / 2
	// rateTimes is how many times as fast it must be.
	rateTimes = 1.5
	// A gateway is left at the second win in a row, which must begin within winLasts. One may be for a hiccup.
	winLasts = 5 * timing.Stall
	// Races that are lost may cost one byte in bytesPerRaced, and racedRate a second more. racedBurst can be saved up.
	bytesPerRaced, racedRate, racedBurst = 32, 2 * mostRaceBytes, 4 * mostRaceBytes
	// A rest ends early if the gateway's rate falls to a collapseShare of what it was in the last race.
	collapseShare = 4
)

// Rivalry is one workstation's policy for those races. The zero Rivalry is ready.
type Rivalry struct {
	// served counts the bytes that have been answered, by the spare too: it may only have taken its share of the
	// workstation's port. The marks are two earlier readings, the older first.
	served int64
	marks  [2]mark
	// spent is what the budget lacks, as of lookedAt.
	spent    int64
	lookedAt time.Time

	// rest follows each race that changed nothing, and doubles for as long as requests stay late.
	rest     time.Duration
	restEnds time.Time
	lastRate float64
	wonAt    time.Time

	// far is the part of every round trip that no gateway can shorten, and that the times here do not allow for.
	far time.Duration

	race race
}

type mark struct {
	at     time.Time
	served int64
}

type race struct {
	began time.Time
	from  mark
	// Of the bytes that were entered, the spare has won so many, and the last of those after took.
	entered, won int64
	took         time.Duration
}

func (r *Rivalry) rateSince(m mark, now time.Time) float64 {
	return float64(r.served-m.served) / max(now.Sub(m.at), timing.Tick).Seconds()
}

// SetDistance takes the round trip to the servers with no queue.
func (r *Rivalry) SetDistance(trip time.Duration) { r.far = max(trip-near, 0) }

// Late reports whether a request that has waited so long is a reason for a race.
func (r *Rivalry) Late(waited time.Duration) bool { return waited >= timing.Stall+r.far }

// Served takes a piece that has been answered.
func (r *Rivalry) Served(bytes int64) {
	r.served, r.spent = r.served+bytes, max(r.spent-bytes/bytesPerRaced, 0)
}

// Changed says that another gateway has become the current one, for whatever reason.
func (r *Rivalry) Changed() { r.rest, r.restEnds, r.wonAt = 0, time.Time{}, time.Time{} }

// Look runs at each review, with whether any piece is late. It returns the bytes for which a race is due, or zero.
func (r *Rivalry) Look(late bool, now time.Time) (bytes int64) {
	earned := min(now.Sub(r.lookedAt), timing.Memory).Seconds() * racedRate
	r.spent, r.lookedAt = max(r.spent-int64(earned), 0), now
	switch newest, age := (mark{now, r.served}), now.Sub(r.marks[1].at); {
	case age >= timing.Stall: // there was no work meanwhile
		r.marks = [2]mark{newest, newest}
	case age >= timing.Stall/2:
		r.marks = [2]mark{r.marks[1], newest}
	}
	if !late {
		r.rest, r.restEnds = 0, time.Time{}
		return 0
	}
	rate := r.rateSince(r.marks[0], now)
	if rests := now.Before(r.restEnds) && rate >= r.lastRate/collapseShare; rests || r.spent >= racedBurst {
		return 0
	}
	return min(max(int64(rate*raceWorth.Seconds()), leastRaceBytes), mostRaceBytes)
}

// Begin starts a race of so many bytes.
func (r *Rivalry) Begin(bytes int64, now time.Time) {
	r.race = race{began: now, from: r.marks[0], entered: bytes}
}

// SpareWon takes a piece that the spare answered at some time, and its own gateway not within RaceMargin of that.
//
// Neither the distance nor the time for which the server held the piece says how fast a gateway moves data.
// A race is short, so with those counted, no spare of a busy cluster would seem quicker than a narrow port.
func (r *Rivalry) SpareWon(bytes int64, at time.Time, held time.Duration) {
	r.race.won += bytes
	r.race.took = max(r.race.took, at.Sub(r.race.began)-r.far-held, time.Microsecond)
}

// TimeIsUp reports whether the race must end without its remaining pieces.
func (r *Rivalry) TimeIsUp(now time.Time) bool { return now.Sub(r.race.began) >= longestRace+r.far }

// End reports whether to leave the gateway for the spare.
func (r *Rivalry) End(now time.Time) (leave bool) {
	race := r.race
	r.lastRate = r.rateSince(race.from, now)
	won := race.won > 0 && float64(race.won)/race.took.Seconds() >= rateTimes*r.lastRate
	if won && race.began.Sub(r.wonAt) > winLasts+r.far {
		r.wonAt, r.restEnds = now, time.Time{}
		return false
	}
	if !won {
		r.spent += race.entered
	}
	r.rest = min(max(2*r.rest, leastRest), mostRest)
	r.wonAt, r.restEnds = time.Time{}, now.Add(r.rest)
	return won
}
