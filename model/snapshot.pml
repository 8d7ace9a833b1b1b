/*
 * A snapshot of two units: the leader's rounds of Hold and Cut, and the merge that
 * deletes it. It follows journal/design/snapshots.md. From unit.pml it takes that a unit has
 * one order of writes, and that a failover keeps those that were committed and some prefix of the rest.
 *
 * A client writes 1, 2, 3... to the units in turn, each once the last is acknowledged. It sends
 * a write again after a failover. A hold may end at any time, so here it parks nothing. Calls may come late and twice.
 * A leader may give up, or be replaced, at any step, and then deletes the snapshot. Each unit has
 * one block, in layer 0 and in the snapshot's layer.
 *
 * Checked: a ready snapshot holds a prefix of the writes, with all that were acknowledged before
 * it was asked for and none that began after it was ready. It never changes. The unit always reads
 * as its last write. Once the log has forgotten the snapshot, no unit has its layer, or ever will.
 *
 * Define one of these to take a defence out; each must then find an error:
 *   CUT_EARLY      a Cut is sent before every unit has answered Hold
 *   TRUST_HOLD     a Cut does not compare heads
 *   NO_TERM        it compares the head's number, but not its term
 *   ANSWER_EARLY   it is answered before its layer is committed
 *   NO_NEWEST      a unit forgets the snapshots that it has deleted, so a late Hold and Cut begin one again
 *   REMOVE_FIRST   a merge removes the chunk before it writes it below
 *   ALWAYS_BELOW   writes pass a merging layer that still has their chunk
 *   READ_MERGING   a snapshot that is being deleted can be read
 * With SEE_READY or SEE_MERGE, the error shows that a snapshot becomes ready after a failover, or that data is merged.
 */
#ifndef WRITES
#define WRITES 3
#endif
#ifndef FAILOVERS
#define FAILOVERS 1
#endif
#define UNDONE 2 /* the most ops that are ordered and not committed */

mtype = { none, begun, merging };
typedef Disk { byte seq, below, above; mtype layer = none; bit knows }; /* above is zero while the layer lacks the chunk */
/* A unit's states: [0] is committed, and each op that follows has the next. */
typedef Unit { Disk s[UNDONE + 1]; byte undone, term };
Unit unit[2];

mtype = { unasked, pending, ready, deleting, forgotten };
mtype log = unasked;
bit holdSent, held[2], cutSent[2], cut[2], deleted[2];
byte heldTerm[2], heldSeq[2];

byte sent, acked, failovers, fences;
byte atLeast, atMost, frozen[2];
hidden byte i;

#define NOW(u) unit[u].s[unit[u].undone]
#define DONE(u) unit[u].s[0]
#define ROOM(u) (unit[u].undone < UNDONE)
#define READ(st) (st.above -> st.above : st.below)
#define MAX(a, b) (a > b -> a : b)
#define LAST_FOR(u, n) (n % 2 == u -> n : (n -> n - 1 : 0))

inline copy(to, from) { to.seq = from.seq; to.below = from.below; to.above = from.above; to.layer = from.layer; to.knows = from.knows }
inline wipe(u) {
	for (i : unit[u].undone + 1 .. UNDONE) {
		unit[u].s[i].seq = 0; unit[u].s[i].below = 0; unit[u].s[i].above = 0; unit[u].s[i].layer = none; unit[u].s[i].knows = 0
	}
}
inline order(u) { copy(unit[u].s[unit[u].undone + 1], NOW(u)); unit[u].undone++; NOW(u).seq++ }

#if defined(TRUST_HOLD)
#define UNMOVED(u) 1
#elif defined(NO_TERM)
#define UNMOVED(u) (NOW(u).seq == heldSeq[u])
#else
#define UNMOVED(u) (NOW(u).seq == heldSeq[u] && unit[u].term == heldTerm[u])
#endif

#ifdef NO_NEWEST
#define IS_NEW(u) (NOW(u).layer == none)
#else
#define IS_NEW(u) !NOW(u).knows
#endif

#ifdef ALWAYS_BELOW
#define GOES_ABOVE(u) (NOW(u).layer == begun)
#else
#define GOES_ABOVE(u) (NOW(u).layer == begun || NOW(u).above)
#endif

#ifdef READ_MERGING
#define READABLE(u) (DONE(u).layer != none)
#else
#define READABLE(u) (DONE(u).layer == begun)
#endif

#ifdef ANSWER_EARLY
#define HAS_LAYER(u) (NOW(u).layer == begun)
#else
#define HAS_LAYER(u) (DONE(u).layer == begun)
#endif

