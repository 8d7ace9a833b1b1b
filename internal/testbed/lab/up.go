package lab

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"syscall"
	"time"

	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/testbed/bays"
)

// maxNodes keeps a mistyped count from exhausting the machine.
const maxNodes = 2000

// Options say which lab to start. A directory that already holds a lab keeps its own shape.
type Options struct {
	Dir string
	// Binary is the causeway program. The default is the running one.
	Binary string
	// Zero means 3 managers, 3 racks, 6 servers and 3 gateways.
	Managers, Racks, Servers, Gateways int
	// Disks is how many of the servers each machine has. Zero means one. More raise the default of Servers to fill every rack.
	Disks int
	// OneProcess runs each machine's servers in one process, which is then the lab's node: h1 has the servers h1:1, h1:2...
	OneProcess bool
	// Capacity is the bytes that each server may store. Zero means all of the disk.
	Capacity int64
	// Env is added to the nodes' environment.
	Env []string
	// Detach lets the lab outlive the calling process. Otherwise it stops when that ends, however it ends.
	Detach bool
	// Warn, if set, is told of anything unexpected that did not stop the lab.
	Warn func(string)
}

// Up starts a lab, and returns once its nodes have joined and it serves. If
// it fails, or ctx ends first, it leaves no process behind.
func Up(ctx context.Context, o Options) (*Lab, error) {
	abs, err := filepath.Abs(o.Dir)
	if err != nil {
		return nil, err
	}
	if o.Warn == nil {
		o.Warn = func(string) {}
	}
	l := &Lab{directory(abs)}
	if _, err := os.Stat(l.dir.plan()); err != nil {
		if _, err := o.newPlan(l.dir); err != nil { // before anything is written
			return nil, err
		}
	}
	running := fmt.Errorf("the lab in %s is already running: use it, run `causeway down` first, or give another --dir", abs)
	if l.do(request{Op: opInfo}) == nil {
		return nil, running
	}
	lock, err := l.dir.lock(stopGrace)
	if errors.Is(err, errLocked) {
		return nil, running
	} else if err != nil {
		return nil, fmt.Errorf("%w: give a --dir that you may write to", err)
	}
	fresh, err := o.ensurePlan(l.dir)
	var lifeline *os.File
	if err == nil {
		lifeline, err = o.launch(l.dir, lock)
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		return nil, err
	}
	if err = l.startAll(ctx); err == nil {
		err = l.waitServing(ctx, fresh, o.Warn)
	}
	if err == nil && o.Detach {
		_, err = lifeline.Write([]byte{detach})
	}
	if err != nil {
		return nil, errors.Join(err, l.Down())
	}
	return l, nil
}

// startAll starts the managers, and once they have a leader, the other nodes
// one by one. Each node opens with a burst of TLS handshakes, a gateway with
// one for every server. Real machines bring their own cores for that. Here
// they share some, and a fleet started at once starves its own managers.
func (l *Lab) startAll(ctx context.Context) error {
	const handshakesPerCoreSecond, leastGap = 80, 5 * time.Millisecond
	nodes, err := l.Select("servers,gateways")
	if err != nil {
		return err
	}
	if err := l.Start("managers"); err != nil {
		return err
	}
	_ = l.await(ctx, "managers", "/healthz", healthPatience) // waitServing reports what is wrong
	servers := 0
	for _, n := range nodes {
		gap := leastGap
		if n.Role == cluster.Server {
			servers++
		} else {
			gap = max(gap, time.Duration(servers)*time.Second/time.Duration(handshakesPerCoreSecond*runtime.GOMAXPROCS(0)))
		}
		if err := l.Start(n.Name); err != nil {
			return err
		}
		if !wait.Sleep(ctx, gap) {
			return fmt.Errorf("gave up starting the lab: %w", context.Cause(ctx))
		}
	}
	return nil
}

// ensurePlan makes the directory a lab, unless it is one, and reports whether it is new.
func (o Options) ensurePlan(dir directory) (fresh bool, err error) {
	p, err := loadPlan(dir)
	if errors.Is(err, ErrNoLab) {
		if p, err = o.newPlan(dir); err != nil {
			return false, err
		}
		p.dropPortals()
		return true, p.save(dir)
	} else if err != nil {
		return false, err
	}
	m, s, g := p.count(cluster.Manager), p.count(cluster.Server), p.count(cluster.Gateway)
	otherDisks := o.Disks != 0 && o.Disks != max(1, p.Disks)
	if otherDisks || cmp.Or(o.Managers, m) != m || cmp.Or(o.Racks, p.Racks) != p.Racks || cmp.Or(o.Servers, s) != s || cmp.Or(o.Gateways, g) != g || cmp.Or(o.Capacity, p.Capacity) != p.Capacity {
		o.Warn(fmt.Sprintf("this folder's lab restarts as it was made (%d managers, %d servers in %d racks, %d gateways): grow it with `causeway lab add`, or give another --dir", m, s, p.Racks, g))
	}
	return false, nil
}

