//go:build !linux

package workstation

import (
	"context"
	"errors"
	"net"
	"net/netip"

	"causeway/internal/base/procs"
	"causeway/internal/frontend"
	"causeway/internal/frontend/core"
	"causeway/internal/gateway/attach"
)

// Windows and macOS get iSCSI alone. Its clients are all on a port, so the log remembers them, as it does on Linux.
// No process is named, and no token is stored.

var errNoNBD = errors.New("only Linux serves NBD: leave --listen out, and give --iscsi 127.0.0.1:3260")

func (Options) listener() (opener, error) { return nil, errNoNBD }

func (Options) serveNBD(frontend.Backend, *procs.Governor, *core.Budget) func(context.Context, net.Listener) error {
	return func(context.Context, net.Listener) error { return errNoNBD }
}

func exited(frontend.Process) bool           { return false }
func sameProcess(a, b frontend.Process) bool { return a == b }
func processKey(p frontend.Process) string   { return string(p) }

// tellsUsersApart is true of IPv4's loopback, the only one whose sockets package host looks up here.
func tellsUsersApart(hostPort string) bool {
	at, err := netip.ParseAddrPort(hostPort)
	return err == nil && at.Addr().Is4() && at.Addr().IsLoopback()
}

// tokenFile names the same boot for ever, so a restart ends no cache. Windows' fast startup does keep the kernel's.
func tokenFile(string) (attach.TokenFile, error) { return noTokenFile(), nil }

func servedBeside(attach.TokenFile) *servedFile { return new(servedFile) }
