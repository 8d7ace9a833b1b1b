/*
 * One unit on three servers: epochs, degraded-write approvals, rejoins, role
 * swaps, moves, restarts and one old disk. It follows internal/storage/replica.
 *
 * A copy holds one block, whose values are written in rising order. Every step
 * may be delayed for ever, which covers cuts, pauses and lost messages. Servers
 * learn of the log late, and may skip epochs. A request to the log may commit
 * at any later time. A write may reach either copy without the other.
 *
 * Checked: a server that may answer a read has the last acknowledged value
 * (P2), and so has every copy that the log counts, unless its disk is old (P1).
 *
 * With RECEIPTS, a gateway keeps the receipt of any one write, and shows it at
 * any later time. Checked too: no receipt stops a primary while no write is lost,
 * and the head that a serving primary inherited is a floor for every current copy.
 *
 * With REWIND, the log is put back once, and no server's disk is. A server then
 * takes no record until it has been heard, which needs it to show no lost epoch.
 * A restart forgets every epoch but the head's. A nomination, or its withdrawal,
 * reaches all required copies in one step (replica/nominees.go).
 *
 * Define one of these to take a defence out; each must then find an error:
 * NO_CONFIRM, NO_RENEW, NO_JOINED, NO_TRUST, NO_CAS, NO_CLOSE, and with RECEIPTS,
 * NO_SINCE and EARLY_FLOOR, and with REWIND, NO_NOMINEES and ACK_HELD.
 */
#ifndef EPOCHS
#define EPOCHS 5
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifndef RESTARTS
#define RESTARTS 1
#endif
#define NONE 3

typedef Record { byte epoch, primary, secondary, target, leaving; bit degraded }
#define COPY(to, from) to.epoch = from.epoch; to.primary = from.primary; to.secondary = from.secondary; \
	to.target = from.target; to.leaving = from.leaving; to.degraded = from.degraded
#define CURRENT(r, s) (r.primary == s || (r.secondary == s && !r.degraded))

Record log;
Record rec[3];              /* what each server has heard */
byte value[3], head[3];     /* on disk; head is epoch * 8 + seq */
bit trusted[3], old[3], leading[3], alone[3];
byte follows[3];            /* the primary whose session is open here */
bit required[9], open[9];   /* [primary * 3 + follower], as the primary sees them */
bit asked[9];               /* the log has been asked to count this learner */
byte pending[3];            /* a write in flight on this primary */
#define AT(p, f) (p * 3 + f)

/* A server's requests that may still commit. */
bit wantDegrade[3], wantCount[9], wantRenew[3];

byte acked, written, restarts, savedValue, savedHead;

#ifdef RECEIPTS
byte joined[3], since[3], inherited[3], seenHead, seenSince; /* a start counts as half an epoch */
#define BEGIN_TERM(s) if :: !leading[s] -> since[s] = (joined[s] > rec[s].epoch * 2 -> joined[s] : rec[s].epoch * 2); inherited[s] = head[s] :: else fi
#define END_TERM(s) since[s] = 0; inherited[s] = 0
#define JOIN(s) joined[s] = log.epoch * 2 + 1
#ifdef NO_SINCE
#define EARLIER(s) 1
#else
#define EARLIER(s) (seenSince < since[s])
#endif
#ifdef EARLY_FLOOR
#define REPORTS(s) leading[s]
#else
#define REPORTS(s) SERVING(s)
#endif
#define REACHED(f, h) (!CURRENT(log, f) || old[f] || head[f] >= h)
#define RECEIPT_STEPS(s) \
	:: d_step { pending[s] && ALL_HAVE(s) && !seenHead -> seenHead = head[s]; seenSince = since[s] } \
	:: d_step { trusted[s] && leading[s] && EARLIER(s) && seenHead > inherited[s] && seenHead / 8 <= rec[s].epoch && rec[s].epoch == log.epoch -> assert(0) } \
	:: d_step { REPORTS(s) && !(REACHED(0, inherited[s]) && REACHED(1, inherited[s]) && REACHED(2, inherited[s])) -> assert(0) }
#else
#define BEGIN_TERM(s) skip
#define END_TERM(s) skip
#define JOIN(s) skip
#define RECEIPT_STEPS(s)
#endif

