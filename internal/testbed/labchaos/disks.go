package labchaos

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"causeway/internal/base/disk"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/lab"
)

// freezePatience bounds the wait for a paused node's last system calls.
const freezePatience = 30 * time.Second

// CopyDisk implements chaos.Target.
func (t *Target) CopyDisk(name string) (func() error, error) {
	into, err := os.MkdirTemp(t.lab.Dir(), "old-")
	if err != nil {
		return nil, err
	}
	if err := t.whileFrozen(name, func(nodes []lab.Node) error { return copyDirectory(nodes[0].Dir, into) }); err != nil {
		return nil, err
	}
	dir := t.nodes[name].Dir
	return func() error { return errors.Join(os.RemoveAll(dir), os.Rename(into, dir)) }, nil
}

// InspectDisks calls inspect with the servers' disks as a kill would leave
// them now. The servers are paused meanwhile, so no copy changes its standing.
func (t *Target) InspectDisks(inspect func(chaos.Disks) error) error {
	into, err := os.MkdirTemp(t.lab.Dir(), "disks-")
	if err != nil {
		return err
	}
	err = t.whileFrozen("servers", func(servers []lab.Node) error {
		directories := map[string]disk.FS{}
		for _, s := range servers {
			directory := filepath.Join(into, s.Name)
			if err := copyDirectory(s.Dir, directory); err != nil {
				return err
			}
			if len(s.Servers) == 0 {
				directories[s.Name] = disk.OS(directory)
			}
			for _, name := range s.Servers {
				directories[name] = disk.OS(filepath.Join(directory, name))
			}
		}
		disks, err := chaos.OpenDisks(directories)
		if err != nil {
			return err
		}
		return errors.Join(inspect(disks), disks.Close())
	})
	return errors.Join(err, os.RemoveAll(into))
}

// CompareCopies checks that the current copies of each unit are equal. No write may be in flight.
func (t *Target) CompareCopies(ctx context.Context) error {
	return t.InspectDisks(func(d chaos.Disks) error { return d.Compare(ctx, t.Admin()) })
}

// whileFrozen runs do while none of the nodes can touch its disk, and leaves them as they were.
func (t *Target) whileFrozen(names string, do func([]lab.Node) error) (err error) {
	nodes, err := t.lab.Select(names)
	if err != nil {
		return err
	}
	var running []string
	for _, n := range nodes {
		if n.PID != 0 && !n.Paused {
			running = append(running, n.Name)
		}
	}
	if list := strings.Join(running, ","); list != "" {
		if err := t.lab.Pause(list); err != nil {
			return err
		}
		defer func() { err = errors.Join(err, t.lab.Resume(list)) }()
	}
	for _, n := range nodes {
		for start := time.Now(); n.PID != 0 && !frozen(n.PID); time.Sleep(time.Millisecond) {
			if time.Since(start) > freezePatience {
				return fmt.Errorf("%s still runs %v after it was paused: check the disk under the lab", n.Name, freezePatience)
			}
		}
	}
	return do(nodes)
}

// frozen reports whether every thread has stopped. One that is writing to the disk finishes that first.
func frozen(pid int) bool {
	threads, _ := procfs.AllThreads(pid) // a process that has gone has none
	for _, thread := range threads {
		if stat, err := thread.Stat(); err == nil && stat.State != "T" && stat.State != "Z" {
			return false
		}
	}
	return true
}

func copyDirectory(from, to string) error {
	return fs.WalkDir(os.DirFS(from), ".", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir():
			return os.MkdirAll(filepath.Join(to, path), 0o700)
		}
		return copySparse(filepath.Join(from, path), filepath.Join(to, path))
	})
}

// copySparse leaves holes where the original has them. Most of a store's files are holes.
func copySparse(from, to string) (err error) {
	in, err := os.Open(from)
	if err != nil {
		return err
	}
	defer func() { _ = in.Close() }()
	out, err := os.OpenFile(to, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, out.Close()) }()
	for end := int64(0); ; {
		start, err := in.Seek(end, unix.SEEK_DATA)
		if errors.Is(err, unix.ENXIO) {
			break
		} else if err != nil {
			return err
		}
		if end, err = in.Seek(start, unix.SEEK_HOLE); err != nil {
			return err
		}
		if _, err := io.Copy(io.NewOffsetWriter(out, start), io.NewSectionReader(in, start, end-start)); err != nil {
			return err
		}
	}
	size, err := in.Seek(0, io.SeekEnd)
	if err != nil {
		return err
	}
	return out.Truncate(size)
}
