package plan

import (
	"cmp"
	"slices"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
)

// Input is a set that may need work.
type Input struct {
	Set *cluster.ShardSet
	// HasSnapshot means that its snapshot can be read, and InTrash that its archive or its volume is deleted.
	HasSnapshot, InTrash bool
	// Verify is set while an operator waits for the set to be read. Resting is set if its last task has only just ended.
	Verify, Resting bool
}

// Task is work for a gateway.
type Task struct {
	Set     *cluster.ShardSet
	Work    wire.ArchiveWork
	Targets []cluster.ShardAt
	Purpose wire.Purpose
	// Sources, unless zero, lets a Rebuild give up the blocks that so many shards cannot decode. No shard is then merely away.
	Sources int
}

// Wait is what keeps a set from being whole, beyond the work itself. A higher one matters more.
type Wait uint8

// The waits.
const (
	Nothing Wait = iota
	// ServersAway are given time to come back.
	ServersAway
	// Braked holds while more servers are failing than one fault explains.
	Braked
	Cooldown
	Paused
	NoPlace
	// TooFewShards can be read to decode the others, and there is no snapshot.
	TooFewShards
)

// Plan is what to do now.
type Plan struct {
	Changes []Change
	// Tasks has all that should be running, the most urgent first.
	Tasks []Task
	// Waits has each archive's highest.
	Waits map[cluster.VolumeID]Wait
	// Uneven means that a rebalance would move shards.
	Uneven bool
}

// tasksPerGateway is enough to keep one's port busy while a step ends.
const tasksPerGateway = 2

// candidate is a set with its Health.
type candidate struct {
	Input
	health Health
}

// urgency puts first the sets with least to spare. Until a set is checked, its snapshot is what protects the data.
func (c candidate) urgency() int {
	spare := c.health.Spare()
	if !c.Set.Checked {
		spare = cluster.Parity + 1
	}
	if c.InTrash {
		return 2*spare + 1
	}
	return 2 * spare
}

// Plan takes every set. Room must have been reserved for them.
func (f *Fleet) Plan(sets []Input) Plan {
	p := planning{Fleet: f, Plan: Plan{Waits: map[cluster.VolumeID]Wait{}}, budget: f.newBudget()}
	var busy []candidate
	whole := make([]candidate, 0, len(sets))
	for _, in := range sets {
		if c := (candidate{in, f.Health(in.Set)}); f.isSettled(c) {
			whole = append(whole, c)
		} else {
			busy = append(busy, c)
		}
	}
	// By index before archive, so that a small archive does not wait for a large one.
	slices.SortFunc(busy, func(a, b candidate) int {
		return cmp.Or(cmp.Compare(a.urgency(), b.urgency()), cmp.Compare(a.Set.ID.Index(), b.Set.ID.Index()), cmp.Compare(a.Set.ID, b.Set.ID))
	})
	for _, c := range busy {
		p.tend(c)
	}
	for _, in := range sets {
		if task := (Task{Set: in.Set, Work: wire.Verify, Purpose: wire.ForUpkeep}); in.Verify && p.budget.admit(task, true) {
			p.Tasks = append(p.Tasks, task)
		}
	}
	p.even(whole)
	return p.Plan
}

func (f *Fleet) isSettled(c candidate) bool {
	set := c.Set
	if !set.Checked || len(set.Moves) > 0 || c.health[Whole] < len(set.Servers) {
		return false
	}
	for shard := range set.Servers {
		if s := f.server(set.Servers[shard]); (!s.calm || f.crowds(set, shard)) && f.wanted(set, shard, c.health) != "" {
			return false
		}
	}
	return true
}

type planning struct {
	*Fleet
	Plan
	budget *budget
}

func (p *planning) wait(set *cluster.ShardSet, w Wait) {
	if archive := set.ID.Archive(); w > p.Waits[archive] {
		p.Waits[archive] = w
	}
}

// tend makes one change to a set, or else runs its task. A move starts only once the budget has room for its work.
func (p *planning) tend(c candidate) {
	set, change := c.Set, ChangeOf(c.Set)
	if c.health[Away] > 0 {
		p.wait(set, ServersAway)
	}
	if change.Cancel = p.needless(set, c.health); len(change.Cancel) > 0 {
		p.Changes = append(p.Changes, change)
		return
	}
	if !set.Encoded() && len(set.Moves) > 0 { // there is nothing to copy yet
		for _, m := range set.Moves {
			change.Finish = append(change.Finish, m.Shard)
		}
		p.Changes = append(p.Changes, change)
		return
	}
	afterUnits := c.health.Spare() > 0 || !set.Checked
	if p.budget.left == 0 || c.health.Unreadable() > 0 && len(set.Moves) == 0 && !p.budget.fits(Task{Set: set}, afterUnits) {
		return // no decoding would be admitted, so no target need be sought
	}
	starts, wait := p.starts(c.Input, c.health)
	p.wait(set, wait)
	task, wait := p.taskOf(c, starts)
	p.wait(set, wait)
	switch needsWork := task.Work != 0; {
	case needsWork && (c.Resting || !p.budget.admit(task, afterUnits)):
	case len(starts) > 0:
		change.Start = starts
		p.Changes = append(p.Changes, change)
	case needsWork:
		p.Tasks = append(p.Tasks, task)
	}
}

// taskOf returns a task with no Work if there is none to do.
func (p *planning) taskOf(c candidate, starts []cluster.ShardMove) (Task, Wait) {
	set := c.Set
	task := Task{Set: set, Purpose: wire.ForUpkeep}
	if set.Checked && c.health.Spare() <= 0 && !c.InTrash {
		task.Purpose = wire.ForRescue
	}
	if !set.Checked && p.MovesPaused {
		return task, Paused
	}
	var wait Wait
	moves := slices.Concat(set.Moves, starts)
	for shard, id := range set.Servers {
		at, condition := cluster.ShardAt{Shard: shard, Server: id}, p.Condition(set, shard)
		i := slices.IndexFunc(moves, func(m cluster.ShardMove) bool { return m.Shard == shard })
		if i >= 0 {
			at = moves[i].ShardAt
		}
		found := i >= 0 && moves[i].Cause == cluster.ShardFound
		switch {
		case i < 0 && condition != Lacking && condition != Damaged, !p.server(at.Server).works():
		case i < 0 && condition == Lacking && p.cramped(p.server(id), set.Checked):
		case i >= 0 && p.MovesPaused && !found:
			wait = max(wait, Paused)
		case !c.health.Serves() && !c.HasSnapshot && !condition.Readable() && !found:
			wait = TooFewShards
		default:
			task.Targets = append(task.Targets, at)
		}
	}
	switch {
	case !set.Encoded() && c.HasSnapshot && len(task.Targets) >= set.Code().Data():
		task.Work = wire.Encode
	case set.Encoded() && len(task.Targets) > 0:
		task.Work = wire.Rebuild
		if p.Salvages && set.Checked && c.health[Away] == 0 && c.health.Serves() {
			task.Sources = c.health[Whole] + c.health[Damaged]
		}
	case set.Encoded() && !set.Checked && c.HasSnapshot && c.health[Whole] == len(set.Servers):
		task.Work = wire.Compare
	}
	return task, wait
}
