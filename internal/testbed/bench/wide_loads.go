package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"causeway/internal/testbed/load"
)

func verb(op load.Op) string {
	if op == load.Read {
		return "read"
	}
	return "write"
}

func sizeName(size int64) string {
	switch {
	case size >= mib:
		return fmt.Sprint(size/mib, "m")
	case size >= kib:
		return fmt.Sprint(size/kib, "k")
	}
	return fmt.Sprint(size)
}

// stream is sequential requests on each gateway, at depth 8 or as near as 64 MiB in flight allows.
func stream(op load.Op, size int64) ioLoad {
	mix := []load.Class{{Op: op, Weight: 1, Size: size, Sequential: true}}
	return ioLoad{verb(op) + "-" + sizeName(size), mix, ioVolumes, 1, int(min(8, 64*mib/size))}
}

// video is requests of 256 KiB to 4 MiB at any block.
func video(op load.Op) ioLoad {
	return ioLoad{verb(op) + "-video", []load.Class{{Op: op, Weight: 1, Size: 256 * kib, MaxSize: 4 * mib}}, ioVolumes, 1, 8}
}

// named returns one of IO's loads.
func named(name string) ioLoad { return ioLoads()[slices.Index(IOLoads(), name)] }

func (w *wide) sizes(ctx context.Context) error {
	var loads []ioLoad
	for _, op := range []load.Op{load.Read, load.Write} {
		for _, size := range []int64{64 * kib, 256 * kib, mib, 4 * mib, 32 * mib} {
			loads = append(loads, stream(op, size))
		}
		loads = append(loads, video(op))
	}
	return w.onVolumes(ctx, func(owners []load.Client) error { return w.each(ctx, "", owners, loads...) })
}

// cold stands in for data larger than memory. The servers' caches of checksums stay warm.
func (w *wide) cold(ctx context.Context) error {
	return w.onVolumes(ctx, func(owners []load.Client) error {
		for _, l := range []ioLoad{named("read-4k"), named("read-depth1"), stream(load.Read, 256*kib), named("read-1m"), video(load.Read)} {
			r, _, percent, err := w.measureCold(ctx, l.name, l.clients(owners))
			if err != nil {
				return fmt.Errorf("load %s: %w", l.name, err)
			}
			w.report(r, map[string]float64{"from_disk_percent": percent})
		}
		return nil
	})
}

// measureCold keeps the servers' data out of the page cache, and also returns how much of what was read came from the disk.
func (w *wide) measureCold(ctx context.Context, name string, clients []load.Client) (r IOResult, run *load.Run, percent float64, err error) {
	before, err := w.diskBytes()
	if err != nil {
		return r, nil, 0, err
	}
	if err := w.dropCaches(); err != nil {
		return r, nil, 0, err
	}
	stop := w.keepCold(ctx)
	r, run, err = w.measureClients(ctx, name, clients, w.config.Duration)
	if err := errors.Join(err, stop()); err != nil {
		return r, nil, 0, err
	}
	after, err := w.diskBytes()
	return r, run, 100 * float64(after.ReadBytes-before.ReadBytes) / float64(run.Total().Bytes), err
}

// keepCold keeps the servers' data out of the page cache, until the returned function is called.
func (c *Cluster) keepCold(ctx context.Context) (stop func() error) {
	return repeat(ctx, 100*time.Millisecond, c.dropCaches)
}

func (c *Cluster) dropCaches() error { return c.dropCachesOf("data-*") }

// dropCachesOf takes a pattern of the servers' files.
func (c *Cluster) dropCachesOf(pattern string) error {
	servers, err := c.Lab.Select("servers")
	for _, s := range servers {
		names, err := filepath.Glob(filepath.Join(s.Dir, pattern))
		if len(names) == 0 {
			return errors.Join(err, fmt.Errorf("found no data files in %s", s.Dir))
		}
		for _, name := range names {
			f, err := os.Open(name)
			if err != nil {
				return err
			}
			if err := errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close()); err != nil {
				return err
			}
		}
	}
	return err
}

// eachProcess calls f with the process of each of some nodes.
func (w *wide) eachProcess(nodes string, f func(procfs.Proc) error) error {
	list, err := w.Lab.Select(nodes)
	for _, n := range list {
		process, err := procfs.NewProc(n.PID)
		if err == nil {
			err = f(process)
		}
		if err != nil {
			return fmt.Errorf("read the figures of %s: %w", n.Name, err)
		}
	}
	return err
}

// diskBytes returns what the servers have read from the disk, and given it to write.
func (w *wide) diskBytes() (sum procfs.ProcIO, err error) {
	err = w.eachProcess("servers", func(p procfs.Proc) error {
		io, err := p.IO()
		sum.ReadBytes, sum.WriteBytes = sum.ReadBytes+io.ReadBytes, sum.WriteBytes+io.WriteBytes
		return err
	})
	return sum, err
}

