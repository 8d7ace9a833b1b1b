package bench

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"causeway/internal/control/admin"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
)

// The sets here are beyond a history, which knows only whole blocks, and
// checks a volume by reading all of it. They compare bytes themselves.

// noise is a source of data that differs with its key.
type noise []byte

func newNoise() noise {
	n := make(noise, 8*mib)
	_, _ = rand.NewChaCha8([32]byte{}).Read(n) // it never fails
	return n
}

func (n noise) at(key, size int64) []byte {
	return n[uint64(key)*0x9e3779b97f4a7c15>>32%uint64(int64(len(n))-size):][:size]
}

// expect reads a range into room, and compares it.
func expect(client *nbdclient.Client, room, want []byte, offset int64) error {
	if err := client.Read(room[:len(want)], offset); err != nil {
		return err
	}
	if !bytes.Equal(room[:len(want)], want) {
		return fmt.Errorf("wrong answer: the %d bytes at %d are not what was written", len(want), offset)
	}
	return nil
}

// dial connects to a volume through the i-th gateway, until ctx ends.
func (w *wide) dial(ctx context.Context, i int, volume string) (*nbdclient.Client, error) {
	client, err := nbdclient.DialTagged(ctx, w.Gateway(i).NBD, volume)
	if err == nil {
		context.AfterFunc(ctx, client.Close)
	}
	return client, err
}

// blankVolumes makes volumes, and connects to each through a gateway of its own.
func (w *wide) blankVolumes(ctx context.Context, prefix string, count int, size int64) (clients []*nbdclient.Client, err error) {
	for i := range count {
		v, err := w.CreateVolume(ctx, spread(fmt.Sprint(prefix, "-", i+1), size, ioUnits))
		if err != nil {
			return nil, err
		}
		client, err := w.dial(ctx, i, v.Name())
		if err != nil {
			return nil, err
		}
		clients = append(clients, client)
	}
	return clients, nil
}

// workers keeps so many requests of one size in flight. A worker sends its n-th when its
// last has ended, until it has sent its limit, or time is up if a duration is given.
// It returns how many each worker sent.
func workers(count int, size int64, limit func(worker int) int64, duration time.Duration, send func(worker int, n int64) error) (load.Stats, []int64, error) {
	var group errgroup.Group
	took, sent, began := make([][]time.Duration, count), make([]int64, count), time.Now()
	for worker := range count {
		group.Go(func() error {
			for n := int64(0); n < limit(worker) && (duration == 0 || time.Since(began) < duration); n++ {
				start := time.Now()
				if err := send(worker, n); err != nil {
					return err
				}
				took[worker], sent[worker] = append(took[worker], time.Since(start)), n+1
			}
			return nil
		})
	}
	err := group.Wait()
	all := slices.Sorted(slices.Values(slices.Concat(took...)))
	if len(all) == 0 {
		return load.Stats{}, sent, err
	}
	return load.Stats{
		Writes: int64(len(all)), Bytes: int64(len(all)) * size,
		P50: all[len(all)/2], P99: all[len(all)*99/100], LongestStall: all[len(all)-1],
	}, sent, err
}

func upTo(n int64) func(int) int64 { return func(int) int64 { return n } }

// unaligned keeps a copy of each volume in memory. Each worker has a part of it to itself.
func (w *wide) unaligned(ctx context.Context) error {
	size, data := min(w.config.VolumeSize, 256*mib), newNoise()
	clients, err := w.blankVolumes(ctx, "odd", ioVolumes, size)
	if err != nil {
		return err
	}
	models := [ioVolumes][]byte{}
	for i := range models {
		models[i] = make([]byte, size)
	}
	write := func(v int, offset, size int64) error {
		p := data.at(rand.Int64(), size)
		copy(models[v][offset:], p)
		return clients[v].Write(p, offset)
	}
	read := func(v int, offset, size int64) error {
		return expect(clients[v], make([]byte, size), models[v][offset:][:size], offset)
	}
	sweep := func(do func(v int, offset, size int64) error) error {
		_, _, err := workers(ioVolumes, mib, upTo(size/mib), 0, func(v int, n int64) error { return do(v, n*mib, mib) })
		return err
	}
	if err := errors.Join(sweep(write), sweep(read)); err != nil {
		return err
	}
	for _, l := range []struct {
		name               string
		do                 func(v int, offset, size int64) error
		depth, size, grain int64
	}{
		{"read-512", read, 32, 512, 512},
		{"write-512", write, 32, 512, 512},
		{"write-4k-odd", write, 32, 4 * kib, 1},
		{"write-1m-odd", write, 8, mib, 1},
	} {
		part := size / l.depth
		err := w.timed(ctx, l.name, func() (load.Stats, error) {
			stats, _, err := workers(ioVolumes*int(l.depth), l.size, upTo(1<<62), w.config.Duration, func(worker int, _ int64) error {
				return l.do(worker%ioVolumes, int64(worker/ioVolumes)*part+rand.Int64N((part-l.size)/l.grain)*l.grain, l.size)
			})
			return stats, err
		})
		if err := errors.Join(err, sweep(read)); err != nil {
			return err
		}
	}
	return nil
}

// scattered is first writes of one size to blank volumes.
type scattered struct {
	clients []*nbdclient.Client
	depth   int
	size    int64
	// place gives the offset of a volume's i-th write.
	place func(i int64) int64
	data  noise
	sent  []int64
}

