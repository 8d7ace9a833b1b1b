package pdu

import (
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"
)

const maxKey = 63

// Keys are the pairs of a login or a text request.
type Keys map[string]string

// ParseKeys reads key=value pairs, each of which ends with a zero byte.
func ParseKeys(text []byte) (Keys, error) {
	keys := Keys{}
	for pair := range strings.SplitSeq(string(text), "\x00") {
		key, value, found := strings.Cut(pair, "=")
		_, repeated := keys[key]
		switch {
		case pair == "":
		case !found || key == "" || len(key) > maxKey:
			return nil, fmt.Errorf("%.80q is not a key and its value", pair)
		case repeated:
			return nil, fmt.Errorf("the key %q comes twice", key)
		default:
			keys[key] = value
		}
	}
	return keys, nil
}

// AppendKey adds a pair.
func AppendKey(text []byte, key string, value any) []byte {
	return fmt.Appendf(text, "%s=%v\x00", key, value)
}

// ParseNumber reads a value in decimal or hexadecimal.
func ParseNumber(value string) (_ int, ok bool) {
	base := 10
	digits, isHex := strings.CutPrefix(strings.ToLower(value), "0x")
	if isHex {
		base = 16
	}
	n, err := strconv.ParseUint(digits, base, 31)
	return int(n), err == nil
}

// ParseBinary reads a value in hexadecimal or base 64. It returns nil for anything else.
func ParseBinary(value string) (b []byte) {
	var err error
	switch strings.ToLower(value[:min(len(value), 2)]) {
	case "0x":
		b, err = hex.DecodeString(strings.Repeat("0", len(value)%2) + value[2:])
	case "0b":
		b, err = base64.StdEncoding.DecodeString(value[2:])
	}
	if err != nil {
		return nil
	}
	return b
}

// FormatBinary writes a value in hexadecimal.
func FormatBinary(b []byte) string { return "0x" + hex.EncodeToString(b) }
