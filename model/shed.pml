/*
 * A unit that sheds its layer 0 to an archive, and gets it back. This is not built yet: the model checks the rules that
 * journal/design/shedding-to-an-archive.md proposes. From unit.pml it takes that a unit has one order of changes,
 * and from package archive/code that an archive gives its snapshot's bytes or nothing. It leaves out stale copies and deputies.
 *
 * The volume has two snapshots in turn, and archive A is of snapshot A. Each snapshot may be deleted, which merges its layer
 * block by block, or be rolled back to. That may happen at any step, since restored managers may have forgotten a pin.
 * A call, once sent, may arrive at any later step, any number of times. So any stage may stop, repeat or come late.
 *
 *   Base(A)    puts archive A in the unit's table, open to shedding
 *   Shed(A)    makes a hole in layer 0. It is sent only once A's shards have all answered
 *   Close(A)   ends shedding for good, and refuses any archive up to A
 *   Fill(A)    gives a hole of layer 0 the bytes that a gateway has read from A
 *   Unbase(A)  takes A out of the table, once layer 0 has no hole
 *
 * Checked: the volume and each snapshot always read as they should, also by a read that is overtaken between the unit and the archive.
 * No block is shed to an archive that was not proved whole, and no archive that a table names is destroyed.
 *
 * Define one of these to take a defence out; each must then find an error:
 *   NO_DIRECT      Base and Shed do not need the snapshot's layer to lie on layer 0
 *   NO_MERGING     or they go on while it merges
 *   UNNAMED_REPLY  a gateway reads gaps from the base that it last heard of
 *   UNNAMED_FILL   a Fill is taken whatever the base
 *   UNNAMED_SHED   and so is a Shed
 *   NO_CLOSE       Unbase trusts a gateway's word that it has filled every hole, and shedding was not closed first
 *   NO_HIGHEST     the table forgets the archives that it has refused, or let go
 *   ABSENT_IS_FREE an archive is destroyed once the table does not name it
 *   TRIM_TO_HOLE   a trim or a merge leaves a hole above a base
 * SEE_SHED_TWICE and SEE_FLATTENED must each find an error too: they show that the search gets that far.
 */

#ifndef BLOCKS
#define BLOCKS 1
#endif
#ifndef WRITES
#define WRITES 3
#endif

#define HOLE 255
#define ZEROS 0
#define AT(layer, b) layers[(layer) * BLOCKS + (b)]
#define OF(snapshot, b) taken[(snapshot) * BLOCKS + (b)]

mtype = { untaken, ready, merging, gone };

/* Layer S has what was written after snapshot S. */
byte layers[3 * BLOCKS] = HOLE;
mtype snapshot[3] = untaken;
byte base, highest;
bool shedding;

/* What each export should read as. Export 0 is the volume. An archive has its snapshot's bytes. */
byte taken[3 * BLOCKS];
mtype archive[3] = untaken;
bool proved[3];
byte writes;

/* The calls that have been sent. */
bool sentBase[3], sentClose[3], sentFill[3], sentUnbase[3];

/* A read that has had the unit's answer, and has yet to ask the archive. */
byte readBase, readBlock, readWant;
byte heardBase;

#define HAS(s) (snapshot[s] == ready || snapshot[s] == merging)
#define TOP (HAS(2) -> 2 : (HAS(1) -> 1 : 0))
#define BELOW(s) (s == 2 && HAS(1) -> 1 : 0)
/* STORED is what the unit has for export E, or HOLE. */
#define SEES(e, s) (HAS(s) && (e == 0 || s < e))
#define STORED(e, b) (SEES(e, 2) && AT(2, b) != HOLE -> AT(2, b) : (SEES(e, 1) && AT(1, b) != HOLE -> AT(1, b) : AT(0, b)))
#define READS(e, b) (STORED(e, b) != HOLE -> STORED(e, b) : (base == 0 -> ZEROS : OF(base, b)))
#define NO_HOLE (AT(0, 0) != HOLE && AT(0, BLOCKS - 1) != HOLE)

#ifdef NO_DIRECT
#define DIRECT(a) true
#else
#define DIRECT(a) (BELOW(a) == 0)
#endif
#ifdef NO_MERGING
#define LIES_ON_BOTTOM(a) (HAS(a) && DIRECT(a))
#else
#define LIES_ON_BOTTOM(a) (snapshot[a] == ready && DIRECT(a))
#endif

#ifdef UNNAMED_FILL
#define FILLS(a) true
#else
#define FILLS(a) (base == a)
#endif
#ifdef UNNAMED_SHED
#define SHEDS(a) (base != 0)
#else
#define SHEDS(a) (base == a)
#endif
#ifdef NO_HIGHEST
#define IS_NEW(a) (a > base)
#else
#define IS_NEW(a) (a > highest)
#endif
#ifdef ABSENT_IS_FREE
#define NEEDLESS(a) (base != a)
#else
#define NEEDLESS(a) (base != a && highest >= a)
#endif
#ifdef TRIM_TO_HOLE
#define SHOWS_THROUGH false
#else
#define SHOWS_THROUGH (base != 0)
#endif

