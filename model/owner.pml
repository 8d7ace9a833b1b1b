/*
 * One volume's owner and fence: the log, connections of three tags, and one
 * unit on two servers. It follows placement/{owner,roster}.go, replica/fence.go and
 * writers.Table. Define SHARED for a shared volume.
 *
 * Every step may be delayed for ever. A connection's claim, reads and writes
 * stay in the network, and may arrive at any later time, in any order and again,
 * so its end is a step only when the log hears of it.
 * A gateway learns nothing from the log but the answers to its own
 * calls, and may take a live connection for a dead one. Servers learn of fences
 * late or never. The primary may fail with a write or a fence on its disk alone.
 * That a deposed primary can then do nothing is unit.pml's result.
 *
 * Checked:
 * - Nobody becomes the owner if another has owned the volume, or an operator has
 *   released it, since it connected. That holds across restarts of an attach,
 *   and for a connection that carries on after a fence.
 * - A tag names one cache. None of its connections becomes the owner if another
 *   tag has been since its first, however its earlier connections ended.
 * - Another identity becomes the owner only after the owning connection's
 *   orderly disconnect, or a release. A barred one never does.
 * - A fenced writer's write never lands once the unit has answered a writer
 *   that registered after the fence.
 * - Unless the volume is shared, no write lands if another writer's has landed
 *   since the unit first answered its sender.
 * - The unit refuses no writer that the log has not fenced.
 *
 * Define one of these to take a defence out; each must then find an error:
 * NO_HORIZON, NO_SINCE, NO_ROSTER, GOODBYE_CLEARS, FREED_FOR_EVER, FREE_ON_LOSS, FREE_BY_IDENTITY, ALWAYS_DRAINED, NO_BAR,
 * NO_RELEASE_FENCE, NO_READ_FENCE, NO_COMMIT, and with SHARED, NO_SPARING.
 * SEE_RETURN, SEE_HANDOVER, SEE_RESTART, SEE_NEXT_TURN and SEE_LOOKER "find" a good outcome, to show that it can happen.
 */
#ifndef CONNS
#define CONNS 3
#endif
#define NONE 7
#define BIT(c) (1 << (c))
#define IN(set, c) ((set >> (c)) & 1)

#ifdef SHARED
#define shared 1
#else
#define shared 0
#endif

/* The log. Sets are of connections, or of identities. */
byte issued, horizon, spared, required;
byte owner = NONE, listed, barred;
byte roster, marked;        /* of identities */
byte freed = NONE, freedHorizon;
bit released;

/* The connections, as their gateways know them. They begin in order. */
byte begun;
byte generation[CONNS], fence[CONNS];
byte identity[CONNS], token[CONNS];
byte open;                  /* it may still have requests in the network */
byte owning;                /* it may send writes */

/* The unit. Copy 0 is the primary, until it fails. */
byte tableHorizon[2], tableWriters[2];
byte heardHorizon[2], heardSpared[2];
bit primary, ahead;         /* ahead: the secondary lacks the primary's last op */
byte inFlight = NONE;       /* whose write that op is */
byte committedHorizon;

/* What only the checks know. */
byte fenced;                /* ended by the log */
byte fencedBefore[CONNS];   /* those that were so when it registered */
byte shutOut;               /* the same, of all that the unit has answered */
byte outdated, answered, overwritten;
byte mounted = NONE;        /* the last owner, until it disconnects in order */
byte banned;
byte cached, stale;         /* identities with a cache, and those where another has since been the owner */

/* Scratch, which is zero between steps. */
byte i;

#define EACH(statement) for (i : 0 .. CONNS - 1) { statement }; i = 0
#define WHEN(condition, statement) if :: (condition) -> statement :: else fi
#define OWNED_BY(c) (owner != NONE && token[owner] == token[c])
#define ADMITS(c) (owner == NONE || identity[owner] == identity[c] && !listed)
#define REFUSES(h, except, c) (generation[c] <= h && !IN(except, c))

#ifdef NO_SPARING
#define SPARED 0
#else
#define SPARED listed
#endif

inline raiseFence(mayLand) {
	issued++; horizon = issued; spared = SPARED;
	WHEN(mayLand, required = horizon)
}

inline endWriters(set, mayLand) {
	WHEN(listed & set, fenced = fenced | listed & set; listed = listed & ~set; raiseFence(mayLand))
}

#ifdef NO_BAR
#define BARRED(c) 0
#else
#define BARRED(c) IN(barred, identity[c])
#endif

#ifdef FREED_FOR_EVER
#define LAST_FREED_BY(c) (owner == NONE && freed == token[c])
#else
#define LAST_FREED_BY(c) (owner == NONE && freed == token[c] && freedHorizon == horizon)
#endif

#ifdef NO_SINCE
#define SINCE_OUTDATED(c, p) 0
#else
#define SINCE_OUTDATED(c, p) (!shared && !OWNED_BY(c) && !LAST_FREED_BY(c) && (generation[p] <= horizon || !ADMITS(c)))
#endif

