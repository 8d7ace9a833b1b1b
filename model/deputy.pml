/*
 * One unit, whose copies may be dropped at any moment for no reason. It has the catch-up from a tail, the refill, a deputy,
 * and the relief of an only copy by the dropped copy. internal/storage/replica/deputy.go has the rules.
 *
 * A history is the set of changes in it. Each change is made on one history, so one is a prefix of another
 * just if it is a subset. A tail and a deputy's log reach back to the start here: shorter ones only take steps away.
 * Every step can be put off for ever, servers hear of the log late, and a request can commit while its epoch lasts.
 *
 * The scenes:
 *   RESTARTS  How often a copy or the deputy restarts. The deputy may do so on an old or empty disk, unless there is a GAP.
 *   GAP       The managers' log once loses its end, and then skips some epochs. A server that has a record from the lost
 *             end is never heard again, and takes no later record. No copy is counted in that end: unit.pml has those.
 *   OPERATOR  With GAP, an operator gives up the disk of a primary that has a deputy. That primary does nothing more. A restarted
 *             deputy then gives relief, and the log grants it though the primary is unheard. What keeps that safe is a floor,
 *             or a gateway's receipt, which has every acknowledged change.
 *   GATE      A primary of two stores a change only once its heirs have it, and a copy that the log can serve takes that and no
 *             refill. A primary that restarts as its dropped copy leaves or returns first meets that copy. In internal/storage/replica,
 *             gate.go, given.go, return.go and meeting.go have those rules. An heir has a change as soon as its process
 *             has it, and a restart may then lose that. The other scenes have the last release's.
 *
 * Checked:
 *   - Every copy that the log counts has every acknowledged change, and is a history that some primary made. After a gap
 *     that holds instead for each primary that may answer.
 *   - A primary that may answer a read, or a write that is repeated, has every acknowledged change.
 *   - A change is on two disks when it is first acknowledged, unless the record approves one.
 *
 *   - With GATE, the dropped copy and the log can serve every acknowledged change at every instant, unless the deputy
 *     has restarted.
 *
 * Left out: time, moves, fences, snapshots, copies on old disks, clones of machines, and an operator's other words.
 */
#ifndef COPIES
#define COPIES 2
#endif
#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define NONE 3
#define DEPUTY 3
#define MIXTURE 128
#define BIT(i) (1 << (i))
#define IN(i, set) (((set) >> (i)) & 1)
#define WITHIN(a, b) (((a) & ~(b)) == 0)
#define SIZE(set) (IN(0, set) + IN(1, set) + IN(2, set))
#define LOWEST(set) ((set) & -(set))

/* named is the epoch that named the deputy, or zero. absent is the copy that this entry dropped. */
typedef Record { byte epoch, primary, current, named, absent }
#define SET(to, from) to.epoch = from.epoch; to.primary = from.primary; to.current = from.current; \
	to.named = from.named; to.absent = from.absent

Record log;
hidden Record news;
Record rec[COPIES];
byte has[COPIES];          /* given to the disk */
byte unsynced[COPIES];     /* the last of those, which a follower would lose in a restart */
byte follows[COPIES];
byte open[COPIES];         /* a primary's sessions, the deputy's among them */
byte required[COPIES];     /* the stale copies that it waits for */
byte asked[COPIES];        /* those that it has asked the log to count */
byte got[COPIES * 4];      /* what each follower has acknowledged to it */
bit relieves[COPIES];      /* has asked to take over with the deputy's log */

byte dLog, dNamed;         /* on the deputy's disk */
byte dSkips;               /* changes that it was never sent */
byte dSession, dLeast;     /* in its memory: the open session's epoch, and the least that it takes */
byte dJoined;              /* the log's epoch when its process began */

byte made[CHANGES];        /* the history that ends with each change */
byte changes, acked, restarts;
Record saved;              /* the log as the managers' old disks have it */
byte lostFrom, lostTo;     /* the epochs after the first, up to the second, are in the gap */
byte unheard;              /* the copies' servers that have not shown their epochs since */
byte dRelieved;            /* on the deputy's disk: the last named epoch for which it has shut a primary out */
byte unrelieved;           /* the primaries that the deputy has told, since the gap, that it gave no relief */
byte givenUp;              /* the epoch in which the disk of the record's primary was, or zero */
bit checks[COPIES];        /* a copy that relieves must first reach the floors and receipts */
byte silent;               /* the servers that were given up, and then relieved */
byte gated[COPIES];        /* in a primary's memory: the changes that wait for its heirs */
byte takenBack[COPIES];    /* and those that it has forgotten, as it was deposed */
byte uncompared;           /* the copies that have restarted, and met no other since */
bit dEntered;              /* the log has all that its primary had made when it named the deputy */
byte listing;              /* the primaries whose disks list the dropped copy as a pending replica */
byte noted;                /* and those whose disks say that the dropped copy was level with them */
byte mustMeet;             /* the restarted primaries that wait for their dropped copies */
byte s, t, i, x, y;        /* scratch, zero between steps */

