package e2e

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
)

// unreadBytes is more than a connection's socket buffers hold.
const unreadBytes = 2 * nbd.MaxPayload

// partWithRepliesUnread sends reads and a clean disconnect through g1, which must demand TLS. It returns nil if it is not let in.
func (r *rig) partWithRepliesUnread(held *pki.Credentials, volume string) net.Conn {
	socket, err := net.Dial("tcp", r.Gateway(0).NBD)
	r.must(err)
	r.Cleanup(func() { _ = socket.Close() })
	r.must(socket.SetDeadline(time.Now().Add(2 * patience)))
	exchange := func(c net.Conn, send []byte, take int) bool {
		if _, err := c.Write(send); err != nil {
			return false
		}
		_, err := io.ReadFull(c, make([]byte, take))
		return err == nil
	}
	const greeting, optionReply, exportInfo, replyHead = 18, 20, 134, 16
	conn := tls.Client(socket, held.ClientTLS(cluster.Identity{Role: cluster.Gateway}))
	read := proto.Header{Command: proto.CmdRead, Length: nbd.MaxPayload}
	if exchange(socket, proto.AppendOption(proto.Order.AppendUint32(nil, proto.FixedNewstyle), proto.OptStartTLS, nil), greeting+optionReply) &&
		exchange(conn, proto.AppendOption(nil, proto.OptExportName, []byte(volume)), exportInfo) &&
		exchange(conn, proto.Header{Command: proto.CmdDisconnect}.Append(read.Append(read.Append(nil))), replyHead) {
		return conn
	}
	return nil
}

func TestAGoodbyeDoesNotOutlastACredential(t *testing.T) {
	r := newRig(t)
	r.demandTLS()
	r.do("volume create a --size 32MiB --shared")
	expectCutOff := func(why string, conn net.Conn) {
		t.Helper()
		time.Sleep(2 * time.Second) // a read could otherwise end before the hang-up
		if n, _ := io.Copy(io.Discard, conn); n >= unreadBytes {
			t.Errorf("a client whose credential %s took all its replies", why)
		}
	}

	r.do("credential issue client edit1")
	conn := r.partWithRepliesUnread(r.credential(r.Lab.Dir(), "edit1"), "a")
	if conn == nil {
		t.Fatal("the client was not served")
	}
	time.Sleep(time.Second) // for the clean disconnect to be read
	r.do("credential revoke edit1")
	expectCutOff("was revoked", conn)

	ca, err := pki.LoadCA(config.CAPath(r.Lab.Dir()))
	r.must(err)
	var held *pki.Credentials
	r.until("a connection within a credential's short life", func() bool {
		held, err = ca.IssueFor(3*time.Second, cluster.Identity{Name: "edit2", Role: cluster.Client})
		r.must(err)
		conn = r.partWithRepliesUnread(held, "a")
		return conn != nil
	})
	r.until("the credential's end", func() bool { return held.CheckDates() != nil })
	expectCutOff("has expired", conn)
}
