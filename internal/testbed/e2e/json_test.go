package e2e

import (
	"bytes"
	"fmt"
	"net/netip"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
)

// object is JSON as a script sees it, without the product's own types.
type object = map[string]any

// like fails unless got has each field of the example, with the same type of value.
func (r *rig) like(got any, example string) {
	r.Helper()
	var want any
	r.decode([]byte(example), &want)
	if at := unlike(got, want); at != "" {
		r.Fatalf("%v is not like %s: see $%s", got, example, at)
	}
}

func unlike(got, want any) (at string) {
	if fmt.Sprintf("%T", got) != fmt.Sprintf("%T", want) {
		return fmt.Sprintf(", a %T", got)
	}
	switch want := want.(type) {
	case object:
		for name, field := range want {
			if at := unlike(got.(object)[name], field); at != "" {
				return "." + name + at
			}
		}
	case []any:
		for i, element := range got.([]any) {
			if at := unlike(element, want[0]); at != "" {
				return fmt.Sprintf("[%d]%s", i, at)
			}
		}
	}
	return ""
}

func (r *rig) list(args ...string) (list []object) {
	r.Helper()
	r.decode(r.causeway(append(args, "--json")...), &list)
	return list
}

func (r *rig) status() (status object) {
	r.Helper()
	r.decode(r.causeway("status", "--json"), &status)
	r.like(status, `{"leader":"m1","epoch":42,"verdicts":[{"kind":"link","servers":["s1"],"gateways":["g2"]}],
		"units":{"total":96,"degraded":0,"moving":0,"unavailable":0},"fenced_gateways":["g1"],"bytes_moved":0}`)
	return status
}

func TestJSONOfNodesAndPlacement(t *testing.T) {
	r := newRig(t)
	r.causeway("volume", "create", "a", "--size", "1GiB", "--unit-size", "256MiB")
	r.causeway("lab", "kill", "g3")
	var described []string
	racks, ips := map[any]any{}, map[netip.Addr]bool{}
	for _, n := range r.list("lab", "nodes") {
		r.like(n, `{"name":"s1","role":"server","ip":"127.2.0.1","pid":4711,"dir":"/abs/s1"}`)
		switch n["role"] {
		case "server":
			racks[n["name"]] = n["rack"]
		case "gateway":
			r.like(n, `{"nbd":"127.0.0.1:10809"}`)
		}
		if dir := n["dir"].(string); !strings.HasPrefix(dir, r.Lab.Dir()+string(filepath.Separator)) {
			t.Errorf("%v has its state in %s, outside --dir", n["name"], dir)
		}
		if (n["pid"] == 0.0) != (n["name"] == "g3") {
			t.Errorf("%v has pid %v, and only g3 is stopped", n["name"], n["pid"])
		}
		ips[netip.MustParseAddr(n["ip"].(string))] = true
		described = append(described, fmt.Sprint(n["name"], ":", n["role"]))
	}
	got := fmt.Sprint(described, racks, len(ips))
	if want := "[m1:manager m2:manager m3:manager s1:server s2:server s3:server s4:server s5:server s6:server g1:gateway g2:gateway g3:gateway] " +
		"map[s1:r1 s2:r2 s3:r3 s4:r1 s5:r2 s6:r3] 12"; got != want {
		t.Errorf("nodes, racks and addresses:\n got %s\nwant %s", got, want)
	}

	units := r.list("placement")
	for i, u := range units {
		r.like(u, `{"volume":"a","index":0,"epoch":17,"copies":["s1"],"degraded":false}`)
		if c := u["copies"].([]any); u["volume"] != "a" || u["index"] != float64(i) || len(c) != 2 || racks[c[0]] == racks[c[1]] {
			t.Errorf("unit %d is %v", i, u)
		}
	}
	if total := r.status()["units"].(object)["total"]; total != 4.0 || len(units) != 4 {
		t.Errorf("status counts %v units and placement lists %d, want 4", total, len(units))
	}
}

func TestJSONOfAVerdict(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.calm()
	before := r.status()["epoch"].(float64)
	r.causeway("lab", "cut", "s1", "g2")
	r.awaitVerdict(cluster.VerdictLink)
	if verdicts := r.status()["verdicts"].([]any); !slices.ContainsFunc(verdicts, func(v any) bool {
		o := v.(object)
		return fmt.Sprintln(o["kind"], o["servers"], o["gateways"]) == "link [s1] [g2]\n"
	}) {
		t.Errorf("the verdicts are %v", verdicts)
	}
	var matrix object
	r.decode(r.causeway("matrix", "--json"), &matrix)
	r.like(matrix, `{"rows":[".X."]}`)
	r.causeway("lab", "heal")

	explained := false
	for _, d := range r.list("decisions", "--since", fmt.Sprint(before)) {
		r.like(d, `{"epoch":42,"time":"","verdict":"server","action":"","reason":""}`)
		if _, err := time.Parse(time.RFC3339, d["time"].(string)); err != nil || d["epoch"].(float64) <= before || d["reason"] == "" {
			t.Errorf("after epoch %v comes %v", before, d)
		}
		if before = d["epoch"].(float64); d["verdict"] == "link" {
			explained = explained || bytes.Contains(r.causeway("explain", fmt.Sprint(before)), []byte("s1"))
		}
	}
	if !explained {
		t.Error("the verdict left no decision whose explanation names s1")
	}
}

func TestAFailureIsOneLineOnStderr(t *testing.T) {
	build(t)
	for _, args := range [][]string{{"status"}, {"volume", "create", "a", "--size", "lots"}, {"lab", "cut", "s1", "g1"}, {"stauts"}} {
		var stderr bytes.Buffer
		cmd := exec.Command(binary, append(args, "--dir", t.TempDir())...)
		cmd.Stderr = &stderr
		if out, err := cmd.Output(); err == nil || len(out) > 0 || strings.Count(stderr.String(), "\n") != 1 {
			t.Errorf("%v: %v, stdout %q, stderr %q", args, err, out, &stderr)
		}
	}
}
