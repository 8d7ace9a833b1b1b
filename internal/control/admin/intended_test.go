package admin

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/manager"
)

func TestAClusterAnswersNoCallThatIsMeantForAnother(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		a := address("m4", cluster.Manager)
		l := f.link(a)
		m := must(manager.Start(t.Context(), manager.Config{Link: l, Self: a, Managers: []cluster.Address{a}, FS: disk.NewMem(1), Log: quiet}))(t)
		defer m.Close()
		f.services["m4"] = NewService(m, l, a.Name, Options{})
		time.Sleep(5 * time.Second)

		operator := must(must(pki.NewCA())(t).Issue(cluster.Identity{Name: "ops", Role: cluster.Admin}))(t).Certificate()
		id := must(f.Status(t.Context()))(t).Cluster
		for _, c := range []struct {
			asked, id string
			listed    []string
			want      int
		}{
			{"m1", id, []string{"m1", "m4"}, http.StatusOK},
			{"m4", id, []string{"m4"}, http.StatusServiceUnavailable},
			{"m1", "", []string{"m1", "m4"}, http.StatusOK},
			{"m4", "", []string{"m1", "m4"}, http.StatusServiceUnavailable},
			{"m4", "", []string{"m4"}, http.StatusOK},
			{"m4", "", nil, http.StatusOK},
		} {
			r, w := httptest.NewRequestWithContext(t.Context(), http.MethodGet, pathPrefix+"status", nil), httptest.NewRecorder()
			r.Header = http.Header{"Causeway-Cluster": {c.id}, "Causeway-Manager": c.listed}
			r.TLS = &tls.ConnectionState{PeerCertificates: []*x509.Certificate{operator}}
			f.services[c.asked].ServeHTTP(w, r)
			if w.Code != c.want {
				t.Errorf("%+v: got %d %.200s", c, w.Code, w.Body)
			}
		}
	})
}

func TestAClusterWithServersAnswersNoCallForOtherManagers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		for _, listed := range [][]string{{"m1", "m7", "m8", "m9"}, {"m1", "m2", "m3", "m7", "m8", "m9"}} {
			if status := f.postAs(anOperator(t), "create-volume", aNewVolume, listed...); status != http.StatusServiceUnavailable {
				t.Errorf("a caller that lists %v got %d", listed, status)
			}
		}
		if status := f.postAs(anOperator(t), "create-volume", aNewVolume, "m1", "m7", "m8"); status != http.StatusOK {
			t.Errorf("a caller that still lists two replaced managers got %d", status)
		}
	})
}

// fixedReply is a manager that always answers the same.
type fixedReply Reply

func (r fixedReply) Call(context.Context, Call) (Reply, error) { return Reply(r), nil }

func TestAManagerThatWaitsToBeAddedHidesNoRefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		refusal := &Error{Code: Unavailable, Message: "name the cluster"}
		member, waiting := fixedReply{Error: refusal, standing: outnumbered}, fixedReply{Stale: true, Result: []byte("{}"), standing: unjoined}
		for _, c := range []*Client{NewClient(member, waiting), NewClient(waiting, member)} {
			for _, c.AcceptStale = range []bool{false, true} {
				if _, err := c.Status(t.Context()); !errors.Is(err, refusal) {
					t.Errorf("got %v", err)
				}
			}
		}
	})
}

func TestAManagerThatWaitsToBeAddedHidesNoMembersAnswer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waiting := fixedReply{Stale: true, Result: []byte("{}"), standing: unjoined}
		for _, memberAt := range []int{0, 1} {
			next := answers("m3", true)
			endpoints := []Endpoint{waiting, waiting}
			endpoints[memberAt] = endpointFunc(func(ctx context.Context, call Call) (Reply, error) {
				now := next
				next = paused // so that the other has the last word
				return now.Call(ctx, call)
			})
			c := NewClient(endpoints...)
			c.AcceptStale = true
			if s, err := c.Status(t.Context()); err != nil || s.AnsweredBy != "m3" {
				t.Errorf("answered by %q: %v", s.AnsweredBy, err)
			}
		}
	})
}

func TestARestoredClusterKnowsItsRemovedManagers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		leader, removed := f.roles()
		must(f.RemoveManager(t.Context(), removed))(t)
		backup, _ := f.services[leader].manager.Backup()
		a, fs := address("m4", cluster.Manager), disk.NewMem(1)
		if err := manager.Restore(fs, []cluster.Address{a}, backup); err != nil {
			t.Fatal(err)
		}
		l := f.link(a)
		m := must(manager.Start(t.Context(), manager.Config{Link: l, Self: a, Managers: []cluster.Address{a}, FS: fs, Log: quiet}))(t)
		defer m.Close()
		restored := NewService(m, l, a.Name, Options{})
		time.Sleep(5 * time.Second)

		for _, former := range []string{removed, leader} {
			if refusal := restored.checkIntended(http.Header{managerHeader: {a.Name, former}}, http.Header{}); refusal != nil {
				t.Error(refusal)
			}
		}
		if restored.checkIntended(http.Header{managerHeader: {a.Name, "m9"}}, http.Header{}) == nil {
			t.Error("a manager that the cluster has never had does not count against it")
		}
	})
}