#define ALL(p) (has[p] | gated[p])
#define LEADS(p) (rec[p].primary == p)
#define NEEDED(p) ((rec[p].current | required[p]) & ~BIT(p) | (rec[p].named -> BIT(DEPUTY) : 0))
#define IN_STEP(p) (LEADS(p) && !unsynced[p] && !IN(p, mustMeet) && WITHIN(NEEDED(p), open[p]))
#define LOST(e) (lostFrom < (e) && (e) <= lostTo)
#define MAY_ASK(p) (rec[p].epoch == log.epoch && NEXT <= EPOCHS)
#define NEXT ((log.epoch < lostTo -> lostTo : log.epoch) + 1)
/* A record crosses the gap only to a server that has been heard, and none comes from the lost end. */
#define MAY_TAKE(p, r) (!lostTo || (r.epoch > lostTo -> !IN(p, unheard) : !LOST(r.epoch) || IN(p, unheard)))

inline keepSessions(p, kept) {
	open[p] = open[p] & (kept);
	for (i : 0 .. 3) { got[4 * p + i] = (IN(i, open[p]) -> got[4 * p + i] : 0) }
}

#define adopt(p, from) d_step { SET(news, from); takeNews(p) }
inline takeNews(p) {
	if
	:: news.epoch > rec[p].epoch && MAY_TAKE(p, news) ->
		x = (news.named == rec[p].named -> 0 : BIT(p)); listing = listing & ~x; noted = noted & ~x; mustMeet = mustMeet & ~x;
		SET(rec[p], news);
		x = (LEADS(p) -> rec[p].current : 0); keepSessions(p, x);
#ifdef GATE
		if
		:: !LEADS(p) && gated[p] ->
#ifdef STORES_WHEN_DEPOSED
			has[p] = ALL(p); gated[p] = 0
#else
			takenBack[p] = gated[p]; gated[p] = 0
#endif
		:: LEADS(p) && takenBack[p] ->  /* they go to the gate again if they still follow its history */
#ifndef NO_RESUME
			for (i : 0 .. CHANGES - 1) {
				gated[p] = (rec[p].named && IN(i, takenBack[p]) && made[i] == (ALL(p) | BIT(i)) && !IN(i, has[p]) -> gated[p] | BIT(i) : gated[p])
			}
#endif
			takenBack[p] = 0
		:: else
		fi;
#endif
		required[p] = 0; asked[p] = 0; relieves[p] = 0; unrelieved = unrelieved & ~BIT(p);
#ifndef NO_CLOSE
		follows[p] = (LEADS(p) -> NONE : follows[p])
#endif
	:: else
	fi
}

inline begin(p, f) { unsynced[f] = 0; follows[f] = p; open[p] = open[p] | BIT(f); got[4 * p + f] = has[f] & ALL(p) }

inline check() {
	for (i : 0 .. COPIES - 1) {
		if
		:: IN(i, log.current) && !lostTo ->
			assert(WITHIN(acked, has[i] & ~unsynced[i]));
			y = (has[i] == 0);
			for (x : 0 .. CHANGES - 1) { y = y || has[i] == made[x] }
			assert(y)
		:: else
		fi
	}
#ifdef GATE
	if
	:: log.named > dJoined ->
		x = has[log.absent]; y = (dNamed == log.named -> dLog : 0);
		assert(x != MIXTURE && (WITHIN(x, y) || WITHIN(y, x) || WITHIN(acked, x)) && WITHIN(acked, x | y))
	:: else
	fi;
#endif
	s = 0; t = 0; i = 0; x = 0; y = 0
}

#if defined(GATE) && !defined(REFILLS)
#define MAY_REFILL(t) (!rec[s].named || rec[s].absent != t || !WITHIN(has[t], ALL(s)))
#else
#define MAY_REFILL(t) true
#endif

