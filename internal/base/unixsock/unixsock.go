// Package unixsock makes private Unix sockets in directories of any depth.
package unixsock

import (
	"crypto/rand"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"golang.org/x/sys/unix"
)

// shorten calls f with a name for path that fits in a socket address's 107 bytes.
func shorten(path string, f func(short string) error) error {
	fd, err := unix.Open(path, unix.O_PATH|unix.O_CLOEXEC, 0)
	if err != nil {
		return &fs.PathError{Op: "open", Path: path, Err: err}
	}
	defer func() { _ = unix.Close(fd) }()
	return f(fmt.Sprintf("/proc/self/fd/%d", fd))
}

// Dial connects to a socket.
func Dial(path string) (conn net.Conn, err error) {
	err = shorten(path, func(short string) error {
		conn, err = net.Dial("unix", short)
		return err
	})
	return conn, err
}

// Vacate makes way for a socket. It removes one that a dead process left
// behind, and refuses to touch a live one or any other kind of file.
func Vacate(path string) error {
	info, err := os.Lstat(path)
	if errors.Is(err, fs.ErrNotExist) {
		if _, err := os.Stat(filepath.Dir(path)); err != nil {
			return fmt.Errorf("the directory for %s does not exist: make it first", path)
		}
		return nil
	} else if err != nil {
		return err
	}
	if info.Mode().Type() != fs.ModeSocket {
		return fmt.Errorf("%s exists and is not a socket: choose another path", path)
	}
	conn, err := Dial(path)
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	} else if err != nil {
		return err
	}
	return errors.Join(fmt.Errorf("another program is serving on %s: stop it, or choose another path", path), conn.Close())
}

// Listen makes a socket that only its owner may use. It is already listening
// and private when it appears at path, and closing it removes it.
func Listen(path string) (net.Listener, error) {
	if err := Vacate(path); err != nil {
		return nil, err
	}
	private := filepath.Join(filepath.Dir(path), "."+rand.Text())
	if err := os.Mkdir(private, 0o700); err != nil {
		return nil, fmt.Errorf("cannot make %s (%w): choose a directory that you may write to", path, errors.Unwrap(err))
	}
	defer func() { _ = os.RemoveAll(private) }()
	var l *net.UnixListener
	err := shorten(private, func(short string) (err error) {
		l, err = net.ListenUnix("unix", &net.UnixAddr{Net: "unix", Name: short + "/socket"})
		return err
	})
	if err != nil {
		return nil, err
	}
	l.SetUnlinkOnClose(false)
	made := filepath.Join(private, "socket")
	if err = os.Chmod(made, 0o600); err == nil {
		err = os.Link(made, path) // unlike a rename, this never replaces a rival's socket
	}
	if err != nil {
		return nil, errors.Join(err, l.Close())
	}
	return &listener{l, path}, nil
}

type listener struct {
	net.Listener
	path string
}

func (l *listener) Close() error {
	if err := l.Listener.Close(); err != nil {
		return err
	}
	return os.Remove(l.path)
}
