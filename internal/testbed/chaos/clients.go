package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/load"
)

// clients are all who use a run's volumes, from their mounts to their clean disconnects.
type clients struct {
	stations   []workstation
	inspectors []load.Client
	run        *load.Run
	rivals     *rivals
	contest    *contest
	status     *statusWatch
	schedule   Schedule
	began      time.Time

	// undisturbed ends before an operator first accepts a copy.
	undisturbed context.Context
	disturb     context.CancelFunc
	// evicted maps the name of each accepted copy's volume to the error, or nil, that its clients had met until then.
	evicted sync.Map
}

// mount starts the load, the rivals and the contest. The schedule's times count from its return.
func mount(ctx context.Context, target Target, stations []workstation, contested *history.Volume, seed uint64, schedule Schedule) (*clients, error) {
	c := &clients{stations: stations, schedule: schedule}
	c.inspectors = append(inspectorsOf(stations), load.Client{Volume: contested, Dial: stations[1].inspect})
	var err error
	c.rivals, err = newRivals(ctx, target, stations[:2])
	if err != nil {
		return nil, err
	}
	c.run, err = startLoad(ctx, stations, seed)
	if err != nil {
		return nil, err
	}
	err = c.rivals.start(ctx, c.run, seed)
	if err != nil {
		c.run.Stop()
		return nil, err
	}
	c.undisturbed, c.disturb = context.WithCancel(ctx)
	c.contest, c.status = startContest(c.undisturbed, target, contested, seed), watchStatus(ctx, target)
	c.began = time.Now()
	return c, nil
}

// abandon stops whatever still runs.
func (c *clients) abandon() {
	c.disturb()
	c.status.stop()
	_ = c.contest.end()
	c.rivals.end()
	c.run.Stop()
}

// expectEviction comes before an acceptance, which frees a volume and fails its clients' requests. So their failures
// are judged now, and those who would take the volume stop. The workstations stay connected, and stay in the history.
func (c *clients) expectEviction(volume string) {
	c.disturb()
	c.rivals.end()
	_ = c.contest.end() // finish reports it
	broken := c.judge(func(w workstation) bool { return w.Volume.Name() == volume })
	c.evicted.LoadOrStore(volume, broken) // after its first acceptance, they fail rightly
}

func (c *clients) wereEvicted() bool { return c.undisturbed.Err() != nil }

// judge checks the form of some workstations' failures so far.
func (c *clients) judge(chosen func(workstation) bool) error {
	stations := slices.DeleteFunc(slices.Clone(c.stations), func(w workstation) bool { return !chosen(w) })
	return errors.Join(checkFailures(c.run, stations, c.stations, c.schedule, c.began), c.status.check(c.run, stations, c.schedule, c.began))
}

// finish is called as the last fault ends. It checks that service returns, and disconnects everybody.
// If a copy is accepted meanwhile, it checks only that every block can be read in time: remount checks the rest.
func (c *clients) finish(ctx context.Context, target Target, result *Result) error {
	limit := time.Now().Add(recovery + probation)
	broken := checkRecovery(c.undisturbed, c.run, c.stations, c.inspectors, "the last fault")
	if c.wereEvicted() {
		broken = awaitReadable(ctx, c.inspectors, limit)
	} else if broken == nil {
		broken = errors.Join(c.rivals.tryTwins(ctx), c.contest.checkChangesHands(ctx))
	}
	if broken != nil {
		broken = errors.Join(broken, whole(ctx, target))
	}
	c.rivals.end()
	c.run.Stop()
	c.rivals.tryEarly(ctx)
	broken = errors.Join(broken, c.rivals.broken, c.contest.end())
	result.Refused, result.Turns = result.Refused+c.rivals.refused, result.Turns+c.contest.turns()
	for _, judged := range c.evicted.Range {
		err, _ := judged.(error)
		broken = errors.Join(broken, err)
	}
	return errors.Join(broken, c.judge(func(w workstation) bool {
		_, evicted := c.evicted.Load(w.Volume.Name())
		return !evicted
	}))
}

func awaitReadable(ctx context.Context, inspectors []load.Client, limit time.Time) error {
	ctx, cancel := context.WithDeadline(ctx, limit)
	defer cancel()
	for {
		err := load.ReadBack(ctx, inspectors)
		if err == nil {
			return nil
		}
		if !wait.Sleep(ctx, time.Second) {
			return fmt.Errorf("P4: no recovery %v after the last fault, though a copy was accepted: %w", recovery, err)
		}
	}
}

// remount does what the runbook asks after an acceptance, and holds the new mounts to every check. It returns their workstations.
func remount(ctx context.Context, target Target, stations []workstation, contested *history.Volume, seed uint64, result *Result) ([]workstation, error) {
	for _, v := range []*history.Volume{stations[0].Volume, stations[1].Volume, contested} {
		shown, err := target.Admin().Volume(ctx, v.Name())
		if err == nil {
			_, err = target.Admin().ReleaseVolume(ctx, shown, admin.Releasing{NoBar: true})
		}
		if err != nil {
			return nil, fmt.Errorf("release volume %s: %w", v.Name(), err)
		}
	}
	attached, err := target.Attach(ctx, "w1+again", stations[0].Volume.Name()) // the first has outdated this process
	if err != nil {
		return nil, err
	}
	stations = slices.Clone(stations)
	stations[0].Dial, stations[0].inspect = attached, attached
	again, err := mount(ctx, target, stations, contested, seed, nil)
	if err != nil {
		return nil, fmt.Errorf("mount after an acceptance: %w", err)
	}
	defer again.abandon()
	return stations, again.finish(ctx, target, result)
}
