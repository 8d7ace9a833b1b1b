package manager

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"causeway/internal/base/buf"
	"causeway/internal/base/disk"
	"causeway/internal/base/wait"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/cluster/wire"
	"causeway/internal/control/consensus"
	"causeway/internal/control/placement"
	"causeway/internal/transport/link"
)

const (
	loadGateways, loadVolumes, loadUnits = 120, 9000, 44
	loadWarmUp, loadLasts                = 2 * time.Second, 5 * time.Second
	// loadVariable gives the gateways' process its roundLoad.
	loadVariable = "CAUSEWAY_ROUND_LOAD"
)

// roundLoad is what all the gateways together send one manager in a second.
type roundLoad struct {
	Rounds, Asks, Tells int
	Authority           string
	Manager             cluster.Address
	// Born has each volume's epoch.
	Born []cluster.Epoch
}

// BenchmarkRounds loads one manager as the fleet's 120 gateways would, over TLS on loopback, from another process. The manager
// has 396,000 units, and applies their floors as a leader does, but writes no log. Each case runs once, whatever -benchtime says.
func BenchmarkRounds(b *testing.B) {
	if given := os.Getenv(loadVariable); given != "" {
		var load roundLoad
		check(b, json.Unmarshal([]byte(given), &load))
		load.send(b)
		return
	}
	for _, c := range []struct {
		name string
		load roundLoad
	}{
		{"owners", roundLoad{Rounds: 50_000, Tells: 270_000}},
		{"every request asks", roundLoad{Rounds: 50_000, Asks: 900_000, Tells: 270_000}},
		{"ten times the owners", roundLoad{Rounds: 50_000, Tells: 2_700_000}},
		{"owners in fewer rounds", roundLoad{Rounds: 12_500, Tells: 270_000}},
	} {
		b.Run(c.name, c.load.measure)
	}
}

func check(tb testing.TB, err error) {
	tb.Helper()
	if err != nil {
		tb.Fatal(err)
	}
}

// noNetwork keeps a manager from calling the nodes that only its state has.
type noNetwork struct{}

func (noNetwork) Dial(context.Context, string) (net.Conn, error) { return nil, syscall.ENETUNREACH }

func loadLink(tb testing.TB, ca *pki.CA, id cluster.Identity, network link.Network) *link.Node {
	credentials, err := ca.Issue(id)
	check(tb, err)
	l := link.New(link.Config{Self: id, Network: network, Security: link.TLS(credentials), Log: slog.New(slog.DiscardHandler)})
	tb.Cleanup(l.Close)
	return l
}

// startManager starts one that only answers rounds. Its peers never come, so the benchmark alone changes its state.
func (load *roundLoad) startManager(b *testing.B) *Manager {
	ca, err := pki.NewCA()
	check(b, err)
	load.Authority = filepath.Join(b.TempDir(), "ca")
	check(b, ca.Save(load.Authority))
	port, err := net.Listen("tcp", "127.0.0.1:0")
	check(b, err)
	managers := []cluster.Address{addressOf("m1", cluster.Manager), addressOf("m2", cluster.Manager), addressOf("m3", cluster.Manager)}
	managers[0].Addr = port.Addr().String()
	load.Manager = managers[0]
	l := loadLink(b, ca, load.Manager.Identity, noNetwork{})
	l.Serve(port)
	m := newManager(Config{Link: l})
	go m.writeReceipts(b.Context())
	m.log, err = consensus.Start(consensus.Config{Link: l, Self: load.Manager, Managers: managers, FS: disk.NewMem(1),
		Log: slog.New(slog.DiscardHandler), Machine: machine{m}, Lead: m.lead})
	check(b, err)
	b.Cleanup(m.log.Close)
	l.Handle(wire.KindRound, m.answerRound)

	m.stateMu.Lock()
	defer m.stateMu.Unlock()
	m.state.Apply(&placement.Command{Init: &placement.Init{Cluster: 1}})
	for i := 1; i <= 400+loadGateways; i++ {
		a := addressOf(fmt.Sprint("g", i), cluster.Gateway)
		if i > loadGateways {
			a = serverAddress(i)
		}
		m.state.Apply(&placement.Command{Join: &placement.Join{From: a.Identity, Join: wire.Join{Rack: a.Rack, Boot: 1, Capacity: 1 << 50}}})
	}
	load.Born = nil
	for i := range loadVolumes {
		create := &placement.Command{CreateVolume: &placement.CreateVolume{Name: fmt.Sprint("v", i), Size: loadUnits << 30, UnitSize: 1 << 30}}
		create.Placed = m.state.NewAllocator(nil).Place(create)
		m.state.Apply(create)
		load.Born = append(load.Born, m.state.Epoch())
	}
	return m
}

