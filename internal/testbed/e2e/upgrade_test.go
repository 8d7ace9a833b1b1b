package e2e

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	bytewise "encoding/binary"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/storage/store"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/load"
)

// rolling is a lab under load whose nodes start whichever program is installed.
type rolling struct {
	*traffic
	installed string
	guests    []*guestDisk
	roller    *bench.Roller
}

func TestALoadedClusterRollsToALaterReleaseAndBack(t *testing.T) {
	needPrograms(t, "qemu-io")
	build(t)
	later := buildLater(t)
	u := startRolling(t, binary)
	u.needCuts()
	u.refused("upgrade finish --yes", "no node runs a release with a later level")

	u.roll(later, u.expectAdviceOnNextRack)
	u.expectLevel(cluster.NewestLevel, store.FormatVersion)
	u.roll(binary, func() {
		u.must(u.Lab.Cut("g2", "s3", lab.Fault{}))
		u.awaitVerdict(cluster.VerdictLink)
		u.must(u.Lab.HealAll())
	})
	u.do("settings set copy-rate-server=1MiB moves-server=1")
	u.do("node drain s6 --no-wait")
	u.roll(later, func() {
		leader := u.leader()
		u.must(u.Lab.Kill(leader))
		u.flowing()
		u.restart(leader)
		u.do("settings set copy-rate-server=200MiB")
	})
	u.do("node drain s6")
	u.expectLevel(cluster.NewestLevel, store.FormatVersion)

	u.refused("upgrade finish", "add --yes")
	u.do("upgrade finish --yes")
	u.until("every node's new call", func() bool { return u.laterCommands() >= 9 })
	u.until("the stores to be raised", func() bool { return slices.Min(u.storeFormats()) == laterFormat })
	u.rollRack("r1") // so that records with the new field are signed, and passed on
	if listed := u.upgrade().Releases; len(listed) != 2 || len(listed[0].Workstations) != 1 || len(listed[1].Servers) != 6 {
		t.Errorf("only the attach runs the old release, and the releases are %+v", listed)
	}
	u.expectOldReleaseRefused(later)
	u.flowing()
	u.faultless()
	u.awaitGuests()
	u.Stop()
	u.must(u.Verify(u.Context(), u.clients))
}

// startRolling starts the lab, and the attach, from a program.
func startRolling(t *testing.T, program string) *rolling {
	u := &rolling{traffic: &traffic{rig: &rig{T: t}}, installed: filepath.Join(t.TempDir(), "causeway")}
	u.install(program)
	u.rig = startRig(t, lab.Options{Binary: u.installed})
	v := u.create(admin.NewVolume{Name: "v", Size: 24 << 20, UnitSize: 1 << 20})
	socket := filepath.Join(u.Lab.Dir(), "v.sock")
	attach := exec.CommandContext(t.Context(), program, "attach", "v", "--listen", "unix:"+socket, "--dir", u.Lab.Dir())
	u.must(attach.Start())
	t.Cleanup(func() { _ = attach.Wait() })
	workload := load.Workload{Mix: load.Hostile(), Depth: 8, Rate: 200}
	u.clients = []load.Client{{Volume: v, Dial: load.Addr("unix", socket), Group: "attach", Workload: workload}}
	u.until("the socket", func() bool { _, err := os.Stat(socket); return err == nil })
	var err error
	u.Run, err = load.Start(t.Context(), load.Config{Clients: u.clients, Seed: 1})
	u.must(err)
	u.flowing()
	u.startGuests()
	u.roller = &bench.Roller{
		Cluster: u.Cluster, Binary: binary, WhileDown: func() { u.flowing() }, Back: u.awaitGuests,
		PlainClients: map[string]int{u.Gateway(0).Name: len(u.guests)},
	}
	return u
}

// install replaces the program as a package does, and restarts nothing.
func (u *rolling) install(program string) {
	u.must(os.Link(program, u.installed+".new"))
	u.must(os.Rename(u.installed+".new", u.installed))
	_ = os.Remove(u.installed + ".new") // it stays if both names were one file
}

// roll follows docs/operations.md. meanwhile runs after the first rack.
func (u *rolling) roll(program string, meanwhile func()) {
	u.install(program)
	began := time.Now()
	u.must(u.roller.RollManagers(u.Context()))
	u.rollRack("r1")
	paused := time.Now()
	meanwhile()
	resumed := time.Now()
	u.rollRack("r2")
	u.rollRack("r3")
	u.must(u.roller.RollGateways(u.Context()))
	u.faultless()
	u.Logf("the restarts stalled attach for at most %v", max(u.Window(began, paused).LongestStall, u.Window(resumed, time.Now()).LongestStall))
}

// expectAdviceOnNextRack requires that the upgrade cannot be finished. While a hiccup has a copy dropped, the advice is rightly to wait.
func (u *rolling) expectAdviceOnNextRack() {
	u.until("advice on the next rack", func() bool {
		out, err := exec.CommandContext(u.Context(), binary, "upgrade", "finish", "--yes", "--dir", u.Lab.Dir()).CombinedOutput()
		namesRack := strings.Contains(string(out), "maintenance on --rack r")
		if err == nil || !namesRack && !strings.Contains(string(out), "with one current copy") {
			u.Fatalf("upgrade finish: got %v and %q, want a refusal that names the next rack", err, out)
		}
		return namesRack
	})
}