/* The next connection registers, and fences some writers of its identity. One that is refused gets a read-only export. */
inline register(c, dead) {
	endWriters(dead, 1);
	if
	:: !ADMITS(c)
	:: else ->
		WHEN(shared && horizon == 0, raiseFence(0));
		issued++; generation[c] = issued; fence[c] = required; fencedBefore[c] = fenced;
		WHEN(shared || OWNED_BY(c), listed = listed | BIT(c));
		roster = roster | (!shared) << identity[c]; cached = cached | (!shared) << identity[c];
		WHEN(shared, assert(!IN(banned, identity[c])); owning = owning | BIT(c));
		open = open | BIT(c)
	fi
}

#ifdef NO_ROSTER
#define INTERRUPTED(who) 0
#else
#define INTERRUPTED(who) IN(marked, who)
#endif

/* A plain client connects, for the first time or again with its cache. */
inline connect(who, dead) {
	identity[begun] = who; token[begun] = begun;
	WHEN(!BARRED(begun) && !INTERRUPTED(who), register(begun, dead));
	begun++
}

/* An attach restarts, or a connection finds itself fenced. It goes on from connection p with its client's cache. */
inline resume(p) {
	identity[begun] = identity[p]; token[begun] = token[p];
	outdated = outdated | IN(outdated, p) << begun;
	answered = answered | IN(answered, p) << begun;
	overwritten = overwritten | IN(overwritten, p) << begun;
	WHEN(!BARRED(begun) && !SINCE_OUTDATED(begun, p), register(begun, BIT(p)));
	begun++
}
#define LATEST(p) (p == begun - 1 || (token[begun - 1] != token[p] && (p == begun - 2 || token[begun - 2] != token[p])))

#ifdef NO_HORIZON
#define ABOVE_FENCE(c) 1
#else
#define ABOVE_FENCE(c) (generation[c] > horizon)
#endif
#define MAY_OWN(c) (!BARRED(c) && (IN(listed, c) || (ADMITS(c) && ABOVE_FENCE(c))))

inline own(c) {
	assert(!IN(outdated, c));
	assert(!IN(stale, identity[c]));
#ifdef SEE_NEXT_TURN
	assert(freed != token[c]);
#endif
#ifdef SEE_LOOKER
	assert(c != 2 || mounted != 0 || identity[1] != identity[0] || !generation[1] || IN(fenced, 1));
#endif
	assert(!IN(banned, identity[c]));
	assert(mounted == NONE || identity[mounted] == identity[c]);
#ifdef SEE_RETURN
	assert(mounted == NONE || token[mounted] == token[c]);
#endif
#ifdef SEE_RESTART
	assert(mounted == NONE || mounted == c || token[mounted] != token[c]);
#endif
	EACH(WHEN(generation[i] && token[i] != token[c], outdated = outdated | BIT(i)));
	stale = stale | cached & ~BIT(identity[c]); marked = marked | roster & ~BIT(identity[c]);
	listed = BIT(c); owner = c; owning = owning | BIT(c); mounted = c
}

#ifdef FREE_ON_LOSS
#define FREES(c, orderly) OWNED_BY(c)
#else
#define FREES(c, orderly) (orderly && OWNED_BY(c))
#endif

#ifdef ALWAYS_DRAINED
#define MAY_LAND(drained) 0
#else
#define MAY_LAND(drained) !drained
#endif

inline leave(c, orderly, drained) {
	endWriters(BIT(c), MAY_LAND(drained));
	WHEN(orderly && mounted != NONE && token[mounted] == token[c], mounted = NONE);
#ifdef FREE_BY_IDENTITY
	WHEN(orderly, owner = NONE);
#else
	WHEN(FREES(c, orderly), owner = NONE; freed = token[c]; freedHorizon = horizon);
#endif
#ifdef GOODBYE_CLEARS
	WHEN(orderly, roster = roster & ~BIT(identity[c]));
#endif
	WHEN(drained, open = open & ~BIT(c); owning = owning & ~BIT(c); fence[c] = 0; fencedBefore[c] = 0)
}

inline release(bar) {
	released = 1;
	EACH(WHEN(IN(listed, i) || owner == i, barred = barred | bar << identity[i]));
	banned = barred; outdated = (shared -> 0 : BIT(begun) - 1); mounted = NONE;
	fenced = fenced | listed; owner = NONE; listed = 0;
#ifdef NO_RELEASE_FENCE
	raiseFence(0)
#else
	raiseFence(1)
#endif
}

/* The primary has put an op in its order. Once it is the only copy, that is all. */
inline ordered() {
	ahead = primary == 0;
	WHEN(!ahead, committedHorizon = tableHorizon[1])
}

