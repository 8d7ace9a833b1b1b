package aimed

import "time"

// operation is what a round aims its fault at. It calls arm just before the work that the fault should meet.
type operation struct {
	name string
	do   func(r *round, arm func())
	// onLeader and onServer are about how many changes it makes to those nodes' disks.
	onLeader, onServer int64
}

var operations = []operation{
	{"snapshot", func(r *round, arm func()) { arm(); r.takeSnapshot(r.subject) }, 12, 8},
	{"merge", merge, 6, 50},
	{"merge", merge, 6, 50},
	{"rollback", rollback, 3, 8},
	{"clone", func(r *round, arm func()) { arm(); r.clone(r.subject) }, 6, 8},
	{"flatten", func(r *round, arm func()) { arm(); r.flatten(r.subject) }, 18, 50},
	{"resync", resync, 24, 80},
	{"resync", resync, 24, 80},
	{"refill", refill, 24, 100},
	{"move", move, 24, 50},
	{"accept", accept, 4, 12},
}

// rollback does it twice half of the time. The log then has only the second.
func rollback(r *round, arm func()) {
	if r.dice.IntN(2) == 0 {
		r.rollBack(r.subject)
		r.takeSnapshot(r.subject)
	}
	arm()
	r.rollBack(r.subject)
}

// accept cuts the only current copy off with a gateway, and gives it up.
func accept(r *round, arm func()) {
	r.leaveBehind()
	gateway := pick(r.dice, r.Named("g"))
	r.start(r.secondary)
	time.Sleep(upTo(r.dice, 80*time.Millisecond)) // its resync may begin
	r.cutOff(gateway, r.primary)
	r.harm.maroon(gateway)
	r.harm.takeDisk(r.primary)
	r.mayLose = true
	var server string
	if r.within(30*time.Second, func() bool { server = r.offered(); return server != "" }) {
		r.stopBystander() // the island may go on serving a client from before, as the command says
		arm()
		r.acceptLoss(server)
	}
}

func merge(r *round, arm func()) {
	arm()
	r.deleteSnapshot(r.subject)
	r.perhapsEdit()
}

func resync(r *round, arm func()) {
	r.leaveBehind()
	arm()
	r.start(r.secondary)
	r.besideTheCopying()
}

func refill(r *round, arm func()) {
	r.stop(r.secondary, false)
	r.changeDisk(r.secondary, nil)
	arm()
	r.start(r.secondary)
	r.besideTheCopying()
}

func move(r *round, arm func()) {
	leaving := pick(r.dice, []string{r.primary, r.secondary})
	r.harm.touch(leaving)
	arm()
	_, err := r.admin().Drain(r.Context(), leaving, true)
	r.note("drain %s: %v", leaving, err)
	r.drained = leaving
	r.besideTheCopying()
}

// leaveBehind stops the secondary, which then misses some writes and commands.
func (r *round) leaveBehind() {
	r.stop(r.secondary, r.dice.IntN(2) == 0)
	r.edit(r.subject)
	for range r.dice.IntN(4) {
		r.anyCommand()
		r.perhapsEdit()
	}
}

func (r *round) besideTheCopying() {
	time.Sleep(upTo(r.dice, 100*time.Millisecond))
	r.perhapsEdit()
	if r.dice.IntN(2) == 0 {
		r.anyCommand()
	}
}

func (r *round) anyCommand() {
	pick(r.dice, []func(*volume){r.takeSnapshot, r.takeSnapshot, r.deleteSnapshot, r.deleteSnapshot, r.rollBack, r.clone})(r.subject)
}

// perhapsEdit leaves an idle volume alone: a write would raise its floor, and hide what the operation forgot to.
func (r *round) perhapsEdit() {
	if !r.idle {
		r.edit(r.subject)
	}
}
