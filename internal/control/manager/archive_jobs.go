package manager

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/archive/plan"
	"causeway/internal/base/wait"
	"causeway/internal/base/words"
	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
	"causeway/internal/transport/timing"
)

// A set rests for leastRest after a task, so that the servers' reports show its effect. After failures that doubles, up to mostRest.
const leastRest, mostRest = 300 * time.Millisecond, time.Minute

var errUnreadShards = errors.New("some of its shards could not be read back, and must be rebuilt first")

type jobKey struct {
	set  cluster.SetID
	work wire.ArchiveWork
}

// job runs one task, step by step, until it ends or the plan no longer has it.
type job struct {
	*archivist
	plan.Task
	archive ArchiveState
	ctx     context.Context
	stop    context.CancelFunc
	// gateway takes its steps, until one fails. The archivist's mu guards it.
	gateway string
}

// pass is how far the steps of an Encode, a Compare or a Verify have come. Each row is counted in sums exactly once.
type pass struct {
	next int
	sums wire.ArchiveStepped
	// encoders are the gateways that encoded the set. Another compares it, if there is one.
	encoders []string
}

func (p *pass) add(r wire.ArchiveStepped) {
	if p.sums.Digests == nil {
		p.sums.Digests, p.sums.Failed = make([]cluster.Digest, len(r.Digests)), map[int]wire.Code{}
	}
	for i, term := range r.Digests {
		p.sums.Digests[i] += term
	}
	s := &p.sums
	p.next, s.Data, s.Stored = r.Next, s.Data+r.Data, s.Stored+r.Stored
	s.BadBlocks, s.Lost, s.Wrong = s.BadBlocks+r.BadBlocks, s.Lost+r.Lost, s.Wrong+r.Wrong
	maps.Copy(s.Failed, r.Failed)
}

func keyOf(t plan.Task) jobKey { return jobKey{t.Set.ID, t.Work} }

