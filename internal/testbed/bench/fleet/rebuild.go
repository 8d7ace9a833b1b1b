package fleet

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/control/placement"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// The scale model is a real lab with default settings, whose units and ports are both smaller than life. A server has as many
// units as a real one. Its times are multiplied up, and with them each wait that would not grow, such as the planner's.
const (
	realServer, realUnit, realPort = 12e12, 32 * gib, 25e9 / 8
	modelUnit, modelPort           = mib, realPort / 400
	timeScale                      = (realUnit / realPort) / (modelUnit / modelPort)
	// requestsPerServer is the share of 900,000 a second that each of 400 servers has, scaled as its port is.
	requestsPerServer = 900_000.0 / 400 * modelPort / realPort
)

func (t *trial) rebuildServer(ctx context.Context) error {
	victim := t.draw(t.names(cluster.Server), 1)[0]
	return t.rebuild(ctx, victim, 30*time.Minute, func() (admin.Done, error) { return t.Admin.DiskLost(ctx, victim, nil) })
}

func (t *trial) rebuildRack(ctx context.Context) error {
	rack := fmt.Sprint("r", 1+t.rand.IntN(t.part.racks))
	return t.rebuild(ctx, rack, 3*time.Hour, func() (admin.Done, error) { return t.Admin.ApproveRack(ctx, rack, true) })
}

// rebuild kills some servers of the scale model beside editors, and times the way from a decision to two copies of everything.
func (t *trial) rebuild(ctx context.Context, victims string, target time.Duration, decide func() (admin.Done, error)) error {
	const baseline = 20 * time.Second
	dead, err := t.Lab.Select(victims)
	if err != nil {
		return err
	}
	var names []string
	for _, n := range dead {
		names = append(names, n.Name)
	}
	held, err := t.storeArchive(ctx, names)
	if err != nil {
		return err
	}
	const serversPerEditor, editedUnits = 4, 16
	editing := load.Workload{Mix: load.Editing(), Depth: 32, Rate: serversPerEditor * requestsPerServer}
	clients, err := t.filled(ctx, t.part.servers/serversPerEditor, editedUnits, modelUnit, editing)
	if err != nil {
		return err
	}
	if err := errors.Join(t.Lab.Kill(victims), t.Lab.Throttle("servers", modelPort), t.scaleCaps(ctx)); err != nil {
		return err
	}
	allDown := func(s admin.Status) bool {
		return !slices.ContainsFunc(names, func(name string) bool { return !stands(cluster.VerdictDown, name)(s) })
	}
	if _, err := t.Await(ctx, 2*time.Minute, "the verdicts on "+victims, allDown); err != nil {
		return err
	}
	run, err := t.start(ctx, clients)
	if err != nil {
		return err
	}
	if err := bench.Sleep(ctx, baseline); err != nil {
		return err
	}
	before, err := t.Admin.Status(ctx)
	if err != nil {
		return err
	}

	began := time.Now()
	without := run.Window(began.Add(-baseline*3/4), began)
	if _, err := decide(); err != nil {
		return err
	}
	whole := func(s admin.Status) bool { return s.Units.Degraded == 0 }
	if _, err := t.Await(ctx, 30*time.Minute, "the rebuild's end", whole); err != nil {
		return err
	}
	took, with := time.Since(began), run.Window(began, time.Now())
	decisions, err := t.decisions(ctx, before.Epoch)
	if err != nil {
		return err
	}
	t.record("data rebuilt, at full size", float64(before.Units.Degraded)*realUnit/1e12, "TB")
	t.record("time in the model", took.Seconds(), "s")
	t.atMost(target.Minutes(), "time at full size", took.Minutes()*timeScale, "min")
	t.record("client p99 before", ms(without.P99), "ms")
	t.record("client p99 meanwhile", ms(with.P99), "ms")
	t.atMost(2, "their ratio", float64(with.P99)/float64(without.P99), "")
	t.none("new verdicts", t.count(decisions, givesVerdict))
	t.none("degraded-write approvals", t.count(decisions, func(d admin.Decision) bool { return did(d, placement.ActionDegrade) }))
	if err := t.Lab.Throttle("servers", 0); err != nil {
		return err
	}
	return errors.Join(t.finish(ctx, run, clients), t.checkArchive(ctx, held))
}

func (t *trial) scaleCaps(ctx context.Context) error {
	s := cluster.DefaultSettings()
	scaled := func(rate int64) string { return fmt.Sprint(int64(float64(rate)*modelPort/realPort), "B/s") }
	_, err := t.Admin.Set(ctx, map[string]string{
		"copy-rate-server": scaled(s.CopyRateServer), "copy-rate-machine": scaled(s.MachineCopyRate()),
		"copy-rate-rack": scaled(s.CopyRateRack), "copy-rate-cluster": scaled(s.CopyRateCluster),
	})
	return err
}

const archive = "archive"

// storeArchive promises every server its share of units. It fills only those that some servers hold, and returns their indexes.
func (t *trial) storeArchive(ctx context.Context, servers []string) (held []int, err error) {
	count := int64(float64(t.part.servers) * realServer / realUnit / cluster.MinCopies)
	if _, err := t.Admin.CreateVolume(ctx, admin.NewVolume{Name: archive, Size: count * modelUnit, UnitSize: modelUnit}); err != nil {
		return nil, err
	}
	units, err := t.Admin.Placement(ctx, archive)
	if err != nil {
		return nil, err
	}
	for _, u := range units {
		if slices.ContainsFunc(u.Copies, func(name string) bool { return slices.Contains(servers, name) }) {
			held = append(held, u.Index)
		}
	}
	return held, t.eachArchived(ctx, held, (*nbdclient.Client).Write)
}

func (t *trial) checkArchive(ctx context.Context, held []int) error {
	return t.eachArchived(ctx, held, func(c *nbdclient.Client, want []byte, offset int64) error {
		got := make([]byte, len(want))
		err := c.Read(got, offset)
		if err == nil && !bytes.Equal(got, want) {
			err = fmt.Errorf("the rebuilt unit at %d has other data than was written", offset)
		}
		return err
	})
}

// eachArchived calls do with each unit's own random data.
func (t *trial) eachArchived(ctx context.Context, units []int, do func(c *nbdclient.Client, data []byte, offset int64) error) error {
	conn, err := load.Addr("tcp", t.Gateway(0).NBD)(ctx)
	if err != nil {
		return err
	}
	c, err := nbdclient.Connect(ctx, conn, archive+"/archivist", nbdclient.Options{})
	if err != nil {
		return err
	}
	defer c.Disconnect(ctx)
	return inParallel(ctx, len(units), 8, func(_ context.Context, i int) error {
		var seed [32]byte
		binary.LittleEndian.PutUint64(seed[:], t.config.Seed)
		binary.LittleEndian.PutUint64(seed[8:], uint64(units[i]))
		data := make([]byte, modelUnit)
		_, _ = rand.NewChaCha8(seed).Read(data) // which never fails
		return do(c, data, int64(units[i])*modelUnit)
	})
}
