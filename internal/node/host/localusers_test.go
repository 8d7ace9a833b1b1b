package host

import (
	"log/slog"
	"net"
	"os"
	"slices"
	"syscall"
	"testing"
)

func TestAPortServesOnlyItsUsers(t *testing.T) {
	const guest, stranger = 4001, 4002
	for _, address := range []string{"127.0.0.1:0", "[::1]:0"} {
		t.Run(address, func(t *testing.T) {
			free, err := net.Listen("tcp", address)
			if err != nil {
				t.Skipf("needs that address: %v", err)
			}
			address := free.Addr().String()
			_ = free.Close()
			restrict, err := OnlyUsers([]string{"4001"}, slog.New(slog.DiscardHandler))
			if err != nil {
				t.Fatal(err)
			}
			l, err := ListenTCP(address)
			if err != nil {
				t.Fatal(err)
			}
			l = restrict(l)
			defer func() { _ = l.Close() }()
			dialAs := func(user int) net.Conn {
				conn, err := net.Dial("tcp", address)
				if err != nil {
					t.Fatal(err)
				}
				t.Cleanup(func() { _ = conn.Close() })
				file, _ := conn.(*net.TCPConn).File()
				defer func() { _ = file.Close() }()
				if err := file.Chown(user, -1); err != nil {
					t.Skipf("needs root: %v", err)
				}
				return conn
			}
			dialAs(stranger)
			_ = dialAs(stranger).Close()
			for _, want := range []net.Conn{dialAs(guest), dialAs(os.Geteuid())} {
				got, err := l.Accept()
				if err != nil {
					t.Fatal(err)
				}
				if got.RemoteAddr().String() != want.LocalAddr().String() {
					t.Error("a stranger is served")
				}
				_ = got.Close()
			}
		})
	}
}

func TestTheOwnerOfASocketThatIsBoundToLoopbackIsKnown(t *testing.T) {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = l.Close() }()
	bind := func(_, _ string, socket syscall.RawConn) (err error) {
		_ = socket.Control(func(fd uintptr) { err = syscall.BindToDevice(int(fd), "lo") })
		return err
	}
	client, err := (&net.Dialer{Control: bind}).Dial("tcp", l.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = client.Close() }()
	conn, err := l.Accept()
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = conn.Close() }()
	if owner, err := peerOwner(conn); err != nil || int(owner) != os.Geteuid() {
		t.Errorf("its owner is %d (%v)", owner, err)
	}
}

func TestUsersAreGivenByNameOrNumber(t *testing.T) {
	if users, err := lookUpUsers([]string{"root", "77"}); err != nil || !slices.Equal(users[2:], []uint32{0, 77}) {
		t.Error(users, err)
	}
	for _, name := range []string{"", "-1", "no such user"} {
		if _, err := lookUpUsers([]string{name}); err == nil {
			t.Errorf("%q is taken for a user", name)
		}
	}
}
