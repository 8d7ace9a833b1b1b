/*
 * One unit with three copies: drops with a spare, the tail, promotions, the approval of one copy,
 * rejoins, fences and restarts. It follows internal/storage/replica, as unit.pml does for two.
 *
 * A copy is the set of changes that it has applied. Each is a write of the first writer's, or the fence
 * that shuts that writer out. Two may be in flight, so three copies can have three heads. Every step may
 * be delayed for ever. Servers learn of the log late. A request commits at any time within its epoch,
 * so a step of the log needs only that the asker is in that epoch, and once had cause.
 *
 * Checked: a server that may answer a read has every acknowledged change (P2), and so has every copy that
 * the log counts, unless its disk is old (P1). Current copies with equal heads are equal. Once a fence
 * has been acknowledged, no further write appears.
 *
 * Any current copy may also answer a read by itself, if the managers confirm that its record stands (standing.pml). Each change is to
 * a block of its own. The copy leaves out the blocks, and the fence, that it has and does not know every current copy to have.
 *
 * OLD_DISK puts one server's disk back, and with TWO_OLD a second, while some current copy is on a right one.
 * MOVES adds a fourth server, moves, and changes of the number of copies.
 * With ONE_FAULT, only one server restarts or is suspected, no tail overflows, and two copies must stay current.
 *
 * Define one of these to take a defence out; each must then find an error:
 * ACK_TWO, CONFIRM_ONE, NO_CLOSE, NO_CAS, TAIL_GAP, TAIL_SKIPS_FENCE, SERVE_EARLY, NO_RENEW; with OLD_DISK, NO_TRUST
 * and UNTRUSTED_DROPS; with TWO_OLD, TWO_VOUCH;
 * and with ONE_FAULT, NO_TAIL, NO_LEAD and NO_RESIGN. SEE_MOVE shows that a move can end.
 * For hedged reads: HEDGE_ANY_EPOCH, HEDGE_UNAGREED, HEDGE_NO_FENCE and HEDGE_UNAGREED_FENCE; with OLD_DISK, HEDGE_UNTRUSTED;
 * and with MOVES, HEDGE_ANY_COPY. SEE_HEDGE shows that a secondary returns a write.
 */
#ifndef EPOCHS
#define EPOCHS 4
#endif
#ifndef CHANGES
#define CHANGES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#ifdef MOVES
#define N 4
#else
#define N 3
#endif
#define NONE 4

/* Sets of servers, and of changes, are masks. */
#define BIT(i) (1 << (i))
#define IN(i, set) (((set) >> (i)) & 1)
#define SIZE(set) (IN(0, set) + IN(1, set) + IN(2, set) + IN(3, set))
#define FIRST(set) (IN(0, set) -> 0 : (IN(1, set) -> 1 : (IN(2, set) -> 2 : 3)))
#define MIXTURE 128

typedef Record { byte epoch, primary, current, stale, target, leaving }
#define COPY(to, from) to.epoch = from.epoch; to.primary = from.primary; to.current = from.current; \
	to.stale = from.stale; to.target = from.target
#define OTHERS(s) (rec[s].current & ~BIT(s))
#define SPARE(r) (SIZE(r.current) > 2)

Record log;
Record rec[N];                           /* what each server has heard */
byte has[N], head[N];                    /* on disk; head is epoch * 8 + seq */
byte tail[N];                            /* in memory */
bit trusted[N], old[N], leading[N];
byte follows[N];                         /* the primary whose session is open here */
byte required[N], open[N], replaying[N]; /* a primary's followers */
byte pending[N];                         /* its changes in flight */
byte behind[N];                          /* copies that were found lower */
byte met[N];                             /* copies that an untrusted one has found no higher */
bit mustLead[N], mustResign[N];

byte before[CHANGES], after[CHANGES];    /* each change's heads */
byte changes, fences, acked, fencedAt, restarts, savedHas[N], savedHead[N], faulty;
hidden byte i, was;

#ifdef NO_TAIL
#define COVERS(s, h) 0
#elif defined(TAIL_GAP)
#define COVERS(s, h) (tail[s] != 0)
#else
#define COVERS(s, h) (NEXT(tail[s], h) != NONE)
#endif
#define AT(set, c, h) (c < CHANGES && IN(c, set) && before[c % CHANGES] == h)
#define NEXT(set, h) (AT(set, 0, h) -> 0 : (AT(set, 1, h) -> 1 : (AT(set, 2, h) -> 2 : NONE)))

