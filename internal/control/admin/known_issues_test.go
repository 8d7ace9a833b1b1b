package admin

import (
	"net/http"
	"testing"

	"causeway/internal/testbed/known"
)

func TestAClusterWithServersAnswersNoCallForOtherManagers(t *testing.T) {
	simulate(t, func(t *testing.T, f *fleet) {
		status := f.postAs(anOperator(t), "create-volume", aNewVolume, "m1", "m7", "m8", "m9")
		known.Bug(t, known.Always, status == http.StatusOK, "it acted, though most of the caller's managers are another cluster's")
	})
}
