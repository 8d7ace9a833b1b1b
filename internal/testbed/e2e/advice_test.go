package e2e

import (
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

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
	r.awaitVerdict(cluster.VerdictAmbiguous)
	r.await("the unit to be counted", func(s admin.Status) bool { return s.Units.Unavailable == 1 })
	r.must(r.Lab.HealAll())
	r.await("the unit to be served", func(s admin.Status) bool { return s.Units.Unavailable == 0 })
}