func (u *rolling) rollRack(rack string) { u.must(u.roller.RollRack(u.Context(), rack)) }

func (u *rolling) leader() string {
	return u.await("a leader", func(s admin.Status) bool { return s.Leader != "" }).Leader
}

func (u *rolling) listed(name string) admin.Node {
	nodes, err := u.Admin.Nodes(u.Context())
	u.must(err)
	return nodes[slices.IndexFunc(nodes, func(n admin.Node) bool { return n.Name == name })]
}

func (u *rolling) upgrade() (status admin.Upgrade) {
	u.decode([]byte(u.do("upgrade status --json")), &status)
	return status
}

// expectLevel checks a cluster whose nodes all run the later release, and that has yet to use any of it.
func (u *rolling) expectLevel(level cluster.Level, format uint32) {
	u.Helper()
	status := u.upgrade()
	if status.Level != level || !status.CanFinish || u.listed("s1").Version != "later" {
		u.Fatalf("the upgrade is at %+v", status)
	}
	if formats := u.storeFormats(); slices.Max(formats) != format || u.laterCommands() != 0 {
		u.Fatalf("the stores have the formats %v, and the log has %d later commands", formats, u.laterCommands())
	}
	u.Log(u.do("upgrade status"))
}

func (u *rolling) laterCommands() int {
	return len(slices.DeleteFunc(u.decisions(), func(d admin.Decision) bool { return d.Action != "later" }))
}

func (u *rolling) storeFormats() (formats []uint32) {
	servers, err := u.Lab.Select("servers")
	u.must(err)
	for _, s := range servers {
		manifest, err := os.ReadFile(filepath.Join(s.Dir, "manifest"))
		u.must(err)
		formats = append(formats, bytewise.LittleEndian.Uint32(manifest[16:]))
	}
	return formats
}

func (u *rolling) expectOldReleaseRefused(later string) {
	for name, words := range map[string]string{"m1": "run the release that wrote it", "s6": "the store has format", "g3": "the cluster is at level"} {
		u.must(u.Lab.Stop(name))
		u.install(binary)
		u.must(u.Lab.Start(name))
		u.until(name+" to say why it stops", func() bool {
			log, err := os.ReadFile(u.node(name).Log)
			return err == nil && bytes.Contains(log, []byte(words)) && u.node(name).PID == 0
		})
		u.install(later)
		u.restart(name)
		u.must(u.Lab.WaitHealthy(u.Context(), name))
	}
}

// guestDisk is QEMU's client on the first gateway, which reconnects. It keeps writing and reading back, so restarts meet its requests.
type guestDisk struct {
	commands io.Writer
	answers  *bufio.Scanner
	rounds   atomic.Int64
	failed   context.Context // its cause is the first error
}

func (u *rolling) startGuests() {
	host, port, err := net.SplitHostPort(u.Gateway(0).NBD)
	u.must(err)
	u.startGuest("nbd", fmt.Sprintf("driver=nbd,server.type=inet,server.host=%s,server.port=%s,export=nbd/one,reconnect-delay=60", host, port))
	u.startGuest("iscsi", fmt.Sprintf("driver=iscsi,transport=tcp,lun=0,portal=%s,target=%s,initiator-name=iqn.1993-08.org.debian:one",
		u.node(u.Gateway(0).Name).ISCSI, iqn.Target{Volume: "iscsi"}))
	u.awaitGuests()
}

func (u *rolling) startGuest(volume, options string) {
	u.create(admin.NewVolume{Name: volume, Size: 8 << 20, UnitSize: 1 << 20})
	cmd := exec.CommandContext(u.Context(), "qemu-io", "--image-opts", options)
	in, err := cmd.StdinPipe()
	u.must(err)
	out, err := cmd.StdoutPipe()
	u.must(err)
	cmd.Stderr = cmd.Stdout
	u.must(cmd.Start())
	u.Cleanup(func() { _ = cmd.Wait() })
	failed, fail := context.WithCancelCause(context.Background())
	g := &guestDisk{commands: in, answers: bufio.NewScanner(out), failed: failed}
	go func() { fail(fmt.Errorf("over %s: %w", volume, g.work())) }()
	u.guests = append(u.guests, g)
}

// awaitGuests waits for each to begin and finish another round.
func (u *rolling) awaitGuests() {
	u.Helper()
	for _, g := range u.guests {
		enough := g.rounds.Load() + 2
		u.until("QEMU's next write", func() bool { return g.rounds.Load() >= enough || g.failed.Err() != nil })
		u.must(context.Cause(g.failed))
	}
}

// work checks what it wrote last, and writes something else, until that fails.
func (g *guestDisk) work() error {
	for pattern := byte(0); ; pattern++ {
		if err := cmp.Or(g.do("read", pattern), g.do("write", pattern+1)); err != nil {
			return err
		}
		g.rounds.Add(1)
		time.Sleep(20 * time.Millisecond)
	}
}

func (g *guestDisk) do(verb string, pattern byte) error {
	if _, err := fmt.Fprintf(g.commands, "%s -P %d 1020k 8k\n", verb, pattern); err != nil {
		return err
	}
	for g.answers.Scan() && !strings.Contains(g.answers.Text(), "failed") {
		if strings.Contains(g.answers.Text(), " ops; ") {
			return nil
		}
	}
	return fmt.Errorf("QEMU said %q", g.answers.Text())
}
