package aimed

import (
	"strings"
	"syscall"
	"time"

	"causeway/internal/cluster"
)

// condition is the state in which an operation finds its unit. None loses data by itself.
type condition struct {
	name  string
	bring func(*round)
}

var conditions = []condition{
	{"whole", func(*round) {}},
	{"whole", func(*round) {}},
	{"stale", (*round).leaveBehind},
	{"rotten", rot},
	{"missing", missBlocks},
}

// checkpointed is how long it takes until blocks are only in the data files, and their units are idle.
const checkpointed = 20 * time.Second

// version is one write's block at one place.
type version struct {
	place int
	stamp stamp
}

// rot spoils a third of the subject's blocks, its snapshots' too, on one server.
func rot(r *round) {
	time.Sleep(checkpointed)
	server := pick(r.dice, []string{r.primary, r.primary, r.secondary})
	chosen := map[string]version{}
	for _, e := range r.subject.exports() {
		for place, c := range e.cells {
			if s := c.held[0]; s != 0 && r.dice.IntN(3) == 0 {
				chosen[string(s.at(offsetOf(place)))] = version{place, s}
			}
		}
	}
	r.RotWhere(server, cluster.BlockSize, func(page []byte) bool {
		v, found := chosen[string(page)]
		if found {
			r.rotted = append(r.rotted, v)
		}
		return found
	})
	r.failing = server
	r.note("rot %d blocks on %s", len(r.rotted), server)
}

// missBlocks refills the secondary while the primary cannot read its data. Those errors pass with the fault.
func missBlocks(r *round) {
	time.Sleep(checkpointed)
	r.harm.touch(r.primary)
	r.failing, r.unreadable = r.primary, true
	r.note("reads fail on %s", r.primary)
	r.Disk(r.primary).InterceptReads(func(name string, _, _ int64) error {
		if strings.HasPrefix(name, "data") {
			return syscall.EIO
		}
		return nil
	})
	r.stop(r.secondary, false)
	r.changeDisk(r.secondary, nil)
	r.start(r.secondary)
	r.within(30*time.Second, func() bool { return r.Status().MissingBytes > 0 && r.Status().Units.Degraded == 0 })
}
