package deputylog

import (
	"sync"
	"sync/atomic"
	"time"

	"causeway/internal/base/disk"
)

// Among busy units, each entry of a page lies in another file. Opening that costs several times as much as the
// read, and gives the processor away. So readers share the files that they open, for a short time.
const (
	mostOpenFiles = 256
	filesStayOpen = time.Second
)

// openFiles has the files that readers have lately opened, by their numbers.
type openFiles struct {
	mu       sync.Mutex
	byNumber map[uint64]*openFile
}

// openFile is closed by its last user. The map counts as one.
type openFile struct {
	disk.File
	users atomic.Int32
}

func (f *openFile) release() {
	if f.users.Add(-1) == 0 {
		_ = f.Close() // it was only read
	}
}

// open returns a file to read and release. The caller has a turn of Files.readers, so no packed file takes that name meanwhile.
func (o *openFiles) open(fs disk.FS, number uint64) (*openFile, error) {
	if shared := o.find(number); shared != nil {
		return shared, nil
	}
	opened, err := fs.OpenToRead(segmentName(number))
	if err != nil {
		return nil, err
	}
	file := &openFile{File: opened}
	file.users.Add(1)
	o.share(number, file)
	return file, nil
}

func (o *openFiles) find(number uint64) *openFile {
	o.mu.Lock()
	defer o.mu.Unlock()
	file := o.byNumber[number]
	if file != nil {
		file.users.Add(1)
	}
	return file
}

func (o *openFiles) share(number uint64, file *openFile) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.byNumber == nil {
		o.byNumber = map[uint64]*openFile{}
		time.AfterFunc(filesStayOpen, o.forget)
	}
	if o.byNumber[number] == nil && len(o.byNumber) < mostOpenFiles {
		o.byNumber[number] = file
		file.users.Add(1)
	}
}

// forget has later readers open the files anew.
func (o *openFiles) forget() {
	o.mu.Lock()
	files := o.byNumber
	o.byNumber = nil
	o.mu.Unlock()
	for _, file := range files {
		file.release()
	}
}
