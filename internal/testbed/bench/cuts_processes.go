package bench

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"

	"causeway/internal/testbed/load"
)

// hogsPerCore is how many busy threads compete with a starved lab for each of its cores.
const hogsPerCore = 8

// child is a causeway command that ends with ctx, or with this process.
func child(ctx context.Context, binary string, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, binary, args...)
	cmd.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	cmd.Cancel = func() error { return cmd.Process.Signal(syscall.SIGTERM) }
	return cmd
}

// startChild returns once the command has printed its first line.
func startChild(cmd *exec.Cmd) error {
	out, err := cmd.StdoutPipe()
	if err != nil {
		return err
	}
	if err := cmd.Start(); err != nil {
		return err
	}
	if _, err := bufio.NewReader(out).ReadString('\n'); err != nil {
		return fmt.Errorf("%v ended before it was ready: %w", cmd.Args, cmd.Wait())
	}
	go func() { _ = cmd.Wait() }()
	return nil
}

// StartAttach runs `causeway attach` until ctx ends.
func (c *Cluster) StartAttach(ctx context.Context, binary, volume, gateway string) (load.Dialer, error) {
	socket := filepath.Join(c.Lab.Dir(), volume+".sock")
	cmd := child(ctx, binary, "attach", volume, "--dir", c.Lab.Dir(), "--listen", "unix:"+socket, "--gateway", gateway)
	return load.Addr("unix", socket), startChild(cmd)
}

// startHog runs Hog in a process of its own until ctx ends.
func startHog(ctx context.Context, binary string) error {
	return startChild(child(ctx, binary, "bench", "cuts", "hog"))
}

// Hog keeps this process's cores busy until ctx ends.
func Hog(ctx context.Context) {
	threads := hogsPerCore * runtime.NumCPU()
	runtime.GOMAXPROCS(threads + 1)
	for range threads {
		go func() {
			for ctx.Err() == nil {
				continue
			}
		}()
	}
	<-ctx.Done()
}

// shareCores deals this process's cores out in equal sets.
func shareCores(sets int) ([]unix.CPUSet, error) {
	var all unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return nil, fmt.Errorf("list the cores: %w", err)
	}
	each := all.Count() / sets
	if each == 0 {
		return nil, fmt.Errorf("%d labs cannot each have a core of their own: give at most %d", sets, all.Count())
	}
	shares := make([]unix.CPUSet, sets)
	for core, dealt := 0, 0; dealt < each*sets; core++ {
		if all.IsSet(core) {
			shares[dealt/each].Set(core)
			dealt++
		}
	}
	return shares, nil
}

// runTrialsOn plays a spec in a new process of a binary, which with its clients and its lab keeps to some cores.
func runTrialsOn(ctx context.Context, binary string, cores *unix.CPUSet, spec TrialSpec, played func(row string, t Trial)) error {
	input, err := json.Marshal(spec)
	if err != nil {
		return err
	}
	var stderr bytes.Buffer
	results, stdout := io.Pipe()
	cmd := child(ctx, binary, "bench", "cuts", "trial", string(input))
	if spec.slowDisks() != "" { // for their mounts
		attr := cmd.SysProcAttr
		attr.Cloneflags = syscall.CLONE_NEWUSER | syscall.CLONE_NEWNS
		attr.UidMappings, attr.GidMappings = []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: 1}}, []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: 1}}
	}
	cmd.Stdout, cmd.Stderr = stdout, &stderr
	go func() {
		// A child inherits the cores of the thread that starts it. The thread stays locked, so it ends with this goroutine.
		runtime.LockOSThread()
		err := os.NewSyscallError("sched_setaffinity", unix.SchedSetaffinity(0, cores))
		if err == nil {
			err = cmd.Run()
		}
		_ = stdout.CloseWithError(err)
	}()
	decoder := json.NewDecoder(results)
	for _, row := range spec.Rows {
		var t Trial
		if err = decoder.Decode(&t); err != nil {
			break
		}
		played(row, t)
	}
	if _, ended := io.Copy(io.Discard, results); ended != nil || err != nil {
		said := strings.TrimPrefix(strings.TrimSpace(stderr.String()), "causeway: ")
		return fmt.Errorf("trial %d of %s (%w): %s", spec.Number, strings.Join(spec.Rows, ", "), cmp.Or(ended, err), said)
	}
	return nil
}
