package e2e

import "testing"

func TestAValueIsSaidBackAsItWasUnderstoodOrRefused(t *testing.T) {
	r := newRig(t)
	r.refused("settings set trash-for=1M", "minutes or months")
	r.refused("settings set copy-rate-server=200mb/s", "bits or bytes")
	r.refused("settings set trash-for=30d trash-for=30", "twice")
	r.expectSaid("settings set trash-for=90 copy-rate-server=800Mb/s", "trash-for=1m30s, copy-rate-server=95 MiB/s")
	r.do("volume create --size 1MiB a")
	r.refused("volume delete a", "destroys its data after 1m30s")

	if _, err := r.Admin.Set(t.Context(), map[string]string{"trash-for": "1M"}); err == nil {
		t.Error("the API took 1M")
	}
}
