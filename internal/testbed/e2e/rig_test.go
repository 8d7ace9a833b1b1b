package e2e

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io/fs"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/bench"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/history"
	"causeway/internal/testbed/lab"
	"causeway/internal/testbed/labchaos"
	"causeway/internal/testbed/load"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/strain"
)

// patience bounds waits that no promise bounds. It allows for a busy machine.
const patience = 2 * time.Minute

var (
	// binary is the program under test. Call build before using it.
	binary string
	built  = sync.OnceValue(func() error {
		// The test cache knows only the files that this process looks at, and must notice any change to the program.
		for _, source := range []string{"../../../go.mod", "../../../cmd", "../../../internal"} {
			if err := filepath.WalkDir(source, func(_ string, _ fs.DirEntry, err error) error { return err }); err != nil {
				return err
			}
		}
		if out, err := exec.Command("go", "build", "-o", binary, "causeway/cmd/causeway").CombinedOutput(); err != nil {
			return fmt.Errorf("build causeway: %w\n%s", err, out)
		}
		return nil
	})
)

func TestMain(m *testing.M) {
	if addr := os.Getenv(pipeTo); addr != "" {
		os.Exit(pipe(addr))
	}
	dir, err := os.MkdirTemp("", "causeway-e2e-")
	if err != nil {
		log.Fatal(err)
	}
	defer func() { _ = os.RemoveAll(dir) }()
	binary = filepath.Join(dir, "causeway")
	m.Run()
}

// sample is what -short plays. None of these needs free cores.
var sample = []string{
	"TestP1AcknowledgedWritesAreInTwoRacksOrApproved",
	"TestP2DeposedPrimaryAnswersNoRead",
	"TestP3GatewayWithAnOldEpochNeverWrites",
	"TestQemuThroughEveryGateway",
}

// build makes the binary if no test has yet, and lets the test run beside others.
func build(t *testing.T) {
	if testing.Short() && !slices.Contains(sample, t.Name()) {
		t.Skip("-short plays only a sample of the tests on labs")
	}
	if err := built(); err != nil {
		t.Fatal(err)
	}
	t.Parallel()
}

// rig is one test's lab: 3 managers, 6 servers in 3 racks and 3 gateways, with production timings.
type rig struct {
	*testing.T
	*bench.Cluster
	target *labchaos.Target
}

// newRig starts a lab, or skips the test if one of the programs is missing.
func newRig(t *testing.T, programs ...string) *rig { return newRigWith(t, lab.Options{}, programs...) }

func newRigWith(t *testing.T, o lab.Options, programs ...string) *rig {
	needPrograms(t, programs...)
	build(t)
	o.Binary = binary
	return startRig(t, o)
}

func needPrograms(t *testing.T, programs ...string) {
	for _, name := range programs {
		if _, err := exec.LookPath(name); err != nil {
			t.Skipf("%s is missing; on Debian, install qemu-utils, qemu-block-extra, fio, libiscsi-bin, libnbd-bin and util-linux", name)
		}
	}
}

func startRig(t *testing.T, o lab.Options) *rig {
	r := &rig{T: t}
	var err error
	r.Cluster, err = bench.Start(t.Context(), o, history.Full)
	r.must(err)
	t.Cleanup(func() {
		if !t.Failed() {
			r.must(r.Close())
			return
		}
		t.Logf("the lab's logs and disks are kept in %s", r.Lab.Dir())
		r.must(r.Lab.Down())
	})
	machine, err := strain.Watch(t.Context(), r.Lab)
	r.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(machine)
		}
	})
	r.target, err = labchaos.New(r.Cluster)
	r.must(err)
	return r
}

func (r *rig) needCuts() {
	info, err := r.Lab.Info()
	r.must(err)
	if info.NoCuts != "" {
		r.Skip(info.NoCuts)
	}
}

func (r *rig) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

// run runs a program in the lab's directory, and returns its standard output.
func (r *rig) run(program string, args ...string) []byte {
	r.Helper()
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	var stderr bytes.Buffer
	cmd := exec.CommandContext(ctx, program, args...)
	cmd.Dir, cmd.Stderr = r.Lab.Dir(), &stderr
	out, err := cmd.Output()
	if err != nil {
		r.Fatalf("%s %s: %v\n%s%s", program, strings.Join(args, " "), err, out, &stderr)
	}
	return out
}

func (r *rig) causeway(args ...string) []byte {
	r.Helper()
	return r.run(binary, append(args, "--dir", r.Lab.Dir())...)
}

func (r *rig) decode(text []byte, into any) {
	r.Helper()
	if err := json.Unmarshal(text, into); err != nil {
		r.Fatalf("%v in %s", err, text)
	}
}

func (r *rig) create(v admin.NewVolume) *history.Volume {
	r.Helper()
	volume, err := r.CreateVolume(r.Context(), v)
	r.must(err)
	return volume
}

func (r *rig) node(name string) lab.Node {
	r.Helper()
	nodes, err := r.Lab.Select(name)
	r.must(err)
	return nodes[0]
}