// applyFloors does a leader's work on the floors until ctx ends.
func applyFloors(ctx context.Context, b *testing.B, m *Manager) {
	for index := uint64(1); wait.Sleep(ctx, floorsEvery); {
		for floors := range slices.Chunk(m.unloggedFloors(), floorsPerEntry) {
			if _, err := (machine{m}).Apply(index, (&placement.Command{Floors: floors}).Encode()); err != nil {
				b.Error(err)
			}
			m.floors.remove(floors)
			index++
		}
	}
}

// roundResult is what the gateways have seen.
type roundResult struct {
	Rounds, Receipts int
	// Waits has the median, the 99th and 99.9th percentiles and the longest.
	Waits [4]time.Duration
}

func (load roundLoad) measure(b *testing.B) {
	m := load.startManager(b)
	ctx, cancel := context.WithCancel(b.Context())
	var leading sync.WaitGroup
	leading.Go(func() { applyFloors(ctx, b, m) })
	defer leading.Wait()
	defer cancel()
	runtime.GC()

	given, err := json.Marshal(load)
	check(b, err)
	gateways := exec.CommandContext(ctx, os.Args[0], "-test.run=^$", "-test.bench=^BenchmarkRounds$", "-test.benchtime=1x")
	gateways.Env = append(os.Environ(), loadVariable+"="+string(given))
	out, err := gateways.StderrPipe()
	check(b, err)
	check(b, gateways.Start())
	lines := bufio.NewScanner(out)
	lines.Scan() // the warm-up is over
	cpu, stolen := usedTime(b)
	lines.Scan()
	cpuAfter, stolenAfter := usedTime(b)
	var r roundResult
	if err := json.Unmarshal(lines.Bytes(), &r); err != nil {
		b.Fatalf("the gateways said %q", lines.Text())
	}
	check(b, gateways.Wait())

	b.ReportMetric(0, "ns/op")
	b.ReportMetric(float64(r.Rounds)/loadLasts.Seconds(), "rounds/s")
	b.ReportMetric(float64(r.Receipts)/loadLasts.Seconds(), "receipts/s")
	b.ReportMetric(float64(cpuAfter-cpu)/float64(loadLasts), "cores")
	b.ReportMetric(stolenAfter-stolen, "stolen-s")
	for i, name := range []string{"p50-ms", "p99-ms", "p99.9-ms", "max-ms"} {
		b.ReportMetric(r.Waits[i].Seconds()*1000, name)
	}
}

// usedTime returns this process's CPU time, and the seconds that the host has stolen from the machine.
func usedTime(b *testing.B) (cpu time.Duration, stolen float64) {
	var usage syscall.Rusage
	check(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	proc, err := procfs.NewDefaultFS()
	check(b, err)
	stat, err := proc.Stat()
	check(b, err)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano()), stat.CPUTotal.Steal
}

