/*
 * Rounds with the managers keep copies that were reverted from serving old data. internal/control/manager/receipts.go has the rules.
 *
 * One unit has COPIES copies, and copy 0 is its first primary. WRITES writes are each sent until they are answered, and one client
 * reads again and again. Writes 1 and 2 share a gateway. A request asks, is served, tells each manager and is answered in separate
 * steps, any of which may be put off for ever. Its gateway makes the rounds, or else the primary does. The log drops one copy at most.
 *
 * The scenes:
 *   MEMORY    Any of the copies is reverted with its memory, once.
 *   TOGETHER  With MEMORY: both are reverted at once, and the log drops none. That leaves room for more writes or managers.
 *   ANY_TIME  The snapshots are taken at any time, and not only at the start.
 *   DISKS     All copies restart on old disks, and the gateway of write 0 may restart.
 *   neither   Nothing is reverted, and no copy may be stopped.
 *   OWNER     The reader makes the only write, and is informed once it has had an answer.
 *   LATE      The primary may go on without either round, and without naming its limit.
 *   SURVIVOR  Only this copy asks for a drop.
 *   MANAGERS  is 1 for one memory that stands for most managers, or 3.
 *
 * Checked: a read shows every write that was acknowledged, or shown, before it began, and a refill destroys none.
 * With LATE and a revert, that holds for the writes that were told. With MEMORY it also needs the read to have asked.
 * Left out: changes of owner, hedges, clones, deputies, and managers that restart. A server weighs a manager's answer in the step
 * in which that is given. With three writes and a drop, it could otherwise replace the evidence, and die before it has logged the fork.
 */
#ifndef COPIES
#define COPIES 2
#endif
#ifndef MANAGERS
#define MANAGERS 1
#endif
#ifndef WRITES
#define WRITES 2
#endif
#ifdef OWNER
#define WRITERS 1
#else
#define WRITERS WRITES
#endif
#define READ WRITES
#define BIT(i) (1 << (i))
#define WITHIN(a, b) (((a) & ~(b)) == 0)
#define COUNT(set) (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1))

/* A receipt is the set of writes that its head stands for. Only the salt shows that set: a head shows just its size. */
#define SET(r) ((r) & 7)
#define NEW_EPOCH 8
#define NEW_TERM 16
#define HEAD(r) (COUNT(r) + ((r) & NEW_EPOCH))

typedef Copy {
	byte has;        /* on disk */
	byte given;      /* the highest receipt that it has given as primary */
	byte inherited;
	byte counted;    /* the gateways that have had a reply since its snapshot */
	bit stopped;
	bit heard;       /* of the drop */
	bit named        /* most managers have its limit */
};
Copy copy[COPIES];
byte oldHas[COPIES], oldGiven[COPIES];
#define SNAPSHOT 1
#define REVERTED 2
byte life[COPIES];

/* The log. Each copy asks to drop the primary, and the primary to drop the last copy. */
byte asking;
bit dropped;
byte survivor;
#define GONE (survivor == 0 -> COPIES - 1 : 0)

byte kept[MANAGERS], toldBy[MANAGERS];
byte limited;        /* the managers that have the limit */
#define GATEWAY(i) (i == READ -> 3 : (i == 0 -> 1 : 2))
#define SERVER(c) (4 + c)

#define IDLE 0
#define ASKS 1
#define SENT 2
#define ORDERED 3
#define TELLS 4
#define OVER 5
typedef Request {
	byte state;
	byte seen, alsoSeen, follows, receipt;
	byte teller, accepted;
	bit byServer, unasked
};
Request request[WRITES + 1];
byte shows, mustShow;
byte visible;        /* the writes that clients have seen, and that must last */
byte own;            /* the owner's highest receipt */
bit informed, spared;
byte ordered;        /* the write that waits for the secondaries, as a set */

hidden byte c_, m_, r_, ok_;