func (w *wide) sustained(ctx context.Context) error {
	return w.onVolumes(ctx, func(owners []load.Client) error {
		for _, l := range []ioLoad{named("write-4k"), video(load.Write)} {
			before, err := w.diskBytes()
			if err != nil {
				return err
			}
			r, run, err := w.measureClients(ctx, l.name, l.clients(owners), 6*w.config.Duration)
			if err != nil {
				return fmt.Errorf("load %s: %w", l.name, err)
			}
			after, err := w.diskBytes()
			if err != nil {
				return err
			}
			slowest := math.Inf(1)
			for i := range time.Duration(r.Seconds) {
				from := run.Started().Add(warmUp + i*time.Second)
				slowest = min(slowest, run.Window(from, from.Add(time.Second)).MiBps())
			}
			w.report(r, map[string]float64{
				"slowest_second_percent": 100 * slowest / r.MiBps,
				"disk_bytes_per_byte":    float64(after.WriteBytes-before.WriteBytes) / float64(run.Total().Bytes),
			})
		}
		return nil
	})
}

// neighbours reports the quiet volumes' figures. The cores are those of all the load.
func (w *wide) neighbours(ctx context.Context) error {
	return w.onSharedVolumes(ctx, func(owners []load.Client) error {
		quiet := slices.Clone(owners[1:])
		for i := range quiet {
			quiet[i].Dial, quiet[i].Group = owners[0].Dial, "quiet"
			quiet[i].Workload = load.Workload{Mix: load.Small(0.7, 0), Depth: openDepth, Rate: 500}
		}
		for _, hot := range []ioLoad{
			{"alone", nil, 0, 0, 0},
			{"beside-mix-4k", load.Small(0.7, 0.99), 1, 4, 64},
			{"beside-read-video", video(load.Read).mix, 1, 1, 32},
			{"beside-write-video", video(load.Write).mix, 1, 1, 32},
			{"beside-overload", video(load.Write).mix, 1, 8, 48},
		} {
			r, run, err := w.measureClients(ctx, hot.name, append(hot.clients(owners), quiet...), w.config.Duration, "quiet")
			if err != nil {
				return fmt.Errorf("load %s: %w", hot.name, err)
			}
			w.report(r, map[string]float64{"hot_mib_per_s": run.Total().MiBps() - run.Total("quiet").MiBps()})
		}
		return nil
	})
}

func (w *wide) workstations(ctx context.Context) error {
	clients, err := w.filledVolumes(ctx, 75, spread("desk", max(w.config.VolumeSize/32/mib, 4)*mib, 1))
	if err != nil {
		return err
	}
	for _, l := range []ioLoad{{name: "75-mix-4k", mix: load.Small(0.7, 0.99)}, {name: "75-editing", mix: load.Editing()}} {
		for i := range clients {
			clients[i] = w.Client(0, clients[i].Volume, load.Workload{Mix: l.mix, Depth: 16, Rate: 100})
		}
		r, _, err := w.measureClients(ctx, l.name, clients, w.config.Duration)
		if err != nil {
			return fmt.Errorf("load %s: %w", l.name, err)
		}
		w.report(r, map[string]float64{"gateway_cores": r.GatewayCores})
	}
	return w.Verify(ctx, clients)
}

// overload offers each gateway 16,000 small requests at once, and then over a GiB of large ones.
func (w *wide) overload(ctx context.Context) error {
	large := func(op load.Op) []load.Class { return []load.Class{{Op: op, Weight: 1, Size: mib}} }
	return w.onSharedVolumes(ctx, func(owners []load.Client) error {
		for _, l := range []ioLoad{
			{"mix-4k", load.Small(0.7, 0), ioVolumes, 8, 2000},
			{"read-1m", large(load.Read), ioVolumes, 12, 96},
			{"write-1m", large(load.Write), ioVolumes, 12, 96},
			{"write-video", video(load.Write).mix, ioVolumes, 12, 48},
		} {
			r, _, err := w.measureClients(ctx, l.name, l.clients(owners), w.config.Duration)
			if err != nil {
				return fmt.Errorf("load %s: %w", l.name, err)
			}
			peaks := map[string]float64{}
			for _, role := range []string{"gateway", "server"} {
				name := role + "_peak_mib"
				err = errors.Join(err, w.eachProcess(role+"s", func(p procfs.Proc) error {
					status, err := p.NewStatus()
					peaks[name] = max(peaks[name], float64(status.VmHWM)/mib)
					return err
				}))
			}
			if err != nil {
				return err
			}
			w.report(r, peaks)
		}
		return nil
	})
}