#ifdef SERVE_EARLY
#define IN_STEP(p) ((OTHERS(p) & ~(open[p] | replaying[p])) == 0)
#else
#define IN_STEP(p) ((OTHERS(p) & ~open[p]) == 0)
#endif
#define LEADS(p) (leading[p] && rec[p].primary == p)
#define SERVING(p) (LEADS(p) && trusted[p] && IN_STEP(p))
#define FOLLOWS(p, f) (f < N && IN(f, open[p]) && follows[f % N] == p)
#define FOLLOWERS(p) (FOLLOWS(p, 0) | FOLLOWS(p, 1) << 1 | FOLLOWS(p, 2) << 2 | FOLLOWS(p, 3) << 3)
#define HOLDS(f, c) (f < N && IN(c, has[f % N]))
#define HOLDERS(c) (HOLDS(0, c) | HOLDS(1, c) << 1 | HOLDS(2, c) << 2 | HOLDS(3, c) << 3)
#define ALL(p, set) ((required[p] & ~(set)) == 0)
#define ANY(p, set) (required[p] == 0 || (required[p] & (set)) != 0)
#ifdef ACK_TWO
#define STORED(p, c) ANY(p, open[p] & HOLDERS(c))
#elif defined(SERVE_EARLY)
#define STORED(p, c) ALL(p, open[p] & HOLDERS(c) | replaying[p])
#else
#define STORED(p, c) ALL(p, open[p] & HOLDERS(c))
#endif
#ifdef CONFIRM_ONE
#define CONFIRMED(p) ANY(p, FOLLOWERS(p))
#else
#define CONFIRMED(p) ALL(p, FOLLOWERS(p))
#endif
#define WHOLE_COPY(s) ((acked & ~has[s]) == 0)

#define MAY_COMMIT (log.epoch < EPOCHS)
#ifdef NO_CAS
#define ASKS(s) (MAY_COMMIT && IN(s, rec[s].current))
#else
#define ASKS(s) (MAY_COMMIT && rec[s].epoch == log.epoch && IN(s, log.current))
#endif

#ifdef ONE_FAULT
#define FAULTY(s) (s == faulty)
#else
#define FAULTY(s) 1
#endif
#ifdef UNTRUSTED_DROPS
#define MAY_SUSPECT(s) (trusted[s] || SPARE(rec[s]) || rec[s].primary == s)
#else
#define MAY_SUSPECT(s) trusted[s]
#endif

inline stopLeading(p) { leading[p] = 0; pending[p] = 0; required[p] = 0; open[p] = 0; replaying[p] = 0 }

/* trust.go: a restarted copy must reach the head of a trusted one, or else of every other current one. */
#ifdef TWO_VOUCH
#define MET_ALL(s) (met[s] != 0)
#else
#define MET_ALL(s) (met[s] != 0 && (OTHERS(s) & ~met[s]) == 0)
#endif
inline judge(s, vouched) {
	trusted[s] = trusted[s] || IN(s, rec[s].current) && (vouched || MET_ALL(s));
	met[s] = (trusted[s] || !IN(s, rec[s].current) -> 0 : met[s])
}

inline meet(s, other) {
	met[s] = (head[s] >= head[other] -> met[s] | BIT(other) : met[s] & ~BIT(other));
	judge(s, head[s] >= head[other] && trusted[other])
}

/* A learner that the log was asked to count stays required until the epoch has moved on, which is here. */
inline learn(s, from) {
	COPY(rec[s], from); behind[s] = 0; mustLead[s] = 0; mustResign[s] = 0; judge(s, 0);
	if
	:: rec[s].primary == s ->
#ifndef NO_CLOSE
		follows[s] = NONE;
#endif
		open[s] = open[s] & required[s] & OTHERS(s); replaying[s] = replaying[s] & OTHERS(s);
		leading[s] = 1; required[s] = OTHERS(s);
		if
		:: OTHERS(s) == 0 -> /* An only copy is judged by witnesses, which the model takes as right. */
			trusted[s] = 1; head[s] = rec[s].epoch * 8 + head[s] % 8; tail[s] = 0
		:: else
		fi
	:: rec[s].primary != s && (IN(s, rec[s].stale) || SIZE(rec[s].current) == 1) -> stopLeading(s)
	:: else /* it may finish its changes in flight */
	fi
}

