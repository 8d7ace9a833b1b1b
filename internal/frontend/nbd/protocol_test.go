package nbd_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/frontend"
	"causeway/internal/frontend/nbd"
	"causeway/internal/frontend/nbd/proto"
	"causeway/internal/testbed/nbdclient"
	"causeway/internal/testbed/nbdtest"
)

const diskSize = 64 << 20

// rig is a server in virtual time. It is its own backend, to count open exports.
type rig struct {
	nbdtest.Backend
	t      *testing.T
	server *nbd.Server
	pipes  *nbdtest.Pipes
	open   atomic.Int32
}

type countedExport struct {
	frontend.Export
	open *atomic.Int32
}

func (e countedExport) Close(bool) { e.open.Add(-1) }
func (e countedExport) Withdraw()  { e.open.Add(-1) }

func (r *rig) Open(ctx context.Context, name string, client frontend.ClientInfo) (frontend.Export, error) {
	if name == "secret" {
		return nil, frontend.ErrDenied
	}
	export, err := r.Backend.Open(ctx, name, client)
	if err != nil {
		return nil, err
	}
	r.open.Add(1)
	return countedExport{export, &r.open}, nil
}

// withRig also checks that, whatever f did, every export is closed and all memory comes back.
func withRig(t *testing.T, f func(*testing.T, *rig)) {
	synctest.Test(t, func(t *testing.T) {
		r := &rig{t: t, pipes: nbdtest.NewPipes(), Backend: nbdtest.Backend{"a": {Size: diskSize}, "ro": {Size: diskSize, ReadOnly: true}}}
		r.server = &nbd.Server{Backend: r}
		t.Cleanup(func() {
			synctest.Wait() // the backend may still be in Done for one piece of a request that has had its reply
			if r.open.Load() != 0 || !r.server.HasAllMemory() {
				t.Errorf("memory leaked, or %d exports were left open", r.open.Load())
			}
		})
		serve(t, r.server, r.pipes)
		f(t, r)
	})
}

func (r *rig) dial() net.Conn {
	conn, err := r.pipes.Dial(r.t.Context())
	must(r.t, err)
	return conn
}

func (r *rig) client(export string, o nbdclient.Options) *nbdclient.Client {
	c, err := nbdclient.Connect(r.t.Context(), r.dial(), export, o)
	must(r.t, err)
	r.t.Cleanup(c.Close)
	return c
}

// raw is a client that can say anything.
type raw struct {
	net.Conn
	t *testing.T
}

func (r *rig) greet(flags uint32) raw {
	c := raw{r.dial(), r.t}
	c.read(18)
	c.write(proto.Order.AppendUint32(nil, flags))
	return c
}

// opened returns a raw client in the transmission phase.
func (r *rig) opened() raw {
	c := r.greet(proto.FixedNewstyle | proto.NoZeroes)
	c.write(proto.AppendOption(nil, proto.OptExportName, []byte("a")))
	c.read(10)
	return c
}

func (c raw) read(n int) []byte {
	c.t.Helper()
	p := make([]byte, n)
	_, err := io.ReadFull(c, p)
	must(c.t, err)
	return p
}

func (c raw) write(p []byte) {
	c.t.Helper()
	_, err := c.Write(p)
	must(c.t, err)
}

func (c raw) ask(option proto.Option, data []byte) (replies []proto.Reply) {
	c.write(proto.AppendOption(nil, option, data))
	for {
		head := c.read(20)
		c.read(int(proto.Order.Uint32(head[16:])))
		reply := proto.Reply(proto.Order.Uint32(head[12:]))
		if replies = append(replies, reply); reply == proto.RepAck || reply&proto.RepError != 0 {
			return replies
		}
	}
}

func (c raw) wantHangUp(after time.Duration) {
	c.t.Helper()
	start := time.Now()
	if _, err := io.Copy(io.Discard, c); err != nil || time.Since(start) != after {
		c.t.Errorf("the connection ended after %v with %v, want after %v", time.Since(start), err, after)
	}
}

func named(name string, rest ...byte) []byte { return append(proto.AppendString(nil, name), rest...) }

func query(export, q string) []byte { return proto.AppendString(named(export, 0, 0, 0, 1), q) }

