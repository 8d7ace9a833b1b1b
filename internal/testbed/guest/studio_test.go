//go:build guest

package guest

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/testbed/lab"
)

// way is one of the guide's ways to connect a block device.
type way string

const (
	attach way = "attach"
	tls    way = "tls"
	plain  way = "plain"
)

var longestName = "rushes-" + strings.Repeat("x", 121)

// volume is a volume and its file system. The guide's own is the first.
type volume struct{ name, filesystem, fsck string }

var volumes = []volume{{"masters", "ext4", "e2fsck -fn"}, {longestName, "xfs", "xfs_repair -n"}}

func (v volume) device() string    { return "/run/causeway/dev/" + v.name }
func (v volume) directory() string { return "/mnt/" + v.name }

// studio is a lab whose two gateways have the guide's addresses, as its workstations see them.
type studio struct {
	*testing.T
	lab       *lab.Lab
	way       way
	program   string
	installed image
	gateways  []lab.Node
	// managers are those that workstations can reach, if any.
	managers []lab.Node
}

func newStudio(t *testing.T, w way, installed image, program string) *studio {
	s := &studio{T: t, way: w, program: program, installed: installed}
	var err error
	s.lab, err = lab.Up(t.Context(), lab.Options{Dir: keptOnFailure(t, "the lab"), Binary: program, Servers: 3, Gateways: 2})
	must(t, err)
	t.Cleanup(func() { must(t, s.lab.Down()) })
	info, err := s.lab.Info()
	must(t, err)
	if info.NoCuts != "" {
		t.Skip(info.NoCuts)
	}
	s.gateways, err = s.lab.Select("gateways")
	must(t, err)
	if w == tls {
		s.requireTLS()
	}
	for _, v := range volumes {
		s.causeway("volume", "create", v.name, "--size", "512MiB", "--unit-size", "32MiB")
	}
	return s
}

func gatewayIP(index int) string { return fmt.Sprintf("10.0.2.%d", index+1) }

func managerIP(index int) string { return fmt.Sprintf("10.0.0.%d", index+1) }

func (s *studio) requireTLS() {
	ca, err := pki.LoadCA(config.CAPath(s.lab.Dir()))
	must(s.T, err)
	must(s.T, s.lab.Stop("gateways"))
	for i, g := range s.gateways {
		credentials, err := ca.Issue(cluster.Identity{Name: g.Name, Role: cluster.Gateway}, gatewayIP(i))
		must(s.T, err)
		must(s.T, credentials.Save(config.CredentialPath(s.lab.Dir(), g.Name)))
		settings, err := os.ReadFile(g.Settings)
		must(s.T, err)
		must(s.T, os.WriteFile(g.Settings, []byte(strings.Replace(string(settings), "[nbd]", "[nbd]\ntls = true", 1)), 0o600))
	}
	s.restart("gateways")
}

func (s *studio) restart(nodes string) {
	s.Helper()
	must(s.T, s.lab.Start(nodes))
	must(s.T, s.lab.WaitHealthy(s.Context(), nodes))
}

func (s *studio) causeway(args ...string) string {
	s.Helper()
	return run(s.T, append([]string{s.program, "--dir", s.lab.Dir()}, args...)...)
}

// operate runs commands on the operator's machine.
func (s *studio) operate(commands ...string) {
	s.Helper()
	run(s.T, "env", "PATH="+filepath.Dir(s.program), "CAUSEWAY_DIR="+s.lab.Dir(), "/bin/sh", "-ec", strings.Join(commands, "\n"))
}

// block returns the guide's block with that label, with the unit that this studio's way calls for.
func (s *studio) block(label string) string {
	s.Helper()
	var guide []byte
	for _, name := range []string{"deployment", "workstations", "sharing", "security"} {
		page, err := os.ReadFile("../../../docs/" + name + ".md")
		must(s.T, err)
		guide = append(guide, page...)
	}
	return s.blockOf(guide, label)
}