// assign stops the jobs that the plan no longer has, and starts the others. It forgets what it knew of the sets that need nothing.
func (k *archivist) assign(all Archives, p plan.Plan) {
	archives, tasks := map[cluster.VolumeID]ArchiveState{}, map[jobKey]plan.Task{}
	for _, a := range all.List {
		archives[a.ID] = a
	}
	for _, t := range p.Tasks {
		tasks[keyOf(t)] = t
	}
	setOf := func(id cluster.SetID) *cluster.ShardSet {
		if a, found := archives[id.Archive()]; found && a.State != cluster.ArchiveFailed {
			return a.Sets[id.Index()]
		}
		return nil
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	k.waits = p.Waits
	for key, j := range k.jobs {
		t := tasks[key]
		if t.Set != j.Set || t.Purpose != j.Purpose || !slices.Equal(t.Targets, j.Targets) {
			j.stop()
			delete(k.jobs, key)
		}
	}
	maps.DeleteFunc(k.passes, func(key jobKey, _ *pass) bool {
		set := setOf(key.set)
		return set == nil || key.work == wire.Compare && set.Checked || key.work == wire.Encode && set.Encoded()
	})
	maps.DeleteFunc(k.rests, func(id cluster.SetID, r rest) bool {
		set := setOf(id)
		return set == nil || k.l.now() > r.until && set.Checked && len(set.Moves) == 0 && all.Health(set)[plan.Whole] == len(set.Servers)
	})
	for key, t := range tasks {
		if k.jobs[key] == nil && (t.Work == wire.Verify || k.l.now() >= k.rests[key.set].until) {
			j := &job{archivist: k, Task: t, archive: archives[key.set.Archive()]}
			j.ctx, j.stop = context.WithCancel(k.l.ctx)
			k.jobs[key] = j
			k.tasks.Go(j.run)
		}
	}
}

func (j *job) run() {
	defer j.stop()
	var err error
	switch j.Work {
	case wire.Encode:
		err = j.encode()
	case wire.Rebuild:
		err = j.rebuild()
	case wire.Compare:
		err = j.compare()
	case wire.Verify:
		j.verify()
	}
	if needsSnapshot := j.Work == wire.Encode || j.Work == wire.Compare; needsSnapshot && err != nil && j.ctx.Err() == nil {
		err = errors.Join(err, j.failIfSnapshotIsLost())
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.ctx.Err() != nil {
		return
	}
	delete(j.jobs, keyOf(j.Task))
	if j.Work == wire.Verify {
		j.reviewSoon()
		return
	}
	r := rest{length: leastRest, trouble: err}
	if last := j.rests[j.Set.ID]; err != nil && last.trouble != nil {
		r.length = min(2*last.length, mostRest)
	}
	if err != nil && r.length >= timing.Retry {
		j.l.cfg.Log.Warn("work on an archive failed, and will be tried again", "set", j.Set.ID, "reason", err)
	}
	r.until = j.l.now() + r.length
	j.rests[j.Set.ID] = r
	time.AfterFunc(r.length, j.reviewSoon)
}

// failIfSnapshotIsLost gives up an archive that no further try could finish, as after an accepted loss.
func (j *job) failIfSnapshotIsLost() error {
	var layout cluster.Layout
	var exists bool
	j.l.View(func(s *placement.State) {
		if v := s.Volume(j.archive.Volume); v != nil {
			layout, exists = v.Layout(), true
		}
	})
	if !exists || !j.l.SnapshotIsLost(j.ctx, j.archive.Volume, j.archive.Snapshot, layout.Units(j.archive.Size)) {
		return nil
	}
	return j.fail(j.ctx, j.archive.ArchiveOrigin, "part of its snapshot was lost first")
}

// SnapshotIsLost reports whether some of a snapshot's units, of which it has so many, say that they lack it.
func (m *Manager) SnapshotIsLost(ctx context.Context, id cluster.VolumeID, snapshot cluster.SnapshotID, units int) bool {
	spaces, silent := m.SnapshotUnits(ctx, id)
	return spaces[snapshot].Units+silent < units
}

// pass returns the job's, which an earlier job may have begun.
func (j *job) pass(work wire.ArchiveWork) *pass {
	j.mu.Lock()
	defer j.mu.Unlock()
	key := jobKey{j.Set.ID, work}
	if j.passes[key] == nil {
		j.passes[key] = &pass{}
	}
	return j.passes[key]
}

// walk takes steps until a pass has reached the end. take judges each, and may refuse to count it.
func (j *job) walk(p *pass, q wire.ArchiveStep, take func(wire.ArchiveStepped) error) error {
	q.Work, q.Archive, q.Set = cmp.Or(q.Work, j.Work), j.archive.ArchiveOrigin, j.Set
	q.Purpose, q.HasSnapshot = j.Purpose, j.archive.HasSnapshot
	for {
		j.mu.Lock()
		q.From = p.next
		j.mu.Unlock()
		if q.From == cluster.SetRows {
			return nil
		}
		r, err := j.step(q, p)
		if err == nil {
			err = take(r)
		}
		if err != nil {
			return err
		}
		q.Targets = slices.DeleteFunc(slices.Clone(q.Targets), func(at cluster.ShardAt) bool { return r.Failed[at.Shard] != wire.OK })
		j.mu.Lock()
		if err = j.ctx.Err(); err == nil { // or another job has the pass by now
			p.add(r)
		}
		j.mu.Unlock()
		if err != nil {
			return err
		}
	}
}

// step tries each gateway once, unless the failure is the data's.
func (j *job) step(q wire.ArchiveStep, p *pass) (wire.ArchiveStepped, error) {
	var tried []string
	err := errors.New("no gateway can work on it")
	for {
		gateway := j.chooseGateway(p, tried)
		if gateway == "" || j.ctx.Err() != nil {
			return wire.ArchiveStepped{}, err
		}
		r, refusal := askWhileHeard[wire.ArchiveStep, wire.ArchiveStepped](j.ctx, j.l.cfg.Link.Peer(gateway, link.Main), wire.KindArchiveStep, q)
		sumsUp := q.Work == wire.Encode || q.Work == wire.Salvage
		plausible := r.Next >= q.From && r.Next <= cluster.SetRows && (!sumsUp || len(r.Digests) == len(j.Set.Servers))
		switch {
		case refusal == nil && plausible:
			j.gateways.succeeded(gateway)
			return r, nil
		case errors.Is(refusal, wire.Corrupt):
			return r, errors.New("part of its snapshot cannot be read")
		case errors.Is(refusal, wire.Stale), j.ctx.Err() != nil:
			return r, errors.New("its record has changed")
		}
		j.gateways.failed(gateway)
		tried, err = append(tried, gateway), fmt.Errorf("no gateway could read and write its data, and %s said: %w", gateway, refusal)
	}
}

// chooseGateway keeps the job's own while that works. Otherwise it takes the one with the fewest jobs, and not an encoder if it can help it.
func (j *job) chooseGateway(p *pass, tried []string) string {
	var names []string
	j.l.View(func(s *placement.State) {
		for _, n := range s.Nodes() {
			if worksOnSets(n) && !slices.Contains(tried, n.Name) {
				names = append(names, n.Name)
			}
		}
	})
	j.mu.Lock()
	defer j.mu.Unlock()
	if slices.Contains(names, j.gateway) {
		return j.gateway
	}
	if others := slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(p.encoders, name) }); len(others) > 0 {
		names = others
	}
	jobs := map[string]int{}
	for _, other := range j.jobs {
		jobs[other.gateway]++
	}
	rand.Shuffle(len(names), func(a, b int) { names[a], names[b] = names[b], names[a] })
	slices.SortStableFunc(names, func(a, b string) int { return jobs[a] - jobs[b] })
	if j.gateway = ""; len(names) > 0 {
		j.gateway = j.gateways.choose(names)
	}
	return j.gateway
}

