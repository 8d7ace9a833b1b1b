package consensus

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"log/slog"
	"math"

	"go.etcd.io/raft/v3"
	pb "go.etcd.io/raft/v3/raftpb"

	"causeway/internal/base/disk"
)

const (
	// logFile holds everything: a snapshot in its first record, then changes.
	// Compaction replaces it whole, so no two files need to agree after a crash.
	logFile = "log"
	// damagedFile is a log in which rot was found. It exists until the manager has caught up.
	damagedFile = "log.damaged"
	// keptEntries stay in memory behind a snapshot, for followers that lag a little.
	keptEntries = 64
)

// store keeps Raft's state on disk, and a copy in memory for Raft to read.
type store struct {
	fs      disk.FS
	lock    io.Closer
	file    disk.File
	size    int64
	synced  int64 // the part of size that is known to be durable
	mem     *raft.MemoryStorage
	hard    *pb.HardState
	damaged bool
	// retrier is nil while the log is being opened, when any error stops the start.
	retrier *retrier
}

func openStore(directory disk.FS, log *slog.Logger) (*store, error) {
	lock, err := directory.Lock()
	if err != nil {
		return nil, err
	}
	s := &store{fs: directory, lock: lock, mem: raft.NewMemoryStorage(), hard: &pb.HardState{}}
	if err := s.load(log); err != nil {
		s.close()
		return nil, fmt.Errorf("cannot open the managers' log: %w", err)
	}
	return s, nil
}