func TestOptions(t *testing.T) {
	type replies = []proto.Reply
	ack, invalid := replies{proto.RepAck}, replies{proto.RepErrInvalid}
	info, found := replies{proto.RepInfo, proto.RepInfo, proto.RepAck}, replies{proto.RepMetaContext, proto.RepAck}
	withRig(t, func(t *testing.T, r *rig) {
		c := r.greet(proto.FixedNewstyle)
		for i, step := range []struct {
			option proto.Option
			data   []byte
			want   replies
		}{
			{99, []byte("anything"), replies{proto.RepErrUnsupported}},
			{99, make([]byte, 1<<20), replies{proto.RepErrUnsupported}},
			{proto.OptStartTLS, nil, replies{proto.RepErrPolicy}},
			{proto.OptList, nil, replies{proto.RepServer, proto.RepServer, proto.RepAck}},
			{proto.OptList, []byte{0}, invalid},
			{proto.OptInfo, named("a", 0, 1, 9, 9), info},
			{proto.OptGo, nil, invalid},
			{proto.OptGo, named("a", 0, 2, 0, 3), invalid},
			{proto.OptGo, named("a\x00", 0, 0), invalid},
			{proto.OptGo, []byte{255, 255, 255, 255, 0, 0}, invalid},
			{proto.OptGo, make([]byte, 1<<20), replies{proto.RepErrTooBig}},
			{proto.OptGo, named("b", 0, 0), replies{proto.RepErrUnknown}},
			{proto.OptGo, named("secret", 0, 0), replies{proto.RepErrPolicy}},
			{proto.OptSetMetaContext, query("a", proto.AllocationContext), invalid},
			{proto.OptStructuredReply, []byte{0}, invalid},
			{proto.OptStructuredReply, nil, ack},
			{proto.OptListMetaContext, named("a", 0, 0, 0, 0), found},
			{proto.OptListMetaContext, query("a", "base:"), found},
			{proto.OptSetMetaContext, query("a", "base:"), ack},
			{proto.OptSetMetaContext, named("a", 255, 255, 255, 255), invalid},
			{proto.OptSetMetaContext, query("ro", proto.AllocationContext), found},
			{proto.OptGo, named("a", 0, 0), info},
		} {
			if got := c.ask(step.option, step.data); !slices.Equal(got, step.want) {
				t.Errorf("step %d: option %d got %x, want %x", i, step.option, got, step.want)
			}
		}
		// The context was selected for another export.
		c.write(proto.Header{Command: proto.CmdBlockStatus, Length: 1}.Append(nil))
		if got := nbd.Errno(proto.Order.Uint32(c.read(26)[20:])); got != nbd.EINVAL {
			t.Errorf("block status got %v", got)
		}
	})
}

func TestExportNameIsPaddedForOldClients(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c := r.greet(0)
		c.write(proto.AppendOption(nil, proto.OptExportName, []byte("a")))
		size := proto.Order.Uint64(c.read(134))
		c.write(proto.Header{Command: proto.CmdFlush}.Append(nil))
		if magic := proto.Order.Uint32(c.read(16)); size != diskSize || magic != proto.MagicSimple {
			t.Errorf("size %d, then magic %x", size, magic)
		}
	})
}

func TestBrokenClientsAreDroppedAlone(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		bystander := r.client("a", nbdclient.Options{})
		r.greet(1 << 7).wantHangUp(0)
		r.greet(proto.FixedNewstyle).wantHangUp(30 * time.Second)
		for _, option := range [][]byte{
			make([]byte, 16),
			append(proto.AppendOption(nil, proto.OptGo, nil)[:12], 255, 255, 255, 255),
			proto.AppendOption(nil, proto.OptExportName, []byte("unknown")),
			proto.AppendOption(nil, proto.OptAbort, []byte("ignored")),
		} {
			c := r.greet(proto.FixedNewstyle)
			c.write(option)
			c.wantHangUp(0)
		}
		c := r.opened()
		c.write(make([]byte, proto.HeaderSize))
		c.wantHangUp(0)

		c = r.opened()
		c.write(append(proto.Header{Command: proto.CmdWrite, Length: 4096}.Append(nil), randomBytes(1, 4095)...))
		must(t, c.Close())
		time.Sleep(time.Hour)
		p := make([]byte, 4096)
		must(t, bystander.Read(p, 0))
		if !bytes.Equal(p, make([]byte, 4096)) {
			t.Error("a write that was cut short took effect")
		}
	})
}