#ifdef REWIND
Record backup;
byte lostAfter, lostUpTo;   /* the epochs of the log's lost end */
bit unheard[3];
byte nominees[3];           /* on disk; a bit for each server */
#define LOST(e) (e > lostAfter && e <= lostUpTo)
#define HEARD(s) (!unheard[s])
#define LOG_IS_WHOLE (!lostUpTo)
#define MAY_JOIN(s) (!LOST(head[s] / 8))
#define HEAR(s) unheard[s] = 0
#define LET_GO(p, f) ((nominees[p] & (1 << f)) && !CURRENT(rec[p], f) && !required[AT(p, f)])
#define AWAITS(p, f) (LET_GO(p, f) && HEARD(p) && unheard[f])
#ifdef NO_NOMINEES
#define HELD(p) 0
#else
#define HELD(p) (AWAITS(p, 0) || AWAITS(p, 1) || AWAITS(p, 2))
#endif
#define STORE(p, f) if :: f == p || required[AT(p, f)] -> nominees[f] = nominees[p]; head[f] = rec[p].epoch * 8 + head[f] % 8 :: else fi
#define NOMINATE(p) nominees[p] = asked[AT(p, 0)] + 2 * asked[AT(p, 1)] + 4 * asked[AT(p, 2)]; STORE(p, 0); STORE(p, 1); STORE(p, 2)
#define MAY_NOMINATE(p) (SERVING(p) && ALL_HAVE(p))
#define REWIND_STEPS(s) \
	:: d_step { MAY_NOMINATE(s) && (LET_GO(s, 0) || LET_GO(s, 1) || LET_GO(s, 2)) -> NOMINATE(s) } \
	:: d_step { unheard[s] && MAY_JOIN(s) && !LOST(rec[s].epoch) -> HEAR(s); learn(s, log) }
#else
#define HEARD(s) 1
#define LOG_IS_WHOLE 1
#define MAY_JOIN(s) 1
#define HEAR(s) skip
#define HELD(p) 0
#define NOMINATE(p) skip
#define MAY_NOMINATE(p) 1
#define REWIND_STEPS(s)
#endif

#define SERVING(p) (leading[p] && rec[p].primary == p && trusted[p] && !HELD(p) && (alone[p] || open[AT(p, rec[p].secondary)]))
#define HAS(p, f) (!required[AT(p, f)] || (open[AT(p, f)] && head[f] == head[p] && follows[f] == p))
#define ALL_HAVE(p) (HAS(p, 0) && HAS(p, 1) && HAS(p, 2))
#ifdef NO_CAS
#define NEXT_EPOCH log.epoch++
#define ASKED(s) 1
#else
/* Compare-and-swap: a request for any epoch but the log's is as good as lost. */
#define NEXT_EPOCH log.epoch++; LOSE_REQUESTS(0); LOSE_REQUESTS(1); LOSE_REQUESTS(2)
#define ASKED(s) (rec[s].epoch == log.epoch)
#endif
#define MAY_COMMIT(want) (want && log.epoch < EPOCHS)
#define LOSE_REQUESTS(s) wantDegrade[s] = 0; wantRenew[s] = 0; wantCount[AT(s, 0)] = 0; wantCount[AT(s, 1)] = 0; wantCount[AT(s, 2)] = 0

inline drop(p, f) { required[AT(p, f)] = 0; open[AT(p, f)] = 0; asked[AT(p, f)] = 0 }
inline stopLeading(p) { END_TERM(p); leading[p] = 0; alone[p] = 0; pending[p] = 0; drop(p, 0); drop(p, 1); drop(p, 2) }

/* lead.go: keep the current secondary and any learner that the log may yet count. */
inline review(p, f) {
	if
	:: f != p && CURRENT(rec[p], f) -> required[AT(p, f)] = 1; asked[AT(p, f)] = 0
	:: else -> drop(p, f)
	fi
}