// askWhileHeard is link.Ask for a call that a budget may keep waiting. It gives up once the node has been silent for a timing.Grace.
func askWhileHeard[Q, A any](ctx context.Context, peer *link.Peer, kind wire.Kind, q Q) (A, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go func() {
		defer cancel()
		for wait.Sleep(ctx, timing.Retry) && peer.Silent() < timing.Grace {
		}
	}()
	a, err := link.Ask[Q, A](ctx, peer, kind, q)
	if errors.Is(err, context.Canceled) {
		err = wire.NoRoute
	}
	return a, err
}

func (j *job) change(c plan.Change) error {
	return j.propose(j.ctx, placement.ArchiveCommand{Sets: []plan.Change{c}})
}

// encode goes on without the targets that fail. Its digests are right for them too, and they are rebuilt afterwards.
func (j *job) encode() error {
	p, comparison := j.pass(wire.Encode), j.pass(wire.Compare)
	err := j.walk(p, wire.ArchiveStep{Targets: j.Targets}, func(wire.ArchiveStepped) error {
		j.mu.Lock()
		defer j.mu.Unlock()
		if !slices.Contains(comparison.encoders, j.gateway) {
			comparison.encoders = append(slices.Clip(comparison.encoders), j.gateway)
		}
		return nil
	})
	if err != nil {
		return err
	}
	c := plan.ChangeOf(j.Set)
	c.Digests, c.Data, c.Stored = p.sums.Digests, p.sums.Data, p.sums.Stored
	return j.change(c)
}

// compare counts a step only if it has read every shard, and found no bad block.
func (j *job) compare() error {
	err := j.walk(j.pass(wire.Compare), wire.ArchiveStep{}, func(r wire.ArchiveStepped) error {
		switch {
		case r.Wrong > 0:
			const reason = "its shards differed from the snapshot, so check the memory of the gateways"
			return errors.Join(errors.New(reason), j.fail(j.ctx, j.archive.ArchiveOrigin, reason))
		case len(r.Failed)+r.BadBlocks+r.Lost > 0:
			return errUnreadShards
		}
		return nil
	})
	if err != nil {
		return err
	}
	c := plan.ChangeOf(j.Set)
	c.Checked = true
	return j.change(c)
}