inline orderFence(h, except) {
	EACH(if
	:: i < begun && REFUSES(h, except, i) -> tableWriters[primary] = tableWriters[primary] & ~BIT(i)
	:: IN(except, i) && generation[i] > tableHorizon[primary] -> tableWriters[primary] = tableWriters[primary] | BIT(i)
	:: else
	fi);
	tableHorizon[primary] = h;
	ordered()
}

inline answer(c) {
	answered = answered | (!shared) << c; shutOut = shutOut | fencedBefore[c]
}

inline land(c) {
	assert(!IN(shutOut, c));
	assert(shared || !IN(overwritten, c));
#ifdef SEE_HANDOVER
	EACH(assert(released || !IN(tableWriters[primary], i) || identity[i] == identity[c]));
#endif
	EACH(WHEN(!shared && IN(answered, i) && token[i] != token[c], overwritten = overwritten | BIT(i)));
	WHEN(!shared && !IN(tableWriters[primary], c), tableWriters[primary] = 0; tableHorizon[primary] = generation[c] - 1);
	tableWriters[primary] = tableWriters[primary] | BIT(c);
	ordered();
	if
	:: ahead -> inFlight = c
	:: else -> answer(c)
	fi
}

#define BEHIND(c) (fence[c] <= tableHorizon[primary])
#define DISPLACED(c) (REFUSES(tableHorizon[primary], tableWriters[primary], c) || REFUSES(heardHorizon[primary], heardSpared[primary], c))
#if defined(NO_READ_FENCE)
#define MAY_READ(c) 1
#elif defined(NO_COMMIT)
#define MAY_READ(c) BEHIND(c)
#else
#define MAY_READ(c) (BEHIND(c) && fence[c] <= committedHorizon)
#endif

#define CONNECTION(c) \
	/* the client sends its first write, and the gateway's claim for it commits */ \
	:: d_step { !shared && generation[c] && MAY_OWN(c) -> own(c) } \
	/* a request brings its fence to the unit */ \
	:: d_step { IN(open, c) && !BEHIND(c) && !ahead && (!shared || heardHorizon[primary] >= fence[c]) -> \
		if \
		:: heardHorizon[primary] >= fence[c] -> orderFence(heardHorizon[primary], heardSpared[primary]) \
		:: else -> orderFence(fence[c], 0) \
		fi } \
	/* a read is answered, after any write in flight */ \
	:: d_step { IN(open, c) && MAY_READ(c) && inFlight == NONE -> answer(c) } \
	/* a write arrives */ \
	:: d_step { IN(owning, c) && BEHIND(c) && !ahead -> \
		if \
		:: DISPLACED(c) -> assert(IN(fenced, c)) \
		:: else -> land(c) \
		fi } \
	/* it is lost or disconnects in order, with writes that may still land or with none */ \
	:: d_step { IN(listed, c) -> leave(c, 0, 0) } \
	:: d_step { IN(listed, c) || owner == c || !shared && generation[c] && !OWNED_BY(c) -> leave(c, 1, 0) } \
	:: d_step { IN(listed, c) && inFlight != c -> leave(c, 0, 1) } \
	:: d_step { IN(listed, c) && inFlight != c -> leave(c, 1, 1) } \
	/* its identity comes back, and takes it for dead */ \
	:: d_step { begun < CONNS && IN(listed, c) -> connect(identity[c], BIT(c)) } \
	:: d_step { begun < CONNS && !shared && generation[c] && LATEST(c) -> resume(c) }

init {
end:	do
	:: d_step { begun < CONNS -> connect(0, 0) }
	:: d_step { begun < CONNS && begun > 0 -> connect(1, 0) }
	:: d_step { begun < CONNS && begun > 1 -> connect(2, 0) }
	CONNECTION(0) CONNECTION(1) CONNECTION(2)
#if CONNS > 3
	CONNECTION(3)
#endif
	/* An operator releases the volume, with or without a bar, and readmits. */
	:: d_step { !released && (owner != NONE || listed) -> release(1) }
	:: d_step { !released && (owner != NONE || listed) -> release(0) }
	:: d_step { barred != 0 -> barred = 0; banned = 0 }
	/* The primary hears the log. The secondary may have, by the time it takes over. */
	:: d_step { heardHorizon[primary] < horizon -> heardHorizon[primary] = horizon; heardSpared[primary] = spared }
	/* The secondary gets the primary's last op. */
	:: d_step { ahead -> ahead = 0; tableHorizon[1] = tableHorizon[0]; tableWriters[1] = tableWriters[0]; committedHorizon = tableHorizon[0];
		WHEN(inFlight != NONE, answer(inFlight); inFlight = NONE) }
	/* The primary fails, and the secondary goes on alone from what it has. */
	:: d_step { primary == 0 -> primary = 1; ahead = 0; inFlight = NONE; committedHorizon = tableHorizon[1];
		tableHorizon[0] = 0; tableWriters[0] = 0; heardHorizon[0] = 0; heardSpared[0] = 0 }
	od
}
