package e2e

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"golang.org/x/sync/errgroup"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/iqn"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

var smallLab = lab.Options{Servers: 3, Gateways: 2}

func iscsiURL(portal string, target iqn.Target) string {
	return fmt.Sprintf("iscsi://%s/%s/0", portal, target)
}

// libiscsiSkips are all the reasons for which iscsi-test-cu may skip a test. It counts those as passed.
var libiscsiSkips = regexp.MustCompile(`^(` + strings.Join([]string{
	`(PERSISTENT RESERVE IN|RESERVE6|COMPAREANDWRITE|EXTENDEDCOPY|RECEIVE_?COPY_?RESULTS?) is not implemented`, `PROUT Not Supported`,
	`(ORWRITE|WRITEATOMIC16|WRITEVERIFY1[026]|READDEFECTDATA1[02]) is not implemented`,
	`(Logical unit|Media) is not removable`, `--allow-sanitize flag is not set`, `Multipath unavailable`,
	`WRITESAME1[06] does not support 0-blocks`,
	`REPORT_SUPPORTED_OPCODES is not implemented`, // it takes a refusal that it has provoked for that
}, "|") + `)`)

// libiscsiFails is a test that wants GET LBA STATUS to start at the next physical block, and not at the sector asked for.
// QEMU's driver would answer that with an I/O error.
const libiscsiFails = "GetLBAStatus.UnmapSingle"

func TestLibiscsiFindsNoFault(t *testing.T) {
	r := newRigWith(t, smallLab, "iscsi-test-cu")
	var group errgroup.Group
	group.SetLimit(4)
	portal, suites := r.node("g1").ISCSI, regexp.MustCompile(`(?m)^ALL\.(\w+)$`).FindAllStringSubmatch(string(r.run("iscsi-test-cu", "--list")), -1)
	var passed atomic.Int64
	for _, found := range suites {
		suite := found[1]
		r.create(admin.NewVolume{Name: suite, Size: 64 << 20})
		group.Go(func() error { // a process for each, since one suite's leavings fail the next
			url := iscsiURL(portal, iqn.Target{Volume: suite, ReadOnly: suite == "ReadOnly"})
			out, _ := exec.CommandContext(t.Context(), "iscsi-test-cu", "--dataloss", "--test=ALL."+suite, url).CombinedOutput()
			tests := strings.Split(string(out), "  Test: ")[1:]
			if len(tests) == 0 || !bytes.Contains(out, []byte("Run Summary")) {
				t.Errorf("%s did not run:\n%s", suite, out)
			}
			for _, test := range tests {
				name, _, _ := strings.Cut(test, " ")
				if regexp.MustCompile(`(?m)(^|\.\.\.)passed`).MatchString(test) {
					passed.Add(1)
				} else if suite+"."+name != libiscsiFails {
					t.Errorf("%s.%s", suite, test)
				}
			}
			for _, skip := range strings.Split(string(out), "[SKIPPED] ")[1:] {
				if !libiscsiSkips.MatchString(skip) {
					t.Errorf("%s skipped a test: %.80s", suite, skip)
				}
			}
			return nil
		})
	}
	r.must(group.Wait())
	if passed.Load() < 200 {
		t.Errorf("only %d tests passed", passed.Load())
	}
}

func freePort(r *rig) string {
	l, err := net.Listen("tcp", "127.0.0.1:0")
	r.must(err)
	r.must(l.Close())
	return l.Addr().String()
}

// qemuImage returns QEMU's options for volume v.
func qemuImage(portal, initiator string, more ...string) string {
	return strings.Join(append(more, "driver=iscsi,transport=tcp,lun=0", "portal="+portal,
		"target="+iqn.Target{Volume: "v"}.String(), "initiator-name=iqn.1993-08.org.debian:"+initiator), ",")
}

func TestQEMUCopiesAnImageOverISCSIThatNBDReadsBack(t *testing.T) {
	r := newRigWith(t, smallLab, "qemu-img", "iscsi-ls")
	r.create(admin.NewVolume{Name: "v", Size: 32 << 20, UnitSize: 4 << 20})
	local := freePort(r)
	attach := exec.CommandContext(t.Context(), binary, "attach", "v", "--iscsi", local, "--dir", r.Lab.Dir())
	attach.Env = append(os.Environ(), "XDG_CACHE_HOME="+t.TempDir())
	out, err := attach.StdoutPipe()
	r.must(err)
	r.must(attach.Start())
	t.Cleanup(func() { _ = attach.Wait() })
	_, err = bufio.NewReader(out).ReadString('\n')
	r.must(err)

	image, source := filepath.Join(t.TempDir(), "image"), rand.NewChaCha8([32]byte{})
	for i, portal := range []string{r.node("g1").ISCSI, local, r.node("g2").ISCSI} {
		data := make([]byte, 32<<20)
		_, _ = source.Read(data[i*(5<<20)+512:][:20<<20])
		r.must(os.WriteFile(image, data, 0o600))
		r.run("qemu-img", "convert", "-n", "-f", "raw", image, "--target-image-opts", qemuImage(portal, fmt.Sprint("edit", i), "header-digest=crc32c"))
		r.run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, "nbd://"+r.node("g2").NBD+"/v/"+fmt.Sprint("check", i))
		r.run("qemu-img", "compare", "-f", "raw", "-F", "raw", image, iscsiURL(portal, iqn.Target{Volume: "v", ReadOnly: true}))
		if listed := r.run("iscsi-ls", "iscsi://"+portal); !bytes.Contains(listed, []byte("causeway:v Portal:"+portal)) {
			t.Errorf("discovery gave %s", listed)
		}
	}
}

