package node

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"
	"os/signal"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/control/member"
	"causeway/internal/storage/server"
)

// A process whose settings list disks is to their servers what systemd is to others. It starts each by itself, starts
// one again if it fails, and follows changes of the list. Nothing here waits for a disk on behalf of another.
// See journal/design/one-process-for-each-machine.md.

const (
	// restartAfter is the unit's RestartSec. Every peer hears of a start that gets as far as the link, so those back off.
	restartAfter, longestBackOff = 2 * time.Second, 30 * time.Second
	// lastWords is how long a server may take to leave its bay.
	lastWords = 10 * time.Second
	// stopWait is how long the process's end waits for a disk that may have hung.
	stopWait = 30 * time.Second
	// threadsPerDisk is well over what one server leaves waiting in a hung disk. Go ends a process that has more than it allows.
	threadsPerDisk, goThreads = 1000, 10_000
)

// ReloadSignal has the process read its list of disks again. Unlike SIGHUP, it does nothing to a process that has no such list.
const ReloadSignal = syscall.SIGUSR1

// bays is the servers of a process that has several.
type bays struct {
	*process
	shared member.Shared
	// running counts the bays that have yet to close their disks.
	running sync.WaitGroup

	// closed has the last bay's channel of that name for each directory. Only follow uses it.
	closed map[string]<-chan struct{}

	mu     sync.Mutex
	listed map[cluster.Bay]*bay
}

// bay keeps a server running on one disk.
type bay struct {
	settings *config.Node
	log      *slog.Logger
	stop     context.CancelFunc
	// left is closed once it has given up its place in the link for good, and closed once it has its disk too. That may be much later.
	left, closed chan struct{}

	// atDisk counts the goroutines that use its disk.
	atDisk sync.WaitGroup

	serving atomic.Pointer[serving] // nil unless a server has joined
	failed  atomic.Pointer[error]   // why the last start did
}

type serving struct {
	*server.Server
	metrics prometheus.Collector
}

func (p *process) runBays(ctx context.Context) error {
	b := p.bays
	paceCollector(b.memory)
	closePorts := sync.OnceFunc(p.startPortCloser())
	defer closePorts()
	reload := make(chan os.Signal, 1)
	signal.Notify(reload, ReloadSignal)
	defer signal.Stop(reload)
	b.follow(ctx, p.settings)
	for {
		select {
		case <-reload:
			b.reload(ctx)
		case <-ctx.Done():
			return b.awaitEnd(closePorts)
		}
	}
}

func (b *bays) reload(ctx context.Context) {
	settings, err := config.LoadNode(b.settings.Path(), cluster.Server)
	if err == nil {
		err = b.settings.CheckReload(settings)
	}
	if err != nil {
		b.log.Error("the settings were not reloaded", "error", err)
		return
	}
	b.follow(ctx, settings)
	b.log.Info("reloaded the list of disks", "disks", len(settings.Servers()))
}

// follow stops the servers that the settings no longer list as they were, and starts those that are new.
func (b *bays) follow(ctx context.Context, settings *config.Node) {
	wanted := map[cluster.Bay]*config.Node{}
	for _, s := range settings.Servers() {
		wanted[s.Bay()] = s
	}
	b.procs.KeepAtLeast(len(wanted)) // as their own processes would have: on one, a failover took twice as long
	debug.SetMaxThreads(goThreads + threadsPerDisk*len(wanted))
	var stopping []*bay
	b.mu.Lock()
	for number, old := range b.listed {
		if s := wanted[number]; s != nil && s.Dir == old.settings.Dir && s.CapacityBytes == old.settings.CapacityBytes {
			delete(wanted, number)
			continue
		}
		old.stop()
		stopping = append(stopping, old)
		delete(b.listed, number)
	}
	b.mu.Unlock()
	for _, old := range stopping {
		<-old.left
	}

	b.mu.Lock()
	defer b.mu.Unlock()
	for number, s := range wanted {
		running, stop := context.WithCancel(ctx)
		one := &bay{settings: s, log: b.log.With("server", s.Self.Name), stop: stop, left: make(chan struct{}), closed: make(chan struct{})}
		predecessor := b.closed[s.Dir]
		b.listed[number], b.closed[s.Dir] = one, one.closed
		b.running.Go(func() {
			if predecessor != nil { // which has the directory's lock
				soon, cancel := context.WithTimeout(running, restartAfter)
				wait.Happens(soon, predecessor)
				cancel()
			}
			b.keepRunning(running, one)
		})
	}
}

// keepRunning returns once ctx has ended and the disk is closed.
func (b *bays) keepRunning(ctx context.Context, one *bay) {
	defer close(one.closed)
	defer b.logStopped(one)
	defer one.atDisk.Wait()
	defer close(one.left)
	backOff := restartAfter
	for pause := time.Duration(0); wait.Sleep(ctx, pause); {
		select {
		case <-ctx.Done():
			return
		case err := <-one.try(func() error { return guardDisk(one.settings, one.log) }):
			if pause = restartAfter; err != nil {
				one.noteFailure(err)
				continue
			}
		}
		if err := b.runOnce(ctx, one); ctx.Err() == nil {
			one.noteFailure(err)
		}
		pause, backOff = backOff, min(2*backOff, longestBackOff)
	}
}

