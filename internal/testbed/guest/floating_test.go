//go:build guest

package guest

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"
)

// insideVariable has the program's path in the test that runs again in namespaces of its own.
const insideVariable = "CAUSEWAY_FLOATING_PROGRAM"

// TestOpenISCSISurvivesItsGateway follows "Survive a gateway" in docs/iscsi.md, with real keepalived and a network namespace for each
// machine. A guest writes to ext4 while its gateway is drained, killed, paused, cut off and unplugged. It logs each stall.
func TestOpenISCSISurvivesItsGateway(t *testing.T) {
	needTools(t)
	if _, err := exec.LookPath("keepalived"); err != nil {
		t.Skip("needs keepalived (Debian: keepalived)")
	}
	t.Parallel()
	if os.Getenv(insideVariable) == "" {
		runInNamespaces(t)
		return
	}
	s := newSite(t)
	w := newMachine(t, "edit1", debian(t), "")
	w.roams = true
	w.switchOn()
	run(t, "cp", filepath.Join(filepath.Dir(s.program), "stall"), w.shared)
	s.start()
	s.startFloating()
	w.awaitBoot()
	w.sh("ip route add default via 10.255.0.1", "echo InitiatorName=iqn.1993-08.org.debian:edit1 >/etc/iscsi/initiatorname.iscsi",
		appendTo("/etc/iscsi/iscsid.conf", s.block("failover")), "systemctl restart iscsid",
		// Discovery at the gateway's fixed address must lead to its floating one.
		"until iscsiadm -m discovery -t sendtargets -p "+siteIP["g1"]+" | grep 172.16.2.101: && "+
			"[[ $(iscsiadm -m node -T "+siteTarget+") == *'noop_out_interval = 1'* ]]; do sleep 1; done",
		"iscsiadm -m node -T "+siteTarget+" --login", "until [[ -b /dev/sda ]]; do sleep 0.1; done",
		"mkfs.ext4 -q /dev/sda", "mount -o errors=remount-ro /dev/sda /mnt", "head -c 4096 /dev/zero >/mnt/block")

	for _, fault := range s.faults() {
		gateway := s.sessionHolder()
		stall := s.stallDuring(w, func() {
			fault.begin(gateway)
			s.await("the session has moved", func() bool { return s.hasSession(other(gateway)) })
			w.sh("head -c 1M /dev/urandom >/mnt/" + fault.name + " && sync && (cd /mnt && sha256sum " + fault.name + " >>/root/sums)")
		})
		back := s.stallDuring(w, func() {
			fault.end(gateway)
			s.awaitCalm()
			w.sh("dd if=/mnt/block of=/dev/null iflag=direct bs=4k")
		})
		t.Logf("%s %s: the guest stalled for %s, and for %s as that ended", gateway, fault.name, stall, back)
	}
	w.sh("umount /mnt", "e2fsck -fn /dev/sda", "mount -o ro /dev/sda /mnt", "(cd /mnt && sha256sum -c /root/sums)", "umount /mnt", "! dmesg | grep 'I/O error'")

	// The owner changes gateways once more, writes nothing there, and logs out.
	gateway := s.sessionHolder()
	s.causeway("node", "drain", gateway)
	w.sh("dd if=/dev/sda of=/dev/null iflag=direct bs=4k count=1", "iscsiadm -m node -T "+siteTarget+" --logout")
	if shown := s.causeway("volume", "show", "masters"); !strings.Contains(shown, "Owner: none") {
		t.Errorf("the logout has not freed the volume:\n%s", shown)
	}
}

// runInNamespaces builds what the test needs, and runs it again where it is root, and nothing else is in reach.
func runInNamespaces(t *testing.T) {
	debian(t)
	deb, program := buildPackage(t)
	run(t, "cp", deb, program+".deb")
	run(t, "env", "CGO_ENABLED=0", "go", "build", "-o", filepath.Join(filepath.Dir(program), "stall"), "testdata/stall/main.go")
	args := []string{"--net", "--mount", "--pid", "--mount-proc", "--kill-child", os.Args[0], "-test.v", "-test.run", "^" + t.Name() + "$"}
	if os.Geteuid() != 0 { // keepalived passes a check that it cannot change user for, so one mapped user is not enough
		args = append([]string{"--user", "--map-root-user", "--map-auto"}, args...)
	}
	cmd := exec.CommandContext(t.Context(), "unshare", args...)
	cmd.Env = append(os.Environ(), insideVariable+"="+program)
	out, err := cmd.CombinedOutput()
	// The prefix keeps those lines from passing for this process's results.
	if t.Log(regexp.MustCompile(`(?m)^`).ReplaceAllString(string(out), "| ")); err != nil || !strings.Contains(string(out), "--- PASS") {
		t.Fatalf("it failed in its namespaces: %v", err)
	}
}

