package e2e

import (
	"net/http"
	"strings"
	"testing"

	"causeway/internal/cluster"
)

func TestThePageCutsAndHealsALab(t *testing.T) {
	r := newRig(t)
	r.needCuts()
	info, err := r.Lab.Info()
	r.must(err)
	press := func(button string) {
		resp, err := http.Post(info.Web+"api/"+button, "application/json", strings.NewReader(`{"servers":["s2"],"gateways":["g1","g2"]}`))
		r.must(err)
		if r.must(resp.Body.Close()); resp.StatusCode != http.StatusOK {
			t.Fatalf("%s: %s", button, resp.Status)
		}
	}
	press("cut")
	if v := r.awaitVerdict(cluster.VerdictServer).Verdicts[0]; v.Servers[0] != "s2" {
		t.Errorf("verdict: %+v", v)
	}
	press("heal")
	r.calm()
	r.refused("web --listen 0.0.0.0:0", "--password-file")
}
