package gateway

import (
	"context"
	"maps"
	"slices"
	"sync"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/wire"
	"causeway/internal/frontend"
)

// AttachedFor is how long after its last request, or its last heartbeat, a workstation counts.
const AttachedFor = 5 * beatEvery

// attached is what a gateway knows of the workstations that run `causeway attach`.
// They keep links to several gateways, so only their calls tell.
type attached struct {
	lastWords lastWords
	accesses  attachAccesses

	mu        sync.Mutex
	beating   map[attachment]time.Time
	housed    map[attachment]time.Time // those that have this gateway as their wire.Attach.Home
	questions map[holder]map[cluster.Nonce]openQuestion
	stuck     map[cluster.UnitID]time.Time // when an attach last said so
}

// holder is an identity that has a volume open.
type holder struct {
	identity string
	volume   cluster.VolumeID
}

// openQuestion waits for an attach's answer.
type openQuestion struct {
	wire.Question
	answer chan wire.LifeSign
}

// attachment is one process of `causeway attach`.
type attachment struct {
	holder
	process cluster.Nonce
	idle    bool
}

func newAttached() *attached {
	return &attached{beating: map[attachment]time.Time{}, housed: map[attachment]time.Time{},
		questions: map[holder]map[cluster.Nonce]openQuestion{}, stuck: map[cluster.UnitID]time.Time{}}
}

func (a *attached) expire() {
	maps.DeleteFunc(a.beating, func(_ attachment, last time.Time) bool { return time.Since(last) > AttachedFor })
	maps.DeleteFunc(a.housed, func(_ attachment, last time.Time) bool { return time.Since(last) > AttachedFor })
	maps.DeleteFunc(a.stuck, func(_ cluster.UnitID, last time.Time) bool { return time.Since(last) > stuckLasts })
}

// noteStuck takes an attach's word for units of its own volume. Its requests go from gateway to
// gateway, and outlive their processes, so none of those need see one wait for long.
func (a *attached) noteStuck(v *cluster.Volume, units []cluster.UnitID) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, id := range units {
		if id.Volume() == v.ID && id.Index() < v.Units() {
			a.stuck[id] = time.Now()
		}
	}
}

func (a *attached) stuckUnits() []cluster.UnitID {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	return slices.Collect(maps.Keys(a.stuck))
}

// holders returns the identities that have a volume attached, busy or not.
func (a *attached) holders(id cluster.VolumeID) (identities []string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	for at := range a.beating {
		if at.volume == id {
			identities = append(identities, at.identity)
		}
	}
	return identities
}

// all returns every attach that is heard here.
func (a *attached) all() []attachment {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	return slices.Collect(maps.Keys(a.beating))
}

// house takes a call from an attach that may use its volume.
func (a *attached) house(who holder, q *wire.Attach) {
	a.mu.Lock()
	defer a.mu.Unlock()
	at := attachment{holder: who, process: q.Process}
	a.housed[at] = time.Now()
	if !q.Home || q.Stopping {
		delete(a.housed, at)
	}
}

// atHome returns the attaches that this gateway is to list.
func (a *attached) atHome() []attachment {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.expire()
	return slices.Collect(maps.Keys(a.housed))
}

// ask puts a question in the answers to the heartbeats of the writer's identity. The attach that has its token replies.
func (a *attached) ask(ctx context.Context, q wire.AskLife) wire.LifeSign {
	who, question := holder{cluster.Principal(q.Writer.Identity), q.Volume}, wire.Question{ID: cluster.NewNonce(), Token: q.Writer.Token, Incarnation: q.Writer.Incarnation}
	question.Passive, question.Process = q.Passive, q.Process
	answer := make(chan wire.LifeSign, 1)
	a.mu.Lock()
	if a.questions[who] == nil {
		a.questions[who] = map[cluster.Nonce]openQuestion{}
	}
	a.questions[who][question.ID] = openQuestion{question, answer}
	a.mu.Unlock()
	defer func() {
		a.mu.Lock()
		defer a.mu.Unlock()
		if delete(a.questions[who], question.ID); len(a.questions[who]) == 0 {
			delete(a.questions, who)
		}
	}()
	select {
	case sign := <-answer:
		return sign
	case <-time.After(frontend.SilentAfter):
	case <-ctx.Done():
	}
	return wire.LifeSign{Life: wire.Silent}
}

// heard takes any call from an attach, and returns the questions that wait for it.
func (a *attached) heard(who holder, q *wire.Attach) (questions []wire.Question) {
	a.lastWords.note(who, q)
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.beating, attachment{who, q.Process, !q.Idle})
	a.beating[attachment{who, q.Process, q.Idle}] = time.Now()
	if q.Stopping {
		delete(a.beating, attachment{who, q.Process, q.Idle})
	}
	if q.Answer != nil {
		open, asked := a.questions[who][q.Answer.ID]
		if asked && open.Token == q.Answer.Token && open.Incarnation == q.Answer.Incarnation {
			delete(a.questions[who], open.ID)
			open.answer <- wire.LifeSign{Life: q.Answer.Life, Leftovers: q.Answer.Leftovers, Twinned: q.Answer.Twinned}
		}
	}
	for _, open := range a.questions[who] {
		questions = append(questions, open.Question)
	}
	return questions
}
