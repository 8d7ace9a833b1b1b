package sim

import (
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"causeway/internal/base/disk"
	"causeway/internal/cluster"
)

// FailDeputies is for stories that need a write which only one disk has. It keeps the default settings:
// a unit that loses one of two copies is given a deputy, which cannot begin its log and is dismissed.
func (s *Story) FailDeputies() { s.deputiesFail.Store(true) }

// nodeDisk is a disk as a node sees it.
type nodeDisk struct {
	*disk.Mem
	deputiesFail *atomic.Bool
}

func (d nodeDisk) Create(name string) (disk.File, error) {
	if d.deputiesFail.Load() && strings.HasPrefix(name, "deputy-") {
		return nil, syscall.EIO
	}
	return d.Mem.Create(name)
}

// WithoutDeputies turns deputies off. It is only for stories of the slower ways to give up a copy, which a deputy would forestall.
func (s *Story) WithoutDeputies() {
	s.Helper()
	if s.Level() >= cluster.DeputyLevel {
		s.Set("deputy-log", "off")
	}
}

// Deputy returns the first unit's, which must have one.
func (s *Story) Deputy() string {
	s.Helper()
	u := s.Unit()
	if u.Deputy == "" {
		s.Fatalf("the unit has no deputy: %+v", u)
	}
	return u.Deputy
}

// OutdateLater makes a write, and returns a function that puts a stopped server's disk back to before that.
// A later deputy's log begins too late for such a disk, so that its copy needs a refill.
func (s *Story) OutdateLater(server string, write func()) (putBack func()) {
	restore, err := s.CopyDisk(server)
	s.Must(err)
	write()
	time.Sleep(3 * time.Second) // so that no tail has the write
	return func() { s.Must(restore()) }
}

// AwaitRelief waits until a server has taken the first unit over, and checks that no operator had to accept a loss.
func (s *Story) AwaitRelief(by string) {
	s.Helper()
	for began := time.Now(); s.Unit().Copies[0] != by || s.Unit().Lost; time.Sleep(10 * time.Millisecond) {
		if time.Since(began) > Deadline {
			s.Fatalf("%s has not taken over %+v, and the waits are %+v", by, s.Unit(), s.Status().Waits)
		}
	}
	if accepted := s.Record().Accepted; accepted != 0 {
		s.Errorf("a loss was accepted in epoch %d", accepted)
	}
}

// ExpectNoWriteOnOneDisk goes by the counts of the servers that run.
func (s *Story) ExpectNoWriteOnOneDisk() {
	s.Helper()
	if n := s.Total("causeway_server_degraded_writes_total"); n > 0 {
		s.Errorf("%d writes were acknowledged on one disk", n)
	}
}

// CopiedByAll is Copied for the servers that run. A refill counts at its sender, and a return through the log at its receiver.
func (s *Story) CopiedByAll() int64 { return s.Total("causeway_server_copied_bytes_total") }

// DeputyFiles lists the files of a server's logs.
func (s *Story) DeputyFiles(server string) (files []string) {
	names, err := s.Disk(server).List()
	s.Must(err)
	for _, name := range names {
		if strings.HasPrefix(name, "deputy-0") {
			files = append(files, name)
		}
	}
	return files
}

// ExpectNoLogs allows some servers one round of asking whether their closed logs may go.
func (s *Story) ExpectNoLogs(servers ...string) {
	s.Helper()
	for _, server := range servers {
		s.AwaitWithin(2500*time.Millisecond, "the end of the logs on "+server, func() bool { return len(s.DeputyFiles(server)) == 0 })
	}
}

// KeepFile returns a function that puts one of a stopped server's files back as it is now.
func (s *Story) KeepFile(server, name string) (putBack func()) {
	data, err := disk.ReadFile(s.Disk(server), name)
	s.Must(err)
	return func() { s.Must(disk.WriteFile(s.Disk(server), name, data)) }
}
