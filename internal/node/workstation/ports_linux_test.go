package workstation

import (
	"log/slog"
	"net"
	"testing"
)

func TestBothOfAttachsPortsServeOnlyItsUsers(t *testing.T) {
	const guest, stranger = 4001, 4002
	for _, protocol := range []string{"NBD", "iSCSI"} {
		t.Run(protocol, func(t *testing.T) {
			must := func(err error) {
				t.Helper()
				if err != nil {
					t.Fatal(err)
				}
			}
			free, err := net.Listen("tcp", "127.0.0.1:0")
			must(err)
			address := free.Addr().String()
			must(free.Close())
			o := Options{Listen: address, ISCSI: address, AllowUsers: []string{"4001"}, Log: slog.New(slog.DiscardHandler)}
			open, forISCSI, err := o.listeners()
			must(err)
			if protocol == "iSCSI" {
				open = forISCSI
			}
			l, err := open()
			must(err)
			defer func() { _ = l.Close() }()
			dialAs := func(user int) net.Conn {
				conn, err := net.Dial("tcp", address)
				must(err)
				t.Cleanup(func() { _ = conn.Close() })
				file, err := conn.(*net.TCPConn).File()
				must(err)
				defer func() { _ = file.Close() }()
				if err := file.Chown(user, -1); err != nil {
					t.Skipf("needs root: %v", err)
				}
				return conn
			}
			dialAs(stranger)
			want := dialAs(guest)
			got, err := l.Accept()
			must(err)
			defer func() { _ = got.Close() }()
			if got.RemoteAddr().String() != want.LocalAddr().String() {
				t.Error("a stranger is served")
			}
		})
	}
}