// QEMU logs out when a guest is saved, and logs in when it is resumed, whatever name it has.
func TestQEMUWithAWorkstationsNameIsOutdatedPastItsLogout(t *testing.T) {
	r := newRigWith(t, smallLab, "qemu-io")
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20})
	write := func(name string) []string {
		return []string{"--image-opts", qemuImage(r.node("g1").ISCSI, name), "-c", "write 0 512"}
	}
	for _, name := range []string{"saved", "saved", "other"} {
		r.run("qemu-io", write(name)...)
	}
	out, _ := exec.CommandContext(t.Context(), "qemu-io", write("saved")...).CombinedOutput()
	if !bytes.Contains(out, []byte("write protected")) {
		t.Errorf("the resumed guest got %q", out)
	}
}

func TestCHAPSecretsFollowAccessListsAndRevocations(t *testing.T) {
	r := newRigWith(t, smallLab, "iscsi-inq")
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20, Writers: []string{"edit1"}})
	secrets := func(name string) (chap map[string]string) {
		r.decode(r.causeway("credential", "chap", name, "--json"), &chap)
		return chap
	}
	edit1 := secrets("edit1")
	r.must(r.Lab.Stop("g1"))
	r.must(config.Amend(r.node("g1").Settings, func(file *config.NodeFile) bool {
		file.ISCSI.CHAPKey = edit1["key_file"]
		return true
	}))
	r.restart("g1")
	expect := func(chap map[string]string, want string) {
		t.Helper()
		inquiry := exec.CommandContext(t.Context(), "iscsi-inq", iscsiURL(r.node("g1").ISCSI, iqn.Target{Volume: "v"}))
		for key, variable := range map[string]string{"user": "USERNAME", "secret": "PASSWORD", "target_user": "TARGET_USERNAME", "target_secret": "TARGET_PASSWORD"} {
			inquiry.Env = append(inquiry.Env, "LIBISCSI_CHAP_"+variable+"="+chap[key])
		}
		if out, _ := inquiry.CombinedOutput(); !bytes.Contains(out, []byte(want)) {
			t.Errorf("with %v, got %q, want %q", chap, out, want)
		}
	}
	with := func(key, value string) map[string]string {
		changed := maps.Clone(edit1)
		changed[key] = value
		return changed
	}
	expect(edit1, "Vendor:CAUSEWAY")
	expect(with("target_user", ""), "Vendor:CAUSEWAY")
	expect(with("target_secret", edit1["secret"]), "Invalid CHAP_R")
	expect(with("secret", edit1["target_secret"]), "Authentication failure")
	expect(nil, "Authentication failure")
	expect(secrets("edit2"), "Target not found")
	r.causeway("credential", "revoke", "edit1", "--yes")
	expect(edit1, "Authorization failure")
	expect(secrets("edit1"), "Vendor:CAUSEWAY")
}

// pausedRelay passes one connection on. While its lock is held it keeps what the client sends, and even its close.
type pausedRelay struct {
	sync.Mutex
	to   net.Conn
	kept atomic.Int64
}

func (p *pausedRelay) Write(b []byte) (int, error) {
	p.kept.Store(int64(len(b)))
	p.Lock()
	defer p.Unlock()
	p.kept.Store(0)
	return p.to.Write(b)
}

func TestAWriteThatQEMUGaveUpInARelayNeverLandsOnALaterOne(t *testing.T) {
	r := newRigWith(t, smallLab, "qemu-io")
	r.create(admin.NewVolume{Name: "v", Size: 1 << 20})
	for _, next := range []string{"g1", "g2"} {
		l, err := net.Listen("tcp", "127.0.0.1:0")
		r.must(err)
		old := exec.CommandContext(t.Context(), "qemu-io", "--image-opts", qemuImage(l.Addr().String(), "edit1"))
		commands, err := old.StdinPipe()
		r.must(err)
		out, err := old.StdoutPipe()
		r.must(err)
		r.must(old.Start())
		from, err := l.Accept()
		r.must(err)
		relay, ended := new(pausedRelay), make(chan struct{})
		relay.to, err = net.Dial("tcp", r.node("g1").ISCSI)
		r.must(err)
		go func() {
			_, _ = io.Copy(relay, from)
			_ = relay.to.(*net.TCPConn).CloseWrite()
		}()
		go func() {
			defer close(ended)
			_, _ = io.Copy(from, relay.to)
			_, _ = io.Copy(io.Discard, relay.to)
		}()

		_, _ = fmt.Fprintln(commands, "write -P 1 0 512")
		_, err = bufio.NewReader(out).ReadString('\n')
		r.must(err)
		relay.Lock()
		_, _ = fmt.Fprintln(commands, "write -P 66 0 512")
		r.until("the relay to hold the write", func() bool { return relay.kept.Load() > 0 })
		r.must(old.Process.Kill())
		_ = old.Wait()

		again := []string{"--image-opts", qemuImage(r.node(next).ISCSI, "edit1"), "-c"}
		r.run("qemu-io", slices.Concat(again, []string{"write -P 2 0 512"})...)
		relay.Unlock()
		<-ended
		r.calm()
		r.run("qemu-io", slices.Concat(again, []string{"read -P 2 0 512"})...)
		for _, c := range []io.Closer{l, from, relay.to} {
			r.must(c.Close())
		}
	}
}
