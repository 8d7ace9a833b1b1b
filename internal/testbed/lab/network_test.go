package lab

import (
	"fmt"
	"io"
	"net/http"
	"reflect"
	"strings"
	"sync"
	"testing"
	"time"

	"causeway/internal/cluster"
)

// udpHeaders is what IP and UDP add to a datagram.
const udpHeaders = 28

type network struct {
	*Lab
	t     *testing.T
	nodes map[string]Node
}

func upNetwork(t *testing.T) network {
	t.Parallel()
	return networkOf(t, Options{Dir: t.TempDir()})
}

func networkOf(t *testing.T, o Options) network {
	n := network{up(t, o), t, map[string]Node{}}
	info, err := n.Info()
	check(t, err)
	if info.NoCuts != "" {
		t.Skip(info.NoCuts)
	}
	for _, node := range info.Nodes {
		n.nodes[node.Name] = node
	}
	return n
}

func (n network) get(node, path string) string {
	n.t.Helper()
	a, err := http.Get("http://" + n.nodes[node].Health + path)
	check(n.t, err)
	defer func() { _ = a.Body.Close() }()
	text, err := io.ReadAll(a.Body)
	check(n.t, err)
	return string(text)
}

func (n network) delivers(from, to string, packetSize int) bool {
	n.t.Helper()
	if got := n.get(from, fmt.Sprintf("/send?to=%s&bytes=%d", n.nodes[to].IP, packetSize-udpHeaders)); got != "<nil>" {
		n.t.Fatalf("%s was told of the cut: %s", from, got)
	}
	for range 3 { // a busy kernel may defer delivery for a moment
		if n.get(to, "/take") == "true" {
			return true
		}
		time.Sleep(5 * time.Millisecond)
	}
	return false
}

func (n network) expect(want bool, links ...string) {
	n.t.Helper()
	for _, link := range links {
		if from, to, _ := strings.Cut(link, ">"); n.delivers(from, to, 100) != want {
			n.t.Errorf("%s delivers: %v, want %v", link, !want, want)
		}
	}
}

func (n network) stream(from, to string, bytes int) string {
	return n.get(from, fmt.Sprintf("/stream?to=%s&bytes=%d", n.nodes[to].IP, bytes))
}

func TestCutAndHeal(t *testing.T) {
	n := upNetwork(t)
	check(t, n.Cut("r1", "g1-2", Fault{}))
	check(t, n.Cut("m1", "m2", Fault{OneWay: true}))
	n.expect(false, "s1>g1", "g1>s1", "s4>g2", "m1>m2")
	n.expect(true, "s1>g3", "s2>g1", "s1>s4", "m2>m1")

	check(t, n.Heal("g1", "s1"))
	n.expect(true, "s1>g1", "g1>s1")
	n.expect(false, "s1>g2", "s4>g1")
	info, err := n.Info()
	check(t, err)
	want := []Cut{{Links: []Pair{{"m1", "m2"}, {"s1", "g2"}, {"s4", "g1-2"}, {"g1", "s4"}, {"g2", "s1,s4"}}}}
	if !reflect.DeepEqual(info.Cuts, want) {
		t.Errorf("cuts are %v, want %v", info.Cuts, want)
	}
	check(t, n.HealAll())
	n.expect(true, "s1>g2", "s4>g1", "m1>m2")
}

func TestGreyCuts(t *testing.T) {
	n := upNetwork(t)
	check(t, n.Cut("s1", "g1", Fault{MinBytes: 1400}))
	if !n.delivers("s1", "g1", 1400) || n.delivers("s1", "g1", 1401) || n.delivers("g1", "s1", 9000) {
		t.Error("--min-bytes 1400 must drop exactly the packets over 1400 bytes")
	}

	check(t, n.Cut("s2", "g2", Fault{Loss: 25}))
	lost := 0
	for range 400 {
		if !n.delivers("s2", "g2", 100) {
			lost++
		}
	}
	if lost < 50 || lost > 150 { // nearly six standard deviations
		t.Errorf("25%% loss dropped %d of 400", lost)
	}

	check(t, n.Cut("s3", "g3", Fault{Reject: true}))
	if got := n.stream("g3", "s3", 1); !strings.Contains(got, "refused") {
		t.Errorf("a rejected dial gave %s", got)
	}

	check(t, n.Cut("s4", "g3", Fault{Down: 150 * time.Millisecond, Up: 150 * time.Millisecond}))
	for _, want := range []bool{false, true, false, true} {
		eventually(t, fmt.Sprint("the flapping link to deliver: ", want), func() bool { return n.delivers("s4", "g3", 100) == want })
	}
	check(t, n.HealAll())
	for range 20 {
		n.expect(true, "s4>g3", "s2>g2")
		time.Sleep(20 * time.Millisecond)
	}
}