inline learn(s, from) {
	COPY(rec[s], from);
	if
	:: rec[s].primary == s ->
#ifndef NO_CLOSE
		follows[s] = NONE;
#endif
		BEGIN_TERM(s); leading[s] = 1; review(s, 0); review(s, 1); review(s, 2);
		alone[s] = rec[s].degraded;
		if
		:: alone[s] && trusted[s] -> head[s] = rec[s].epoch * 8 + head[s] % 8
		:: else
		fi
	:: rec[s].primary != s && rec[s].degraded -> stopLeading(s)
	:: else /* it may finish its write in flight */
	fi
}

inline learnFromPeer(f, p) {
	if
	:: rec[f].epoch < rec[p].epoch -> learn(f, rec[p])
	:: else
	fi;
	stopLeading(f)
}

/* What primary p may do with follower f. */
#define PAIR(p, f) \
	/* open a session with the current secondary */ \
	:: d_step { leading[p] && rec[p].primary == p && CURRENT(rec[p], f) && rec[f].epoch <= rec[p].epoch && HEARD(p) == HEARD(f) -> \
		learnFromPeer(f, p); \
		if :: head[p] >= head[f] -> trusted[p] = 1 :: else fi; \
		if :: head[f] >= head[p] -> trusted[f] = 1 :: else fi; \
		open[AT(p, f)] = head[p] == head[f]; \
		if :: open[AT(p, f)] -> follows[f] = p :: else -> follows[f] = NONE fi } \
	/* the write in flight reaches the follower */ \
	:: d_step { pending[p] && open[AT(p, f)] && follows[f] == p && head[f] != head[p] -> value[f] = value[p]; head[f] = head[p] } \
	/* a learner is opened, and is a mixture until it is sealed */ \
	:: d_step { SERVING(p) && !required[AT(p, f)] && rec[f].epoch <= rec[p].epoch && HEARD(p) == HEARD(f) && \
			(rec[p].target == f || rec[p].secondary == f) -> \
		learnFromPeer(f, p); follows[f] = p; open[AT(p, f)] = 1; head[f] = 0; value[f] = 0; trusted[f] = 0 } \
	/* it is sealed, and the log is asked to count it */ \
	:: d_step { leading[p] && rec[p].primary == p && open[AT(p, f)] && !required[AT(p, f)] && follows[f] == p && MAY_NOMINATE(p) -> \
		value[f] = value[p]; head[f] = head[p]; trusted[f] = 1; old[f] = 0; required[AT(p, f)] = 1; \
		asked[AT(p, f)] = 1; NOMINATE(p); wantCount[AT(p, f)] = ASKED(p) } \
	/* it seems to have failed */ \
	:: d_step { asked[AT(p, f)] != 0 -> GIVE_UP(p, f) } \
	/* the log counts it */ \
	:: d_step { MAY_COMMIT(wantCount[AT(p, f)]) && log.primary == p && (log.target == f || (log.secondary == f && log.degraded)) -> \
		wantCount[AT(p, f)] = 0; NEXT_EPOCH; \
		if \
		:: log.target != f -> log.degraded = 0 \
		:: else -> \
			if \
			:: log.leaving == log.secondary -> log.secondary = f; log.degraded = 0 \
			:: log.leaving == p && log.degraded -> log.primary = f \
			:: else -> log.primary = log.secondary; log.secondary = f \
			fi; \
			log.target = NONE; log.leaving = NONE \
		fi }

#ifdef NO_RENEW
#define GIVE_UP(p, f) drop(p, f)
#else
#define GIVE_UP(p, f) wantRenew[p] = ASKED(p)
#endif

#ifdef ACK_HELD
#define MAY_ACK(p) 1
#else
#define MAY_ACK(p) (!HELD(p))
#endif

#ifdef NO_CONFIRM
#define CONFIRMED(p) 1
#else
#define CONFIRMED(p) ALL_HAVE(p)
#endif

#ifdef NO_JOINED
#define FORGET_REQUESTS(s) skip
#else
#define FORGET_REQUESTS(s) LOSE_REQUESTS(s)
#endif

#ifdef NO_TRUST
#define TRUST_AT_START 1
#else
#define TRUST_AT_START 0
#endif

