// Package bench measures real clusters. Its Cluster, a throwaway lab with an
// admin client and checked volumes, also serves the demo and end-to-end tests.
package bench

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

const pollEvery = 50 * time.Millisecond

// Cluster is a running lab that is removed when closed.
type Cluster struct {
	Lab     *lab.Lab
	Admin   *admin.Client
	History *history.History
	// Gateways are as they were at the start.
	Gateways []lab.Node
}

// Start brings a lab up in a new directory inside o.Dir, or inside the system's
// temporary directory if that is empty.
func Start(ctx context.Context, o lab.Options, mode history.Mode) (*Cluster, error) {
	dir, err := os.MkdirTemp(o.Dir, "causeway-")
	if err != nil {
		return nil, fmt.Errorf("make a folder for the lab: %w", err)
	}
	o.Dir = dir
	c := &Cluster{History: history.New(mode)}
	if c.Lab, err = lab.Up(ctx, o); err != nil {
		return nil, errors.Join(err, os.RemoveAll(dir))
	}
	if err := c.connect(); err != nil {
		return nil, errors.Join(err, c.Close())
	}
	return c, nil
}

func (c *Cluster) connect() (err error) {
	if c.Admin, err = admin.Open(c.Lab.Dir()); err != nil {
		return err
	}
	c.Admin.AcceptStale = true
	c.Gateways, err = c.Lab.Select("gateways")
	return err
}

// Close stops the lab and deletes its directory.
func (c *Cluster) Close() error { return errors.Join(c.Lab.Down(), os.RemoveAll(c.Lab.Dir())) }

// CreateVolume makes a volume, and starts its history.
func (c *Cluster) CreateVolume(ctx context.Context, v admin.NewVolume) (*history.Volume, error) {
	if _, err := c.Admin.CreateVolume(ctx, v); err != nil {
		return nil, fmt.Errorf("create volume %s: %w", v.Name, err)
	}
	return c.History.Volume(v.Name, v.Shared), nil
}

// spread describes a volume of at least so many units.
func spread(name string, size, units int64) admin.NewVolume {
	return admin.NewVolume{Name: name, Size: size, UnitSize: size / units / cluster.ChunkSize * cluster.ChunkSize}
}

// Gateway returns the i-th gateway, counting from 0 and wrapping round.
func (c *Cluster) Gateway(i int) lab.Node { return c.Gateways[i%len(c.Gateways)] }

// Client returns a client of Gateway(i), in a group named after that gateway.
func (c *Cluster) Client(i int, v *history.Volume, w load.Workload) load.Client {
	g := c.Gateway(i)
	return load.Client{Volume: v, Dial: load.Addr("tcp", g.NBD), Group: g.Name, Workload: w}
}

// Verify reads the clients' volumes back and checks the whole history.
func (c *Cluster) Verify(ctx context.Context, clients []load.Client) error {
	return errors.Join(load.ReadBack(ctx, clients), c.History.Check())
}

// Await polls the leader's status until it satisfies ok, and returns it. The
// error for running out of time says what was awaited.
func (c *Cluster) Await(ctx context.Context, limit time.Duration, what string, ok func(admin.Status) bool) (admin.Status, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, limit, fmt.Errorf("waited %v in vain for %s", limit, what))
	defer cancel()
	for {
		if s, err := c.Admin.Status(ctx); err == nil && !s.Stale && ok(s) {
			return s, nil
		}
		if err := Sleep(ctx, c.pollGap()); err != nil {
			return admin.Status{}, err
		}
	}
}

// AwaitLinks waits until every link is known to be up, so that every pair has its connection.
func (c *Cluster) AwaitLinks(ctx context.Context) (admin.Status, error) {
	return c.Await(ctx, 3*time.Minute, "every link to be up", func(s admin.Status) bool {
		m, err := c.Admin.Matrix(ctx)
		if err == nil && Calm(s) && strings.Trim(strings.Join(m.Rows, ""), ".") == "" {
			return true
		}
		_ = Sleep(ctx, 250*time.Millisecond) // Await sees the end of ctx
		return false
	})
}

// pollGap grows with the lab, whose status and metrics cost more to ask for.
func (c *Cluster) pollGap() time.Duration { return pollEvery * time.Duration(1+len(c.Gateways)/12) }

// Calm reports whether no fault stands, and every unit is at rest with all its copies.
func Calm(s admin.Status) bool {
	return !s.Rebuilding && len(s.Verdicts)+len(s.Settling)+len(s.FencedGateways)+s.Units.Degraded+s.Units.Moving+s.Units.Unavailable == 0
}

// Sleep waits for a time, or returns the cause of ctx's end.
func Sleep(ctx context.Context, d time.Duration) error {
	if !wait.Sleep(ctx, d) {
		return context.Cause(ctx)
	}
	return nil
}

// CPU returns the seconds of user and system time that the running nodes have used, by role.
func (c *Cluster) CPU() (map[cluster.Role]float64, error) {
	nodes, err := c.Lab.Nodes()
	if err != nil {
		return nil, err
	}
	used := make(map[cluster.Role]float64)
	for _, n := range nodes {
		if n.PID == 0 {
			continue
		}
		var stat procfs.ProcStat
		process, err := procfs.NewProc(n.PID)
		if err == nil {
			stat, err = process.Stat()
		}
		if err != nil {
			return nil, fmt.Errorf("read the CPU time of %s: %w", n.Name, err)
		}
		used[n.Role] += stat.CPUTime()
	}
	return used, nil
}
