/*
 * A design that is not built: one initiator with several paths, of which one writes at a time.
 * See journal/design/multipath.md. There is one block. Define SHARED to have a colleague write it too.
 *
 * The initiator sends a write again, on any path, after a retryable status, an answered abort, or giving
 * its path up. A gateway never learns that it was given up. Commands and pieces may be delayed for ever.
 * Writes to other units may start a takeover on any path, at any time.
 *
 * A path takes over in this order: a generation from the log, that fence in the unit, an answered ping.
 *
 * Checked:
 * - No write lands on a later one of the initiator's, nor on a colleague's that followed its success.
 * - None lands once its abort has been answered.
 *
 * Define one of these to take a defence out; each must then find an error: ALL_ACTIVE, NO_PROOF, PROOF_BEFORE_LOG,
 * PROOF_BEFORE_FENCE, UNPROVEN_SHORTCUT, REPEAT_FENCED, ABORT_AT_ONCE and NO_BARRIER.
 * SEE_FAILOVER and SEE_FAILBACK "find" a good outcome, to show that it can happen.
 */
#ifndef PATHS
#define PATHS 2
#endif
#define COMMANDS 3
#define GENERATIONS 4

/* Where a command is. */
#define UNUSED 0
#define ON_PATH 1           /* in the network, or held by its gateway */
#define TO_UNIT 2
#define LANDED 3
#define FENCED 4
#define OVER 5

/* How far a path's takeover is. */
#define STANDBY 0
#define GRANTED 1
#define STORED 2
#define ACTIVE 3

/* The initiator. It has one command outstanding, the last. Each write's value is the count of those begun. */
byte sent, begun, value;
bit waiting;
bit lost[PATHS];

/* The commands. */
byte state[COMMANDS], path[COMMANDS], data[COMMANDS], stamp[COMMANDS];
bit aborted[COMMANDS];

/* The gateways, the log and the unit. */
byte step[PATHS], generation[PATHS];
byte issued;
byte fence, block;
byte barrier[PATHS];        /* the path's commands before this one are refused */

#define LAST (sent - 1)

inline raise(to) {
	if
	:: fence < to -> fence = to
	:: else
	fi
}

/* The initiator stops waiting. It will repeat the write, or its program gets an error and goes on. */
inline fail() {
	waiting = 0;
	if
	:: skip
	:: value = 0
	fi
}

active [PATHS] proctype Path() {
	byte p = _pid;
end:	do
	/* The initiator's side. */
	:: atomic { !waiting && !lost[p] && sent < COMMANDS ->
		if
		:: value == 0 -> begun++; value = begun
		:: else
		fi;
		state[sent] = ON_PATH; path[sent] = p; data[sent] = value;
		sent++; waiting = 1
	}
	:: atomic { waiting && path[LAST] == p -> lost[p] = 1; fail() }

	/* A takeover. */
#ifdef PROOF_BEFORE_LOG
	:: atomic { step[p] == STANDBY && issued < GENERATIONS && !lost[p] ->
#else
	:: atomic { step[p] == STANDBY && issued < GENERATIONS ->
#endif
		issued++; generation[p] = issued; step[p] = GRANTED
	}
	:: atomic { step[p] == GRANTED ->
#ifndef ALL_ACTIVE
		raise(generation[p]);
#endif
		step[p] = STORED
	}
#if defined(NO_PROOF) || defined(PROOF_BEFORE_LOG)
	:: atomic { step[p] == STORED -> step[p] = ACTIVE }
#else
	:: atomic { step[p] == STORED && !lost[p] -> step[p] = ACTIVE }
#endif
#ifdef PROOF_BEFORE_FENCE
	:: atomic { step[p] == GRANTED && !lost[p] -> step[p] = ACTIVE }
#endif

	/* The shortcut: the log has brought the fence to every unit, so none need be asked. */
	:: atomic { step[p] == GRANTED ->
		raise(generation[p]);
#ifdef UNPROVEN_SHORTCUT
		step[p] = ACTIVE
#else
		step[p] = STORED
#endif
	}

	/* A write to any unit has met a later path's fence. */
	:: atomic { step[p] != STANDBY && generation[p] < issued -> step[p] = STANDBY; generation[p] = 0 }
	od
}

active [COMMANDS] proctype Command() {
	byte c = _pid - PATHS;
#define AWAITED (waiting && c == LAST)
end:	do
	/* Its gateway. */
	:: atomic { state[c] == ON_PATH && step[path[c]] == ACTIVE -> state[c] = TO_UNIT; stamp[c] = generation[path[c]] }
#ifdef REPEAT_FENCED
	:: atomic { state[c] == FENCED && issued < GENERATIONS -> issued++; stamp[c] = issued; state[c] = TO_UNIT }
#endif

	/* The unit. */
	:: atomic { state[c] == TO_UNIT ->
		if
		:: stamp[c] < fence -> state[c] = FENCED
		:: stamp[c] >= fence && c < barrier[path[c]] -> state[c] = OVER
		:: else ->
			assert(data[c] >= block && !aborted[c]);
			block = data[c]; state[c] = LANDED;
#ifndef NO_BARRIER
			barrier[path[c]] = c;
#endif
#ifndef ALL_ACTIVE
			raise(stamp[c])
#endif
		fi;
		stamp[c] = 0
	}

	/* Its answer. */
	:: atomic { AWAITED && state[c] == LANDED ->
#ifdef SEE_FAILOVER
		assert(!(c == 1 && lost[path[0]] && data[0] == data[1]));
#endif
#ifdef SEE_FAILBACK
		assert(!(c == 2 && path[0] == path[2] && path[1] != path[0] && state[0] == LANDED && state[1] == LANDED));
#endif
		waiting = 0; value = 0
	}
	/* BUSY, for a fence or at the deadline. A piece that has left may still land. */
	:: atomic { AWAITED && state[c] == TO_UNIT -> fail() }
	/* BUSY for one that has not left, or an abort's answer. */
	:: atomic { AWAITED && state[c] != TO_UNIT -> aborted[c] = 1; state[c] = OVER; fail() }
#ifdef ABORT_AT_ONCE
	:: atomic { AWAITED && state[c] == TO_UNIT -> aborted[c] = 1; fail() }
#endif
	od
}

#ifdef SHARED
/* Fences are of one client's paths, so none stops a colleague. It writes after a write of the initiator's has
 * landed. One that has failed may still land on the colleague's, as with a single path. */
active proctype Colleague() {
end:	atomic { value == 0 && sent > 0 && state[LAST] == LANDED && !lost[path[LAST]] -> begun++; block = begun }
}
#endif