func TestBadRequestsGetErrorsAndKeepTheConnection(t *testing.T) {
	type request = nbdclient.Request
	block, huge := make([]byte, 4096), make([]byte, nbd.MaxPayload+1)
	for _, o := range []nbdclient.Options{{}, {Simple: true}} {
		withRig(t, func(t *testing.T, r *rig) {
			clients := map[string]*nbdclient.Client{"a": r.client("a", o), "ro": r.client("ro", o)}
			for i, c := range []struct {
				export string
				request
				want error
			}{
				{"a", request{Command: proto.CmdRead, Offset: diskSize - 4095, Data: block}, nbd.EINVAL},
				{"a", request{Command: proto.CmdRead, Offset: -1, Data: block}, nbd.EINVAL},
				{"a", request{Command: proto.CmdRead, Data: huge}, nbd.EINVAL},
				{"a", request{Command: proto.CmdRead}, nil},
				{"a", request{Command: proto.CmdRead, Flags: proto.FlagFUA, Data: block}, nil},
				{"a", request{Command: proto.CmdWrite, Offset: diskSize, Data: block}, nbd.ENOSPC},
				{"a", request{Command: proto.CmdWrite, Data: huge}, nbd.EINVAL},
				{"a", request{Command: proto.CmdWrite, Flags: proto.FlagNoHole, Data: block}, nbd.EINVAL},
				{"a", request{Command: proto.CmdWrite}, nil},
				{"a", request{Command: proto.CmdTrim, Length: diskSize + 1}, nbd.EINVAL},
				{"a", request{Command: proto.CmdWriteZeroes, Length: diskSize + 1}, nbd.ENOSPC},
				{"a", request{Command: proto.CmdWriteZeroes, Flags: proto.FlagFastZero, Length: diskSize}, nil},
				{"a", request{Command: proto.CmdWriteZeroes, Flags: proto.FlagFastZero | proto.FlagNoHole, Length: 1}, nbd.ENOTSUP},
				{"a", request{Command: proto.CmdBlockStatus}, nbd.EINVAL},
				{"a", request{Command: 5, Length: 1}, nbd.EINVAL},
				{"a", request{Command: proto.CmdFlush}, nil},
				{"ro", request{Command: proto.CmdWrite, Data: block}, nbd.EPERM},
				{"ro", request{Command: proto.CmdTrim, Length: 1}, nbd.EPERM},
				{"ro", request{Command: proto.CmdWriteZeroes, Length: 1}, nbd.EPERM},
				{"ro", request{Command: proto.CmdRead, Data: block}, nil},
			} {
				if err := clients[c.export].Do(&c.request); !errors.Is(err, c.want) {
					t.Errorf("case %d with %+v: got %v, want %v", i, o, err, c.want)
				}
			}
		})
	}
}

func TestBlockStatus(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		c := r.client("a", nbdclient.Options{})
		must(t, c.Write(randomBytes(1, 8192), 8192))
		want := []frontend.Extent{{Length: 8092, Hole: true}, {Length: 8192}, {Length: 3716, Hole: true}}
		got, err := c.Status(100, 20000)
		one := nbdclient.Request{Command: proto.CmdBlockStatus, Flags: proto.FlagReqOne, Offset: 100, Length: 20000}
		must(t, errors.Join(err, c.Do(&one)))
		if !slices.Equal(got, want) || !slices.Equal(one.Extents, want[:1]) {
			t.Errorf("got %v and %v, want %v and its first", got, one.Extents, want)
		}
	})
}