inline restart(s) {
	restarts++; JOIN(s); HEAR(s); savedValue = 0; savedHead = 0; stopLeading(s); follows[s] = NONE; FORGET_REQUESTS(s);
	/* An only copy is judged by witnesses, which the model takes as right. */
	trusted[s] = TRUST_AT_START || (log.degraded && log.primary == s);
	open[AT(0, s)] = 0; open[AT(1, s)] = 0; open[AT(2, s)] = 0;
	learn(s, log)
}

#define SERVER(s) \
	:: d_step { rec[s].epoch < log.epoch && HEARD(s) -> learn(s, log) } \
	:: d_step { SERVING(s) && !pending[s] && written < WRITES -> written++; value[s] = written; head[s] = rec[s].epoch * 8 + head[s] % 8 + 1; pending[s] = 1 } \
	:: d_step { pending[s] && ALL_HAVE(s) && MAY_ACK(s) -> pending[s] = 0; assert(value[s] >= acked); acked = value[s] } \
	:: d_step { SERVING(s) && !pending[s] && CONFIRMED(s) -> assert(value[s] >= acked) } \
	:: d_step { trusted[s] && !rec[s].degraded && CURRENT(rec[s], s) -> wantDegrade[s] = ASKED(s) } \
	:: d_step { MAY_COMMIT(wantDegrade[s]) && (log.primary == s || log.secondary == s) && HEARD(log.primary) && HEARD(log.secondary) -> \
		wantDegrade[s] = 0; NEXT_EPOCH; log.degraded = 1; \
		if :: log.secondary == s -> log.secondary = log.primary; log.primary = s :: else fi } \
	:: d_step { MAY_COMMIT(wantRenew[s]) -> wantRenew[s] = 0; NEXT_EPOCH } \
	:: d_step { restarts < RESTARTS && MAY_JOIN(s) -> restart(s) } \
	:: d_step { LOG_IS_WHOLE && CURRENT(log, s) && !old[s] && value[s] < acked -> assert(0) } \
	RECEIPT_STEPS(s) REWIND_STEPS(s)

init {
	d_step {
		log.epoch = 1; log.primary = 0; log.secondary = 1; log.target = NONE; log.leaving = NONE;
		trusted[0] = 1; trusted[1] = 1; follows[0] = NONE; follows[1] = NONE; follows[2] = NONE;
		learn(0, log); learn(1, log); learn(2, log)
	}
end:	do
	SERVER(0) SERVER(1) SERVER(2)
	PAIR(0, 1) PAIR(0, 2) PAIR(1, 0) PAIR(1, 2) PAIR(2, 0) PAIR(2, 1)
	/* The managers may swap current copies, and start or cancel a move, at any time. */
	:: d_step { log.epoch < EPOCHS && !log.degraded -> NEXT_EPOCH;
		log.secondary = log.primary + log.secondary; log.primary = log.secondary - log.primary; log.secondary = log.secondary - log.primary }
	:: d_step { log.epoch < EPOCHS && log.target == NONE -> NEXT_EPOCH; log.target = 3 - log.primary - log.secondary; log.leaving = log.primary }
	:: d_step { log.epoch < EPOCHS && log.target == NONE -> NEXT_EPOCH; log.target = 3 - log.primary - log.secondary; log.leaving = log.secondary }
	:: d_step { log.epoch < EPOCHS && log.target != NONE -> NEXT_EPOCH; log.target = NONE; log.leaving = NONE }
#ifdef REWIND
	/* The managers' disks are copied, and later put back. The gap takes an epoch. */
	:: d_step { LOG_IS_WHOLE && !backup.epoch -> COPY(backup, log) }
	:: d_step { LOG_IS_WHOLE && backup.epoch && backup.epoch < log.epoch ->
		lostAfter = backup.epoch; lostUpTo = log.epoch; COPY(log, backup); log.epoch = lostUpTo; NEXT_EPOCH;
		unheard[0] = 1; unheard[1] = 1; unheard[2] = 1 }
#else
	/* Server 1's disk is copied, and it later restarts on that copy, while it is not the only one. */
	:: d_step { restarts < RESTARTS -> savedValue = value[1]; savedHead = head[1] }
	:: d_step { restarts < RESTARTS && !(log.degraded && log.primary == 1) && log.target != 1 ->
		value[1] = savedValue; head[1] = savedHead; old[1] = 1; restart(1) }
#endif
	od
}
