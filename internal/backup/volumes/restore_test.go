package volumes

import (
	"strings"
	"testing"
	"testing/synctest"

	"causeway/internal/control/admin"
)

func TestAnUnansweredCheckIsNoReasonToDeleteARestoredVolume(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := &Cluster{admin: admin.NewClient()}
		err := c.checkPublished(t.Context(), admin.Volume{Name: "back"})
		if err == nil || strings.Contains(err.Error(), "delete") || !strings.Contains(err.Error(), "back is restored") {
			t.Fatalf("got %v", err)
		}
	})
}
