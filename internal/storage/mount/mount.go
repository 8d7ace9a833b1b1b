// Package mount keeps a node from starting while its data disk is not mounted.
//
// The bare mount point looks like a new, empty disk, so the cluster would give up
// the node's copies and rebuild them onto the root file system. Nothing in the directory
// can tell the two apart. So each start notes, elsewhere, where the disk is mounted.
// A new disk at the same place passes, and so does a directory that never had a disk of its own.
//
// In a container the directory is a mount point either way, since it is bound from the host. So
// the note also says which directory of its file system that mount shows.
package mount

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"

	"causeway/internal/base/disk"
)

// Guard watches over one node's data directory. Its paths are absolute.
type Guard struct {
	dir string
	// notes are the files in which the mount point may be noted, in order of preference.
	notes []string
	fstab string
	// device returns the number of the file system that holds an existing path.
	device func(path string) (uint64, error)
	// source returns an existing path's path within that file system.
	source func(path string) (string, error)
}

// sharedNotes is for nodes that may not write beside their settings. The systemd units make it.
const sharedNotes = "/var/lib/causeway-mounts"

// NoteBeside returns the note that belongs to a settings file.
func NoteBeside(settings string) string { return settings + ".mount" }

// New returns the guard of the node with this name, settings file and data directory.
func New(node, settings, dir string) (*Guard, error) {
	settings, err := filepath.Abs(settings)
	if err == nil {
		dir, err = filepath.Abs(dir)
	}
	return &Guard{dir: dir, notes: []string{NoteBeside(settings), filepath.Join(sharedNotes, node)}, fstab: "/etc/fstab", device: device, source: source}, err
}

func device(path string) (uint64, error) {
	info, err := os.Stat(path)
	if err != nil {
		return 0, err
	}
	return info.Sys().(*syscall.Stat_t).Dev, nil
}

// note says where a directory's file system was mounted at the last start.
type note struct {
	Dir        string `json:"dir"`
	MountPoint string `json:"mount_point"`
	// Source is empty if it could not be learnt, or an earlier release wrote the note.
	Source string `json:"source,omitempty"`
	// Device is the number of that file system. It may change at a reboot, so it means nothing by itself.
	Device uint64 `json:"device,omitempty"`
}

// read returns what a file notes for this directory, or the zero note.
func (g *Guard) read(file string) note {
	var n note
	if text, err := os.ReadFile(file); err != nil || json.Unmarshal(text, &n) != nil || n.Dir != g.dir {
		return note{}
	}
	return n
}

// look returns the note for the directory as it is now, as far as that can be learnt.
func (g *Guard) look(mountPoint string) (note, error) {
	source, noSource := g.source(mountPoint)
	device, noDevice := g.device(mountPoint)
	return note{Dir: g.dir, MountPoint: mountPoint, Source: source, Device: device}, errors.Join(noSource, noDevice)
}

// Check refuses a directory whose disk is missing. It changes nothing.
func (g *Guard) Check() error {
	now, err := g.mountPoint(g.dir)
	if err != nil {
		return err
	}
	for _, file := range g.notes {
		if was := g.read(file).MountPoint; below(was, now) {
			return fmt.Errorf("no disk is mounted at %s, as one was at the last start, so the data would go to the file system at %s: "+
				"mount that disk or its replacement, or if the data belongs there now, delete %s", was, now, file)
		}
	}
	// A directory that has data was in use where it is, whatever fstab says.
	if names, _ := disk.OS(g.dir).List(); slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return nil
	}
	seen, _ := g.look(now) // Remember says so if that fails
	for _, file := range g.notes {
		if was := g.read(file); was.MountPoint == now && uncovered(was, seen) {
			return fmt.Errorf("%s is empty, and is bound from the directory %s of its file system and not from %s as at the last start, so its disk seems not to be mounted there: "+
				"mount that disk or its replacement, or if the data belongs there now, delete %s", now, seen.Source, was.Source, file)
		}
	}
	dir := resolve(g.dir)
	for _, listed := range g.listed() {
		if listed = resolve(listed); below(listed, now) && (dir == listed || below(dir, listed)) {
			return fmt.Errorf("%s lists a disk for %s, but it is not mounted, so the data would go to the file system at %s: "+
				"mount it, or remove that line", g.fstab, listed, now)
		}
	}
	return nil
}

// Remember notes where the directory's file system is mounted, for later calls of Check.
func (g *Guard) Remember() (err error) {
	now, err := g.mountPoint(g.dir)
	if err != nil {
		return err
	}
	seen, unknown := g.look(now)
	if slices.ContainsFunc(g.notes, func(file string) bool { return g.read(file) == seen }) {
		return unknown
	}
	// If the settings are on the directory's file system, no node can start without that.
	if settings, err := g.mountPoint(filepath.Dir(g.notes[0])); err != nil || now == "/" || now == settings {
		return err
	}
	text, err := json.Marshal(seen)
	if err != nil {
		return err
	}
	for _, file := range g.notes {
		if err = disk.WriteFile(disk.OS(filepath.Dir(file)), filepath.Base(file), append(text, '\n')); err == nil {
			return unknown
		}
	}
	return fmt.Errorf("%w: let this user write in %s or %s", err, filepath.Dir(g.notes[0]), sharedNotes)
}

// mountPoint returns the topmost directory above path that is on the same file system. It goes by
// device numbers and not by the list of mounts, where a sandbox binds directories onto themselves.
func (g *Guard) mountPoint(path string) (string, error) {
	path = resolve(path)
	own, err := g.device(path)
	for errors.Is(err, fs.ErrNotExist) && path != "/" {
		path = filepath.Dir(path)
		own, err = g.device(path)
	}
	for err == nil && path != "/" {
		var parent uint64
		if parent, err = g.device(filepath.Dir(path)); parent != own {
			break
		}
		path = filepath.Dir(path)
	}
	return path, err
}

// resolve follows the symbolic links in as much of a path as exists.
func resolve(path string) string {
	if real, err := filepath.EvalSymlinks(path); err == nil {
		return real
	}
	if path == "/" {
		return path
	}
	return filepath.Join(resolve(filepath.Dir(path)), filepath.Base(path))
}

// below reports whether path lies inside the directory above.
func below(path, above string) bool {
	return path != above && strings.HasPrefix(path, strings.TrimSuffix(above, "/")+"/")
}

// listed returns fstab's mount points. It leaves out bind mounts, which may stay within one file system.
func (g *Guard) listed() (points []string) {
	text, _ := os.ReadFile(g.fstab) // a machine need not have one
	for line := range strings.Lines(string(text)) {
		fields := append(strings.Fields(line), "", "", "", "")
		options := strings.Split(fields[3], ",")
		if strings.HasPrefix(fields[0], "#") || !filepath.IsAbs(fields[1]) || slices.Contains(options, "bind") || slices.Contains(options, "rbind") {
			continue
		}
		points = append(points, filepath.Clean(unescape(fields[1])))
	}
	return points
}