#define ANY_REVERTED (life[0] == REVERTED || life[1] == REVERTED || life[COPIES - 1] == REVERTED)
#define ALONE(c) (COPIES == 2 && copy[c].heard)
#define TOOK_OVER(c) (c != 0 && copy[c].heard && survivor == c)
#if defined(NO_SECOND_ROUND) || defined(LATE)
#define MAY_GO_ALONE(c) 1
#else
#define MAY_GO_ALONE(c) copy[c].named
#endif
#define LEADS(c) (!copy[c].stopped && (copy[c].heard -> survivor == c && (!ALONE(c) || MAY_GO_ALONE(c)) : c == 0))
#define NEEDS(p, c) (c != p && !(copy[p].heard && c == GONE))
#define FOLLOWS(p, c) (!copy[c].stopped && copy[c].heard == copy[p].heard)
#define EQUAL(p, c) (!NEEDS(p, c) || FOLLOWS(p, c) && copy[c].has == copy[p].has)
#define IN_STEP(p) (EQUAL(p, 0) && EQUAL(p, 1) && EQUAL(p, COPIES - 1))

/* What a copy holds a receipt against. */
#define GIVEN(c) (c == 0 || TOOK_OVER(c) -> SET(copy[c].given) : copy[c].has)
#define AGAINST(c, r) (TOOK_OVER(c) && !(r & NEW_TERM) -> copy[c].inherited : GIVEN(c))
#ifdef NO_SALT
#define HAS(c, r) (COUNT(r) <= COUNT(AGAINST(c, r)))
#else
#define HAS(c, r) WITHIN(SET(r), AGAINST(c, r))
#endif

inline stop(c) {
	assert(ANY_REVERTED);
	copy[c].stopped = 1
}

inline send(i, next) {
	request[i].state = next; request[i].receipt = 0; request[i].teller = 0; request[i].accepted = 0;
	request[i].seen = 0; request[i].alsoSeen = 0; request[i].follows = 0; request[i].unasked = 0;
	request[i].byServer = request[i].byServer && next == ASKS;
	if :: i == READ -> shows = 0; spared = 0 :: else fi
}

inline sendAgain() {
	for (r_ : 0 .. WRITES - 1) { if :: request[r_].state == ORDERED -> request[r_].state = SENT :: else fi };
	ordered = 0
}

/* A read that may overlap its client's unanswered write is not informed. */
#ifdef OWN_WRITE_IGNORED
#define INFORMED(i) informed
#else
#define INFORMED(i) (informed && (i != READ || request[0].state == IDLE || request[0].state == OVER))
#endif

/* The managers m and n answer. A gateway has room for the higher receipt only. */
inline ask(i, m, n) {
	request[i].state = SENT;
	request[i].seen = (HEAD(kept[m]) >= HEAD(kept[n]) -> kept[m] : kept[n]);
#ifdef ANY_ANSWER_IS_FOLLOWED
	request[i].follows = request[i].seen;
#else
	if
	:: request[i].byServer -> request[i].seen = kept[m]; request[i].alsoSeen = kept[n]
	:: else
	fi;
	request[i].follows = (kept[m] == kept[n] -> kept[m] : 0);
#endif
#ifdef NO_ASK
	request[i].seen = 0; request[i].alsoSeen = 0;
#endif
	if
	:: INFORMED(i) && !request[i].byServer -> request[i].seen = own; request[i].follows = own; spared = spared || i == READ
	:: else
	fi
}

inline reply(i, c) {
	request[i].state = TELLS; request[i].receipt = copy[c].given; request[i].seen = 0; request[i].alsoSeen = 0;
	request[i].teller = (request[i].byServer -> SERVER(c) : GATEWAY(i));
	if :: life[c] == SNAPSHOT -> copy[c].counted = copy[c].counted | BIT(GATEWAY(i)) :: else fi
}

#ifdef MEMORY
#define FOUND_OUT(i, c) (life[c] == REVERTED && (copy[c].counted & BIT(GATEWAY(i))))
#else
#define FOUND_OUT(i, c) 0
#endif
#define PASSES(i, c) (HAS(c, request[i].seen) && HAS(c, request[i].alsoSeen) && !FOUND_OUT(i, c))
#define TERM(c) (TOOK_OVER(c) -> NEW_TERM : 0)

