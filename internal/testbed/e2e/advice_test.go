package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/lab"
)

func TestStatusBlamesACredentialThatNoNodeTakes(t *testing.T) {
	r := newRig(t)
	suspected := func(cause string) {
		r.await(cause, func(s admin.Status) bool {
			return slices.ContainsFunc(s.Verdicts, func(v admin.Verdict) bool { return strings.Contains(v.Suspect, cause) })
		})
	}
	r.do("credential renew s1 --valid-for 20s")
	r.until("the health check to name the credential", func() bool {
		answer, err := http.Get("http://" + r.node("s1").Health + "/healthz")
		r.must(err)
		defer func() { _ = answer.Body.Close() }()
		said, _ := io.ReadAll(answer.Body)
		return answer.StatusCode == http.StatusServiceUnavailable && strings.Contains(string(said), "credential")
	})
	r.must(r.Lab.Stop("gateways")) // the links that are open show its earlier credential
	r.restart("gateways")
	suspected("the expired credential of s1")
	r.do("credential revoke g1 --yes")
	suspected("the revoked credential of g1")
}

func TestAnIdleUnitThatOnlySmallPacketsReachIsNotCountedAsServed(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.calm()
	copies := strings.Join(r.units("a")[0].Copies, ",")
	r.must(r.Lab.Cut(copies, "all", lab.Fault{MinBytes: 1400}))
	r.await("the unit to be counted", func(s admin.Status) bool { return len(s.Verdicts) > 0 && s.Units.Unavailable == 1 })
	r.must(r.Lab.HealAll())
	r.await("the unit to be served", func(s admin.Status) bool { return s.Units.Unavailable == 0 })
}

func TestAUnitThatLargePacketsReachThroughManagersCountsAsServed(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.calm()
	r.must(r.Lab.Cut(strings.Join(r.units("a")[0].Copies, ","), "gateways", lab.Fault{MinBytes: 1400}))
	r.awaitVerdict(cluster.VerdictAmbiguous)
	time.Sleep(12 * time.Second) // long enough for the servers to have judged their routes
	r.await("the unit to be served", func(s admin.Status) bool { return s.Units.Unavailable == 0 })
}

// No link that the servers report on shows the wrong MTU, since the gateways' drop everything.
func TestStatusNoticesSmallPacketsBehindAWholeCut(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	r.do("volume create a --size 1MiB")
	r.calm()
	c, copies := r.connect(0, "a"), r.units("a")[0].Copies
	r.must(r.Lab.Cut(strings.Join(copies, ","), r.allBut(append(copies, "g1", "g2", "g3")...), lab.Fault{MinBytes: 1400}))
	r.must(r.Lab.Cut(strings.Join(copies, ","), "gateways", lab.Fault{}))
	r.awaitVerdict(cluster.VerdictAmbiguous)
	time.Sleep(20 * time.Second) // the lag that the runbook allows for an idle unit
	status, err := r.Admin.Status(r.Context())
	r.must(err)
	if c.Read(make([]byte, cluster.BlockSize), 0) == nil {
		t.Fatal("a block was read through the cut")
	}
	if status.Units.Unavailable == 0 {
		t.Error("status counts an idle unit as served, and a read of it then fails")
	}
}