const siteTarget = "iqn.2027-01.internal.causeway:masters"

// siteIP has the manual's addresses, moved out of the network that QEMU gives the guest.
var siteIP = map[string]string{"m1": "172.16.0.1", "s1": "172.16.1.1", "s2": "172.16.1.2", "g1": "172.16.2.1", "g2": "172.16.2.2"}

func other(gateway string) string { return map[string]string{"g1": "g2", "g2": "g1"}[gateway] }

// site is a cluster whose machines are network namespaces on one bridge.
type site struct {
	*testing.T
	program, dir string
	nodes        map[string]*exec.Cmd
}

func newSite(t *testing.T) *site {
	return &site{T: t, program: os.Getenv(insideVariable), dir: keptOnFailure(t, "the nodes' logs"), nodes: map[string]*exec.Cmd{}}
}

func (s *site) sh(script string) string { return run(s.T, "bash", "-ec", script) }

func (s *site) causeway(args ...string) string {
	return run(s.T, append([]string{s.program, "--dir", s.dir}, args...)...)
}

func (s *site) block(label string) string {
	guide, err := os.ReadFile("../../../docs/iscsi.md")
	must(s.T, err)
	block := (&studio{T: s.T, way: attach}).blockOf(guide, label)
	return strings.NewReplacer("10.0.2.", "172.16.2.", "/8 ", "/16 ").Replace(block)
}

func (s *site) write(name, content string) string {
	path := filepath.Join(s.dir, name)
	must(s.T, os.WriteFile(path, []byte(content), 0o600))
	return path
}

// start starts the cluster, except for the nodes that the test runs elsewhere.
func (s *site) start(elsewhere ...string) {
	s.sh("mount -t tmpfs none /run; ip link set lo up; ip link add switch up type bridge; ip address add 172.16.9.1/16 dev switch")
	s.causeway("credential", "init")
	s.write("cluster.toml", `managers = [{ name = "m1", address = "172.16.0.1:7401" }]`)
	for name, ip := range siteIP {
		if slices.Contains(elsewhere, name) {
			continue
		}
		s.sh(fmt.Sprintf(`ip netns add %[1]s; ip link add to-%[1]s master switch up type veth peer name eth0 netns %[1]s
			ip -n %[1]s address add %[2]s/16 dev eth0; ip -n %[1]s link set eth0 up; ip -n %[1]s link set lo up`, name, ip))
		s.causeway("credential", "issue", roleOf(name), name)
		s.write(name+".toml", s.settings(name))
		s.write(name+".boot", s.sh("cat /proc/sys/kernel/random/uuid"))
		s.startNode(name)
	}
}

func (s *site) startFloating() {
	for _, gateway := range []string{"g1", "g2"} {
		recipe := strings.Replace(s.block("keepalived"), siteIP["g1"]+":", siteIP[gateway]+":", 1)
		if gateway == "g2" {
			recipe = strings.NewReplacer("priority 110", "priority 100", "priority 100", "priority 110").Replace(recipe)
		}
		path := s.write("keepalived-"+gateway, recipe)
		s.spawn(gateway, "keepalived-"+gateway, fmt.Sprintf("keepalived -nlP -f %[1]s -p %[1]s.pid -r %[1]s.vrrp", path))
	}
	s.awaitCalm()
	s.causeway("volume", "create", "masters", "--size", "128MiB", "--open")
}

func roleOf(name string) string {
	return map[byte]string{'m': "manager", 's': "server", 'g': "gateway"}[name[0]]
}

func (s *site) settings(name string) string {
	text := fmt.Sprintf(`credential = "credentials/%s.pem"
		address = "%s:7400"
		managers = [{ name = "m1", address = "172.16.0.1:7400" }]
		health.listen = "%[2]s:7402"
		`, name, siteIP[name])
	switch roleOf(name) {
	case "manager":
		return text + "dir = \"m1\"\nadmin.listen = \":7401\""
	case "server":
		return text + fmt.Sprintf("dir = %q\nrack = %[1]q\nmachine_id = %[1]q", name)
	}
	return text + "[iscsi]\nlisten = \":3260\"\nallow = [\"172.16.0.0/16\"]\n" + strings.Replace(s.block("portal"), "101", "10"+name[1:], 1)
}

// startNode gives each machine a boot ID of its own, or the servers could not be in two racks.
func (s *site) startNode(name string) {
	s.spawn(name, name, fmt.Sprintf("%s %s --settings %s/%s.toml", s.program, roleOf(name), s.dir, name))
}

