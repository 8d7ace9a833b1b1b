/*
 * How a server finds out, with no leader and no entry in the log, that its record of a unit still stands. It follows
 * internal/control/manager/standing.go and member/standing.go. copies.pml takes the answer as right, and checks the reads that rest on it.
 *
 * The server has a copy, and its partner acknowledges a write without it once the log has dropped that copy, or has let
 * a clone of the server join. The log first grows from three managers to five, so that two majorities need not meet. Managers
 * store and apply entries late, and restart on old disks, alone or all together. Those that are added store each entry at once, and
 * never answer. The server may be put back with its memory.
 *
 * Checked: a read that began after that write is never confirmed.
 *
 * Define one of these to take a defence out; each must then find an error: ONE_MANAGER, APPLIED_ONLY, ANY_ROSTER, ANY_PROCESS,
 * NO_UNHEARD, NO_JOINED, LATE_COMPANY and GATEWAY_ASKS. SEE_READ and SEE_READ_AFTER_GAP show that reads are confirmed.
 */
#ifndef ADDED
#define ADDED 2
#endif
#define M 3
/* Each entry up to ADDED adds a manager. The last is the one that goes on without this process. */
#define LAST (ADDED + 1)
#define ROSTER(index) (index > ADDED -> ADDED : index)
#define VOTERS(index) (3 + ROSTER(index))
#define BIT(i) (1 << (i))
#define IN(i, set) (((set) >> (i)) & 1)
#define SIZE(set) (IN(0, set) + IN(1, set) + IN(2, set))
#define HAS(m, index) (stored[m] >= index)
#define HOLDERS(index) (HAS(0, index) + HAS(1, index) + HAS(2, index) + ROSTER(committed))

byte stored[M], applied[M], committed;
byte recorded = 7;  /* the managers whose own state lists their present process */
bit cloned;         /* the last entry is a clone's join, and not a drop */
bit restarted, lostEnd, gap, unheard;
bit partnerKnows, acked, lacks;

bit reading, needs; /* the read has begun, and must see the write */
bit asked;
byte answered, yes[ADDED + 1]; /* by roster */
hidden byte i;

#ifdef APPLIED_ONLY
#define CAUGHT_UP(m) 1
#else
#define CAUGHT_UP(m) (applied[m] == stored[m])
#endif
#ifdef ANY_PROCESS
#define RECORDED(m) 1
#else
#define RECORDED(m) IN(m, recorded)
#endif
#ifdef NO_UNHEARD
#define HEARD 1
#else
#define HEARD !unheard
#endif
#ifdef NO_JOINED
#define STANDS(m) (applied[m] < LAST || cloned)
#else
#define STANDS(m) (applied[m] < LAST)
#endif
#ifdef ONE_MANAGER
#define MOST(r) (yes[r] != 0)
#else
#define MOST(r) (2 * SIZE(yes[r]) > VOTERS(r))
#endif
#ifdef ANY_ROSTER
#define UNDER(m) 0
#else
#define UNDER(m) ROSTER(applied[m])
#endif
#ifdef LATE_COMPANY /* a read shares a question that was asked before it began */
#define MAY_ASK 1
#else
#define MAY_ASK reading
#endif

/* A server reports to every manager, so each remembers a count that a process which was put back has not issued. An idle gateway has none. */
bit putBack;
#ifdef GATEWAY_ASKS
#define UNNOTICED 1
#else
#define UNNOTICED !putBack
#endif

#define MANAGER(m) \
	:: d_step { !lostEnd && stored[m] <= committed && stored[m] < LAST -> stored[m]++ } \
	:: d_step { applied[m] < stored[m] && applied[m] < committed -> applied[m]++ } \
	:: d_step { m == 0 && !restarted && stored[m] <= committed -> restarted = 1; stored[m] = 0; applied[m] = 0; recorded = recorded & ~BIT(m) } \
	/* the entry that records a process is committed after that began, and so follows all that it has forgotten */ \
	:: d_step { !IN(m, recorded) && !lostEnd && applied[m] == committed -> recorded = recorded | BIT(m) } \
	:: d_step { asked && !IN(m, answered) && CAUGHT_UP(m) && RECORDED(m) && STANDS(m) && HEARD && UNNOTICED -> \
		answered = answered | BIT(m); yes[UNDER(m)] = yes[UNDER(m)] | BIT(m) }

inline confirm() {
#ifdef SEE_READ
	assert(0);
#endif
#ifdef SEE_READ_AFTER_GAP
	assert(!gap);
#endif
	assert(!(needs && lacks))
}

init {
	if :: cloned = 1 :: skip fi;
end:	do
	MANAGER(0) MANAGER(1) MANAGER(2)
	:: d_step { !lostEnd && 2 * HOLDERS(committed + 1) > VOTERS(committed) -> committed++ }
	:: d_step { committed == LAST && !acked -> partnerKnows = 1; acked = 1; lacks = 1 }
	/* both copies take the write, the server reports, and its machine is put back */
	:: d_step { !acked && !asked -> acked = 1; lacks = 1; putBack = 1 }
	/* every manager's disk is put back. The next leader leaves a gap, and hears only a partner that knows no lost epoch */
	:: d_step { !restarted -> restarted = 1; lostEnd = 1; for (i : 0 .. M - 1) { stored[i] = 0; applied[i] = 0 }; committed = 0; recorded = 0 }
	:: d_step { lostEnd -> lostEnd = 0; gap = 1; unheard = 1 }
	:: d_step { unheard && !partnerKnows -> unheard = 0 }
	:: d_step { !reading -> reading = 1; needs = acked }
	:: d_step { MAY_ASK && !asked -> asked = 1 }
	:: d_step { reading && (MOST(0) || MOST(1 % (ADDED + 1)) || MOST(ADDED)) -> confirm() }
	od
}
