package cluster

import "testing"

func TestEveryTypingErrorInASerialNumberIsCaught(t *testing.T) {
	serial := serialAround("0123456789abcdef01")
	for _, sound := range []string{serial, NewSerial(), "ca5e0123456789abcdef0123456789abcdef012"} { // the last is an earlier release's
		if err := CheckSerial(sound); err != nil {
			t.Error(err)
		}
	}
	for at := range len(serial) {
		typed := []string{serial[:at] + serial[at+1:]}
		if at >= 16 {
			typed = append(typed, serial[:at], serial[len(serial)-at:])
		}
		if at > 0 {
			typed = append(typed, serial[:at-1]+serial[at:at+1]+serial[at-1:at]+serial[at+1:])
		}
		for _, digit := range "0123456789abcdef" {
			typed = append(typed, serial[:at]+string(digit)+serial[at+1:], serial[:at]+string(digit)+serial[at:])
		}
		for _, wrong := range typed {
			if wrong != serial && CheckSerial(wrong) == nil {
				t.Errorf("%s passes for %s", wrong, serial)
			}
		}
	}
}
