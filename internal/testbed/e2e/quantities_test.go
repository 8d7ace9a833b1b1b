package e2e

import "testing"

func TestAValueIsSaidBackAsItWasUnderstoodOrRefused(t *testing.T) {
	r := newRig(t)
	r.refused("settings set trash-for=1M", "minutes or months")
	r.refused("settings set copy-rate-server=200mb/s", "bits or bytes")
	r.refused("settings set trash-for=30d trash-for=30s", "twice")
	r.refused("settings set trash-for=30", "no unit")
	r.refused("settings set deadline=2", "no unit")
	r.refused("credential renew s1 --valid-for 365", "no unit")
	r.expectSaid("settings set trash-for=90s copy-rate-server=800Mb/s", "trash-for=1m30s, copy-rate-server=95 MiB/s")
	r.do("volume create --size 1MiB a")
	r.refused("volume delete a", "destroys its data after 1m30s")

	for _, value := range []string{"1M", "30"} {
		if _, err := r.Admin.Set(t.Context(), map[string]string{"trash-for": value}); err == nil {
			t.Errorf("the API took %s", value)
		}
	}
}
