package workstation

import (
	"errors"
	"io"
	"io/fs"

	"causeway/internal/gateway/attach"
)

// noTokenFile is for an attachment whose clients are all remembered by the log.
func noTokenFile() attach.TokenFile {
	unlocked := func() (io.Closer, error) { return io.NopCloser(nil), nil }
	return attach.TokenFile{Store: noTokens{}, Path: "a writer file", Lock: unlocked}
}

// noTokens refuses to store one. A client that needed it would be refused, and not forgotten.
type noTokens struct{}

func (noTokens) Read() ([]byte, error) { return nil, fs.ErrNotExist }
func (noTokens) Replace([]byte) error  { return errors.ErrUnsupported }
func (noTokens) Remove() error         { return errors.ErrUnsupported }