/* A step of the primary s towards the copy t. */
inline pair() {
	if
	:: LEADS(s) && rec[t].epoch <= rec[s].epoch && !IN(t, open[s]) ->
		adopt(t, rec[s]);
		if
		:: rec[t].epoch != rec[s].epoch
#ifndef FOLLOWS_AFTER_ASKING
		:: relieves[t]
#endif
		:: else ->
			if
			:: IN(t, rec[s].current) && WITHIN(has[t], ALL(s)) -> has[t] = ALL(s); takenBack[t] = 0; uncompared = 0; begin(s, t)
			:: IN(s, mustMeet) && t == rec[s].absent ->
				follows[t] = NONE; unsynced[t] = 0; mustMeet = mustMeet & ~BIT(s);
#ifndef TAKES_NO_TAIL
				has[s] = (has[t] != MIXTURE && WITHIN(has[s], has[t]) -> has[t] : has[s])
#endif
			:: !IN(t, rec[s].current) && IN_STEP(s) ->
				if
#ifdef ANY_HEAD
				:: has[t] != MIXTURE ->
#else
				:: WITHIN(has[t], ALL(s)) ->                     /* the catch-up */
#endif
#ifdef SEE_CATCH_UP
					assert(WITHIN(acked, has[t]));
#endif
#if defined(GATE) && !defined(RETURNS_UNLISTED)
					listing = listing | (rec[s].named -> BIT(s) : 0);
#endif
					begin(s, t);
#ifndef NOT_REQUIRED
					required[s] = required[s] | BIT(t)
#endif
				:: !IN(t, required[s]) && MAY_REFILL(t) ->       /* a refill begins, or sends more */
					has[t] = MIXTURE; unsynced[t] = 0; follows[t] = s
				:: has[t] == MIXTURE && follows[t] == s ->       /* and is sealed */
					has[t] = ALL(s); begin(s, t); required[s] = required[s] | BIT(t)
				:: skip
				fi
			:: else
			fi
		fi
	:: IN(t, open[s]) && follows[t] == s && !WITHIN(ALL(s), has[t]) && has[t] != MIXTURE ->
		unsynced[t] = 0; has[t] = has[t] | LOWEST(ALL(s) & ~has[t]); got[4 * s + t] = has[t] & ALL(s)
#ifdef GATE
	/* A secondary is given a change. It answers once it has synced that. */
	:: IN(t, open[s]) && follows[t] == s && !WITHIN(ALL(s), has[t]) && IN(t, rec[s].current) ->
		x = LOWEST(ALL(s) & ~has[t]); has[t] = has[t] | x; unsynced[t] = unsynced[t] | x;
#ifdef ANSWERS_UNSYNCED
		got[4 * s + t] = has[t] & ALL(s)
#endif
	:: IN(t, open[s]) && follows[t] == s && has[t] != MIXTURE -> unsynced[t] = 0; got[4 * s + t] = has[t] & ALL(s)
#endif
#ifdef EARLY_REJOIN
	:: IN(t, open[s]) && !IN(t, rec[s].current) -> asked[s] = asked[s] | BIT(t)
#else
	:: IN(t, open[s]) && !IN(t, rec[s].current) && got[4 * s + t] == has[s] && !gated[s] -> asked[s] = asked[s] | BIT(t)
#endif
	/* A returning copy that is late again is let go, but not once the log has been asked. */
#ifdef LETS_GO
	:: IN(t, required[s]) ->
#else
	:: IN(t, required[s]) && !IN(t, asked[s]) ->
#endif
		required[s] = required[s] & ~BIT(t); keepSessions(s, ~BIT(t))
	:: MAY_ASK(s) && IN(t, asked[s]) && (lostTo || !saved.epoch) ->
		log.epoch = NEXT; log.current = log.current | BIT(t); log.named = 0; log.absent = NONE; uncompared = 0
#ifdef NO_CAS
	:: NEXT <= EPOCHS && IN(s, rec[s].current) && IN(t, rec[s].current) ->
		log.current = rec[s].current;
#else
	:: MAY_ASK(s) && IN(s, log.current) && IN(t, log.current) && !(unheard & log.current) ->
#endif
		log.epoch = NEXT; log.primary = s; log.current = log.current & ~BIT(t); log.named = 0; log.absent = NONE;
		if
#ifdef RESTARTED_TAKES_OVER
		:: SIZE(log.current) == 1 -> log.named = log.epoch; log.absent = t
#endif
		:: SIZE(log.current) == 1 && !IN(s, uncompared) -> log.named = log.epoch; log.absent = t
		:: skip  /* two are left, or probers have approved one */
		fi
	:: skip
	fi
}

