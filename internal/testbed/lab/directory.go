package lab

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"
)

// supervisorName is the supervisor's name among the logs.
const supervisorName = "lab"

// directory is a lab's --dir, as an absolute path.
type directory string

func (f directory) path(parts ...string) string {
	return filepath.Join(string(f), filepath.Join(parts...))
}

func (f directory) plan() string                { return f.path("lab", "plan.json") }
func (f directory) socket() string              { return f.path("lab", "control.sock") }
func (f directory) state(node string) string    { return f.path("nodes", node) }
func (f directory) settings(node string) string { return f.path("settings", node+".toml") }
func (f directory) log(node string) string      { return f.path("logs", node+".log") }

var errLocked = errors.New("its lock is held")

// lock takes the lab's lock, waiting up to patience. The supervisor and every
// node inherit it, so it is free exactly when none of them is left. That is
// the only record of a running lab: nothing can go stale in a crash or reboot.
func (f directory) lock(patience time.Duration) (*os.File, error) {
	if err := os.MkdirAll(f.path("lab"), 0o700); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(f.path("lab", "lock"), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	for start := time.Now(); ; time.Sleep(10 * time.Millisecond) {
		err := unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB)
		if err == nil {
			return file, nil
		}
		if err != unix.EWOULDBLOCK {
			return nil, errors.Join(fmt.Errorf("lock %s: %w", file.Name(), err), file.Close())
		}
		if time.Since(start) > patience {
			return nil, errors.Join(errLocked, file.Close())
		}
	}
}

func (f directory) openLog(node string) (*os.File, error) {
	if err := os.MkdirAll(f.path("logs"), 0o700); err != nil {
		return nil, err
	}
	return os.OpenFile(f.log(node), os.O_WRONLY|os.O_APPEND|os.O_CREATE, 0o600)
}
