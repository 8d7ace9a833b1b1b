package main

import (
	"encoding/json"
	"net/http"
	"os"
	"path"
	"path/filepath"
	"strings"
	"testing"

	"causeway/internal/cluster/config"
	"causeway/internal/cluster/pki"
	"causeway/internal/control/admin"
	"causeway/internal/testbed/known"
)

// obligingManager returns a --dir that has the credential of its only manager, m1, which agrees to everything.
func obligingManager(t *testing.T) (dir, serial string) {
	results := map[string]any{"status": admin.Status{Managers: []admin.Manager{{Name: "m1"}}}, "revoke": admin.Revoked{Mark: "20"}}
	dir, manager := dirWithManager(t, func(w http.ResponseWriter, r *http.Request) {
		result, _ := json.Marshal(results[path.Base(r.URL.Path)])                 // these always encode
		_ = json.NewEncoder(w).Encode(admin.Reply{Manager: "m1", Result: result}) // the client may have gone
	})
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
	known.Bug(t, known.Always, status == 0, "the revoked manager's word was taken")
}

func TestRevokingAManagersSerialAsksFirst(t *testing.T) {
	dir, serial := obligingManager(t)
	if _, errs, status := invoke(t, dir, "credential revoke m1"); status == 0 || !strings.Contains(errs, "cuts m1 off") {
		t.Fatalf("by name it gives %d and %q", status, errs)
	}
	_, _, status := invoke(t, dir, "credential revoke "+serial)
	known.Bug(t, known.Always, status == 0, "the manager was cut off unasked")
}
