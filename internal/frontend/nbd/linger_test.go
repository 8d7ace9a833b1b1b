package nbd_test

import (
	"testing"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd/proto"
)

func TestALongBacklogBeforeAGoodbyeIsAnsweredWhileItMoves(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		disk := r.Backend["a"]
		disk.Intercept = func(q *frontend.Request) {
			time.AfterFunc(time.Duration(q.Offset)*time.Second, func() { disk.Serve(q) })
		}
		c, due := r.opened(), []uint64{20, 40, 60, 80}
		var b []byte
		for _, seconds := range due {
			b = proto.Header{Command: proto.CmdTrim, Cookie: seconds, Offset: seconds, Length: 1}.Append(b)
		}
		c.write(proto.Header{Command: proto.CmdDisconnect}.Append(b))
		for _, want := range due {
			if cookie := proto.Order.Uint64(c.read(16)[8:]); cookie != want {
				t.Errorf("got cookie %d, want %d", cookie, want)
			}
		}
		c.wantHangUp(0)
	})
}

func TestASlowReaderGetsEveryReplyAfterItsGoodbye(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const requests, size = 60, 1 << 20
		c := r.opened()
		var b []byte
		for cookie := range uint64(requests) {
			b = proto.Header{Command: proto.CmdRead, Cookie: cookie, Length: size}.Append(b)
		}
		c.write(proto.Header{Command: proto.CmdDisconnect}.Append(b))
		for range requests {
			time.Sleep(time.Second)
			c.read(16 + size)
		}
		c.wantHangUp(0)
	})
}

func TestAReaderOfAnyPaceGetsEveryReplyAfterItsGoodbye(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const size, sip = 4 << 20, 16 << 10
		c := r.opened()
		c.write(proto.Header{Command: proto.CmdDisconnect}.Append(proto.Header{Command: proto.CmdRead, Length: size}.Append(nil)))
		c.read(16)
		for range size / sip {
			time.Sleep(time.Second)
			c.read(sip)
		}
		c.wantHangUp(0)
	})
}
