package lab

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"

	"golang.org/x/sys/unix"
)

// A lab's ports lie above NBD's own, and below Linux's range for outgoing
// connections, so that none of those takes one while the lab is down.
const firstPort, portCount = 11000, 32768 - 11000

func randomPort() int { return firstPort + rand.IntN(portCount) }

// port is a socket on the host's loopback. The supervisor keeps it bound from
// up to down, so no other lab can draw it, and lends it to each of a node's
// processes in turn.
type port struct {
	file   *os.File
	number int
}

// bindNext binds the port after previous or, if that is taken, one elsewhere.
// Ports come in runs because another lab cannot see those of a stopped one: two
// runs seldom overlap, while two scatterings of hundreds nearly always do.
func bindNext(previous int) (*port, error) {
	number := previous + 1
	for range 1000 {
		if number >= firstPort && number < firstPort+portCount {
			if p, err := tryBind(number, false); !errors.Is(err, unix.EADDRINUSE) {
				return p, err
			}
		}
		number = randomPort()
	}
	return nil, errors.New("the host's loopback has no free port: stop another lab")
}

// claim is a port of the plan, and where its socket goes.
type claim struct {
	owner  string
	number *int // zero if not chosen yet
	port   **port
}

// bindAll binds the chosen ports, and then chooses the rest. It returns a warning for each that had to change.
func bindAll(claims []claim, previous int) (warnings []string, err error) {
	for _, c := range claims {
		if *c.number != 0 {
			if *c.port, err = tryBind(*c.number, true); err != nil && !errors.Is(err, unix.EADDRINUSE) {
				return nil, err
			}
		}
	}
	for _, c := range claims {
		if *c.port == nil {
			if *c.port, err = bindNext(previous); err != nil {
				return nil, err
			}
			previous = (*c.port).number
			if *c.number != 0 {
				warnings = append(warnings, fmt.Sprintf("another program has port %d, so %s now uses %d", *c.number, c.owner, previous))
			}
			*c.number = previous
		}
	}
	return warnings, nil
}

// tryBind returns a listening socket. A port that was ours may be taken back
// from connections in TIME_WAIT. A new one must be free of those too.
func tryBind(number int, ours bool) (*port, error) {
	fd, err := unix.Socket(unix.AF_INET, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, fmt.Errorf("open a socket (%w): raise `ulimit -n`", err)
	}
	p := &port{os.NewFile(uintptr(fd), "port"), number}
	if ours {
		err = p.reuse(1)
	}
	if err == nil {
		err = unix.Bind(fd, &unix.SockaddrInet4{Addr: [4]byte{127, 0, 0, 1}, Port: number})
	}
	if err == nil {
		err = p.listen()
	}
	if err != nil {
		return nil, errors.Join(err, p.file.Close())
	}
	return p, nil
}

func (p *port) reuse(on int) error {
	return unix.SetsockoptInt(int(p.file.Fd()), unix.SOL_SOCKET, unix.SO_REUSEADDR, on)
}

// listen asks for the longest backlog, which the kernel cuts to somaxconn.
func (p *port) listen() error { return errors.Join(p.reuse(1), unix.Listen(int(p.file.Fd()), 1<<16)) }

// refuse resets waiting clients and refuses new ones, as a dead process's port
// would. Linux keeps a port that was bound by number, so listen can follow.
// With SO_REUSEADDR left on, any program that also sets it could take the port meanwhile.
func (p *port) refuse() {
	_ = p.reuse(0)
	_ = unix.Shutdown(int(p.file.Fd()), unix.SHUT_RD)
}
