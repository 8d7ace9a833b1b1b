/*
 * The order of overlapping reads and writes on a primary. It follows
 * internal/storage/replica/ranges.go. unit.pml has one write in flight, and takes
 * from this model that a read never meets one.
 *
 * A unit has two blocks, and each request reads or writes one of them or both.
 * A write may be ordered before an earlier one is acknowledged, and a read may
 * take the place of an earlier read that still waits. A read takes time.
 *
 * Checked: from its start to its end, a read finds in each of its blocks the
 * last acknowledged write. So it is not stale (P2), and no failover can take
 * back what it returns. Overlapping writes are ordered as they arrived, and
 * every request ends.
 *
 * Define one of these to take a defence out; each must then find an error:
 * READS_FOLLOW, NO_HOLD_BACK and JOIN_WIDER. With SEE_PASS, the
 * error shows that a read does pass a write.
 */
#ifndef REQUESTS
#define REQUESTS 5
#endif

mtype = { unsent, waiting, reading, ordered, over };
mtype state[REQUESTS] = unsent;
bit writes[REQUESTS];
byte blocks[REQUESTS];   /* a set */
byte place[REQUESTS];
byte blockers[REQUESTS]; /* a set of requests */
byte order[REQUESTS];    /* of a write that is ordered, from 1 */

byte arrived, lastOrdered, lastAcked;
byte stored[2], acked[2]; /* each block's last write, as a request's number from 1 */
hidden byte i, j;

#define BIT(r) (1 << (r))
#define HOLDS(r) (state[r] != unsent && state[r] != over)
#define WAITS_FOR(r, e) ((blocks[r] & blocks[e]) && (writes[r] || writes[e]) && !(writes[r] && state[e] == ordered))

#ifdef JOIN_WIDER
#define COVERS(e, r) (blocks[e] & blocks[r])
#else
#define COVERS(e, r) ((blocks[e] & blocks[r]) == blocks[r])
#endif

inline acquire(r) {
	place[r] = r;
	for (i : 0 .. r - 1) {
		if
		:: !writes[r] && !writes[i] && blockers[i] && COVERS(i, r) && place[i] < place[r] -> place[r] = place[i]
		:: else
		fi
	}
	for (i : 0 .. r - 1) {
		if
		:: HOLDS(i) && place[i] < place[r] && WAITS_FOR(r, i) -> blockers[r] = blockers[r] | BIT(i)
#ifndef NO_HOLD_BACK
		:: HOLDS(i) && place[i] > place[r] && WAITS_FOR(i, r) -> blockers[i] = blockers[i] | BIT(r);
#ifdef SEE_PASS
			assert(0)
#endif
#endif
		:: else
		fi
	}
	state[r] = waiting
}

/* Those that waited for r, and need no longer, go on. */
#ifdef READS_FOLLOW
#define STILL_BLOCKED(l, r) 0
#else
#define STILL_BLOCKED(l, r) (HOLDS(r) && WAITS_FOR(l, r))
#endif
inline ease(r) {
	for (i : 0 .. REQUESTS - 1) {
		if
		:: !STILL_BLOCKED(i, r) -> blockers[i] = blockers[i] & ~BIT(r)
		:: else
		fi
	}
}

inline release(r) { state[r] = over; ease(r); writes[r] = 0; blocks[r] = 0; place[r] = 0; order[r] = 0 }

inline put(into, r) {
	for (j : 0 .. 1) {
		if
		:: blocks[r] & BIT(j) -> assert(into <= r); into = r + 1
		:: else
		fi
	}
}

#define SETTLED(r) ((!(blocks[r] & 1) || stored[0] == acked[0]) && (!(blocks[r] & 2) || stored[1] == acked[1]))

active [REQUESTS] proctype request() {
	atomic {
		arrived == _pid;
		if :: writes[_pid] = 0 :: writes[_pid] = 1 fi;
		if :: blocks[_pid] = 1 :: blocks[_pid] = 2 :: blocks[_pid] = 3 fi;
		d_step { acquire(_pid); arrived++ }
	}
	if
	:: d_step { !blockers[_pid] && !writes[_pid] -> state[_pid] = reading; assert(SETTLED(_pid)) };
		d_step { assert(SETTLED(_pid)); release(_pid) }
	:: d_step { !blockers[_pid] && writes[_pid] -> state[_pid] = ordered; lastOrdered++; order[_pid] = lastOrdered; put(stored[j], _pid); ease(_pid); skip };
		d_step { order[_pid] == lastAcked + 1 -> lastAcked++; put(acked[j], _pid); release(_pid) }
	/* It is refused, and gives up its place when its turn comes. */
	:: d_step { !blockers[_pid] -> release(_pid) }
	fi
}