// rebuild fills its targets, and ends the moves of those that are then complete and have been read back.
func (j *job) rebuild() error {
	var sums wire.ArchiveStepped
	targets := j.worseThan(wire.ShardWhole, j.Targets)
	for _, thorough := range []bool{false, true} { // a target that has every row and the wrong digest has a wrong row
		if len(targets) == 0 || len(sums.Failed) > 0 || sums.Lost > 0 && j.Sources == 0 {
			break
		}
		p := &pass{}
		if err := j.walk(p, wire.ArchiveStep{Targets: targets, Thorough: thorough}, func(wire.ArchiveStepped) error { return nil }); err != nil {
			return err
		}
		sums, targets = p.sums, j.worseThan(wire.ShardDamaged, targets)
		if len(targets) > 0 && len(sums.Failed) == 0 && sums.Lost > 0 && j.Sources > 0 {
			if err := j.salvage(targets); err != nil {
				return err
			}
			targets = j.worseThan(wire.ShardDamaged, targets)
		}
	}
	c, err := plan.ChangeOf(j.Set), j.troubleOf(sums, targets)
	for _, m := range j.Set.Moves {
		if !slices.Contains(j.Targets, m.ShardAt) || slices.Contains(targets, m.ShardAt) {
			continue
		}
		if unread := j.readBack(m.ShardAt); unread != nil {
			err = errors.Join(err, unread)
		} else {
			c.Finish = append(c.Finish, m.Shard)
		}
	}
	if len(c.Finish) > 0 {
		err = errors.Join(err, j.change(c))
	}
	return err
}

// salvage completes targets that lack only rows which cannot be decoded. archive/keeper/salvage.go says why another gateway must do it.
func (j *job) salvage(targets []cluster.ShardAt) error {
	j.mu.Lock()
	p := &pass{encoders: []string{j.gateway}}
	j.gateway = ""
	j.mu.Unlock()
	q := wire.ArchiveStep{Work: wire.Salvage, Targets: targets, Sources: j.Sources}
	if err := j.walk(p, q, func(wire.ArchiveStepped) error { return nil }); err != nil {
		return err
	}
	seals := map[string]wire.ShardSeal{}
	j.l.View(func(s *placement.State) {
		for _, at := range targets {
			if p.sums.Failed[at.Shard] == wire.OK {
				seals[s.Name(at.Server)] = wire.ShardSeal{Unit: j.Set.ID.Shard(at.Shard), Epoch: j.Set.Epoch, Sum: p.sums.Digests[at.Shard]}
			}
		}
	})
	askEachWithin[wire.ShardSeal, struct{}](j.ctx, j.l.Manager, holdingsWait, wire.KindShardSeal, seals) // their states show the outcome
	return nil
}

// worseThan asks some targets, and returns those that do not show a state.
func (j *job) worseThan(state wire.ShardState, targets []cluster.ShardAt) []cluster.ShardAt {
	states := j.l.shardStates(j.ctx, map[*cluster.ShardSet][]cluster.ShardAt{j.Set: targets})
	return slices.DeleteFunc(slices.Clone(targets), func(at cluster.ShardAt) bool { return states[shardOn{j.Set.ID, at}] >= state })
}

func (j *job) troubleOf(sums wire.ArchiveStepped, incomplete []cluster.ShardAt) error {
	switch {
	case sums.Lost > 0:
		return fmt.Errorf("%s cannot be decoded, since too many shards are bad or out of reach there", words.Count(sums.Lost, "row"))
	case len(incomplete) == 0:
		return nil
	}
	var server string
	j.l.View(func(s *placement.State) { server = s.Name(incomplete[0].Server) })
	if code := sums.Failed[incomplete[0].Shard]; code != wire.OK {
		return fmt.Errorf("%s could not store its shard: %w", server, code)
	}
	return fmt.Errorf("%s has not confirmed the shard that was built there", server)
}

// readBack has a target read all of its shard from the disk, and check each chunk's hash.
func (j *job) readBack(at cluster.ShardAt) (err error) {
	var server string
	j.l.View(func(s *placement.State) { server = s.Name(at.Server) })
	q := wire.ShardScrub{ShardRef: wire.RefOf(j.Set, at.Shard), Purpose: j.Purpose}
	for q.From < cluster.SetRows && err == nil {
		q.From, err = askWhileHeard[wire.ShardScrub, int](j.ctx, j.l.cfg.Link.Peer(server, link.Main), wire.KindShardScrub, q)
	}
	if err != nil {
		return fmt.Errorf("%s could not read back the shard that was built there: %w", server, err)
	}
	return nil
}