inline beOpened(f, p) {
	if
	:: rec[f].epoch < rec[p].epoch -> learn(f, rec[p])
	:: else
	fi;
	stopLeading(f); follows[f] = NONE;
	open[p] = open[p] & ~BIT(f); replaying[p] = replaying[p] & ~BIT(f)
}

/* s is higher than the other copy, and has no tail for it. */
inline above(s, lower) {
	if
#ifndef NO_RESIGN
	:: trusted[lower] && SPARE(rec[s]) -> mustResign[s] = 1
#endif
	:: else -> behind[s] = behind[s] | BIT(lower)
	fi
}

/* compare.go. A tail may have been forgotten, if its server had too many. */
inline compare(p, f, kept) {
	behind[p] = behind[p] & ~BIT(f); behind[f] = 0; mustLead[f] = 0; meet(f, p); meet(p, f);
	if
	:: head[p] == head[f] -> open[p] = open[p] | BIT(f); follows[f] = p
	:: head[p] > head[f] && kept && COVERS(p, head[f]) -> replaying[p] = replaying[p] | BIT(f); follows[f] = p
	:: head[p] > head[f] && !(kept && COVERS(p, head[f])) -> above(p, f)
#ifndef NO_LEAD
	:: head[p] < head[f] && kept && COVERS(f, head[p]) -> mustLead[f] = 1
#endif
	:: else -> above(f, p)
	fi
}

inline apply(s, c) { has[s] = has[s] | BIT(c); head[s] = after[c]; tail[s] = tail[s] | BIT(c) }

inline replay(p, f) {
#ifdef TAIL_GAP
	i = FIRST(tail[p]);
#else
	i = NEXT(tail[p], head[f]);
#endif
	apply(f, i);
#ifdef TAIL_SKIPS_FENCE
	has[f] = has[f] & ~(fences & BIT(i))
#endif
}

inline order(p, fence) {
	before[changes] = head[p]; after[changes] = rec[p].epoch * 8 + head[p] % 8 + 1;
	apply(p, changes); pending[p] = pending[p] | BIT(changes); fences = fences | fence << changes; changes++
}

/* An answer shows the client all that the primary has up to that change. */
inline acknowledge(p) {
	i = FIRST(pending[p]); pending[p] = pending[p] & ~BIT(i); acked = acked | has[p] & (BIT(i + 1) - 1);
	for (was : 0 .. N - 1) { tail[was] = tail[was] & ~acked }; /* as early as any tail may forget */
	if
	:: IN(i, fences) && !fencedAt -> fencedAt = has[p]
	:: else
	fi
}

inline degrade(asker, partner) {
	log.epoch++; log.primary = asker; log.current = (log.current | BIT(asker)) & ~BIT(partner);
	log.stale = log.stale & ~BIT(asker) | BIT(partner)
}

inline resign(s) { i = (log.primary == s -> FIRST(OTHERS(s)) : log.primary); degrade(i, s) }

inline count(f) {
	log.epoch++; log.current = log.current | BIT(f); log.stale = log.stale & ~BIT(f);
	if
	:: log.target == f ->
#ifdef SEE_MOVE
		assert(0);
#endif
		log.current = log.current & ~BIT(log.leaving); log.stale = log.stale & ~BIT(log.leaving);
		log.primary = (log.leaving == log.primary -> f : log.primary); log.target = NONE; log.leaving = NONE
	:: else
	fi
}

#ifdef NO_RENEW
#define GIVES_UP(p, f) :: d_step { IN(f, required[p] & ~rec[p].current) -> required[p] = required[p] & ~BIT(f); asked[p] = rec[p].epoch }
#define ASKED(p, f) (IN(f, required[p]) || asked[p] == log.epoch)
byte asked[N];
#else
#define GIVES_UP(p, f)
#define ASKED(p, f) IN(f, required[p])
#endif
#define OPENS(p, f) (LEADS(p) && IN(f, rec[p].current) && (!FOLLOWS(p, f) || trusted[p] > trusted[f] && !pending[p]) && \
	rec[f].epoch <= rec[p].epoch)
#define LEARNER(r, f) (IN(f, r.stale) || r.target == f)