inline acknowledge() {
	x = has[s];
	for (i : 0 .. 3) { x = x & (IN(i, NEEDED(s)) -> got[4 * s + i] : 255) }
#ifdef TWO_OF_THREE
	for (i : 0 .. 2) { x = x | (SIZE(rec[s].current) == 3 && i != s -> got[4 * s + i] : 0) }
#endif
#ifdef SKIPS_DEPUTY
	x = (rec[s].named && required[s] == 0 -> has[s] : x);
#endif
#ifdef RETURN_FREES_DEPUTY
	for (i : 0 .. 2) { x = x | (rec[s].named && IN(i, required[s]) -> got[4 * s + i] : 0) }
#endif
	y = (dNamed == rec[s].named -> dLog : 0);
	y = (rec[s].named && rec[s].named <= dJoined -> 255 : y);  /* its disk may have been lost since it answered */
	for (i : 0 .. COPIES - 1) { y = y | (i != s -> has[i] : 0) }
	assert(WITHIN(x & ~acked, y) || rec[s].epoch != log.epoch || lostTo || SIZE(rec[s].current) == 1 && !rec[s].named);
	assert(WITHIN(x, acked) || WITHIN(acked, has[s]));
	acked = acked | x
}

/* What an heir of s would confirm. A yes that comes late only has the primary store a change later than it could have. */
#define GIVEN(h) (!IN(h, open[s]) -> 0 : (h == DEPUTY -> (dSession == rec[s].epoch -> dLog : 0) : \
	(IN(h, rec[s].current) && follows[h % COPIES] == s -> has[h % COPIES] : 0)))

/* The oldest change at the gate passes if every heir has it. The returning copy takes the deputy's place in that. */
inline pass() {
	x = LOWEST(gated[s]); y = NEEDED(s);
#ifdef DEPUTY_STAYS_HEIR
	y = (rec[s].named -> BIT(DEPUTY) : y);
#else
	y = (rec[s].named && IN(rec[s].absent, required[s]) -> y & ~BIT(DEPUTY) : y);
#endif
#ifndef STORES_AT_ONCE
	for (i : 0 .. 3) { x = x & (IN(i, y) && SIZE(rec[s].current) < 3 -> got[4 * s + i] | GIVEN(i) : 255) }
#endif
	has[s] = has[s] | x; gated[s] = gated[s] & ~x; unsynced[s] = (x -> 0 : unsynced[s])
}

inline read() {
	y = 1;
	for (i : 0 .. COPIES - 1) { y = y && (!IN(i, NEEDED(s)) || follows[i] == s) }
#ifndef NO_CONFIRM
	y = y && (!rec[s].named || dSession == rec[s].epoch);
#endif
	assert(!y || WITHIN(acked, has[s]))
}

/* A deputy that has restarted since it was named may be on an old disk, and has forgotten whom it has shut out. */
#ifdef TRUSTS_RESTARTED
#define GIVES(r) true
#else
#define GIVES(r) (r.named > dJoined || givenUp && r.epoch >= givenUp)
#endif
#ifdef REOPENS
#define TAKES(r) true
#else
#define TAKES(r) (r.named > dJoined)
#endif

/* A later epoch shows that a relief has not committed, unless a gap came between. */
#ifdef RENEWS_PAST_GAP
#define OPENS(r) true
#else
#define OPENS(r) !(dRelieved == r.named && r.epoch > lostTo && IN(r.absent, unheard))
#endif
#ifdef DISMISSES_UNHEARD
#define MAY_DISMISS(p) true
#else
#define MAY_DISMISS(p) (!log.named || !IN(log.absent, unheard) || IN(p, unrelieved))
#endif
#ifdef RELIEVES_UNHEARD
#define MAY_RELIEVE true
#else
#define MAY_RELIEVE (!IN(log.primary, unheard) || givenUp)
#endif
/* The deputy may restart after it has given its log, so a copy checks itself whenever the primary has been given up. */
#if defined(SKIPS_FLOOR) || !defined(OPERATOR)
#define MUST_CHECK(r) false
#elif defined(TRUSTS_LIVING_DEPUTY)
#define MUST_CHECK(r) (r.named <= dJoined)
#else
#define MUST_CHECK(r) (r.named <= dJoined || givenUp && r.epoch >= givenUp)
#endif

