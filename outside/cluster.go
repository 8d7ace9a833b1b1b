package main

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"causeway/outside/lab"
)

// These are what a scenario does to its lab, as an operator.

// floorWindow is a little over the 2 s in which the managers must learn of a write.
const floorWindow = 2200 * time.Millisecond

func (t *trial) up(machines, gateways int) {
	t.atEnd(func() { _, _ = t.lab.Run("down") })
	args := []string{"up", "--detach", "--servers", strconv.Itoa(machines * max(1, t.disks)),
		"--racks", strconv.Itoa(min(machines, 3)), "--gateways", strconv.Itoa(gateways)}
	if t.disks > 1 {
		args = append(args, "--disks", strconv.Itoa(t.disks))
	}
	t.do(args...)
	t.must(t.lab.Ask(&t.nodes, "lab", "nodes"))
}

// try runs a command that may be refused.
func (t *trial) try(args ...string) (string, error) {
	out, err := t.lab.Run(args...)
	t.note("causeway %s: %.400q", strings.Join(args, " "), out)
	return out, err
}

func (t *trial) do(args ...string) string {
	t.must(t.ctx.Err())
	out, err := t.try(args...)
	t.must(err)
	return out
}

// refused records a fault if a command succeeds.
func (t *trial) refused(why string, args ...string) {
	_, err := t.try(args...)
	t.expect(err != nil, "`%s` succeeded, though %s", strings.Join(args, " "), why)
}

// inflict runs `lab kill`, `lab start` or their like.
func (t *trial) inflict(verb string, nodes ...string) { t.do("lab", verb, strings.Join(nodes, ",")) }

func (t *trial) restart(nodes ...string) {
	t.inflict("kill", nodes...)
	t.inflict("start", nodes...)
}

// between inflicts a fault, and returns what undoes it.
func (t *trial) between(verb, undo string, nodes ...string) func() {
	t.inflict(verb, nodes...)
	return func() { t.inflict(undo, nodes...) }
}

func (t *trial) heal() { t.do("lab", "heal") }

// isolate cuts some nodes off together.
func (t *trial) isolate(nodes ...string) {
	t.do("lab", "cut", strings.Join(nodes, ","), t.others(nodes...))
}

func (t *trial) node(name string) lab.Node {
	return t.nodes[slices.IndexFunc(t.nodes, func(n lab.Node) bool { return n.Name == name })]
}

// pid returns the process that a node has now, or 0.
func (t *trial) pid(name string) int {
	var nodes []lab.Node
	t.must(t.lab.Ask(&nodes, "lab", "nodes"))
	return nodes[slices.IndexFunc(nodes, func(n lab.Node) bool { return n.Name == name })].PID
}

// others returns every node but these.
func (t *trial) others(nodes ...string) string {
	return strings.Join(slices.DeleteFunc(t.named(""), func(n string) bool { return slices.Contains(nodes, n) }), ",")
}

// named returns the nodes of a role, or with "" all.
func (t *trial) named(role string) (names []string) {
	for _, n := range t.nodes {
		if role == "" || n.Role == role {
			names = append(names, n.Name)
		}
	}
	return names
}

// spare returns a server that is none of these.
func (t *trial) spare(not ...string) string {
	return slices.DeleteFunc(t.named("server"), func(n string) bool { return slices.Contains(not, n) })[0]
}

func (t *trial) pick(names []string) string { return names[t.random.IntN(len(names))] }

// status has no leader if the managers do not answer.
func (t *trial) status() (s lab.Status) {
	_ = t.lab.Ask(&s, "status")
	return s
}

func (t *trial) leader() (name string) {
	t.await("a leader", func() bool { name = t.status().Leader; return name != "" })
	return name
}

func (t *trial) whole() bool {
	s := t.status()
	return s.Leader != "" && s.Units.Degraded+s.Units.Moving+s.Units.Unavailable == 0
}

func (t *trial) awaitWhole() { t.await("every copy to be current", t.whole) }

// save copies the folders of stopped or paused nodes.
func (t *trial) save(tag string, nodes ...string) {
	for _, n := range nodes {
		t.must(lab.CopyDirectory(t.node(n).Dir, filepath.Join(t.dir, tag, n)))
	}
}

// snapshot saves running nodes' folders, all at one instant.
func (t *trial) snapshot(tag string, nodes ...string) {
	t.inflict("pause", nodes...)
	t.sleep(30 * time.Millisecond) // for system calls that were under way
	t.save(tag, nodes...)
	t.inflict("resume", nodes...)
}

// revert gives stopped nodes the folders that were saved.
func (t *trial) revert(tag string, nodes ...string) {
	t.note("putting the %s disks in %v", tag, nodes)
	for _, n := range nodes {
		t.must(lab.CopyDirectory(filepath.Join(t.dir, tag, n), t.node(n).Dir))
	}
}

// configure changes a line of a node's settings file.
func (t *trial) configure(node, key, value string) {
	text, err := os.ReadFile(t.node(node).Settings)
	t.must(err)
	text = regexp.MustCompile(`(?m)^`+key+` = .*$`).ReplaceAllLiteral(text, fmt.Appendf(nil, "%s = '%s'", key, value))
	t.must(os.WriteFile(t.node(node).Settings, text, 0o600))
}

func (t *trial) backUp() { t.do("managers", "backup", filepath.Join(t.dir, "backup")) }

// restore follows the runbook, up to `managers finish-restore`. The servers that are gone stay stopped.
func (t *trial) restore(gone ...string) {
	t.inflict("kill", "all")
	t.inflict("wipe", "managers")
	t.do("managers", "restore", filepath.Join(t.dir, "backup"), "--settings", t.node("m1").Settings)
	t.inflict("start", slices.DeleteFunc(t.named(""), func(n string) bool { return slices.Contains(gone, n) })...)
	finish := []string{"managers", "finish-restore", "--yes"}
	if len(gone) > 0 {
		finish = append(finish, "--gone", strings.Join(gone, ","))
	}
	t.await("the end of the restore", func() bool { _, err := t.try(finish...); return err == nil })
}
