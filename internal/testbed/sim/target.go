package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/simnet"
)

// plenty is the size of a disk that is not full.
const plenty = 1 << 50

// Fleet implements chaos.Target.
func (c *Cluster) Fleet() chaos.Fleet {
	f := chaos.Fleet{Racks: make([][]string, c.shape.Racks), Machines: map[string]string{}, SlowLinks: true,
		DiskFaults: []chaos.Kind{chaos.HangDisk, chaos.HangDisk, chaos.FailDisk, chaos.FullDisk}}
	for _, name := range c.Names {
		switch c.nodes[name].Role {
		case cluster.Manager:
			f.Managers = append(f.Managers, name)
		case cluster.Server:
			fits := func(rack []string) bool { return len(rack) == 0 || c.nodes[rack[0]].Rack == c.nodes[name].Rack }
			rack := slices.IndexFunc(f.Racks, fits)
			f.Servers, f.Racks[rack] = append(f.Servers, name), append(f.Racks[rack], name)
			f.Machines[name] = c.nodes[name].MachineName
		default:
			f.Gateways = append(f.Gateways, name)
		}
	}
	f.Breakable = slices.Concat(f.Servers, f.Managers)
	for i := range 7 {
		f.Workstations = append(f.Workstations, fmt.Sprintf("w%d", i+1))
	}
	return f
}

// Cut implements chaos.Target.
func (c *Cluster) Cut(pairs [][2]string, on bool) error {
	for _, p := range pairs {
		if on {
			c.Net.Cut(p[0], p[1])
		} else {
			c.Net.Heal(p[0], p[1])
		}
	}
	return nil
}

// Impair implements chaos.GreyTarget for HalfLost cuts, which act both ways.
func (c *Cluster) Impair(pairs [][2]string, kind chaos.Kind, on bool) error {
	if kind != chaos.HalfLost {
		return fmt.Errorf("the simulation has no %s cut", kind)
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lossy == nil {
		c.lossy = map[[2]string]int{}
	}
	for _, p := range pairs {
		link := [2]string{min(p[0], p[1]), max(p[0], p[1])}
		if on {
			c.lossy[link]++
		} else {
			c.lossy[link]--
		}
		c.Net.Impair(p[0], p[1], simnet.Damage{Loss: 0.5 * float64(min(c.lossy[link], 1))})
	}
	return nil
}

// Throttle implements chaos.Target.
func (c *Cluster) Throttle(name string, rate int64) error {
	c.Net.Throttle(name, rate)
	return nil
}

// Wipe implements chaos.Target.
func (c *Cluster) Wipe(name string) error {
	c.SetDisk(name, disk.NewMem(rand.Uint64()))
	return nil
}

// CopyDisk implements chaos.Target.
func (c *Cluster) CopyDisk(name string) (func() error, error) {
	old := c.Disk(name).Crash()
	return func() error {
		old.SetCapacity(plenty)
		c.SetDisk(name, old)
		return nil
	}, nil
}

// BreakDisk implements chaos.Target.
func (c *Cluster) BreakDisk(name string, kind chaos.Kind, on bool) error {
	switch d := c.Disk(name); {
	case kind == chaos.HangDisk:
		d.HangSyncs(on)
	case kind == chaos.FailDisk && on:
		d.FailSyncs(errors.New("input/output error"))
	case kind == chaos.FailDisk:
		d.FailSyncs(nil)
	case kind == chaos.LoseCache && on:
		d.FailWriteBack(syscall.EIO)
		d.DropCache()
	case kind == chaos.LoseCache:
	case on:
		d.SetCapacity(d.Used())
	default:
		d.SetCapacity(plenty)
	}
	return nil
}
