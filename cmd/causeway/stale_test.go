package main

import (
	"crypto/tls"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

func TestADrainWaitsForASilentServerWhoseCopiesWereGivenUp(t *testing.T) {
	progress, done, err := givenUpProgress(admin.Node{Name: "s1", State: "draining", GivenUp: true})
	if done || err != nil || !strings.Contains(progress, "disk-lost s1") {
		t.Errorf("it gives %q, %v, %v", progress, done, err)
	}
}

func TestWatchingOutlastsTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		outcomes := []error{&admin.Error{Code: admin.Unavailable}, nil}
		err := (&app{stderr: io.Discard}).follow(t.Context(), func() (string, bool, error) {
			next := outcomes[0]
			outcomes = outcomes[1:]
			return "", true, next
		})
		if err != nil || len(outcomes) > 0 {
			t.Errorf("it ended with %v, %d steps early", err, len(outcomes))
		}
	})
}

// laggingManager returns a --dir whose manager knows of nothing, until after a client's patience a leader refuses the call.
func laggingManager(t *testing.T) (dir string) {
	const staleAnswers = 40 // a client asks at most ten times a second, and is patient for three
	var asked atomic.Int32
	dir, _ = dirWithManager(t, func(w http.ResponseWriter, _ *http.Request) {
		reply := admin.Reply{Manager: "m1", Stale: true, Result: json.RawMessage("null")}
		if asked.Add(1) > staleAnswers {
			reply = admin.Reply{Manager: "m2", Error: &admin.Error{Code: admin.Refused, Message: "the leader's answer"}}
		}
		_ = json.NewEncoder(w).Encode(reply) // the client may have gone
	})
	return dir
}

// dirWithManager returns a --dir whose only manager, m1, is the handler, and that manager's credential.
func dirWithManager(t *testing.T, handler http.HandlerFunc) (string, *pki.Credentials) {
	server := httptest.NewUnstartedServer(handler)
	ca, err := pki.NewCA()
	check(t, err)
	manager, err := ca.Issue(cluster.Identity{Name: "m1", Role: cluster.Manager})
	check(t, err)
	operator, err := ca.Issue(cluster.Identity{Name: "admin", Role: cluster.Admin})
	check(t, err)
	server.Listener = tls.NewListener(server.Listener, manager.ServerTLS())
	server.Start()
	t.Cleanup(server.Close)
	dir := t.TempDir()
	check(t, operator.Save(dir+"/admin.pem"))
	managers := []config.Endpoint{{Name: "m1", Address: server.Listener.Addr().String()}}
	check(t, config.Cluster{AdminCredential: "admin.pem", Managers: managers}.Save(dir))
	return dir, manager
}

func TestOnlyCommandsThatChangeNothingTakeAStaleAnswer(t *testing.T) {
	const warning = "no leader is in reach; this is what m1 last knew"
	var running sync.WaitGroup
	for line, takesStale := range map[string]bool{
		"volume list":                     true,
		"snapshot schedule v":             true,
		"volume release v":                false,
		"volume release --owner w1":       false,
		"volume empty-trash":              false,
		"volume rollback v@a":             false,
		"snapshot delete v@a":             false,
		"snapshot delete v a":             false,
		"snapshot schedule v --hourly 24": false,
		"node remove s1":                  false,
		"managers remove m3":              false,
	} {
		dir := laggingManager(t)
		running.Go(func() {
			out, errs, status := invoke(t, dir, line)
			if strings.Contains(errs, warning) != takesStale || strings.Contains(errs, "the leader's answer") == takesStale {
				t.Errorf("%s: status %d, output %q, error %q", line, status, out, errs)
			}
		})
	}
	running.Wait()
}
