package cluster

import (
	"crypto/rand"
	"fmt"
	"hash/crc32"
	"strings"
)

// The log does not know what an authority has issued, so a serial number must itself show a typing error.
// It has serialEdge at both ends, so that one error leaves it recognisable, and between them random digits and their CRC.
// Those of earlier releases are 159 random bits, and fewer than one in 100 million is nearly as short as these and has an edge.
const (
	serialEdge       = "ca5e"
	serialRandom     = 18
	serialLongestTry = 36
)

// NewSerial returns a certificate's serial number, as a Credential has it.
func NewSerial() string {
	random := make([]byte, serialRandom/2)
	rand.Read(random)
	return serialAround(fmt.Sprintf("%x", random))
}

func serialAround(random string) string {
	return fmt.Sprintf("%s%s%08x%[1]s", serialEdge, random, crc32.ChecksumIEEE([]byte(random)))
}

// CheckSerial refuses a result of ParseSerial that looks like one of NewSerial's, and is not.
func CheckSerial(serial string) error {
	hasEdge := strings.HasPrefix(serial, serialEdge) || strings.HasSuffix(serial, serialEdge)
	if !hasEdge || len(serial) > serialLongestTry {
		return nil
	}
	if end := len(serialEdge) + serialRandom; len(serial) < end || serial != serialAround(serial[len(serialEdge):end]) {
		return fmt.Errorf("the serial number %s is mistyped, so nothing was revoked: check its digits, or revoke the name", serial)
	}
	return nil
}