func TestAskingForOneExtentAtATimeMapsLittleMore(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		const blocks = 200
		c, disk := r.client("a", nbdclient.Options{}), r.Backend["a"]
		for i := range int64(blocks) {
			must(t, c.Write(randomBytes(1, 4096), i*8192))
		}
		var asked, far int
		disk.Intercept = func(q *frontend.Request) {
			if q.Length > 128<<10 {
				far++
			}
			disk.Serve(q)
		}
		for at := int64(0); at < diskSize; asked++ {
			one := nbdclient.Request{Command: proto.CmdBlockStatus, Flags: proto.FlagReqOne, Offset: at, Length: diskSize - at}
			must(t, c.Do(&one))
			e := one.Extents[0]
			if written := at < blocks*8192 && at%8192 == 0; e.Hole == written || e.Length != 4096 && at < blocks*8192-4096 {
				t.Fatalf("at %d is %+v", at, e)
			}
			at += e.Length
		}
		if asked > 2*blocks+4 || far > 5 {
			t.Errorf("it took %d questions, of which %d looked far", asked, far)
		}
	})
}

func TestZeroingWithoutHolesFailsIfAnyPieceDoes(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		disk := r.Backend["a"]
		disk.Intercept = func(q *frontend.Request) {
			if q.Offset == 1<<20 {
				q.Done(frontend.NoSpace)
			} else {
				disk.Serve(q)
			}
		}
		zero := nbdclient.Request{Command: proto.CmdWriteZeroes, Flags: proto.FlagNoHole, Offset: 1, Length: 3 << 20}
		if err := r.client("a", nbdclient.Options{}).Do(&zero); !errors.Is(err, nbd.ENOSPC) {
			t.Errorf("got %v", err)
		}
	})
}

func TestGoodbyeClosesTheExportAtOnceAndStillAnswers(t *testing.T) {
	withRig(t, func(t *testing.T, r *rig) {
		disk := r.Backend["a"]
		disk.Intercept = func(q *frontend.Request) {
			time.AfterFunc(time.Duration(q.Offset)*time.Second, func() { disk.Serve(q) })
		}
		c := r.opened()
		var b []byte
		for _, seconds := range []uint64{2, 40, 1} {
			b = proto.Header{Command: proto.CmdTrim, Cookie: seconds, Offset: seconds, Length: 1}.Append(b)
		}
		c.write(proto.Header{Command: proto.CmdDisconnect}.Append(b))
		synctest.Wait()
		if r.open.Load() != 0 {
			t.Error("the export is still open")
		}
		for _, want := range []uint64{1, 2, 40} {
			if cookie := proto.Order.Uint64(c.read(16)[8:]); cookie != want {
				t.Errorf("got cookie %d, want %d", cookie, want)
			}
		}
		c.wantHangUp(0)
	})
}

func TestAdmit(t *testing.T) {
	for _, allowed := range []bool{true, false} {
		admit := func(a netip.Addr) bool { return allowed && a == netip.MustParseAddr("127.0.0.1") }
		addr := serveTCP(t, &nbd.Server{Backend: nbdtest.Backend{"a": {}}, Admit: admit})
		c, err := nbdclient.Dial(t.Context(), "tcp", addr, "a")
		if (err == nil) != allowed {
			t.Errorf("allowed is %v, but got %v", allowed, err)
		}
		if err == nil {
			c.Close()
		}
	}
}

// FuzzSession sends anything after the greeting. The server must not panic,
// leak or stop serving others.
func FuzzSession(f *testing.F) {
	opening := proto.AppendOption(nil, proto.OptStructuredReply, nil)
	opening = proto.AppendOption(opening, proto.OptSetMetaContext, query("a", proto.AllocationContext))
	opening = proto.AppendOption(opening, proto.OptGo, named("a", 0, 0))
	for command := range proto.Command(9) {
		request := append(proto.Header{Command: command, Offset: 4090, Length: 8}.Append(nil), "12345678"...)
		f.Add(slices.Concat(opening, request))
		f.Add(slices.Concat(proto.AppendOption(nil, proto.Option(command), []byte("a")), request))
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		withRig(t, func(t *testing.T, r *rig) {
			c := r.greet(proto.FixedNewstyle)
			go func() { _, _ = io.Copy(io.Discard, c) }()
			_, _ = c.Write(input) // the server may hang up
			synctest.Wait()
			must(t, c.Close())
			must(t, r.client("a", nbdclient.Options{}).Write([]byte("still here"), 0))
		})
	})
}