/* What p may do with f. */
#define PAIR(p, f) \
	:: d_step { OPENS(p, f) -> beOpened(f, p); compare(p, f, 1) } \
	:: d_step { OPENS(p, f) && OVERFLOWS -> beOpened(f, p); compare(p, f, 0) } \
	:: d_step { FOLLOWS(p, f) && IN(f, required[p]) && NEXT(pending[p], head[f]) != NONE -> i = NEXT(pending[p], head[f]); apply(f, i) } \
	:: d_step { IN(f, replaying[p]) && follows[f] == p && head[f] < head[p] && COVERS(p, head[f]) -> replay(p, f) } \
	/* a learner is a mixture until it is sealed, and is then required */ \
	:: d_step { SERVING(p) && LEARNER(rec[p], f) && !IN(f, required[p] | open[p]) && rec[f].epoch <= rec[p].epoch -> \
		beOpened(f, p); follows[f] = p; open[p] = open[p] | BIT(f); head[f] = 0; has[f] = MIXTURE; tail[f] = 0; trusted[f] = 0 } \
	:: d_step { LEADS(p) && FOLLOWS(p, f) && !IN(f, required[p]) -> \
		has[f] = has[p]; head[f] = head[p]; trusted[f] = 1; old[f] = 0; required[p] = required[p] | BIT(f) } \
	:: d_step { ASKS(p) && log.primary == p && LEARNER(log, f) && ASKED(p, f) -> count(f) } \
	GIVES_UP(p, f) \
	/* p finds f silent, or lower */ \
	:: d_step { ASKS(p) && IN(f, rec[p].current) && (rec[p].primary == p || rec[p].primary == f) && MAY_SUSPECT(p) && FAULTY(f) -> degrade(p, f) } \
	:: d_step { ASKS(p) && IN(f, behind[p]) -> degrade(p, f) } \
	:: d_step { IN(p, log.current) && IN(f, log.current) && head[p] == head[f] && has[p] != has[f] -> assert(0) }

#ifdef NO_TRUST
#define TRUST_AT_START 1
#else
#define TRUST_AT_START 0
#endif

inline restart(s) {
	restarts++; savedHas[s] = 0; savedHead[s] = 0; met[s] = 0;
	stopLeading(s); follows[s] = NONE; tail[s] = 0; trusted[s] = TRUST_AT_START;
	for (was : 0 .. N - 1) { /* a snapshot that cannot be used would only add states */
		savedHas[was] = savedHas[was] * (restarts < RESTARTS); savedHead[was] = savedHead[was] * (restarts < RESTARTS)
	};
	learn(s, log)
}

#ifdef ONE_FAULT
#define OVERFLOWS 0
#else
#define OVERFLOWS 1
#endif

#ifdef TWO_OLD
#define AGES(s) (s != faulty)
#else
#define AGES(s) (s == faulty)
#endif
/* If every copy that stays current is put back, only floors and receipts can tell, and they are not modelled. */
#define RIGHT_BESIDE(s) (log.current & ~BIT(s) & ~(old[0] | old[1] << 1 | old[2] << 2))
#ifdef OLD_DISK
#define DISK(s) \
	:: d_step { AGES(s) && restarts < RESTARTS && !old[s] -> savedHas[s] = has[s]; savedHead[s] = head[s] } \
	:: d_step { AGES(s) && restarts < RESTARTS && savedHead[s] && RIGHT_BESIDE(s) -> \
		has[s] = savedHas[s]; head[s] = savedHead[s]; old[s] = 1; restart(s) }
#else
#define DISK(s)
#endif

#ifdef MOVES
#define LISTED (log.current | log.stale)
#define PLACE(s) \
	:: d_step { MAY_COMMIT && log.target == NONE && IN(s, LISTED) && log.current != BIT(s) -> \
		log.epoch++; log.target = FIRST(15 & ~LISTED); log.leaving = s } \
	:: d_step { MAY_COMMIT && log.target == NONE && SIZE(LISTED) == 3 && (IN(s, log.stale) || IN(s, log.current) && SPARE(log)) -> \
		log.epoch++; log.current = log.current & ~BIT(s); log.stale = log.stale & ~BIT(s); \
		log.primary = (log.primary == s -> FIRST(log.current) : log.primary) } \
	:: d_step { MAY_COMMIT && log.target == NONE && SIZE(LISTED) == 2 && !IN(s, LISTED) -> log.epoch++; log.target = s }
#else
#define PLACE(s)
#endif