// everywhere spreads writes of a size over a volume whose size is a power of two, with no place taken twice.
func everywhere(size, volume int64) func(int64) int64 {
	return func(i int64) int64 { return i * 2654435761 % (volume / size) * size }
}

func (s *scattered) request(worker int, n int64) (client *nbdclient.Client, p []byte, offset int64) {
	v := worker % len(s.clients)
	offset = s.place(n*int64(s.depth) + int64(worker/len(s.clients)))
	return s.clients[v], s.data.at(offset+int64(v), s.size), offset
}

// write sends up to so many bytes to each volume.
func (s *scattered) write(bytes int64, duration time.Duration) (stats load.Stats, err error) {
	s.data = newNoise()
	stats, s.sent, err = workers(len(s.clients)*s.depth, s.size, upTo(bytes/s.size/int64(s.depth)), duration, func(worker int, n int64) error {
		client, p, offset := s.request(worker, n)
		return client.Write(p, offset)
	})
	return stats, err
}

// check reads back all that was written.
func (s *scattered) check() error {
	rooms := make([]byte, int64(len(s.sent))*s.size)
	_, _, err := workers(len(s.sent), s.size, func(worker int) int64 { return s.sent[worker] }, 0, func(worker int, n int64) error {
		client, p, offset := s.request(worker, n)
		return expect(client, rooms[int64(worker)*s.size:], p, offset)
	})
	return err
}

// thin writes for the duration, or until each volume has taken a volume's size. Small writes each find an absent chunk at first.
func (w *wide) thin(ctx context.Context) error {
	const volume = 1 << 40
	for _, size := range []int64{4 * kib, 256 * kib, mib} {
		name := "write-" + sizeName(size)
		s := &scattered{depth: 32, size: size, place: everywhere(size, volume)}
		if size > 4*kib { // a recording, which starts anew in each unit
			each := w.config.VolumeSize / ioUnits / size
			s.depth, s.place = 8, func(i int64) int64 { return i/each*(volume/ioUnits) + i%each*size }
		}
		var err error
		if s.clients, err = w.blankVolumes(ctx, name, ioVolumes, volume); err != nil {
			return err
		}
		if err := w.timed(ctx, name, func() (load.Stats, error) { return s.write(w.config.VolumeSize, w.config.Duration) }); err != nil {
			return err
		}
		if err := s.check(); err != nil {
			return err
		}
	}
	return nil
}

// trim clears a volume that has a block in each of many chunks, as blkdiscard would: a GiB at a time.
func (w *wide) trim(ctx context.Context) (err error) {
	const volume = 2 << 40
	s := &scattered{depth: 32, size: 4 * kib, place: everywhere(4*kib, volume)}
	if s.clients, err = w.blankVolumes(ctx, "trimmed", 1, volume); err != nil {
		return err
	}
	if _, err := s.write(w.config.VolumeSize/4, 0); err != nil {
		return err
	}
	err = w.timed(ctx, "trim-2t", func() (load.Stats, error) {
		stats, _, err := workers(1, 0, upTo(volume/gib), 0, func(_ int, n int64) error {
			return s.clients[0].Do(&nbdclient.Request{Command: proto.CmdTrim, Offset: n * gib, Length: gib})
		})
		return stats, err
	})
	if err != nil {
		return err
	}
	clear(s.data)
	_, err = w.Await(ctx, settleLimit, "the servers to hold nothing", func(s admin.Status) bool { return s.Used == 0 })
	return errors.Join(err, s.check())
}

// nbdcopy copies an image whose data is in extents of 4 MiB. The rates count only that data.
// It first copies the image to nowhere, which shows the cost of reading it.
func (w *wide) nbdcopy(ctx context.Context) error {
	const volume, extent = 1 << 40, 4 * mib
	if _, err := exec.LookPath("nbdcopy"); err != nil {
		return fmt.Errorf("install libnbd's tools, or leave this set out: %w", err)
	}
	if _, err := w.CreateVolume(ctx, admin.NewVolume{Name: "image", Size: volume}); err != nil {
		return err
	}
	in, err := os.Create(filepath.Join(w.Lab.Dir(), "in.img"))
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	data, place, extents := newNoise(), everywhere(extent, volume), w.config.VolumeSize/extent
	for i := range extents {
		if _, err := in.WriteAt(data.at(i, extent), place(i)); err != nil {
			return err
		}
	}
	if err := errors.Join(in.Truncate(volume), in.Sync()); err != nil {
		return err
	}
	uri, outName := "nbd://"+w.Gateway(0).NBD+"/image", filepath.Join(w.Lab.Dir(), "out.img")
	for _, step := range [][3]string{{"alone", in.Name(), "null:"}, {"in", in.Name(), uri}, {"out", uri, outName}} {
		err := w.timed(ctx, "nbdcopy-"+step[0], func() (load.Stats, error) {
			if text, err := child(ctx, "nbdcopy", "--", step[1], step[2]).CombinedOutput(); err != nil {
				return load.Stats{}, fmt.Errorf("%w: %s", err, text)
			}
			return load.Stats{Bytes: extents * extent}, nil
		})
		if err != nil {
			return err
		}
	}
	out, err := os.Open(outName)
	if err != nil {
		return err
	}
	defer func() { _ = out.Close() }()
	got := make([]byte, extent)
	for i := range extents {
		if _, err := out.ReadAt(got, place(i)); err != nil || !bytes.Equal(got, data.at(i, extent)) {
			return errors.Join(err, fmt.Errorf("wrong answer: the copy differs from the image in the 4 MiB at %d", place(i)))
		}
	}
	return nil
}
