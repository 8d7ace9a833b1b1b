package chaos

import (
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
)

// Audited is the part of a Target that Audit needs.
type Audited interface {
	Fleet() Fleet
	Admin() *admin.Client
}

// Audit reads the decision log, and checks that no unit ever had two current copies
// in one rack, that no stale copy was promoted but from its deputy's log, and P5. It returns how many
// decisions it read. It trusts the decisions' times, so the managers' clocks must agree.
func Audit(ctx context.Context, target Audited) (int, error) {
	decisions, err := target.Admin().Decisions(ctx, admin.DecisionFilter{Changes: true})
	if err != nil {
		return 0, fmt.Errorf("read the decisions: %w", err)
	}
	racks := target.Fleet().Racks
	rackOf := func(server string) int {
		return slices.IndexFunc(racks, func(rack []string) bool { return slices.Contains(rack, server) })
	}
	var broken error
	before := map[cluster.UnitID]admin.Change{}
	moved := map[cluster.UnitID]time.Time{}
	started := map[cluster.UnitID]placement.MoveCause{}
	for _, d := range decisions {
		for _, c := range d.Changes {
			fail := func(format string, args ...any) {
				broken = errors.Join(broken, fmt.Errorf("epoch %d, unit %v: %s", d.Epoch, c.ID, fmt.Sprintf(format, args...)))
			}
			for i, server := range c.Copies[:c.Current] {
				if slices.ContainsFunc(c.Copies[:i], func(other string) bool { return rackOf(other) == rackOf(server) }) {
					fail("P1: two of the copies %v are in one rack", c.Copies)
				}
			}
			was := before[c.ID]
			promoted := was.Degraded && !slices.Contains(was.Copies[:was.Current], c.Copies[0])
			relieved := was.Deputy != "" && c.Copies[0] == was.Copies[1]
			if c.Deputy != "" && rackOf(c.Deputy) == rackOf(c.Copies[0]) {
				fail("P1: the deputy %s is in the rack of %s", c.Deputy, c.Copies[0])
			}
			if promoted && !relieved && c.Finished == "" && d.Action != string(placement.ActionAccept) {
				fail("P2: the stale copy on %s was promoted", c.Copies[0])
			}
			if c.Current == 1 && c.Deputy == "" && d.Action == string(placement.ActionDrop) {
				fail("P1: %s was left alone without an approval", c.Copies[0])
			}
			automatic := placement.MoveCause(c.Started).Automatic()
			if last, ok := moved[c.ID]; ok && automatic && d.Time.Sub(last) < cluster.DefaultSettings().Cooldown {
				fail("P5: moved again after %v", d.Time.Sub(last))
			}
			if c.Started != "" || c.Finished != "" {
				moved[c.ID] = d.Time
			}
			lostTarget := d.Action == string(placement.ActionCancelMove) && targetGone.MatchString(d.Reason)
			if lostTarget && c.Degraded && started[c.ID].Automatic() { // such a rebuild is no move
				delete(moved, c.ID)
			}
			if c.Started != "" {
				started[c.ID] = placement.MoveCause(c.Started)
			}
			before[c.ID] = c
		}
	}
	return len(decisions), broken
}

var targetGone = regexp.MustCompile(`^Moves to \S+ are cancelled, because (nobody has reached it|its disk is lost|` +
	`its disk was declared lost, and it has gone again|an operator is draining it|its file system is unfit)`)
