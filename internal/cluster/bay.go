package cluster

import (
	"strconv"
	"strings"
)

// Bay numbers the servers that share one process, one for each of its disks. Zero is for a node that has a process to itself.
//
// The process has one credential and one address, and its servers are named after it: store7:1, store7:2.
// No credential's name has a colon, so a name shows which credential proves it, and which link leads to it.
type Bay uint8

// BaysLevel is the lowest at which servers may share a process.
const BaysLevel Level = 9

// In returns the name of the server in this bay of a process.
func (b Bay) In(process string) string {
	if b == 0 {
		return process
	}
	return process + ":" + strconv.Itoa(int(b))
}

// SplitName undoes Bay.In.
func SplitName(name string) (process string, bay Bay) {
	process, digits, found := strings.Cut(name, ":")
	if !found || strings.HasPrefix(digits, "0") {
		return name, 0
	}
	number, err := strconv.ParseUint(digits, 10, 8)
	if err != nil {
		return name, 0
	}
	return process, Bay(number)
}

// ProcessOf returns the name on a node's credential.
func ProcessOf(name string) string {
	process, _ := SplitName(name)
	return process
}