/* Zeros become a hole wherever that hides nothing. */
inline put(layer, b, value) {
	if
	:: value == ZEROS && !SHOWS_THROUGH && (layer == 0 || AT(0, b) == HOLE && AT(BELOW(layer), b) == HOLE) -> AT(layer, b) = HOLE
	:: else -> AT(layer, b) = value
	fi
}

inline check() {
	for (i : 0 .. BLOCKS - 1) {
		assert(READS(0, i) == OF(0, i));
		assert(snapshot[1] != ready || READS(1, i) == OF(1, i));
		assert(snapshot[2] != ready || READS(2, i) == OF(2, i))
	}
	assert(base == 0 || archive[base] == ready);
	i = 0; a = 0; b = 0
}

active proctype volume() {
	byte a, b, i;
	do
	:: atomic {
		select (a : 1 .. 2);
		select (b : 0 .. BLOCKS - 1);
		if
		/* The client. A write passes a merging layer only if that lacks its block. */
		:: writes < WRITES ->
			writes++;
			if
			:: OF(0, b) = writes
			:: OF(0, b) = ZEROS
			fi;
			i = (TOP != 0 && snapshot[TOP] == merging && AT(TOP, b) == HOLE -> BELOW(TOP) : TOP);
			put(i, b, OF(0, b))
		:: readBase == 0 && base != 0 && STORED(0, b) == HOLE ->
#ifdef UNNAMED_REPLY
			readBase = (heardBase == 0 -> base : heardBase);
			heardBase = readBase;
#else
			readBase = base;
#endif
			readBlock = b; readWant = OF(0, b)
		:: readBase != 0 ->
			/* A destroyed archive gives nothing, and the gateway asks the unit again. */
			assert(archive[readBase] == gone || OF(readBase, readBlock) == readWant);
			readBase = 0; readBlock = 0; readWant = 0

		/* Snapshots. */
		:: snapshot[a] == untaken && (a == 1 || snapshot[1] != untaken) ->
			snapshot[a] = ready;
			for (i : 0 .. BLOCKS - 1) { OF(a, i) = OF(0, i) }
		:: snapshot[a] == ready && snapshot[3 - a] != merging -> snapshot[a] = merging
		:: snapshot[a] == merging && AT(a, b) != HOLE ->
			i = BELOW(a);
			put(i, b, AT(a, b));
			AT(a, b) = HOLE
		:: snapshot[a] == merging && AT(a, 0) == HOLE && AT(a, BLOCKS - 1) == HOLE -> snapshot[a] = gone
		:: snapshot[a] == ready && writes < WRITES ->
			writes++;
			for (i : 0 .. BLOCKS - 1) { AT(a, i) = HOLE; AT(2, i) = HOLE; OF(0, i) = OF(a, i) }
			snapshot[2] = (a == 1 && HAS(2) -> gone : snapshot[2])

		/* The leader and the gateways send. */
		:: snapshot[a] == ready && archive[a] == untaken -> archive[a] = ready; sentBase[a] = true
		:: archive[a] == ready && base == a -> proved[a] = true
		:: archive[a] == ready && base == a -> sentFill[a] = true
#ifdef NO_CLOSE
		:: archive[a] == ready && base == a && NO_HOLE -> sentUnbase[a] = true
#else
		:: archive[a] == ready -> sentClose[a] = true
		:: archive[a] == ready && base == a && !shedding && NO_HOLE -> sentUnbase[a] = true
#endif
		:: archive[a] == ready && NEEDLESS(a) -> archive[a] = gone

		/* The primary takes a call. */
		:: sentBase[a] && IS_NEW(a) && LIES_ON_BOTTOM(a) -> base = a; highest = a; shedding = true
		:: proved[a] && SHEDS(a) && shedding && LIES_ON_BOTTOM(base) ->
			assert(proved[base]);
#ifdef SEE_SHED_TWICE
			assert(!(base == 2 && proved[1] && archive[1] == gone && AT(0, b) != HOLE));
#endif
			AT(0, b) = HOLE
		:: sentClose[a] ->
			highest = (a > highest -> a : highest);
			shedding = shedding && base > a
		:: sentFill[a] && FILLS(a) && AT(0, b) == HOLE -> AT(0, b) = OF(a, b)
		:: sentUnbase[a] && base == a ->
#ifdef SEE_FLATTENED
			assert(!proved[a]);
#endif
			base = 0; shedding = false
		:: true
		fi;
		check()
	}
	od
}
