package main

import (
	"crypto/tls"
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"causeway/internal/cluster"
	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
)

// obligingManager returns a --dir that has the credential of its only manager, m1, which agrees to everything.
func obligingManager(t *testing.T) (dir, serial string) {
	results := map[string]any{"status": admin.Status{Managers: []admin.Manager{{Name: "m1"}}}, "revoke": admin.Revoked{Mark: "20"}}
	dir, manager := dirWithManager(t, answering(results))
	file := config.CredentialPath(dir, "m1")
	check(t, os.MkdirAll(filepath.Dir(file), 0o700))
	check(t, manager.Save(file))
	return dir, pki.Serial(manager.Certificate())
}

func TestACommandBelievesNoManagerThatItsFolderHasRevoked(t *testing.T) {
	dir, _ := obligingManager(t)
	if _, errs, status := invoke(t, dir, "credential revoke m1 --yes"); status != 0 {
		t.Fatal(errs)
	}
	_, _, status := invoke(t, dir, "credential revoke edit-7 --yes")
	if status == 0 {
		t.Error("the revoked manager's word was taken")
	}
}

func TestRevokingAManagersSerialAsksFirst(t *testing.T) {
	dir, serial := obligingManager(t)
	if _, errs, status := invoke(t, dir, "credential revoke m1"); status == 0 || !strings.Contains(errs, "cuts m1 off") {
		t.Fatalf("by name it gives %d and %q", status, errs)
	}
	_, _, status := invoke(t, dir, "credential revoke "+serial)
	if status == 0 {
		t.Error("the manager was cut off unasked")
	}
}

func TestACommandGoesToNoManagerThatTheOthersHaveRevoked(t *testing.T) {
	expectTheRealAnswer(t, "m1")
}

func TestTwoRevokedManagersCannotVouchForEachOther(t *testing.T) {
	expectTheRealAnswer(t, "m1", "m2")
}

// expectTheRealAnswer runs a command against three managers, of which the revoked ones answer first.
func expectTheRealAnswer(t *testing.T, revoked ...string) {
	var names []admin.RevokedName
	for _, name := range revoked {
		names = append(names, admin.RevokedName{Name: name, Epoch: 20, Mark: "20"})
	}
	ca, err := pki.NewCA()
	check(t, err)
	file, dir := config.Cluster{AdminCredential: "admin.pem"}, t.TempDir()
	for _, name := range []string{"m1", "m2", "m3"} {
		results := map[string]any{"revoked-names": names, "groups": []admin.Group{{Name: "real"}}}
		delay := 10 * time.Millisecond
		if slices.Contains(revoked, name) {
			results, delay = nil, 0
		}
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			time.Sleep(delay)
			answering(results).ServeHTTP(w, r)
		}))
		own, err := ca.Issue(cluster.Identity{Name: name, Role: cluster.Manager})
		check(t, err)
		server.Listener = tls.NewListener(server.Listener, own.ServerTLS())
		server.Start()
		t.Cleanup(server.Close)
		file.Managers = append(file.Managers, config.Endpoint{Name: name, Address: server.Listener.Addr().String()})
	}
	operator, err := ca.Issue(cluster.Identity{Name: "admin", Role: cluster.Admin})
	check(t, err)
	check(t, operator.Save(dir+"/admin.pem"))
	check(t, file.Save(dir))
	if out, errs, _ := invoke(t, dir, "group list"); !strings.Contains(out, "real") {
		t.Errorf("got %q and %q", out, errs)
	}
}

func TestRevokingASerialNamesThoseThatStillUseIt(t *testing.T) {
	const serial = "1234567890abcdef1234"
	dir, _ := dirWithManager(t, answering(map[string]any{"nodes": []admin.Node{{Name: "s3"}}, "revoked": []string{serial},
		"serial-users": admin.SerialUsers{Nodes: []string{"s3"}, Volumes: []string{"masters"}}}))
	_, errs, _ := invoke(t, dir, "credential revoke --yes 0x"+serial)
	if !strings.Contains(errs, "cuts s3 off") || !strings.Contains(errs, "a writer of masters") {
		t.Errorf("it says %q", errs)
	}
}

// answering is a manager with a fixed result for each operation.
func answering(results map[string]any) http.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) {
		result, _ := json.Marshal(results[path.Base(r.URL.Path)])                 // these always encode
		_ = json.NewEncoder(w).Encode(admin.Reply{Manager: "m1", Result: result}) // the client may have gone
	}
}

func TestAMistypedSerialOfAnEarlierReleaseIsRefused(t *testing.T) {
	const serial = "1234567890abcdef1234567890abcdef12345678"
	dir, _ := obligingManager(t)
	check(t, os.WriteFile(filepath.Join(dir, "credentials", "issued.txt"), []byte(serial+" edit-7\n"), 0o600))
	for _, typed := range []string{serial[1:], serial[:20] + "0" + serial[21:], serial[:39]} {
		if _, errs, status := invoke(t, dir, "credential revoke --yes "+typed); status == 0 || !strings.Contains(errs, "mistyped "+serial) {
			t.Errorf("%s gives %d and %q", typed, status, errs)
		}
	}
}
