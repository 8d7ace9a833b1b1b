package nbd_test

import (
	"context"
	"net"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

// tcpPair is a client on loopback, with both ends of its connection.
type tcpPair struct {
	*nbdclient.Client
	t      *testing.T
	client *deaf
	server net.Conn
}

func newTCPPair(t *testing.T) *tcpPair {
	var config net.ListenConfig
	config.SetMultipathTCP(false)
	l, err := config.Listen(context.Background(), "tcp", "127.0.0.1:0")
	must(t, err)
	accepted := make(chan net.Conn, 1)
	serve(t, &nbd.Server{Backend: nbdtest.Backend{"a": {Size: 1 << 20}}}, showing{l, accepted})
	socket, err := net.Dial("tcp", l.Addr().String())
	must(t, err)
	p := &tcpPair{t: t, client: &deaf{Conn: socket}, server: <-accepted}
	p.Client, err = nbdclient.Connect(t.Context(), p.client, "a", nbdclient.Options{})
	must(t, err)
	t.Cleanup(p.Close)
	must(t, p.Do(&nbdclient.Request{Command: proto.CmdFlush}))
	return p
}

// lose drops every packet on its way to the client, until heal is called.
func (p *tcpPair) lose() (heal func()) {
	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	control(p.t, p.client.Conn, func(fd int) error {
		return unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
	})
	return func() {
		control(p.t, p.client.Conn, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_DETACH_FILTER, 0) })
	}
}

// await returns the state of the server's end, once that is as wanted.
func (p *tcpPair) await(what string, done func(*unix.TCPInfo) bool) (info *unix.TCPInfo) {
	for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
		control(p.t, p.server, func(fd int) (err error) {
			info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
		if done(info) {
			return info
		}
	}
	p.t.Fatalf("waited in vain for %s: %+v", what, info)
	return nil
}

func TestALostReplyIsSentAgainEverySecond(t *testing.T) {
	t.Parallel()
	p := newTCPPair(t)
	if _, err := os.Stat("/proc/sys/net/ipv4/tcp_rto_max_ms"); err != nil {
		t.Skip("this kernel cannot cap TCP's back-off")
	}
	heal, read := p.lose(), make(chan error, 1)
	go func() { read <- p.Read(make([]byte, 4096), 0) }()
	info := p.await("six retransmissions", func(info *unix.TCPInfo) bool { return info.Retransmits >= 6 })
	heal()
	must(t, <-read)
	wait := time.Duration(info.Rto) * time.Microsecond
	if wait > 1100*time.Millisecond {
		t.Errorf("after %d retransmissions the next is %v away, and each loss doubles that", info.Retransmits, wait)
	}
}

// A client that is short of memory drops what it was sent, and closes its window. Linux then
// ends the connection after a silence of twice the longest back-off, whatever stream.Patient asks for.
func TestAClientThatTookBackItsWindowOutlastsACut(t *testing.T) {
	takeWindowBack(t, func(*tcpPair) {})
}

func TestAClientThatTookBackItsWindowJustAfterLossesOutlastsACut(t *testing.T) {
	takeWindowBack(t, func(p *tcpPair) {
		heal, read := p.lose(), make(chan error, 1)
		go func() { read <- p.Read(make([]byte, 4096), 0) }()
		p.await("three retransmissions", func(info *unix.TCPInfo) bool { return info.Retransmits >= 3 })
		heal()
		must(t, <-read)
	})
}

func takeWindowBack(t *testing.T, first func(*tcpPair)) {
	t.Parallel()
	p, data := newTCPPair(t), make([]byte, 1<<20)
	setBuffer := func(bytes int) { must(t, p.client.Conn.(*net.TCPConn).SetReadBuffer(bytes)) }
	for range 20 { // which opens the window
		must(t, p.Read(data, 0))
	}
	first(p)
	read := make(chan error, 1)
	func() {
		p.client.stopped.Lock()
		defer p.client.stopped.Unlock()
		setBuffer(4096)
		go func() { read <- p.Read(data, 0) }()
		p.await("bytes beyond the window", func(info *unix.TCPInfo) bool { return info.Snd_wnd == 0 && info.Unacked > 0 })
		defer p.lose()()
		time.Sleep(5 * time.Second)
	}()
	setBuffer(len(data))
	must(t, <-read)
}