// send is the gateways' process.
func (load *roundLoad) send(b *testing.B) {
	ca, err := pki.LoadCA(load.Authority)
	check(b, err)
	gateways := make([]*loadGateway, loadGateways)
	for i := range gateways {
		l := loadLink(b, ca, cluster.Identity{Name: fmt.Sprint("g", i+1), Role: cluster.Gateway}, link.TCP{})
		l.Learn(load.Manager)
		random := rand.New(rand.NewPCG(uint64(i), 1))
		gateways[i] = &loadGateway{load: load, index: i, manager: l.Peer(load.Manager.Name, link.Main), random: random,
			busiest: rand.NewZipf(random, 1.1, 4, loadVolumes/loadGateways-1), seqs: make([]uint64, loadVolumes/loadGateways*loadUnits)}
		gateways[i].manager.Reach(b.Context())
	}
	from := time.Now().Add(loadWarmUp)
	time.AfterFunc(loadWarmUp, func() { fmt.Fprintln(os.Stderr) })
	var running sync.WaitGroup
	for _, g := range gateways {
		running.Go(func() { g.run(from, from.Add(loadLasts)) })
	}
	running.Wait()
	var r roundResult
	var waits []time.Duration
	for _, g := range gateways {
		r.Receipts, waits = r.Receipts+g.receipts, append(waits, g.waits...)
	}
	slices.Sort(waits)
	r.Rounds = len(waits)
	for i, share := range []float64{0.5, 0.99, 0.999, 1} {
		r.Waits[i] = waits[int(share*float64(len(waits)-1))]
	}
	check(b, json.NewEncoder(os.Stderr).Encode(r))
}

// loadGateway has one round in flight. That carries all that has come since the last, so a slow manager gets fewer and larger ones.
type loadGateway struct {
	load    *roundLoad
	index   int
	manager *link.Peer
	random  *rand.Rand
	busiest *rand.Zipf // draws one of its volumes
	seqs    []uint64   // of its units

	receipts int
	waits    []time.Duration
}

func (g *loadGateway) run(from, until time.Time) {
	gap := time.Second * loadGateways / time.Duration(g.load.Rounds)
	began := time.Now().Add(gap * time.Duration(g.index) / loadGateways)
	var asks, tells int
	var question wire.Round
	var want []uint64
	var header []byte
	var answer wire.RoundReply
	answered := make(chan bool)
	for due := began; time.Now().Before(until); due = due.Add(gap) {
		time.Sleep(time.Until(due))
		share := time.Since(began).Seconds() / loadGateways
		question.Receipts, want = question.Receipts[:0], want[:0]
		for ; asks < int(share*float64(g.load.Asks)); asks++ {
			question.Receipts, want = g.add(question.Receipts, want, false)
		}
		for ; tells < int(share*float64(g.load.Tells)); tells++ {
			question.Receipts, want = g.add(question.Receipts, want, true)
		}
		header = question.Append(header[:0])
		sent := time.Now()
		g.manager.Call(wire.KindRound, header, buf.Buf{}, func(code wire.Code, header []byte, _ buf.Buf) {
			answered <- code == wire.OK && answer.Parse(header, len(want)) == wire.OK
		})
		isRight := func(kept wire.KeptReceipt, seq uint64) bool { return !kept.Refused && kept.Receipt.Head.Seq == seq }
		if !<-answered || !slices.EqualFunc(answer.Kept, want, isRight) {
			panic("a round got a wrong answer")
		}
		if sent.After(from) {
			g.receipts, g.waits = g.receipts+len(want), append(g.waits, time.Since(sent))
		}
	}
}

// add draws a unit, and notes the Seq that the manager should have for it.
func (g *loadGateway) add(receipts []wire.UnitReceipt, want []uint64, tells bool) ([]wire.UnitReceipt, []uint64) {
	own, unit := int(g.busiest.Uint64()), g.random.IntN(loadUnits)
	volume, seq := own*loadGateways+g.index, &g.seqs[own*loadUnits+unit]
	r, born := wire.UnitReceipt{Unit: cluster.UnitOf(cluster.VolumeID(volume+1), unit)}, g.load.Born[volume]
	want = append(want, *seq)
	if tells {
		*seq++
		r.Receipt = wire.Receipt{Head: cluster.Head{Epoch: born, Seq: *seq}, Since: born, Tag: g.random.Uint64()}
	}
	return append(receipts, r), want
}
