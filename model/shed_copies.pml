/*
 * Two copies of a unit while its one block is shed to an archive, and flattened again. shed.pml has the primary's own rules.
 *
 * The primary sends its changes in order, and may die at any step. A secondary may be dropped, and is then filled again: it gets the
 * table and the block apart, and may be realigned, which keeps its own table while the block goes (storage/replica/columns.go).
 * A disk may be put back to any earlier moment. An operator may accept the other copy at any step, even half filled.
 *
 * Checked: no copy ever has a hole that it takes for zeros. The serving copy needs a destroyed archive only if it was accepted after that.
 *
 * Define one of these to take a defence out; each must then find an error:
 *   OWN_TABLE         a copy that is realigned does not get the base first
 *   PRIMARYS_TABLE    a learner gets the primary's table, though only its own has a base
 *   STALE_RELEASE     the archive is released while a copy is stale, or lacks some changes
 *   NO_REJOIN         accepting a copy that needs the archive does not take its release back
 * SEE_GONE must find an error too: it shows that a shed block comes back, and its archive is destroyed.
 */

mtype = { base, shed, close, fill };
chan changes = [4] of { mtype };

typedef copy { bool hole, based, open, closed };
copy primary, other, disk;
bool current = true, realigned;
bool released, gone, acceptedSince;

#define NEEDS(c) (c.based && (c.hole || c.open))

inline assign(to, from) { to.hole = from.hole; to.based = from.based; to.open = from.open; to.closed = from.closed }

inline apply(c, change) {
	if
	:: change == base -> c.based = true; c.open = true
	:: change == shed -> c.hole = true
	:: change == close -> c.open = false; c.closed = true
	:: change == fill -> c.hole = false
	fi
}

inline order(change) {
	apply(primary, change);
	if
	:: current -> changes ! change
	:: else
	fi
}

inline drop() {
	do
	:: nempty(changes) -> changes ? _
	:: empty(changes) -> break
	od;
	current = false; realigned = false
}

inline swap() { assign(was, primary); assign(primary, other); assign(other, was); assign(was, none) }

active proctype unit() {
	copy was, none;
	mtype change;
	do
	:: atomic {
		if
		:: current && !primary.based && !primary.closed && !released && nfull(changes) -> order(base)
		:: current && primary.open && other.based && nfull(changes) -> order(shed)
		:: !primary.closed && nfull(changes) -> order(close)
		:: primary.hole && !gone && nfull(changes) -> order(fill)
		:: nempty(changes) -> changes ? change; apply(other, change); change = 0

		/* Faults, and an operator. */
		:: current -> drop()
		:: current -> drop(); swap()
		:: assign(disk, other)
		:: drop(); assign(other, disk)
		:: !current ->
			realigned = false; swap(); acceptedSince = gone;
#ifndef NO_REJOIN
			released = released && !NEEDS(primary)
#endif

		/* The filling of the other copy. */
		:: !current && !realigned ->
#ifndef OWN_TABLE
			other.based = other.based || primary.based;
#endif
			realigned = true
		:: !current && realigned -> other.hole = primary.hole
		:: !current && realigned ->
#ifdef PRIMARYS_TABLE
			other.based = primary.based;
#else
			other.based = other.based || primary.based;
#endif
			other.open = primary.open; other.closed = primary.closed
		:: !current && realigned && other.hole == primary.hole -> assign(other, primary); current = true

		/* The leader. */
#ifdef STALE_RELEASE
		:: primary.closed && !primary.hole -> released = true
#else
		:: primary.closed && !primary.hole && current && empty(changes) -> released = true
#endif
		:: released ->
#ifdef SEE_GONE
			assert(!primary.based);
#endif
			gone = true
		fi;
		assert(!primary.hole || primary.based);
		assert(!other.hole || other.based);
		assert(!(gone && primary.hole) || acceptedSince)
	}
	od
}
