package lab

import (
	"fmt"
	"math"
	"os"
	"runtime"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// loopbackMTU is also the largest packet that a cut can see. With a smaller
// MTU the filter would see a large write once as one offloaded packet, and
// then again as small retransmissions that slip under --min-bytes.
const loopbackMTU = 65536

// userNamespaces lists the ways to start the supervisor, best first. Being root
// in a user namespace is what lets it make a network. Real root takes every ID
// along, or it would lose its way through other users' directories. With no user
// namespace at all, the lab still serves.
func userNamespaces() (ways []*syscall.SysProcAttr) {
	mapping := func(count int) *syscall.SysProcAttr {
		return &syscall.SysProcAttr{
			Setsid:      true,
			Cloneflags:  syscall.CLONE_NEWUSER,
			UidMappings: []syscall.SysProcIDMap{{HostID: os.Geteuid(), Size: count}},
			GidMappings: []syscall.SysProcIDMap{{HostID: os.Getegid(), Size: count}},
		}
	}
	if os.Geteuid() == 0 {
		ways = append(ways, mapping(math.MaxInt32))
	}
	return append(ways, mapping(1), &syscall.SysProcAttr{Setsid: true})
}

// namespace is one thread that lives in the lab's network namespace. The rest
// of the supervisor stays in the host's, and so can open the host's ports at
// any time. The thread never ends before the process, which also makes it a
// safe parent for nodes that ask for a signal when their parent dies.
type namespace struct {
	jobs chan func()
	// missing says why the thread is still in the host's network, if it is.
	missing error
}

func newNamespace() *namespace {
	ns := &namespace{jobs: make(chan func())}
	go func() {
		runtime.LockOSThread()
		for job := range ns.jobs {
			job()
		}
	}()
	if err := ns.do(func() error { return unix.Unshare(unix.CLONE_NEWNET) }); err != nil {
		ns.missing = fmt.Errorf("this machine forbids the lab a network namespace (%w), so it cannot cut or throttle: "+
			"allow user namespaces (sysctl kernel.apparmor_restrict_unprivileged_userns=0, kernel.unprivileged_userns_clone=1 "+
			"or user.max_user_namespaces=1000; in Docker, --security-opt seccomp=unconfined), then run `causeway down` and `causeway up`", err)
	}
	return ns
}

// do runs f on the thread. Sockets and processes that f makes belong to the namespace.
func (ns *namespace) do(f func() error) error {
	result := make(chan error)
	ns.jobs <- func() { result <- f() }
	return <-result
}

// configure is do for changes to the network, which must never reach the host's.
func (ns *namespace) configure(f func() error) error {
	if ns.missing != nil {
		return ns.missing
	}
	return ns.do(f)
}

// raiseLoopback gives the namespace all of 127.0.0.0/8.
func raiseLoopback() error {
	lo, err := netlink.LinkByName("lo")
	if err == nil {
		err = netlink.LinkSetMTU(lo, loopbackMTU)
	}
	if err == nil {
		err = netlink.LinkSetUp(lo)
	}
	if err != nil {
		return fmt.Errorf("bring up the lab's network: %w", err)
	}
	return nil
}
