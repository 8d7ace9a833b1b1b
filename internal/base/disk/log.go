package disk

import (
	"errors"
	"fmt"
	"time"
)

// osLog is a Direct for one goroutine.
type osLog struct {
	osDirect
	writer *asyncWriter
	disk   submissions
}

func (d *osFS) OpenLog(name string) (Direct, error) {
	f, err := d.openLocked(name)
	if err != nil {
		return nil, err
	}
	writer, err := newAsyncWriter()
	if err != nil {
		err = fmt.Errorf("set up asynchronous I/O for %s: %w: allow that call, or raise the sysctl fs.aio-max-nr", f.Name(), err)
		return nil, errors.Join(err, f.Close())
	}
	return &osLog{osDirect: f, writer: writer}, nil
}

func (f *osLog) WriteSync(p []byte, off int64) error {
	began := time.Now()
	defer f.disk.noteRequest(began)
	return f.write(p, off, f.disk.shown(began))
}

func (f *osLog) write(p []byte, off int64, async bool) error {
	if async {
		return f.writer.write(f.osDirect, p, off, &f.disk)
	}
	return f.osDirect.WriteSync(p, off)
}

func (f *osLog) Close() error { return errors.Join(f.writer.async.Close(), f.osDirect.Close()) }