func (o Options) newPlan(dir directory) (*plan, error) {
	disks, servers := max(1, o.Disks), 6
	if disks > 1 {
		servers = min(disks, maxNodes) * min(max(3, o.Racks), maxNodes)
	}
	counts := []int{cmp.Or(o.Managers, 3), cmp.Or(o.Servers, servers), cmp.Or(o.Gateways, 3)}
	machines := counts[1] / disks
	racks := cmp.Or(o.Racks, min(3, machines))
	switch {
	case counts[1]%disks != 0:
		return nil, fmt.Errorf("%d servers do not fill machines of %d disks: use a multiple of %[2]d", counts[1], disks)
	case disks > 1 && machines < max(2, racks):
		return nil, fmt.Errorf("each of %d racks needs a machine: use at least %d servers, or fewer disks", max(2, racks), max(2, racks)*disks)
	case o.OneProcess && (disks < 2 || disks > 255):
		return nil, errors.New("one process for each machine is for 2 to 255 disks: give their number")
	case counts[0] < 1 || counts[0] > 7:
		return nil, fmt.Errorf("a lab cannot have %d managers: use 1, 3, 5 or 7", counts[0])
	case racks < 2 || counts[1] < 2:
		return nil, errors.New("a unit's two copies live in different racks: use at least 2 racks and 2 servers")
	case racks > counts[1]:
		return nil, fmt.Errorf("%d servers cannot fill %d racks: use fewer racks or more servers", counts[1], racks)
	case counts[2] < 1:
		return nil, errors.New("clients need a gateway: use at least 1")
	case max(counts[1], counts[2], counts[1]+counts[2]) > maxNodes:
		return nil, fmt.Errorf("a lab holds at most %d servers and gateways: use fewer", maxNodes)
	case o.Capacity != 0 && o.Capacity < config.MinCapacity:
		return nil, fmt.Errorf("a capacity of %d bytes leaves a server no room for data: use at least 512MiB", o.Capacity)
	}
	for _, path := range []string{config.ClusterPath(string(dir)), config.CAPath(string(dir)), dir.state(""), dir.path("settings")} {
		if _, err := os.Stat(path); err == nil {
			return nil, fmt.Errorf("%s exists and is not a lab's: give the lab a --dir of its own", path)
		}
	}
	p := &plan{Version: planVersion, Racks: racks, Disks: o.Disks, Capacity: o.Capacity, LinkPort: randomPort(), Made: map[cluster.Role]int{}}
	for i, role := range roles {
		if role == cluster.Server && o.OneProcess {
			for k := range machines {
				p.add(role, "", fmt.Sprint("h", k+1)).Bays = disks
			}
			continue
		}
		for k := range counts[i] {
			var rack, machine string
			if role == cluster.Server {
				rack, machine = bays.Layout{Servers: counts[i], Racks: racks, Disks: disks}.Place(k)
			}
			p.add(role, rack, machine)
		}
	}
	return p, nil
}

// launch starts the supervisor and waits until it takes requests. The
// supervisor stops when the returned file is closed, unless it was sent detach.
func (o Options) launch(dir directory, lock *os.File) (lifeline *os.File, err error) {
	if o.Binary == "" {
		o.Binary, err = os.Executable()
	} else {
		o.Binary, err = filepath.Abs(o.Binary)
	}
	if err != nil {
		return nil, err
	}
	log, err := dir.openLog(supervisorName)
	if err != nil {
		return nil, err
	}
	defer func() { _ = log.Close() }()
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	lifeline, theirs := os.NewFile(uintptr(pair[0]), "lifeline"), os.NewFile(uintptr(pair[1]), "lifeline")
	var cmd *exec.Cmd
	for _, attr := range userNamespaces() {
		cmd = exec.Command(o.Binary, "lab", "supervise", "--dir", string(dir))
		cmd.Dir, cmd.Env, cmd.SysProcAttr = "/", append(os.Environ(), o.Env...), attr
		cmd.Stdout, cmd.Stderr, cmd.ExtraFiles = log, log, []*os.File{lock, theirs}
		if err = cmd.Start(); err == nil {
			break
		}
	}
	if err = errors.Join(err, theirs.Close()); err != nil {
		return nil, errors.Join(err, lifeline.Close())
	}
	go func() { // also keeps the lifeline from being collected
		_ = cmd.Wait()
		time.Sleep(time.Second)
		_ = lifeline.Close()
	}()
	switch report, _ := io.ReadAll(lifeline); string(report) {
	case started:
		return lifeline, nil
	case "":
		return nil, fmt.Errorf("the lab's supervisor ended at once: see %s", log.Name())
	default:
		return nil, errors.New(string(report))
	}
}