inline gap() {
	if
	:: !saved.epoch -> SET(saved, log)
	:: saved.epoch && !lostTo && saved.epoch < log.epoch ->
		lostFrom = saved.epoch; lostTo = log.epoch; SET(log, saved); unheard = BIT(COPIES) - 1; unrelieved = 0
	:: IN(s, unheard) && !LOST(rec[s].epoch) -> unheard = unheard & ~BIT(s)
#ifdef FORGETS_RELIEF
	:: lostTo && LEADS(s) && rec[s].named && dNamed == rec[s].named && dLeast <= rec[s].named -> unrelieved = unrelieved | BIT(s)
#else
	:: lostTo && LEADS(s) && rec[s].named && dNamed == rec[s].named && dRelieved < rec[s].named -> unrelieved = unrelieved | BIT(s)
#endif
#ifdef OPERATOR
	:: lostTo && log.named && log.primary == s && !givenUp && NEXT <= EPOCHS -> log.epoch = NEXT; givenUp = log.epoch
#endif
	:: skip
	fi
}

inline alone() {
	if
	:: adopt(s, log)
#ifdef GAP
	:: gap()
#endif
#ifdef GATE
	:: IN_STEP(s) && changes < CHANGES -> gated[s] = gated[s] | BIT(changes); made[changes] = ALL(s); changes++
	:: gated[s] -> pass()
	:: unsynced[s] -> unsynced[s] = 0
	/* The deputy is given a change, and answers later. Its restart ends the promise, whatever that loses. */
	:: IN(DEPUTY, open[s]) && dSession == rec[s].epoch && !WITHIN(ALL(s), dLog) -> dLog = dLog | LOWEST(ALL(s) & ~dLog)
	:: IN(DEPUTY, open[s]) && dSession == rec[s].epoch -> got[4 * s + DEPUTY] = dLog & ALL(s)
	/* Two changes with no data: one enters the deputy's epoch, and one withdraws the name. Each follows all earlier ones into the log. */
	:: IN_STEP(s) && rec[s].named && dNamed == rec[s].named && WITHIN(ALL(s), dLog) -> dEntered = 1
#ifdef NOTES_ANY_DROP
	:: LEADS(s) && rec[s].named && !IN(s, uncompared) -> noted = noted | BIT(s)
#else
	:: LEADS(s) && rec[s].named && !IN(s, uncompared) && !gated[s] && !unsynced[s] && has[s] == has[rec[s].absent] -> noted = noted | BIT(s)
#endif
#ifdef WITHDRAWS_EARLY
	:: IN(s, listing) && open[s] == BIT(DEPUTY) ->
#else
	:: IN(s, listing) && open[s] == BIT(DEPUTY) && dNamed == rec[s].named && WITHIN(ALL(s), dLog) ->
#endif
		listing = listing & ~BIT(s)
	/* The dropped copy takes some of the log, with the primary left alone. */
	:: rec[s].named && rec[s].absent == s && dNamed == rec[s].named && WITHIN(has[s], dLog) && has[s] != dLog ->
		follows[s] = NONE; unsynced[s] = 0; has[s] = has[s] | LOWEST(dLog & ~has[s])
#else
	:: IN_STEP(s) && changes < CHANGES -> has[s] = has[s] | BIT(changes); made[changes] = has[s]; changes++
#endif
	:: IN_STEP(s) -> acknowledge()
	:: IN_STEP(s) -> read()
	:: LEADS(s) && !unsynced[s] && !IN(s, mustMeet) && rec[s].named && !IN(DEPUTY, open[s]) && rec[s].epoch >= dLeast && TAKES(rec[s]) && OPENS(rec[s]) ->
		if
		:: dNamed != rec[s].named -> dNamed = rec[s].named; dLog = 0; dEntered = 0;
#ifdef NO_TAIL
			dSkips = has[s]
#endif
		:: else
		fi;
		dSession = rec[s].epoch; dLeast = dSession; open[s] = open[s] | BIT(DEPUTY); got[4 * s + DEPUTY] = (dLog | dSkips) & ALL(s)
	:: IN(DEPUTY, open[s]) && dSession == rec[s].epoch && !WITHIN(ALL(s), dLog | dSkips) ->
		dLog = dLog | LOWEST(ALL(s) & ~(dLog | dSkips)); got[4 * s + DEPUTY] = (dLog | dSkips) & ALL(s)
	:: IN(DEPUTY, open[s]) && dSession != rec[s].epoch -> keepSessions(s, ~BIT(DEPUTY))
	/* A new epoch, which may give the deputy up on the probers' word. */
	:: MAY_ASK(s) && LEADS(s) ->
		log.epoch = NEXT;
		if
		:: skip
		:: MAY_DISMISS(s) -> log.named = 0; log.absent = NONE
#ifdef NAMED_LATE
		:: SIZE(log.current) == 1 -> log.named = log.epoch; log.absent = (s + 1) % COPIES
#endif
		fi
	/* The dropped copy shuts the deputy's session, and takes its log. */
#ifdef ANY_STALE_COPY
	:: rec[s].named && !LEADS(s) && has[s] != MIXTURE && GIVES(rec[s]) && dNamed <= rec[s].named ->
#else
	:: rec[s].named && rec[s].absent == s && has[s] != MIXTURE && GIVES(rec[s]) && dNamed <= rec[s].named ->
#endif
#ifndef STAYS_OPEN
		if
		:: dLeast <= rec[s].epoch -> dLeast = rec[s].epoch + 1; dSession = 0
		:: else
		fi;
#endif
		dRelieved = (rec[s].named > dRelieved -> rec[s].named : dRelieved);
		x = (dNamed == rec[s].named -> dLog : 0); follows[s] = NONE;
		if
#ifndef FORKED_RELIEF
		:: !WITHIN(has[s], x) && !WITHIN(x, has[s])
		:: IN(s, uncompared) && !WITHIN(has[rec[s].primary], x)  /* it needs a log in which its primary has answered */
		:: else ->
#else
		:: true ->
#endif
			has[s] = has[s] | x; unsynced[s] = 0; relieves[s] = 1; checks[s] = MUST_CHECK(rec[s])
		fi
	:: MAY_ASK(s) && relieves[s] && MAY_RELIEVE && (!checks[s] || WITHIN(acked, has[s])) ->
		silent = (givenUp -> BIT(log.primary) : 0) | silent; givenUp = 0;
#ifdef SEE_RELIEF
		assert(dNamed != log.named || (acked & dLog) == 0);
#endif
		log.epoch = NEXT; log.absent = log.primary; log.primary = s; log.current = BIT(s); log.named = log.epoch;
		if
		:: skip
		:: log.named = 0; log.absent = NONE
		fi
	/* The log takes no request from an earlier process, and the new one begins with the log's record. */
	:: restarts < RESTARTS && !saved.epoch ->
		restarts++; gated[s] = 0; takenBack[s] = 0; has[s] = has[s] & ~unsynced[s]; unsynced[s] = 0;
		adopt(s, log); keepSessions(s, 0); follows[s] = NONE; required[s] = 0; asked[s] = 0; relieves[s] = 0;
#ifdef GATE
		uncompared = uncompared | BIT(s);
		if
		:: LEADS(s) && rec[s].named ->  /* it takes the log before it leads */
			has[s] = (dNamed == rec[s].named && WITHIN(has[s], dLog) -> dLog : has[s]);
#ifdef LEADS_UNENTERED
			mustMeet = mustMeet | listing & BIT(s)
#else
			mustMeet = mustMeet | (dNamed == rec[s].named && dEntered || IN(s, noted) -> listing : 255) & BIT(s)
#endif
		:: else
		fi
#endif
	:: restarts < RESTARTS ->
		restarts++; dJoined = NEXT - 1; dSession = 0; dLeast = 0;
		if
		:: skip
#ifndef GAP
		:: dLog = 0; dNamed = 0; dRelieved = 0  /* on an old or empty disk */
#endif
		fi
	fi
}

#define GONE(p) (IN(p, silent) || givenUp && log.primary == p)

active proctype unit() {
	d_step {
		log.epoch = 1; log.current = BIT(COPIES) - 1; log.absent = NONE;
		for (i : 0 .. COPIES - 1) { SET(rec[i], log); follows[i] = (i -> 0 : NONE) }
		open[0] = log.current & ~1; i = 0
	}
	do
	:: atomic {
		if
		:: s = 0
		:: s = 1
#if COPIES == 3
		:: s = 2
#endif
		fi;
		if
		:: GONE(s)
		:: else ->
			if
			:: alone()
			:: t = (s + 1) % COPIES; if :: GONE(t) :: else -> pair() fi
#if COPIES == 3
			:: t = (s + 2) % COPIES; if :: GONE(t) :: else -> pair() fi
#endif
			fi
		fi;
		d_step { check() }
	}
	od
}