#define WRITE(i, c) \
	:: d_step { request[i].state == SENT && LEADS(c) && !ordered && IN_STEP(c) -> \
		if \
		:: PASSES(i, c) -> copy[c].has = copy[c].has | BIT(i); ordered = BIT(i); request[i].state = ORDERED \
		:: else -> stop(c) \
		fi } \
	:: d_step { request[i].state == ORDERED && LEADS(c) && (copy[c].has & BIT(i)) && IN_STEP(c) -> \
		copy[c].given = copy[c].has | TERM(c) | (copy[c].heard -> NEW_EPOCH : 0); ordered = 0; reply(i, c) }

/* A copy that was reverted without another is found out by that one's counts. So a secondary takes only the very next write. */
#define APPLY(p, c) \
	:: d_step { ordered && LEADS(p) && NEEDS(p, c) && FOLLOWS(p, c) && (copy[c].has | ordered) == copy[p].has -> copy[c].has = copy[p].has }

/* The secondaries confirm a read, or the managers do while the record stands. It shows no write that is not agreed. */
#define SERVE_READ(c) \
	:: d_step { request[READ].state == SENT && LEADS(c) && (!dropped || IN_STEP(c)) -> \
		if \
		:: PASSES(READ, c) -> shows = SET(copy[c].given); reply(READ, c) \
		:: else -> stop(c) \
		fi }

#ifdef NO_FOLLOWS
#define FOLLOWS_KEPT(i, m) 1
#else
#define FOLLOWS_KEPT(i, m) (request[i].byServer || IS_NEXT(i, m))
#endif
#ifdef NO_OVERTAKEN
#define OVERTAKEN(i, m) 0
#else
#define OVERTAKEN(i, m) (kept[m] >= NEW_TERM + NEW_EPOCH && request[i].receipt < NEW_EPOCH)
#endif
#define IS_NEXT(i, m) (request[i].teller == toldBy[m] || \
	HEAD(request[i].receipt) > HEAD(kept[m]) && HEAD(kept[m]) <= HEAD(request[i].follows))
#ifdef NO_LIMIT
#define PAST_LIMIT(i, m) 0
#else
#define PAST_LIMIT(i, m) ((limited & BIT(m)) && request[i].receipt < NEW_EPOCH && COUNT(request[i].receipt) > COUNT(copy[survivor].inherited))
#endif

/* A server weighs the receipt that it gets back. */
inline tell(i, m) {
	c_ = request[i].teller - SERVER(0);
	r_ = kept[m];
	ok_ = request[i].receipt == r_ || FOLLOWS_KEPT(i, m) && !PAST_LIMIT(i, m) && !OVERTAKEN(i, m);
	if
	:: ok_ && HEAD(request[i].receipt) > HEAD(r_) -> kept[m] = request[i].receipt; toldBy[m] = request[i].teller
	:: else
	fi;
	if
	:: request[i].byServer && !HAS(c_, r_) && (copy[c_].heard || !dropped) -> stop(c_); send(i, ASKS)
	:: else ->
		if
		:: ok_ -> request[i].accepted = request[i].accepted | BIT(m)
		:: else -> request[i].byServer = 1; send(i, ASKS)
		fi
	fi
}

inline answer(i, wasTold) {
	r_ = (i == READ -> shows : BIT(i));
	if
	:: i == READ ->
#ifdef MEMORY
		assert(WITHIN(mustShow, shows) || request[i].unasked);
#else
		assert(WITHIN(mustShow, shows));
#endif
#ifdef SEE_TAKEOVER
		assert(!(mustShow && (request[i].receipt & NEW_TERM)));
#endif
#ifdef SEE_INFORMED
		assert(!(mustShow && spared));
#endif
		mustShow = 0
	:: else
	fi;
#if (defined(MEMORY) || defined(DISKS)) && !defined(SEE_UNTOLD)
	visible = visible | (wasTold -> r_ : 0);
#else
	visible = visible | r_;
#endif
#ifdef OWNER
	informed = informed || wasTold && !request[i].unasked;
	own = (HEAD(request[i].receipt) > HEAD(own) -> request[i].receipt : own);
#endif
	send(i, (i == READ -> IDLE : OVER))
}