// load takes the records up to the first bad one. What is left after rot is
// what the disk held at some earlier time, which recovery.go already allows for.
func (s *store) load(log *slog.Logger) error {
	data, err := readLog(s.fs)
	if disk.Unreadable(err) {
		log.Error("part of the managers' log cannot be read; it is kept as "+logFile+".unreadable-*, and will be copied from the other managers", "offset", len(data), "error", err)
		err = quarantineLog(s.fs, data)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	exists := err == nil
	end, err := readRecords(data, s.remember)
	if err != nil {
		return err
	}
	// With no sound record, nothing shows that a manager wrote the file. It may be somebody else's, so it is kept for good.
	if end == 0 && len(data) > 0 {
		kept := fmt.Sprintf("%s.unreadable-%08x", logFile, crc32.ChecksumIEEE(data))
		log.Warn("this directory has a file that is not readable as the managers' log; it is kept under another name", "was", logFile, "now", kept)
		if err := disk.WriteFile(s.fs, kept, data); err != nil {
			return err
		}
	}
	// The first record arrives by a rename, so it is never torn.
	if exists && end == 0 || syncedBeyond(data, end) {
		log.Error("the managers' log is damaged; it will be copied from the other managers", "offset", end, "size", len(data))
		if err := disk.WriteFile(s.fs, damagedFile, data); err != nil {
			return err
		}
	}
	if f, err := s.fs.Open(damagedFile); err == nil {
		s.damaged = true
		_ = f.Close()
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// A snapshot can be ahead of the last commit index that was written.
	first, _ := s.mem.FirstIndex()
	s.hard.Commit = new(max(s.hard.GetCommit(), first-1))
	s.hard.Term = new(max(s.hard.GetTerm(), uint64(s.last().Term)))
	if err := s.mem.SetHardState(s.hard); err != nil {
		return err
	}
	// This drops a torn tail, and syncs what a killed process left in the page cache.
	return s.rewrite()
}

func (s *store) last() position {
	index, _ := s.mem.LastIndex()
	term, _ := s.mem.Term(index)
	return position{Term(term), index}
}

// remember applies a change to the copy in memory.
func (s *store) remember(m *pb.Message) error {
	if m.Term != nil {
		s.hard = &pb.HardState{Term: m.Term, Vote: m.Vote, Commit: m.Commit}
	}
	if snapshot := m.GetSnapshot(); !raft.IsEmptySnap(snapshot) {
		if err := s.mem.ApplySnapshot(snapshot); err != nil {
			return err
		}
	}
	return s.mem.Append(m.GetEntries())
}

// save makes one of Raft's MsgStorageAppend durable. A change of the commit
// index alone need not be: it goes out with the next record.
func (s *store) save(m *pb.Message) error {
	before := s.hard
	if err := s.remember(m); err != nil {
		return err
	}
	if m.GetSnapshot() != nil {
		return s.rewrite()
	}
	if !raft.MustSync(s.hard, before, len(m.GetEntries())) {
		return nil
	}
	if err := s.append(s.change(nil, m.GetEntries())); err != nil {
		return err
	}
	if err := s.file.Sync(); err != nil {
		return err
	}
	s.synced = s.size
	// An empty record vouches that the one before was synced, so that rot in
	// the last entry is not taken for a torn write.
	return s.append(&pb.Message{})
}

func (s *store) change(snapshot *pb.Snapshot, entries []*pb.Entry) *pb.Message {
	return &pb.Message{Term: new(s.hard.GetTerm()), Vote: s.hard.Vote, Commit: s.hard.Commit, Snapshot: snapshot, Entries: entries}
}

func (s *store) append(m *pb.Message) error {
	record := encodeRecord(m, s.size, s.synced)
	err := s.retrier.do(func() error {
		_, err := s.file.WriteAt(record, s.size)
		return err
	})
	s.size += int64(len(record))
	return err
}

// compact drops the entries that a snapshot of this manager's own covers.
func (s *store) compact(snapshot *pb.Snapshot) error {
	index := snapshot.GetMetadata().GetIndex()
	_, err := s.mem.CreateSnapshot(index, snapshot.GetMetadata().GetConfState(), snapshot.GetData())
	if errors.Is(err, raft.ErrSnapOutOfDate) {
		return nil // a newer one has overtaken it
	} else if err != nil {
		return err
	}
	if first, _ := s.mem.FirstIndex(); index >= first+keptEntries {
		if err := s.mem.Compact(index - keptEntries); err != nil {
			return err
		}
	}
	return s.rewrite()
}

// after returns the entries that follow a snapshot.
func (s *store) after(snapshot *pb.Snapshot) ([]*pb.Entry, error) {
	from, to := snapshot.GetMetadata().GetIndex(), s.last().Index
	if from >= to {
		return nil, nil
	}
	return s.mem.Entries(from+1, to+1, math.MaxUint64)
}

// rewrite replaces the file with one record of what is in memory.
func (s *store) rewrite() error {
	snapshot, err := s.mem.Snapshot()
	if err != nil {
		return err
	}
	entries, err := s.after(snapshot)
	if err != nil {
		return err
	}
	record := encodeRecord(s.change(snapshot, entries), 0, 0)
	var file disk.File
	err = s.retrier.do(func() (err error) {
		if err = disk.WriteFile(s.fs, logFile, record); err == nil {
			file, err = s.fs.Open(logFile)
		}
		return err
	})
	if err != nil {
		return err
	}
	s.closeFile()
	s.file, s.size = file, int64(len(record))
	s.synced = s.size
	return nil
}

// repaired records that the log is whole again.
func (s *store) repaired() error {
	if err := s.retrier.do(func() error { return s.fs.Remove(damagedFile) }); err != nil {
		return err
	}
	return s.retrier.do(s.fs.SyncDir)
}

func (s *store) closeFile() {
	if s.file != nil {
		_ = s.file.Close() // all that matters has been synced
	}
}

func (s *store) close() {
	s.closeFile()
	_ = s.lock.Close()
}

func seedStore(directory disk.FS, snapshot *pb.Snapshot) error {
	lock, err := directory.Lock()
	if err != nil {
		return err
	}
	defer func() { _ = lock.Close() }()
	names, err := directory.List()
	if err != nil {
		return err
	}
	if len(names) > 0 {
		return errors.New("the manager's directory is not empty; move its files elsewhere first")
	}
	return disk.WriteFile(directory, logFile, encodeRecord(&pb.Message{Snapshot: snapshot}, 0, 0))
}