// logStopped names the disk too. A hung one may wake long after another has taken its server's name, or even its directory.
func (b *bays) logStopped(one *bay) {
	b.mu.Lock()
	successor := b.listed[one.settings.Bay()]
	b.mu.Unlock()
	if successor == nil || successor == one {
		one.log.Info("stopped, and its disk can be unmounted", "dir", one.settings.Dir)
		return
	}
	b.log.Info("a disk that was replaced has been let go; leave its successor mounted", "former dir", one.settings.Dir, "successor", successor.settings.Self.Name)
}

// try runs something that may never return.
func (one *bay) try(f func() error) <-chan error {
	result := make(chan error, 1)
	one.atDisk.Go(func() { result <- f() })
	return result
}

// runOnce is one start of a bay's server. When it returns the bay is vacant, though the disk may still be open.
func (b *bays) runOnce(ctx context.Context, one *bay) error {
	links := b.link.OpenBay(one.settings.Bay(), shareMemory(one.settings.MemoryBytes).requests)
	defer links.Close()
	defer one.serving.Store(nil)
	leaving := make(chan struct{})
	ended := one.try(func() error {
		fs, release := disk.Bay(one.settings.Dir)
		err := b.serve(ctx, one.settings, server.Config{Link: links, Shared: &b.shared, FS: fs, Log: one.log}, one.noteJoined, func() {
			links.Close()
			close(leaving)
		})
		return errors.Join(err, release.Close())
	})
	select {
	case err := <-ended:
		return err
	case <-ctx.Done():
	}
	if one.serving.Load() != nil { // it has last words for the log
		select {
		case <-leaving:
		case <-time.After(lastWords):
		}
	}
	return nil
}

func (one *bay) noteJoined(s *server.Server) {
	one.serving.Store(&serving{s, prometheus.WrapCollectorWith(prometheus.Labels{"server": one.settings.Self.Name}, s.Collector())})
	one.failed.Store(nil)
	one.log.Info("running")
}

// noteFailure logs why a start failed, unless the last one failed for the same reason.
func (one *bay) noteFailure(err error) {
	if last := one.failed.Swap(&err); last == nil || (*last).Error() != err.Error() {
		one.log.Error("cannot start, and will keep trying", "error", err)
	}
}

// awaitEnd follows the end of the process's context, and so of each bay's.
func (b *bays) awaitEnd(closePorts func()) error {
	for _, one := range b.all() {
		<-one.left
	}
	closePorts()
	b.link.Close()
	closed := make(chan struct{})
	go func() {
		b.running.Wait()
		close(closed)
	}()
	select {
	case <-closed:
	case <-time.After(stopWait):
		b.log.Error("a disk has hung, so its server's next start will count as one after a crash")
	}
	return nil
}

// all returns the listed bays in order.
func (b *bays) all() (all []*bay) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, number := range slices.Sorted(maps.Keys(b.listed)) {
		all = append(all, b.listed[number])
	}
	return all
}

// memory is the sum of the servers' settings.
func (b *bays) memory() int64 { return int64(max(len(b.all()), 1)) * b.settings.MemoryBytes }

// servers returns those that have joined.
func (b *bays) servers() (servers []*server.Server) {
	for _, one := range b.all() {
		if s := one.serving.Load(); s != nil {
			servers = append(servers, s.Server)
		}
	}
	return servers
}

// check says which servers fail a test, and why. With a name, it looks at only that one.
func (b *bays) check(name string, test func(*server.Server) error) error {
	var faults []error
	all := slices.DeleteFunc(b.all(), func(one *bay) bool { return name != "" && one.settings.Self.Name != name })
	for _, one := range all {
		if err := one.check(test); err != nil {
			faults = append(faults, fmt.Errorf("%s: %w", one.settings.Self.Name, err))
		}
	}
	if len(all) == 0 {
		return errors.New("the settings list no such disk")
	}
	return errors.Join(faults...)
}

func (one *bay) check(test func(*server.Server) error) error {
	if s := one.serving.Load(); s != nil {
		return test(s.Server)
	}
	if why := one.failed.Load(); why != nil {
		return *why
	}
	return errJoining
}

// collect exports each server's metrics under its name.
func (b *bays) collect(out chan<- prometheus.Metric) {
	for _, one := range b.all() {
		healthy := 0.0
		if one.check((*server.Server).Healthy) == nil {
			healthy = 1
		}
		desc := prometheus.NewDesc("causeway_bay_healthy", "1 if the server of a listed disk passes its health check.", []string{"server"}, nil)
		out <- prometheus.MustNewConstMetric(desc, prometheus.GaugeValue, healthy, one.settings.Self.Name)
		if s := one.serving.Load(); s != nil {
			s.metrics.Collect(out)
		}
	}
}