#if defined(NO_TELL)
#define NEEDS_NO_TELL(i) 1
#elif defined(NO_WRITE_BACK)
#define NEEDS_NO_TELL(i) (i == READ)
#else
#define NEEDS_NO_TELL(i) (request[i].receipt == request[i].follows || i == READ && spared)
#endif
#define MAJORITY(set) (COUNT(set) > MANAGERS / 2)

#define TELL(i, m) :: d_step { request[i].state == TELLS && !NEEDS_NO_TELL(i) && !(request[i].accepted & BIT(m)) -> tell(i, m) }
#define ASK(i, m, n) :: d_step { request[i].state == ASKS -> ask(i, m, n) }
#if MANAGERS == 3
#define ROUNDS(i) ASK(i, 0, 1) ASK(i, 0, 2) ASK(i, 1, 2) TELL(i, 0) TELL(i, 1) TELL(i, 2)
#else
#define ROUNDS(i) ASK(i, 0, 0) TELL(i, 0)
#endif
#ifdef LATE
#define GIVE_UP(i) \
	:: d_step { (request[i].state == ASKS || request[i].state == TELLS) && !request[i].byServer -> request[i].byServer = 1; send(i, ASKS) } \
	:: d_step { request[i].state == ASKS && request[i].byServer -> request[i].state = SENT; request[i].unasked = (i == READ || WRITERS == 1) } \
	:: d_step { request[i].state == TELLS && request[i].byServer -> answer(i, 0) }
/* An informed read may show its own client's write that was never told. */
#define WAS_TOLD(i) (WRITERS > 1 || MAJORITY(request[i].accepted))
#else
#define WAS_TOLD(i) 1
#define GIVE_UP(i)
#endif
#define STEPS(i) ROUNDS(i) GIVE_UP(i) \
	:: d_step { request[i].state == TELLS && (NEEDS_NO_TELL(i) || MAJORITY(request[i].accepted)) -> answer(i, WAS_TOLD(i)) }

/* A write that begins while an informed read is under way makes that read tell. */
#ifdef LATER_WRITE_IGNORED
#define STILL_SPARED spared
#else
#define STILL_SPARED 0
#endif
#define WRITER(i) STEPS(i) WRITE(i, 0) WRITE(i, 1) \
	:: d_step { request[i].state == IDLE -> request[i].state = ASKS; spared = STILL_SPARED }

/* Most managers answer a copy, which weighs each answer. */
#define REACHES(c) MAJORITY((HAS(c, kept[0]) -> 1 : 0) | (MANAGERS == 3 && HAS(c, kept[MANAGERS / 2]) -> 2 : 0) | \
	(MANAGERS == 3 && HAS(c, kept[MANAGERS - 1]) -> 4 : 0))
#ifdef NO_CHECK
#define MAY_ASK_TO_DROP(c) 1
#else
#define MAY_ASK_TO_DROP(c) REACHES(c)
#endif
#ifdef SEE_STOP
#define WORTH_KEEPING(c) WITHIN(visible, copy[c].has)
#else
#define WORTH_KEEPING(c) 1
#endif
#define DROPS(c) \
	:: d_step { !dropped && !copy[c].stopped && !(asking & BIT(c)) && MAY_ASK_TO_DROP(c) -> assert(WORTH_KEEPING(c)); asking = asking | BIT(c) } \
	:: d_step { !dropped && (asking & BIT(c)) -> dropped = 1; survivor = c; asking = 0 }
#define HEARS(c) \
	:: d_step { dropped && c != GONE && !copy[c].heard -> \
		if :: c == survivor -> copy[c].inherited = GIVEN(c) :: else fi; \
		copy[c].heard = 1; \
		if :: TOOK_OVER(c) -> copy[c].given = copy[c].has | NEW_TERM; sendAgain() :: else fi }
