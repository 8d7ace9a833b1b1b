package e2e

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"causeway/internal/base/buf"
	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/cluster/writers"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/chaos"
	"causeway/internal/testbed/lab"
	"causeway/internal/transport/link"
)

// pipeTo names the variable that makes the test binary a pipe between its
// standard streams and an address. That is how a test dials inside its lab.
const pipeTo = "CAUSEWAY_E2E_PIPE_TO"

func pipe(addr string) int {
	conn, err := net.Dial("tcp", addr)
	if err != nil {
		return 1
	}
	ended := make(chan struct{}, 2)
	go func() { _, _ = io.Copy(conn, os.Stdin); ended <- struct{}{} }()
	go func() { _, _ = io.Copy(os.Stdout, conn); ended <- struct{}{} }()
	<-ended
	return 0
}

// inside is a link.Network in the network namespace of a lab's process.
type inside struct{ pid int }

func (n inside) Dial(_ context.Context, addr string) (net.Conn, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	pair, err := syscall.Socketpair(syscall.AF_UNIX, syscall.SOCK_STREAM|syscall.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, err
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "pipe"), os.NewFile(uintptr(pair[1]), "pipe")
	defer func() { _, _ = ours.Close(), theirs.Close() }()
	cmd := exec.Command("nsenter", "--target", strconv.Itoa(n.pid), "--user", "--net", "--preserve-credentials", self)
	cmd.Env, cmd.Stdin, cmd.Stdout, cmd.Stderr = append(os.Environ(), pipeTo+"="+addr), theirs, theirs, os.Stderr
	if err := cmd.Start(); err != nil {
		return nil, err
	}
	go func() { _ = cmd.Wait() }()
	return net.FileConn(ours)
}

// stubborn takes a killed gateway's place and credential, and keeps whatever epoch the test gives it.
type stubborn struct {
	*rig
	links *link.Node
	unit  cluster.UnitID
	seq   uint64
}

func (r *rig) replaceGateway(name string) *stubborn {
	r.must(r.Lab.Kill(name))
	credentials, err := pki.Load(config.CredentialPath(r.Lab.Dir(), name))
	r.must(err)
	g := &stubborn{rig: r, unit: r.unitID("v", 0), links: link.New(link.Config{
		Self: credentials.Identity(), Network: inside{r.node("m1").PID}, Security: link.TLS(credentials), Log: slog.New(slog.DiscardHandler),
	})}
	r.Cleanup(g.links.Close)
	nodes, err := r.Admin.Nodes(r.Context())
	r.must(err)
	for _, n := range nodes {
		if n.Role == cluster.Server {
			g.links.Learn(cluster.Address{Identity: cluster.Identity{Name: n.Name, Role: n.Role}, Rack: n.Rack, Addr: n.Addr})
		}
	}
	return g
}

// write sends one write of the block at an index, and returns the server's first answer that is not "busy".
func (g *stubborn) write(server string, epoch cluster.Epoch, label string, block int) (code wire.Code) {
	g.seq++
	request := wire.IO{
		Op: wire.Write, Unit: g.unit, Epoch: epoch, Offset: int64(block) * cluster.BlockSize, Length: cluster.BlockSize,
		Writer: writers.Stamp{Generation: 1 << 30, Seq: g.seq, LowWater: g.seq},
	}
	g.until("an answer from "+server, func() bool {
		answer := make(chan wire.Code, 1)
		g.links.Peer(server, link.Main).Call(wire.KindIO, request.Append(nil), buf.Buf{B: stamp(label, block)},
			func(code wire.Code, _ []byte, _ buf.Buf) { answer <- code })
		select {
		case code = <-answer:
		case <-time.After(patience):
			g.Fatalf("%s did not answer", server)
		}
		return code != wire.Busy
	})
	return code
}

// expectBlocks checks the first blocks of "v" through a gateway, and on the disk of each current copy.
func (r *rig) expectBlocks(want []byte) {
	r.Helper()
	got := make([]byte, len(want))
	if r.must(r.connect(0, "v").Read(got, 0)); !bytes.Equal(got, want) {
		r.Fatalf("a client reads %.32q, %.32q", got, got[cluster.BlockSize:])
	}
	r.must(r.target.InspectDisks(func(disks chaos.Disks) error {
		u := r.units("v")[0]
		if u.Degraded {
			u.Copies = u.Copies[:1]
		}
		for _, server := range u.Copies {
			if err := disks[server].Read(r.unitID("v", 0), 0, got); err != nil || !bytes.Equal(got, want) {
				return fmt.Errorf("the disk of %s holds %.32q, %.32q (read error: %v)", server, got, got[cluster.BlockSize:], err)
			}
		}
		return nil
	}))
}

func newFencingRig(t *testing.T) *rig {
	r := newRig(t, "nsenter")
	r.needCuts()
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20, Shared: true})
	r.must(r.connect(0, "v").Write(slices.Concat(stamp("client", 0), stamp("client", 1)), 0))
	return r
}

func TestP3GatewayWithAnOldEpochNeverWrites(t *testing.T) {
	r := newFencingRig(t)
	g := r.replaceGateway("g3")
	// With the epoch in force it does write, so nothing else explains the refusals below.
	var old admin.Unit
	r.until("a write under the current epoch", func() bool {
		old = r.units("v")[0]
		return !old.Degraded && g.write(old.Copies[0], old.Epoch, "current", 1) == wire.OK
	})
	refused := func(servers ...string) {
		for _, server := range servers {
			if code := g.write(server, old.Epoch, "stale", 0); code != wire.Stale {
				t.Errorf("%s answered a write of epoch %d with %q", server, old.Epoch, code)
			}
		}
		r.expectBlocks(slices.Concat(stamp("client", 0), stamp("current", 1)))
	}

	r.must(r.Lab.Kill(old.Copies[0]))
	r.must(r.connect(0, "v").Write(stamp("client", 0), 0)) // once this is acknowledged, a newer epoch is in force
	refused(old.Copies[1])

	r.restart(old.Copies[0])
	r.await("two copies", func(s admin.Status) bool { return s.Units.Degraded == 0 })
	refused(old.Copies...)

	g.links.Close()
	r.restart("g3") // copies that all restart wait for every gateway's answer
	r.must(r.Lab.Kill("servers"))
	r.restart("servers")
	r.expectBlocks(slices.Concat(stamp("client", 0), stamp("current", 1)))
	used := g.seq
	g = r.replaceGateway("g3")
	g.seq = used // or its next write could pass for a duplicate
	refused(old.Copies...)
}

func TestP3FencedGatewayNeverWrites(t *testing.T) {
	r := newFencingRig(t)
	r.must(r.Lab.Cut("servers", "g3", lab.Fault{}))
	r.await("g3's fence to be in force", func(s admin.Status) bool {
		return slices.Contains(s.FencedGateways, "g3") && len(s.PendingFences) == 0
	})
	g := r.replaceGateway("g3")
	r.must(r.Lab.HealAll())
	u := r.units("v")[0]
	for _, server := range u.Copies {
		if code := g.write(server, u.Epoch, "fenced", 0); code != wire.Fenced {
			t.Fatalf("%s answered a fenced gateway's write with %q", server, code) // a secondary would only go on saying "busy"
		}
	}
	r.expectBlocks(slices.Concat(stamp("client", 0), stamp("client", 1)))
}
