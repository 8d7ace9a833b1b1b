package quantity

import (
	"testing"
	"time"
)

func TestQuantities(t *testing.T) {
	const bad = -1
	duration := func(text string) (int64, error) {
		d, err := ParseDuration(text)
		return int64(d / time.Millisecond), err
	}
	withUnit := func(text string) (int64, error) {
		d, err := ParseDurationWithUnit(text)
		return int64(d / time.Second), err
	}
	for _, kind := range []struct {
		parse func(string) (int64, error)
		cases map[string]int64
	}{
		{ParseSize, map[string]int64{"4096": 4096, "512b": 512, "1g": 1 << 30, "1G": 1 << 30, "2TB": 2e12, "256MiB": 256 << 20, " 1.5 GiB ": 3 << 29, "4ki": 4096, "2.4PB": 24e14,
			"": bad, "-1": bad, "1,5G": bad, "1 000": bad, "1ib": bad, "GiB": bad, "8EiB": bad, "99999999999999999999": bad}},
		{ParseRate, map[string]int64{"20MiB": 20 << 20, "20MB/s": 20e6, "100mbit": 125e5, "1Gbps": 125e6, "1 Gb/s": 125e6, "8 Mbit/s": 1e6, "fast": bad,
			"64kbps": 8e3, "200mb/s": bad, "200Mb": bad, "200mbps": bad, "200Mib/s": bad, "1MB/h": bad}},
		{duration, map[string]int64{"250ms": 250, "0.2s": 200, "1m30s": 90e3, "5 min": 300e3, "1 hour, 1 second": 3601e3, "7d": 7 * 86400e3, "2": 2000, "0": 0,
			"": bad, "-1s": bad, "1m30": bad, "1,5s": bad, "1 5s": bad, "soon": bad, "1month": bad, "999y": bad,
			"1M": bad, "6 M": bad, "1M2d": bad, "5 MIN": 300e3}},
		{withUnit, map[string]int64{"30s": 30, "30 d": 30 * 86400, "0": 0, "30": bad, " 1.5 ": bad, "30.": bad, "30,": bad, "1M": bad}},
	} {
		for text, want := range kind.cases {
			if got, err := kind.parse(text); (err != nil) != (want == bad) || err == nil && got != want {
				t.Errorf("%q reads as %d, %v; want %d", text, got, err, want)
			}
		}
	}
}
