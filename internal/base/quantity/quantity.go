// Package quantity reads sizes, rates and durations as people type them.
// The managers' log keeps settings as typed, so the Logged functions must never change what they accept or mean.
package quantity

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/dustin/go-humanize"
)

const number = `(\d+(?:\.\d*)?|\.\d+)`

var (
	sizePattern     = regexp.MustCompile(`^` + number + `\s*([kmgtpe]?)(i?)(b?)$`)
	bitsPattern     = regexp.MustCompile(`^(.*?[\d\s][kKmMgGtT]?)(?:(?i:bits?(?:/s)?)|bps|b/s)$`)
	bareNumber      = regexp.MustCompile(`^` + number + `$`)
	durationPattern = regexp.MustCompile(`^` + number + `\s*([a-zµ]*)[\s,]*`)

	// A small b is bytes to tc and bits to most others. Only the usual spellings of bits are taken on trust.
	smallB    = regexp.MustCompile(`b(?:ps|/s)?\s*$`)
	usualBits = regexp.MustCompile(`[\d\s][kKMGT]?b(?:ps|/s)\s*$`)
	// A capital M is a month to systemd.
	capitalM = regexp.MustCompile(`[\d.\s]M(?:[^a-zA-Z]|$)`)
)

// ParseSize reads a number of bytes. KB, MB, GB and TB are decimal. KiB, MiB,
// GiB and TiB are binary, and so is a bare letter (1g), as in QEMU and fio.
func ParseSize(text string) (int64, error) {
	m := sizePattern.FindStringSubmatch(strings.ToLower(strings.TrimSpace(text)))
	if m != nil {
		unit := m[2] + m[3] + m[4]
		if unit == m[2] && unit != "" {
			unit += "i"
		}
		if n, err := humanize.ParseBytes(m[1] + unit); err == nil && n <= math.MaxInt64 {
			return int64(n), nil
		}
	}
	return 0, fmt.Errorf("%q is not a size: write it like 4096, 256MiB, 1g or 2TB", text)
}

// ParseRate reads a size per second (20MiB or 20MiB/s) or a bit rate (100mbit,
// 1Gbps, 1Gb/s), and returns bytes a second. It refuses what could be either.
func ParseRate(text string) (int64, error) {
	n, err := LoggedRate(text)
	if err == nil && smallB.MatchString(text) && !usualBits.MatchString(text) {
		return 0, fmt.Errorf("%q could be bits or bytes: write it like 20MiB/s or 100mbit", text)
	}
	return n, err
}

// LoggedRate reads a rate in the managers' log.
func LoggedRate(text string) (int64, error) {
	size, per := strings.TrimSuffix(strings.TrimSpace(text), "/s"), int64(1)
	if m := bitsPattern.FindStringSubmatch(strings.TrimSpace(text)); m != nil {
		size, per = m[1]+"b", 8
	}
	n, err := ParseSize(size)
	if err != nil {
		return 0, fmt.Errorf("%q is not a rate: write it like 20MiB/s or 100mbit", text)
	}
	return n / per, nil
}

// ParseDuration reads a length of time such as 250ms, 1m30s, "5 min" or 7d. A bare number is seconds.
// It refuses what could be minutes or months.
func ParseDuration(text string) (time.Duration, error) {
	d, err := LoggedDuration(text)
	if err == nil && capitalM.MatchString(text) {
		return 0, fmt.Errorf("%q could be minutes or months: write it like 5min or 30d", text)
	}
	return d, err
}

// ParseDurationWithUnit is ParseDuration for a length of time that costs data or service if it is too short.
// It refuses a bare number, which may have been meant as days.
func ParseDurationWithUnit(text string) (time.Duration, error) {
	d, err := ParseDuration(text)
	if bare := strings.TrimSpace(text); err == nil && d != 0 && bareNumber.MatchString(bare) {
		return 0, fmt.Errorf("%q has no unit: write it like %[2]sd, %[2]sh or %[2]ss", text, bare)
	}
	return d, err
}

// LoggedDuration reads a length of time in the managers' log.
func LoggedDuration(text string) (time.Duration, error) {
	rest, total := strings.ToLower(strings.TrimSpace(text)), 0.0
	for first := true; first || rest != ""; first = false {
		m := durationPattern.FindStringSubmatch(rest)
		if m == nil || durationUnit(m[2]) == 0 || m[2] == "" && (!first || m[1] != rest) {
			return 0, fmt.Errorf("%q is not a duration: write it like 250ms, 30s, 1m30s or 7d", text)
		}
		n, _ := strconv.ParseFloat(m[1], 64) // the pattern admits only numbers
		total += n * float64(durationUnit(m[2]))
		rest = rest[len(m[0]):]
	}
	if total >= math.MaxInt64 {
		return 0, fmt.Errorf("%q is too long: keep it under 290 years", text)
	}
	return time.Duration(math.Round(total)), nil
}

func durationUnit(name string) time.Duration {
	switch name {
	case "ns":
		return time.Nanosecond
	case "us", "µs":
		return time.Microsecond
	case "ms", "msec":
		return time.Millisecond
	case "", "s", "sec", "secs", "second", "seconds":
		return time.Second
	case "m", "min", "mins", "minute", "minutes":
		return time.Minute
	case "h", "hr", "hrs", "hour", "hours":
		return time.Hour
	case "d", "day", "days":
		return 24 * time.Hour
	case "w", "week", "weeks":
		return 7 * 24 * time.Hour
	case "y", "year", "years":
		return 365 * 24 * time.Hour
	}
	return 0
}

// ExactSize words a size so that ParseSize reads the same one back.
func ExactSize(n int64) string {
	units := []string{"B", "KiB", "MiB", "GiB", "TiB"}
	for n != 0 && n%1024 == 0 && len(units) > 1 {
		n, units = n/1024, units[1:]
	}
	return fmt.Sprint(n, units[0])
}