func TestThrottleCapsBothWays(t *testing.T) {
	n := upNetwork(t)
	check(t, n.Throttle("s1", 1<<20))
	check(t, n.Throttle("s1", 4<<20))
	for _, link := range []Pair{{"s1", "g1"}, {"g1", "s1"}} {
		start := time.Now()
		if got := n.stream(link[0], link[1], 2<<20); got != "<nil>" {
			t.Fatal(got)
		}
		if took := time.Since(start); took < 400*time.Millisecond {
			t.Errorf("%v carried 2 MiB in %v under a cap of 4 MiB/s", link, took)
		} else {
			t.Log(link, took)
		}
	}
	check(t, n.Throttle("all", 0))
	check(t, n.Throttle("servers", 1<<30))
	if got := n.stream("s1", "s2", 2<<20); got != "<nil>" {
		t.Error(got)
	}
}

func TestThrottleCapsBothWaysOnEveryDeviceOfALargeLab(t *testing.T) {
	t.Parallel()
	n := networkOf(t, Options{Dir: t.TempDir(), Servers: crowd})
	check(t, n.Throttle("servers", 4<<20))
	var streams sync.WaitGroup
	for i := range crowd {
		server := fmt.Sprint("s", i+1)
		streams.Go(func() {
			for _, link := range []Pair{{server, "g1"}, {"g1", server}} {
				start := time.Now()
				got := n.stream(link[0], link[1], 2<<20)
				if took := time.Since(start); got != "<nil>" || took < 400*time.Millisecond {
					t.Errorf("%v carried 2 MiB in %v under a cap of 4 MiB/s: %s", link, took, got)
				}
			}
		})
	}
	streams.Wait()
	check(t, n.Throttle("all", 0))
	check(t, n.Throttle("servers", 1<<30))
}

func TestRefusedFaultsChangeNothing(t *testing.T) {
	n := upNetwork(t)
	for want, err := range map[string]error{
		"no s9":        n.Cut("s1,s9", "g1", Fault{}),
		"itself":       n.Cut("s1", "s1", Fault{}),
		"up to 100":    n.Cut("s1", "g1", Fault{Loss: 101}),
		"no packet":    n.Cut("s1", "g1", Fault{MinBytes: 1 << 20}),
		"longer times": n.Cut("s1", "g1", Fault{Down: time.Second}),
		"64KiB/s":      n.Throttle("s1", 10),
	} {
		wantError(t, err, want)
	}
	n.expect(true, "s1>g1")
}

func TestCutOfManyBatches(t *testing.T) {
	t.Parallel()
	n := networkOf(t, Options{Dir: t.TempDir(), Servers: 80})
	check(t, n.Cut("all", "all", Fault{})) // 7,310 flows
	n.expect(false, "s1>s80", "g3>m1", "s40>g2")
	check(t, n.Heal("s1-40", "all"))
	n.expect(true, "s1>s80", "s40>g2")
	n.expect(false, "g3>m1", "s41>g2")
}

func TestAMachinesServersShareItsNameAndItsPort(t *testing.T) {
	t.Parallel()
	n := networkOf(t, Options{Dir: t.TempDir(), Servers: 8, Disks: 2})
	check(t, n.Cut("h1,h4", "g2", Fault{}))
	n.expect(false, "s1>g2", "s4>g2", "s7>g2", "s8>g2")
	n.expect(true, "s2>g2")

	check(t, n.Throttle("s1", 4<<20))
	start := time.Now()
	if got := n.stream("s4", "g1", 2<<20); got != "<nil>" || time.Since(start) < 400*time.Millisecond {
		t.Errorf("behind a port of 4 MiB/s, s4 sent 2 MiB in %v: %s", time.Since(start), got)
	}
	check(t, n.Throttle("h1", minRate))
	start = time.Now()
	if got := n.stream("s4", "s1", 4<<20); got != "<nil>" || time.Since(start) > 30*time.Second {
		t.Errorf("within the machine, 4 MiB took %v: %s", time.Since(start), got)
	}

	_, err := n.AddOn(cluster.Server, "r1", "h2")
	wantError(t, err, "h2 is in rack r2")
	added, err := n.AddOn(cluster.Server, "", "h1")
	if err != nil || added.Rack != "r1" || added.Throttle != minRate {
		t.Errorf("got %+v, %v", added, err)
	}
}
