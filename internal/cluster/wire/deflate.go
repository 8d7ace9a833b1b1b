package wire

import (
	"bytes"
	"compress/flate"
	"errors"
	"io"
)

// maxInflated is several times what the largest cluster's inventories take together.
const maxInflated = 512 << 20

// Deflate is Marshal and then Compress, for a message that lists every unit.
func Deflate(v any) []byte { return Compress(Marshal(v)) }

// Compress returns data in the DEFLATE format.
func Compress(data []byte) []byte {
	var b bytes.Buffer
	w, _ := flate.NewWriter(&b, flate.BestSpeed) // the level is valid, and a buffer takes all
	_, _ = w.Write(data)
	_ = w.Close()
	return b.Bytes()
}

// Inflate decodes what Deflate encoded.
func Inflate(b []byte, v any) error {
	encoded, err := io.ReadAll(io.LimitReader(flate.NewReader(bytes.NewReader(b)), maxInflated+1))
	if err != nil {
		return err
	}
	if len(encoded) > maxInflated {
		return errors.New("a compressed message is too large")
	}
	return Unmarshal(encoded, v)
}