active [2] proctype primary() {
	byte u = _pid;
	/* fenceAt is the op that this term ordered for the deletion, and carried is what the merge has read. */
	byte fenceAt, carried;
end:	do
	/* A write. Its number finds it out if it is a duplicate. */
	:: d_step { sent > acked && sent % 2 == u && MAX(NOW(u).below, NOW(u).above) != sent && ROOM(u) && !carried ->
		order(u);
		if :: GOES_ABOVE(u) -> NOW(u).above = sent :: else -> NOW(u).below = sent fi }
	:: d_step { sent > acked && sent % 2 == u && MAX(DONE(u).below, DONE(u).above) == sent -> acked = sent }
	:: d_step { unit[u].undone ->
		for (i : 1 .. unit[u].undone) { copy(unit[u].s[i - 1], unit[u].s[i]) }
		unit[u].undone--; wipe(u); skip }
	/* A failover loses the ops that the steps above have not committed. */
	:: d_step { failovers < FAILOVERS ->
		failovers++; unit[u].term++; unit[u].undone = 0; fenceAt = 0; carried = 0; wipe(u); skip }

	/* A fence moves the head, and changes no block. */
	:: d_step { !fences && ROOM(u) -> fences++; order(u) }

	/* Hold, Cut, and the answer to that. */
	:: d_step { holdSent && !held[u] -> held[u] = 1; heldTerm[u] = unit[u].term; heldSeq[u] = NOW(u).seq }
	:: d_step { cutSent[u] && IS_NEW(u) && UNMOVED(u) && ROOM(u) -> order(u); NOW(u).layer = begun; NOW(u).knows = 1 }
	:: d_step { cutSent[u] && HAS_LAYER(u) && log == pending -> cut[u] = 1 }

	/* The deletion. Its first op stores the snapshot's ID, whether or not there is a layer. */
	:: d_step { log == deleting && !deleted[u] && !fenceAt && ROOM(u) ->
		order(u); fenceAt = NOW(u).seq; NOW(u).knows = 1;
		if :: NOW(u).layer == begun -> NOW(u).layer = merging :: else fi }
	:: d_step { fenceAt && NOW(u).above && !carried && !unit[u].undone ->
		carried = NOW(u).above; order(u);
#ifdef REMOVE_FIRST
		NOW(u).above = 0
#else
		NOW(u).below = carried
#endif
	}
	:: d_step { carried && ROOM(u) ->
#ifdef SEE_MERGE
		assert(0);
#endif
		order(u); NOW(u).below = carried; NOW(u).above = 0; carried = 0 }
	:: d_step { fenceAt && NOW(u).layer == merging && !NOW(u).above && !carried && ROOM(u) -> order(u); NOW(u).layer = none }
	:: d_step { fenceAt && DONE(u).seq >= fenceAt && DONE(u).layer == none -> deleted[u] = 1; fenceAt = 0 }
	od
}

active proctype client() {
end:	do
	:: d_step { sent == acked && sent < WRITES -> sent++ }
	od
}

#ifdef CUT_EARLY
#define MAY_CUT(u) held[u]
#else
#define MAY_CUT(u) (held[0] && held[1])
#endif

bit wasReady;

active proctype leader() {
end:	do
	:: d_step { log == unasked -> log = pending; holdSent = 1; atLeast = acked }
	/* A deposed leader goes on calling, but the log no longer takes its word. */
	:: d_step { MAY_CUT(0) -> cutSent[0] = 1 }
	:: d_step { MAY_CUT(1) -> cutSent[1] = 1 }
	:: d_step { log == pending && cut[0] && cut[1] ->
#ifdef SEE_READY
		assert(!failovers || !DONE(0).below);
#endif
		log = ready; wasReady = 1; atMost = sent; frozen[0] = DONE(0).below; frozen[1] = DONE(1).below }
	:: d_step { log == pending || log == ready -> log = deleting }
	:: d_step { log == deleting && deleted[0] && deleted[1] -> log = forgotten }
	od
}

#define NEWEST MAX(frozen[0], frozen[1])
#define IS_PREFIX (frozen[0] == LAST_FOR(0, NEWEST) && frozen[1] == LAST_FOR(1, NEWEST) && atLeast <= NEWEST && NEWEST <= atMost)
#define SOUND(u) (READ(DONE(u)) >= LAST_FOR(u, acked) && \
	(log != ready || DONE(u).layer == begun) && \
	(!wasReady || !READABLE(u) || DONE(u).below == frozen[u]) && \
	(log != forgotten || NOW(u).layer == none))

active proctype checker() {
end:	atomic { !(SOUND(0) && SOUND(1) && (!wasReady || IS_PREFIX)) -> assert(0) }
}
