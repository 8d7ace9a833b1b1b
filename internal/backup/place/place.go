// Package place stores the objects of volumes' backups, in a directory or an S3 bucket.
package place

import (
	"context"
	"errors"
	"fmt"
	"path"
	"path/filepath"
	"strings"
)

// Place holds objects under keys such as a/b/c. Each call sees the effect of all that returned before it began.
type Place interface {
	// Put stores an object whole or not at all. It returns once that is durable, and known to have arrived intact.
	Put(ctx context.Context, key string, data []byte) error
	// PutNew is Put, but leaves an object that is already there, however late it arrives. The error is then fs.ErrExist.
	// In a place that cannot make sure of that, it is always just Put.
	PutNew(ctx context.Context, key string, data []byte) error
	// Get returns an object, in into's memory if it fits there. The error is fs.ErrNotExist if there is none.
	Get(ctx context.Context, key string, into []byte) ([]byte, error)
	// List returns the size of each object directly under dir, by its name. A name with more beneath it ends with a slash.
	List(ctx context.Context, dir string) (map[string]int64, error)
	// Delete removes an object durably, if it exists.
	Delete(ctx context.Context, key string) error
	// Name returns where a key lies, for a message.
	Name(key string) string
}

// UnknownSize is what List gives for an object that it could not examine, for a reason that may pass.
const UnknownSize = -1

// MaxObject bounds an object, and so the memory that a damaged one can take.
const MaxObject = 1 << 30

// ErrTooLarge is the error of Get for an object of more than MaxObject bytes.
var ErrTooLarge = errors.New("it is larger than any object of a backup")

// Open returns the place at a directory's path, or at s3://BUCKET/PREFIX.
func Open(address string, server Server) (Place, error) {
	rest, isS3 := strings.CutPrefix(address, "s3://")
	switch {
	case isS3:
		return openBucket(rest, server)
	case address == "", strings.Contains(address, "://"), strings.HasPrefix(address, "s3:"):
		return nil, fmt.Errorf("%q is no place for backups: give a directory, or s3://BUCKET/PREFIX", address)
	case server.Encryption != "" || server.KMSKey != "":
		return nil, errors.New("only an S3 server can be asked to encrypt: leave out --sse, and give --recipient to encrypt the backups in a directory")
	}
	return &Directory{Path: address}, nil
}

// Canonical returns one spelling for all the addresses of a place.
func Canonical(address string) (string, error) {
	if rest, isS3 := strings.CutPrefix(address, "s3://"); isS3 {
		return "s3://" + path.Clean(rest), nil
	}
	return filepath.Abs(address)
}

// sized returns n bytes, from memory if that has the room.
func sized(memory []byte, n int64) []byte {
	if n > int64(cap(memory)) {
		return make([]byte, n)
	}
	return memory[:n]
}
