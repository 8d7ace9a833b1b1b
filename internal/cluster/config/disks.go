package config

import (
	"cmp"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strconv"

	"causeway/internal/base/quantity"
	"causeway/internal/cluster"
)

// Disk is one of the disks of a machine that runs all its servers in one process.
type Disk struct {
	// Bay is a number from 1 to 255. It names the disk's server: bay 2 of the credential `store7` is `store7:2`. Required.
	Bay int `toml:"bay"`
	// Dir is the directory for that server's data. Required.
	Dir string `toml:"dir"`
	// Capacity is the most that it stores. The default is the file's own `capacity`.
	Capacity string `toml:"capacity,omitempty"`
}

// HasBays reports whether the settings list disks. The list may be empty, while a machine's only disk is replaced.
func (n *Node) HasBays() bool { return n.file.has("disks") }

// Servers returns the settings of each server that a server's file describes. Those of a listed disk have its name, Dir and capacity.
func (n *Node) Servers() []*Node {
	if !n.HasBays() {
		return []*Node{n}
	}
	return n.bays
}

// Bay returns that of one of Servers.
func (n *Node) Bay() cluster.Bay {
	_, bay := cluster.SplitName(n.Self.Name)
	return bay
}

// CheckReload refuses the settings as they are now, unless they differ from a running process's only in their disks.
func (n *Node) CheckReload(now *Node) error {
	before, after := n.NodeFile, now.NodeFile
	before.Disks, before.Capacity = after.Disks, after.Capacity
	if !now.HasBays() || n.Self != now.Self || !reflect.DeepEqual(before, after) {
		return fmt.Errorf("%s: a reload changes only the disks and their capacities: undo the other changes, or restart the process", n.Path())
	}
	return nil
}

// checkDisks follows the other checks, since each server's settings begin as a copy of the file's.
func (n *Node) checkDisks() {
	f := n.file
	for i, d := range n.Disks {
		at := "disks." + strconv.Itoa(i)
		f.require(d.Bay >= 1 && d.Bay <= 255, at+".bay", "give each disk a number from 1 to 255")
		f.require(d.Dir != "", at+".dir", "missing: give the directory for this disk's data")
		s := *n
		s.Self.Name, s.Dir, s.dirKey, s.bays = cluster.Bay(d.Bay).In(n.Self.Name), filepath.Clean(f.resolve(d.Dir)), at+".dir", nil
		if d.Capacity != "" {
			s.CapacityBytes = f.capacity(at+".capacity", d.Capacity)
		}
		f.require(!slices.ContainsFunc(n.bays, func(o *Node) bool { return o.Self.Name == s.Self.Name }), at+".bay",
			"bay %d is listed twice: give each disk a number of its own", d.Bay)
		f.require(!slices.ContainsFunc(n.bays, func(o *Node) bool { return o.Dir == s.Dir }), at+".dir",
			"%s is listed twice: give each disk a directory of its own", s.Dir)
		n.bays = append(n.bays, &s)
	}
	slices.SortFunc(n.bays, func(a, b *Node) int { return cmp.Compare(a.Bay(), b.Bay()) })
}

func (f *file) capacity(key, text string) int64 {
	bytes, err := quantity.ParseSize(text)
	f.check(key, err)
	f.require(bytes >= MinCapacity, key, "%s leaves no space for data: give at least 512MiB, or remove the setting to use all of the disk", text)
	return bytes
}