/* hedge.go. The managers are asked after the blocks are chosen, so a record that they confirm stood at that moment too. */
#ifdef HEDGE_ANY_EPOCH
#define STANDS_IN(s) (trusted[s] && IN(s, rec[s].current))
#elif defined(HEDGE_UNTRUSTED)
#define STANDS_IN(s) (rec[s].epoch == log.epoch && IN(s, rec[s].current))
#elif defined(HEDGE_ANY_COPY)
#define STANDS_IN(s) (rec[s].epoch == log.epoch && trusted[s] && !IN(s, rec[s].stale))
#else
#define STANDS_IN(s) (rec[s].epoch == log.epoch && trusted[s] && IN(s, rec[s].current))
#endif
#ifdef HEDGE_UNAGREED
#define LEFT_OUT(s) (has[s] & ~acked & fences)
#else
#define LEFT_OUT(s) (has[s] & ~acked & ~MIXTURE)
#endif
#ifdef HEDGE_NO_FENCE
#define HAS_FENCE(s) (has[s] != 0)
#elif defined(HEDGE_UNAGREED_FENCE)
#define HAS_FENCE(s) (has[s] & fences)
#else
#define HAS_FENCE(s) (has[s] & fences & acked)
#endif

/* What a read has returned must last, as what was acknowledged must. */
inline hedge(s) {
#ifdef SEE_HEDGE
	assert(rec[s].primary == s || has[s] == LEFT_OUT(s));
#endif
	assert(WHOLE_COPY(s) && !(has[s] & MIXTURE)); acked = acked | has[s] & ~LEFT_OUT(s)
}

#define SERVER(s) \
	:: d_step { STANDS_IN(s) -> hedge(s) } \
	:: d_step { STANDS_IN(s) && HAS_FENCE(s) && !fencedAt -> fencedAt = has[s] } \
	:: d_step { rec[s].epoch < log.epoch -> learn(s, log) } \
	:: d_step { SERVING(s) && changes < CHANGES && !(has[s] & fences) -> order(s, 0) } \
	:: d_step { SERVING(s) && changes < CHANGES && !fences -> order(s, 1) } \
	:: d_step { pending[s] && STORED(s, FIRST(pending[s])) -> acknowledge(s) } \
	:: d_step { SERVING(s) && CONFIRMED(s) && !(WHOLE_COPY(s) && (!fencedAt || has[s] == fencedAt)) -> assert(0) } \
	:: d_step { IN(s, log.current) && !old[s] && !WHOLE_COPY(s) -> assert(0) } \
	/* a swap, or Lead: any current copy may be made the primary at any time */ \
	:: d_step { MAY_COMMIT && IN(s, log.current) && log.primary != s -> log.epoch++; log.primary = s } \
	:: d_step { ASKS(s) && mustLead[s] -> log.epoch++; log.primary = s } \
	/* a copy resigns if it is above a trusted one and has no tail, or if it leads and its disk is late */ \
	:: d_step { ASKS(s) && mustResign[s] && RIGHT_BESIDE(s) -> resign(s) } \
	:: d_step { ASKS(s) && SPARE(log) && SERVING(s) && FAULTY(s) && RIGHT_BESIDE(s) -> resign(s) } \
	/* a restart, which may lose the last change if that was in flight */ \
	:: d_step { restarts < RESTARTS && FAULTY(s) -> restart(s) } \
	:: d_step { restarts < RESTARTS && FAULTY(s) && changes && IN(changes - 1, pending[s]) -> \
		has[s] = has[s] & ~BIT(changes - 1); head[s] = before[changes - 1]; restart(s) } \
	DISK(s) PLACE(s)

init {
#if defined(ONE_FAULT) || defined(OLD_DISK)
	if :: faulty = 0 :: faulty = 1 fi;
#endif
	d_step {
		log.epoch = 1; log.primary = 0; log.current = 7; log.target = NONE; log.leaving = NONE;
		for (was : 0 .. N - 1) { trusted[was] = was < 3; head[was] = (was < 3 -> 8 : 0); follows[was] = NONE; learn(was, log) }
	}
end:	do
	SERVER(0) SERVER(1) SERVER(2)
	PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
#ifdef MOVES
	SERVER(3) PAIR(0, 3) PAIR(1, 3) PAIR(2, 3) PAIR(3, 0) PAIR(3, 1) PAIR(3, 2)
#endif
#ifdef ONE_FAULT
	:: d_step { SIZE(log.current) < 2 -> assert(0) }
#endif
	od
}
