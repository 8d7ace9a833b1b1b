package workstation

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"

	"golang.org/x/sys/unix"

	"causeway/internal/base/disk"
	"causeway/internal/base/procs"
	"causeway/internal/base/unixsock"
	"causeway/internal/cluster/config"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/frontend/nbd"
	"causeway/internal/gateway/attach"
)

var exited, sameProcess, processKey = nbd.Exited, nbd.SameProcess, nbd.ProcessKey

func tellsUsersApart(hostPort string) bool { return config.IsLoopback(hostPort) }

func (o Options) serveNBD(b frontend.Backend, governor *procs.Governor, budget *core.Budget) func(context.Context, net.Listener) error {
	return (&nbd.Server{Backend: b, Procs: governor, Budget: budget, Log: o.Log}).Serve
}

func (o Options) listener() (opener, error) {
	if path, ok := strings.CutPrefix(o.Listen, "unix:"); ok && path != "" {
		if len(o.AllowUsers) > 0 && o.ISCSI == "" {
			return nil, errors.New("--allow-user is for a port: let others use a Unix socket with chown or setfacl")
		}
		return func() (net.Listener, error) { return unixsock.Listen(path) }, unixsock.Vacate(path)
	}
	return o.port(o.Listen, "unix:PATH or a port on loopback, like 127.0.0.1:10809")
}

// tokenFile lies beside a Unix socket, and for a port in the user's cache directory.
func tokenFile(listen string) (attach.TokenFile, error) {
	boot, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return attach.TokenFile{}, fmt.Errorf("cannot tell whether this host has restarted (%w): mount /proc", err)
	}
	path, isUnix := strings.CutPrefix(listen, "unix:")
	if !isUnix {
		cache, err := os.UserCacheDir()
		if path = filepath.Join(cache, "causeway", strings.TrimPrefix(listen, "tcp:")); err == nil {
			err = os.MkdirAll(filepath.Dir(path), 0o700)
		}
		if err != nil {
			return attach.TokenFile{}, fmt.Errorf("there is no directory in which to remember this port's writer (%w): set XDG_CACHE_HOME, or listen on unix:PATH", err)
		}
	}
	path += ".writer"
	return attach.TokenFile{
		Store: wholeFile(path), Path: path, Boot: strings.TrimSpace(string(boot)),
		Lock: func() (io.Closer, error) { return lockFile(path + ".lock") },
	}, nil
}

func servedBeside(tokens attach.TokenFile) *servedFile {
	path := strings.TrimSuffix(tokens.Path, ".writer") + ".served"
	return &servedFile{store: wholeFile(path), path: path}
}

func wholeFile(path string) disk.Whole {
	return disk.Whole{FS: disk.OS(filepath.Dir(path)), Name: filepath.Base(path)}
}

// lockFile waits for its turn. An attach whose socket was removed may still run beside its successor.
func lockFile(path string) (io.Closer, error) {
	f, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE|unix.O_NOFOLLOW, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(f.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return f, nil
}
