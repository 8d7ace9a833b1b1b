package aimed

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/sim"
)

// run is one seed's cluster, and the model of its volumes.
type run struct {
	*sim.Story
	seed  uint64
	dice  *rand.Rand
	tally *tally
	// family has each parent before its clones. quiet is the bystander's volume.
	family []*volume
	quiet  *volume
	// beyondRepair has the blocks that one disk could not read when the other was taken.
	beyondRepair map[version]bool
	// undecided is a command that may or may not be in the log.
	undecided *effect
	harm      *harm
	// troubled is set while a fault may make requests and commands fail, and damaged once some block may be lost.
	troubled, damaged bool

	names, stamps atomic.Uint64
	mu            sync.Mutex
	diary         []string
}

func newRun(s *sim.Story, seed uint64, t *tally) *run {
	r := &run{Story: s, seed: seed, dice: rand.New(rand.NewPCG(seed, 0)), tally: t, beyondRepair: map[version]bool{}, harm: &harm{}}
	chunks := pick(r.dice, []int64{8, 8, 8, 8, 16, 16, 32, 384}) // the most outgrow the data files' first size
	v := admin.NewVolume{Name: "v", Size: chunks * sim.MiB, UnitSize: chunks * sim.MiB / pick(r.dice, []int64{1, 2})}
	if v.UnitSize < v.Size && r.dice.IntN(2) == 0 {
		v.Stripe, v.StripeWidth = cluster.ChunkSize, 2
	}
	s.Create(v)
	s.Create(admin.NewVolume{Name: "quiet", Size: sim.MiB, UnitSize: sim.MiB})
	r.family, r.quiet = []*volume{emptyVolume("v", int(chunks))}, emptyVolume("quiet", 1)
	return r
}

func (r *run) volumes() []*volume { return append([]*volume{r.quiet}, r.family...) }

func (r *run) volumeNamed(name string) *volume {
	all := r.volumes()
	return all[slices.IndexFunc(all, func(v *volume) bool { return v.name == name })]
}

func (r *run) newName(prefix string) string { return fmt.Sprint(prefix, 100+r.names.Add(1)) }

func (r *run) newStamp() stamp { return stamp(r.stamps.Add(1)) }

func (r *run) note(format string, args ...any) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.diary = append(r.diary, time.Now().UTC().Format("15:04:05.000 ")+fmt.Sprintf(format, args...))
}

// fail reports only the first broken promise, since the rest follow from it. The run ends with the round.
func (r *run) fail(format string, args ...any) {
	r.note("BROKEN: "+format, args...)
	if !r.Failed() {
		r.Errorf(format, args...)
	}
}

func (r *run) showDiary() {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.Failed() || *diaries {
		r.Log("the run so far:\n" + strings.Join(r.diary, "\n"))
	}
}

// excuse allows an error only during a fault.
func (r *run) excuse(err error) {
	switch {
	case err == nil:
	case r.troubled:
		r.note("excused: %v", err)
	default:
		r.fail("with no fault: %v", err)
	}
}

// within reports whether something comes true in time.
func (r *run) within(limit time.Duration, done func() bool) bool {
	for end := time.Now().Add(limit); !done(); time.Sleep(time.Second) {
		if time.Now().After(end) {
			return false
		}
	}
	return true
}

func pick[T any](dice *rand.Rand, from []T) T { return from[dice.IntN(len(from))] }

func upTo(dice *rand.Rand, most time.Duration) time.Duration {
	return time.Duration(dice.Int64N(int64(most)))
}

// tally counts what the runs of one test have really done.
type tally struct {
	mu     sync.Mutex
	counts map[string]int
}

func newTally() *tally { return &tally{counts: map[string]int{}} }

func (t *tally) add(what string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.counts[what]++
}