// spawn starts a process on a machine. It ends with the test's PID namespace.
func (s *site) spawn(machine, name, command string) {
	script := fmt.Sprintf("mount --bind %s/%s.boot /proc/sys/kernel/random/boot_id; exec %s >>%[1]s/%[4]s.log 2>&1", s.dir, machine, command, name)
	s.nodes[name] = exec.Command("ip", "netns", "exec", machine, "bash", "-ec", script)
	s.nodes[name].Env = []string{"PATH=" + os.Getenv("PATH"), "CAUSEWAY_SCRATCH=" + s.dir}
	must(s.T, s.nodes[name].Start())
}

func (s *site) await(what string, done func() bool) {
	s.Helper()
	for began := time.Now(); !done(); time.Sleep(100 * time.Millisecond) {
		if time.Since(began) > 2*time.Minute {
			s.Fatalf("it never came about that %s", what)
		}
	}
}

// awaitCalm returns once no verdict stands, and each gateway has passed its checks and has just its own floating address.
func (s *site) awaitCalm() {
	s.await("all is calm", func() bool {
		for _, gateway := range []string{"g1", "g2"} {
			held := regexp.MustCompile(`172\.16\.2\.10\d`).FindAllString(s.sh("ip -n "+gateway+" address"), -1)
			log, _ := os.ReadFile(filepath.Join(s.dir, "keepalived-"+gateway+".log"))
			passes := strings.LastIndex(string(log), "(serves) succeeded") > max(strings.LastIndex(string(log), "(serves) failed"), strings.LastIndex(string(log), "(serves) timed_out"))
			if !passes || len(held) != 1 || held[0] != "172.16.2.10"+gateway[1:] {
				return false
			}
		}
		return strings.Contains(s.causeway("status"), "No verdict stands")
	})
}

// hasSession leaves out a connection to an address that the gateway no longer has.
func (s *site) hasSession(gateway string) bool {
	addresses := s.sh("ip -n " + gateway + " address")
	for _, local := range regexp.MustCompile(`(172\.16\.2\.10\d)\]?:3260`).FindAllStringSubmatch(s.sh("ip netns exec "+gateway+" ss -Htn state established"), -1) {
		if strings.Contains(addresses, local[1]) {
			return true
		}
	}
	return false
}

func (s *site) sessionHolder() (gateway string) {
	s.await("one gateway has the session", func() bool {
		if gateway = "g1"; s.hasSession("g2") {
			gateway = "g2"
		}
		return s.hasSession(gateway) && !s.hasSession(other(gateway))
	})
	return gateway
}

// stallDuring returns the longest that one of the guest's requests took. Any error or wrong read fails the test.
func (s *site) stallDuring(w *machine, do func()) string {
	w.sh("rm -f /run/stop*", "(./stall /mnt/block /run/stop >/run/stall 2>&1; echo $? >/run/stop.status) &",
		"until [[ -e /run/stop.ready || -e /run/stop.status ]]; do sleep 0.1; done")
	do()
	return w.sh("touch /run/stop", "until [[ -s /run/stop.status ]]; do sleep 0.1; done", "cat /run/stall", "(($(</run/stop.status) == 0))")
}

type siteFault struct {
	name       string
	begin, end func(gateway string)
}

func (s *site) faults() []siteFault {
	signal := func(sig syscall.Signal) func(string) {
		return func(gateway string) { must(s.T, s.nodes[gateway].Process.Signal(sig)) }
	}
	operate := func(verb string) func(string) { return func(gateway string) { s.causeway("node", verb, gateway) } }
	port := func(state string) func(string) {
		return func(gateway string) { s.sh("ip link set to-" + gateway + " " + state) }
	}
	// This cuts its links to every node, and leaves its clients and keepalived alone.
	cut := func(gateway string) {
		s.sh("ip netns exec " + gateway + ` nft -f - <<<'table inet cut { chain in { type filter hook input priority 0; tcp sport 7400 drop; tcp dport 7400 drop; }; }'`)
	}
	return []siteFault{
		{"drained", operate("drain"), operate("undrain")},
		{"killed", signal(syscall.SIGKILL), func(gateway string) { _ = s.nodes[gateway].Wait(); s.startNode(gateway) }},
		{"paused", signal(syscall.SIGSTOP), signal(syscall.SIGCONT)},
		{"cut", cut, func(gateway string) { s.sh("ip netns exec " + gateway + " nft delete table inet cut") }},
		{"unplugged", port("nomaster"), port("master switch")},
	}
}