func (s *studio) blockOf(guide []byte, label string) string {
	s.Helper()
	found := regexp.MustCompile("(?ms)^```\\w+ " + label + "\n(.*?)\n```").FindSubmatch(guide)
	if found == nil {
		s.Fatalf("the guide has no block labelled %q", label)
	}
	if s.way == attach {
		return string(found[1])
	}
	return strings.ReplaceAll(string(found[1]), "causeway-device@", "causeway-nbd@")
}

// each returns these blocks of the guide, once for each volume.
func (s *studio) each(labels ...string) string {
	s.Helper()
	var lines []string
	for _, v := range volumes {
		for _, label := range labels {
			lines = append(lines, strings.NewReplacer("masters", v.name, "ext4", v.filesystem).Replace(s.block(label)))
		}
	}
	return strings.Join(lines, "\n")
}

func (s *studio) until(what string, ok func() bool) {
	s.Helper()
	for start := time.Now(); !ok(); time.Sleep(100 * time.Millisecond) {
		if time.Since(start) > patience {
			s.Fatalf("waited %v in vain for %s", patience, what)
		}
	}
}

// owner returns the identity that owns a volume, or nothing if it is free.
func (s *studio) owner(v volume) string {
	s.Helper()
	var shown struct{ Owner struct{ Identity string } }
	must(s.T, json.Unmarshal([]byte(s.causeway("volume", "show", v.name, "--json")), &shown))
	return shown.Owner.Identity
}

func (s *studio) checkOwner(w *workstation) {
	s.Helper()
	for _, v := range volumes {
		if got := s.owner(v); got != w.identity {
			s.Fatalf("%s is owned by %q, not by %q", v.name, got, w.identity)
		}
	}
}

func (s *studio) awaitFree() {
	s.Helper()
	for _, v := range volumes {
		s.until(v.name+" to be free", func() bool { return s.owner(v) == "" })
	}
}

// workstation is a machine, and what the gateways call it.
type workstation struct {
	*machine
	identity string
}

// workstation switches on a new one. The gateways see it at a loopback address of its own.
func (s *studio) workstation(number int) *workstation {
	s.Helper()
	name, address := fmt.Sprintf("edit%d", number), fmt.Sprintf("127.0.1.%d", number)
	var forwards string
	forward := func(ip string, port int, to string) {
		forwards += fmt.Sprintf(",guestfwd=tcp:%s:%d-cmd:socat -lf /dev/null - TCP:%s,,bind=%s,,nodelay", ip, port, to, address)
	}
	for i, g := range s.gateways {
		forward(gatewayIP(i), 7400, g.Link)
		forward(gatewayIP(i), 10809, g.NBD)
	}
	for i, m := range s.managers {
		forward(managerIP(i), 7401, m.Admin)
	}
	w := &workstation{newMachine(s.T, name, s.installed, forwards), name}
	s.causeway("credential", "issue", "client", name)
	credential, err := os.ReadFile(config.CredentialPath(s.lab.Dir(), name))
	must(s.T, err)
	w.share("edit1.pem", credential) // the name that the guide uses
	w.share("footage", footage)
	switch s.way {
	case tls:
		w.identity = cluster.Tagged(name, w.id())
	case plain:
		w.identity = cluster.Tagged("", w.id())
	}
	w.switchOn()
	return w
}

// enrol gives a new workstation the files that the guide asks for.
func (s *studio) enrol(w *workstation) {
	s.Helper()
	w.awaitBoot()
	switch s.way {
	case attach:
		w.sh(appendTo("/etc/causeway/cluster.toml", s.block("workstation")), s.block("enrol"))
	case tls:
		w.sh(s.block("nbd-client-tls"), appendTo("/etc/causeway/nbd-client.conf", s.block("nbd-client")))
	case plain:
		gateway, _, _ := strings.Cut(s.block("nbd-client"), "\nOPTIONS=")
		w.sh(appendTo("/etc/causeway/nbd-client.conf", gateway))
	}
}

func appendTo(path, text string) string { return fmt.Sprintf("cat >>%s <<'END'\n%s\nEND", path, text) }
