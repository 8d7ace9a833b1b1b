package aimed

import (
	"slices"
	"testing"
	"time"
)

func TestAimedAtAMergeBesideAStaleCopyWithNoRoom(t *testing.T) {
	var plans []plan
	for _, c := range []condition{{"whole", func(*round) {}}, {"rotten", rot}} {
		for _, f := range faults {
			if slices.Contains([]string{"crash", "crash-pair", "power-cut", "cut", "heal"}, f.name) {
				plans = append(plans, plan{c, operation{"crowded merge", crowdedMerge, 6, 50}, f})
			}
		}
	}
	playPlans(t, plans, 12)
}

// crowdedMerge deletes snapshots while the secondary's resync is refused for want of room. Its disk has room again afterwards.
func crowdedMerge(r *round, arm func()) {
	const plenty = 1 << 50
	r.stopBystander() // its writes need room too
	r.stop(r.secondary, false)
	r.takeSnapshot(r.subject)
	r.edit(r.subject)
	r.Disk(r.secondary).SetCapacity(r.Disk(r.secondary).Used())
	defer func() { r.Disk(r.secondary).SetCapacity(plenty) }()
	r.start(r.secondary)
	time.Sleep(5 * time.Second)
	arm()
	for range 2 {
		r.deleteSnapshot(r.subject)
		r.perhapsEdit()
	}
	time.Sleep(10 * time.Second)
	if r.Status().Units.Degraded > 0 {
		r.tally.add("rounds that ended with a stale copy")
	}
}
