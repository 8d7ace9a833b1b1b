package aimed

import (
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/control/placement"
)

// plan is what one round does.
type plan struct {
	condition condition
	operation operation
	fault     fault
}

// round is one fault, aimed at one operation on one unit of the subject. The roles are those that the nodes had as it began.
type round struct {
	*run
	subject                    *volume
	primary, secondary, leader string
	// holders has the servers that each unit was on.
	holders map[cluster.UnitID][]string
	// victim is the server that a fault of one copy strikes.
	victim string
	// idle means that no client writes to the subject beside the operation or after it.
	idle bool
	// oldDisks are from the round's beginning. shelf has those that the fault took out.
	oldDisks, shelf map[string]*disk.Mem
	// mayLose is set if the fault may have taken a unit's last current copy.
	mayLose bool
	// failing is the server on which some blocks have rotted, or all are unreadable.
	failing    string
	rotted     []version
	unreadable bool

	drained       string
	stopBystander func()
}

func (r *run) play(p plan) {
	r.note("ROUND: %s, %s, %s", p.condition.name, p.operation.name, p.fault.name)
	round := r.newRound(r.prepare(p.operation))
	round.suffer(p)
	for _, stage := range []func(){round.recover, round.audit, round.clearQuarantine} {
		if !r.Failed() {
			stage()
		}
	}
}

// prepare returns a volume on which the operation has work to do.
func (r *run) prepare(o operation) *volume {
	r.thinOut(3)
	v := pick(r.dice, r.family)
	r.edit(v)
	r.takeSnapshot(v)
	if o.name == "flatten" && v.parent == nil {
		r.clone(v)
		v = r.family[len(r.family)-1]
	}
	r.edit(v)
	return v
}

func (r *run) newRound(subject *volume) *round {
	idle := r.dice.IntN(3) == 0
	if idle {
		time.Sleep(checkpointed)
	}
	unit := pick(r.dice, r.unitsOf(subject))
	next := &round{run: r, subject: subject, primary: unit.Copies[0], secondary: unit.Copies[1], leader: r.Leader(), idle: idle,
		holders: map[cluster.UnitID][]string{}, oldDisks: map[string]*disk.Mem{}, shelf: map[string]*disk.Mem{}}
	r.note("the subject is unit %d of %s, on %v (idle: %t)", unit.Index, subject.name, unit.Copies, idle)
	r.View(func(s *placement.State) {
		for u := range s.Units() {
			next.holders[u.ID] = s.Names(u.Copies())
		}
	})
	r.harm = &harm{}
	r.tally.add("rounds")
	for _, v := range r.volumes() {
		v.beginRound()
	}
	for _, server := range unit.Copies {
		next.oldDisks[server] = r.Disk(server).Crash()
	}
	return next
}

// suffer ends with the fault still in force. Requests may fail meanwhile, but no answer may be wrong.
func (r *round) suffer(p plan) {
	r.stopBystander = r.keepBystander()
	defer r.stopBystander()
	r.troubled = true
	p.condition.bring(r)
	r.CopyRate(pick(r.dice, []string{"1TiB", "256KiB"}))
	r.aim(p.operation, p.fault)
	time.Sleep(pick(r.dice, []time.Duration{0, time.Second, 5 * time.Second}))
	r.check(&r.subject.export)
	r.perhapsEdit()
	if !r.idle && r.dice.IntN(3) == 0 {
		r.anyCommand()
	}
	r.check(pick(r.dice, pick(r.dice, r.family).exports()))
}

// audit needs a cluster that has recovered. Every block must read rightly, unless the model has given it up.
func (r *round) audit() {
	r.troubled = false
	for _, v := range r.volumes() {
		v.inheritLosses()
		for _, e := range v.exports() {
			r.check(e)
		}
	}
	if !r.damaged { // the comparison takes a lost block for a difference
		r.excuse(r.CompareCopies())
	}
	r.checkFootprints()
}