#define NAME_LIMIT(m) \
	:: d_step { dropped && copy[survivor].heard && !copy[survivor].stopped && !(limited & BIT(m)) -> \
		if \
		:: HAS(survivor, kept[m]) -> limited = limited | BIT(m); copy[survivor].named = MAJORITY(limited) \
		:: else -> stop(survivor) \
		fi }

#ifdef NO_SECOND_ROUND
#define MAY_REFILL copy[survivor].heard
#else
#define MAY_REFILL copy[survivor].named
#endif

#define SHOOT(c) :: d_step { life[c] == 0 && !dropped && !ordered -> life[c] = SNAPSHOT; oldHas[c] = copy[c].has; oldGiven[c] = copy[c].given }
inline revert(c) {
	life[c] = REVERTED; copy[c].has = oldHas[c]; copy[c].given = oldGiven[c]; oldHas[c] = 0; oldGiven[c] = 0;
	if :: c == 0 -> sendAgain() :: else fi;
	for (m_ : 0 .. WRITES) { /* it forgets the replies that it held */
		if :: request[m_].teller == SERVER(c) -> send(m_, ASKS) :: else fi
	};
	skip
}
#define REVERT(c) SHOOT(c) :: d_step { life[c] == SNAPSHOT && !copy[c].heard && !copy[c].stopped -> revert(c) }

/* After a restart every manager is asked, and every gateway shows the receipts that it has yet to tell. */
#define AT_LEAST(r) (COUNT(copy[0].has) >= COUNT(r))
#define NOTHING_LACKS (AT_LEAST(kept[0]) && AT_LEAST(request[0].receipt) && AT_LEAST(request[1].receipt) && AT_LEAST(request[READ].receipt))

active proctype world() {
#if (defined(MEMORY) || defined(DISKS)) && !defined(ANY_TIME)
	d_step { life[0] = SNAPSHOT; life[1] = SNAPSHOT; life[COPIES - 1] = SNAPSHOT };
#endif
end:
	do
	WRITER(0)
#ifndef OWNER
	WRITER(1)
#endif
#if WRITES == 3
	WRITER(2)
#endif
	:: d_step { request[READ].state == IDLE -> request[READ].state = ASKS; mustShow = visible }
	STEPS(READ) SERVE_READ(0) SERVE_READ(1)
	APPLY(0, 1)
#if COPIES == 3
	APPLY(0, 2) APPLY(1, 2)
#endif

#ifndef TOGETHER
#ifdef SURVIVOR
	DROPS(SURVIVOR)
#else
	DROPS(0) DROPS(1)
#endif
	HEARS(0) HEARS(1) NAME_LIMIT(0)
#if COPIES == 3
	HEARS(2)
#endif
#if MANAGERS == 3
	NAME_LIMIT(1) NAME_LIMIT(2)
#endif
	/* From now on the dropped copy may be overwritten. */
	:: d_step { dropped && MAY_REFILL && !copy[survivor].stopped -> assert(WITHIN(visible & copy[GONE].has, copy[survivor].has)) }
#endif

#ifdef TOGETHER
	:: d_step { life[0] == SNAPSHOT -> revert(0); revert(1) }
#elif defined(MEMORY)
	REVERT(0) REVERT(1)
#if COPIES == 3
	REVERT(2)
#endif
#endif
#ifdef DISKS
	SHOOT(0) SHOOT(1)
	:: d_step { life[0] == SNAPSHOT && life[1] == SNAPSHOT && !dropped ->
		revert(0); revert(1); asking = 0; copy[0].stopped = 1; copy[1].stopped = 1 }
	:: d_step { copy[1].stopped && copy[0].has == copy[1].has && !dropped && NOTHING_LACKS ->
		copy[0].stopped = 0; copy[1].stopped = 0; copy[0].given = copy[0].has }
	:: d_step { request[0].state == SENT || request[0].state == TELLS -> send(0, OVER);
#ifdef OWNER
		send(READ, IDLE); mustShow = 0; own = 0; informed = 0
#endif
	}
#endif
	od
}