func (r *rig) allBut(side ...string) string {
	r.Helper()
	nodes, err := r.Lab.Nodes()
	r.must(err)
	var others []string
	for _, n := range nodes {
		if !slices.Contains(side, n.Name) {
			others = append(others, n.Name)
		}
	}
	return strings.Join(others, ",")
}

// isolate cuts some nodes off from all the others.
func (r *rig) isolate(side ...string) {
	r.Helper()
	r.must(r.Lab.Cut(strings.Join(side, ","), r.allBut(side...), lab.Fault{}))
}

func (r *rig) restart(nodes string) {
	r.Helper()
	r.must(r.Lab.Start(nodes))
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	r.must(r.Lab.WaitJoined(ctx, nodes))
}

func (r *rig) units(volume string) []admin.Unit {
	r.Helper()
	units, err := r.Admin.Placement(r.Context(), volume)
	r.must(err)
	return units
}

func (r *rig) unitID(volume string, index int) cluster.UnitID {
	r.Helper()
	v, err := r.Admin.Volume(r.Context(), volume)
	r.must(err)
	return cluster.UnitOf(v.ID, index)
}

func (r *rig) decisions() []admin.Decision {
	r.Helper()
	decisions, err := r.Admin.Decisions(r.Context(), admin.DecisionFilter{Changes: true})
	r.must(err)
	return decisions
}

func (r *rig) await(what string, ok func(admin.Status) bool) admin.Status {
	r.Helper()
	s, err := r.Await(r.Context(), patience, what, ok)
	r.must(err)
	return s
}

func (r *rig) calm() admin.Status {
	r.Helper()
	return r.await("a calm cluster", bench.Calm)
}

func (r *rig) awaitVerdict(kind cluster.VerdictKind) admin.Status {
	r.Helper()
	return r.await(fmt.Sprintf("a verdict of %q", kind), func(s admin.Status) bool {
		return slices.ContainsFunc(s.Verdicts, func(v admin.Verdict) bool { return v.Kind == kind })
	})
}

// until polls for something that status does not show.
func (r *rig) until(what string, ok func() bool) {
	r.Helper()
	for start := time.Now(); !ok(); time.Sleep(20 * time.Millisecond) {
		if time.Since(start) > patience {
			r.Fatalf("waited %v in vain for %s", patience, what)
		}
	}
}

// connected is the identity that connect has.
var connected = "/" + nbdclient.HostTag("127.0.0.1")

func (r *rig) connect(gateway int, volume string) *nbdclient.Client {
	r.Helper()
	c, err := nbdclient.DialTagged(r.Context(), r.Gateway(gateway).NBD, volume)
	r.must(err)
	r.Cleanup(c.Close)
	return c
}

// traffic is recorded load on a shared volume.
type traffic struct {
	*rig
	*load.Run
	clients []load.Client
}

// startTraffic makes a shared volume of 1 MiB units, and has a client of each gateway read and write the same blocks.
func (r *rig) startTraffic(volume string, units int64) *traffic {
	r.Helper()
	v := r.create(admin.NewVolume{Name: volume, Size: units << 20, UnitSize: 1 << 20, Shared: true})
	tr := &traffic{rig: r}
	for i := range r.Gateways {
		tr.clients = append(tr.clients, r.Client(i, v, load.Workload{Mix: load.Hostile(), Depth: 4, Rate: 50}))
	}
	var err error
	tr.Run, err = load.Start(r.Context(), load.Config{Clients: tr.clients, Seed: 1})
	r.must(err)
	tr.flowing()
	return tr
}

// flowing waits until the clients of these gateways, or of all, have had more reads and writes answered.
func (tr *traffic) flowing(gateways ...string) {
	tr.Helper()
	since := time.Now().Add(100 * time.Millisecond) // windows are rounded outwards
	for _, c := range tr.clients {
		if len(gateways) == 0 || slices.Contains(gateways, c.Group) {
			tr.until("I/O through "+c.Group, func() bool {
				s := tr.Window(since, time.Now(), c.Group)
				return s.Reads >= 10 && s.Writes >= 10
			})
		}
	}
}

// faultless fails if the clients of these gateways, or of all, have seen any failure.
func (tr *traffic) faultless(gateways ...string) {
	tr.Helper()
	if s := tr.Total(gateways...); s.Errors+s.Hangs > 0 {
		tr.Fatalf("clients saw failures: %v (the last: %v)", s, s.LastError)
	}
}

// check ends the load, and tests the record, the disks and the decision log.
func (tr *traffic) check() {
	tr.Helper()
	tr.Stop()
	tr.must(tr.Verify(tr.Context(), tr.clients))
	tr.must(tr.target.CompareCopies(tr.Context()))
	_, err := chaos.Audit(tr.Context(), tr.target)
	tr.must(err)
	tr.Log(tr.Total())
}

// stamp returns a block that says what it is for.
func stamp(label string, n int) []byte {
	return bytes.Repeat(fmt.Appendf(nil, "%-23s%8d\n", label, n), cluster.BlockSize/32)
}
