package bench

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/cluster/config"
	"causeway/internal/testbed/load"
)

// archive reads volumes that have one block in each MiB. They take little space, and yet have as many
// checksums to cache as full ones. With the default size, each server has those of 85 GiB.
func (w *wide) archive(ctx context.Context) (err error) {
	chunks := w.config.VolumeSize / (4 * kib) / ioVolumes
	s := &scattered{depth: 32, size: 4 * kib, place: func(i int64) int64 { return i * mib }}
	if s.clients, err = w.blankVolumes(ctx, "archive", ioVolumes, (chunks/ioUnits+1)*ioUnits*mib); err != nil {
		return err
	}
	if _, err := s.write(chunks*s.size, 0); err != nil {
		return err
	}
	for _, memory := range []string{"64MiB", "512MiB", "2GiB"} {
		if err := w.restartWithMemory(ctx, memory); err != nil {
			return err
		}
		// The second pass takes each block's one turn in the page cache, which a real archive's blocks seldom get.
		if err := errors.Join(s.check(), s.check(), w.dropSumsToo()); err != nil {
			return err
		}
		for _, skewed := range []bool{false, true} {
			if err := w.readArchive(ctx, memory, s, skewed); err != nil {
				return err
			}
		}
	}
	return w.overwriteArchive(ctx, s)
}

// overwriteArchive begins with no checksums in the page cache, where a server saves them. Each block gets the data that it has.
func (w *wide) overwriteArchive(ctx context.Context, s *scattered) error {
	if err := w.dropSumsToo(); err != nil {
		return err
	}
	err := w.timed(ctx, "write", func() (load.Stats, error) {
		stats, _, err := workers(len(s.sent), s.size, upTo(math.MaxInt64), w.config.Duration, func(worker int, _ int64) error {
			client, p, offset := s.request(worker, rand.Int64N(s.sent[worker]))
			return client.Write(p, offset)
		})
		return stats, err
	})
	return errors.Join(err, s.check())
}

func (w *wide) dropSumsToo() error { return errors.Join(w.dropCaches(), w.dropCachesOf("sums")) }

func (w *wide) restartWithMemory(ctx context.Context, memory string) error {
	servers, err := w.Lab.Select("servers")
	for _, server := range servers {
		err = errors.Join(err, config.Amend(server.Settings, func(file *config.NodeFile) bool {
			file.Memory = memory
			return true
		}))
	}
	if err != nil {
		return err
	}
	return errors.Join(w.Lab.Stop("servers"), w.Lab.Start("servers"), w.Lab.WaitJoined(ctx, "servers"), w.awaitCalm(ctx))
}

// readArchive reads at random. If skewed, each doubling of the number of blocks adds the same share of the reads.
func (w *wide) readArchive(ctx context.Context, memory string, s *scattered, skewed bool) error {
	before, err := w.diskBytes()
	if err != nil {
		return err
	}
	from, err := w.mark()
	if err != nil {
		return err
	}
	stop, rooms := repeat(ctx, 100*time.Millisecond, w.dropSumsToo), make([]byte, int64(len(s.sent))*s.size)
	stats, _, err := workers(len(s.sent), s.size, upTo(math.MaxInt64), w.config.Duration, func(worker int, _ int64) error {
		n := rand.Int64N(s.sent[worker])
		if skewed {
			n = int64(math.Pow(float64(s.sent[worker]), rand.Float64())) - 1
		}
		client, p, offset := s.request(worker, n)
		return expect(client, rooms[int64(worker)*s.size:], p, offset)
	})
	to, markErr := w.mark()
	after, ioErr := w.diskBytes()
	if err := errors.Join(err, markErr, ioErr, stop()); err != nil {
		return err
	}
	stats.Duration = to.at.Sub(from.at)
	also := map[string]float64{"disk_bytes_per_byte": float64(after.ReadBytes-before.ReadBytes) / float64(stats.Bytes)}
	err = w.eachProcess("servers", func(p procfs.Proc) error {
		status, err := p.NewStatus()
		also["server_peak_mib"] = max(also["server_peak_mib"], float64(status.VmHWM)/mib)
		return err
	})
	name := fmt.Sprint("even-", memory)
	if skewed {
		name = fmt.Sprint("skewed-", memory)
	}
	w.report(newResult(name, from, to, stats), also)
	return err
}
